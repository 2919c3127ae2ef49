# A replay gave a temporary table another's number

- **Found by** an independent tester. 0.3.0 has it.
- **How it showed.** A trigger wrote to one of two temporary tables. Its replay took the other branch, with the first table's `AUTO_INCREMENT` number, and `REPLACE` overwrote an older row.
- **Cause.** A replay knows a counter by its ID. Each temporary table is alone in a database, so all their counters had the same ID.
- **Fix.** The table's name is mixed in. Its random ID was tried first, and a tester found that a replay which made the table again then always failed. That replaces the bit which set temporary counters apart only from stored ones.
- **Test.** "a replay gives one table no number of another's", in `temporary-own.txt`.
- **Cost.** None.

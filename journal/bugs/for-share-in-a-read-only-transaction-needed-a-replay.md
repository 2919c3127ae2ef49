# `FOR SHARE` in a read-only transaction needed a replay

- **Found by** an independent tester. A generated matrix found the last two cases.
- **How it showed.** `FOR SHARE` moved a consistent snapshot. In a procedure it got 1213 on every try, and so did a write after `WITH CONSISTENT SNAPSHOT` and `GET_LOCK`. In a procedure's expression it locked nothing.
- **Cause.** A read-only transaction has no read set, so it got one by being replayed on newer data. The test for the clause looked at the `CALL`, and not at the expression.
- **Fix.** The transaction is promoted in place, from the reads that it keeps anyway. One that only shares can stay on its snapshot, and gets 1213 only if the locked row is newer than that.
- **Test.** `TestAQueryThatWaitsForALockReadsWhatItsLastHolderWrote`, and `lastholder.txt`.
- **Cost.** A transaction that began `WITH CONSISTENT SNAPSHOT` stays at the level `durable` for hot rows.
- **Wrong guesses.** The first version took a record that had overflowed for an empty one, unless a commit had come since the snapshot. An independent tester lost an update by that within minutes. Such a record now stands for every key. That tester also found that a promoted transaction obeyed `varve_durable_reads = 0`, and could lock a table that had lost its name.

# Followed DDL had another result than at the source

- **Found by** an independent tester.
- **How it showed.** The cutover refused after fewer digits of a second in MariaDB, `TEXT DEFAULT ''` in MySQL, `CHAR` to `BINARY`, or a `TIMESTAMP` without `explicit_defaults_for_timestamp`. `SET STATEMENT`, a long unique key and a `COMPRESSED` column stopped the import.
- **Cause.** Varve runs the text by its own rules, and no list of the differences will be whole. MariaDB logs a hidden hash for a long key.
- **Fix.** A running import copies again a table that the log has altered, if it goes on differing, or a change to it fails. The known cases are reworded, or copied at once. Hashes are passed over, and the dry run names compressed columns.
- **Test.** `TestMovingInCopiesAgainWhatDDLHasLeftDifferent`, `TestMovingInCopiesAgainWhatItCannotFollow` and `TestMovingInNamesACompressedColumn`.
- **Cost.** An altered table is also copied again after a write that was not logged.

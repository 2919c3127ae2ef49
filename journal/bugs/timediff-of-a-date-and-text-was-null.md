# `TIMEDIFF` of a date and text was NULL

`TIMEDIFF(date_column, '2024-02-28')` was NULL.

**Found by** an independent tester.

- **Cause.** Text without a time of day was always read as a `TIME`.
- **Fix.** Beside a date it is read as a date.
- **Test.** `sql/wire/testdata/stored-values.txt`.
- **Cost.** A table that keeps such an answer is computed again by `varve upgrade`, and until then no query uses an index on it.

# A placeholder that was no date matched NULL

- **Found by** an independent tester.
- **How it showed.** `d <=> ?` with an empty string found the rows whose date is NULL. MySQL finds none, and release 0.3.0 gave 1525.
- **Cause.** The placeholder took the column's type, by a cast that gives NULL for a bad value.
- **Fix.** Beside such a value, `<=>` is an equality that must be true.
- **Test.** `sql/wire/testdata/as-in-mysql.txt`.
- **Cost.** None.

# GREATEST of a DATETIME and a string returned the string as it was written

`TIMEDIFF(ended, GREATEST(began, '2027-02-01'))` was NULL.

- **Cause.** The arguments were compared as dates, but the winner's own text was returned.
- **Fix.** The winner is spelled in the widest type of date among the arguments.
- **Test.** The scenarios about it in `sql/wire/testdata/edges.txt`.
- **Cost.** A table that stores or indexes such a value is rebuilt by the upgrade: see `expr.Corrected`.

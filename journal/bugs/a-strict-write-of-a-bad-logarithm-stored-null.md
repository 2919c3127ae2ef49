# A strict write of a logarithm that does not exist stores NULL

`UPDATE t SET v = LN(0)` replaces the value with NULL and only warns, even in `TRADITIONAL` mode. MySQL fails the statement with 3020.

**Found by** a tester who was trying to break [the fix for a division by zero](a-chosen-mode-refused-a-division-by-zero.md). They read MySQL's source, and ran MariaDB.

- **Cause.** 3020 is missing from the list of warnings that fail a strict write.
- **Attempt.** It was added to the list, except for a generated column, an index or a `CHECK`, so that rows already stored could still be changed.
  A second tester then found that writes which used to work got 3020 for [a row that their join did not select](an-unselected-row-fails-a-strict-write.md).
  That is worse than a NULL with a warning, so the change was undone. 
- **Fix.** Once that bug was fixed, 3020 went back on the list, for a table's own expressions too. A row that already holds such a NULL can still be updated, as in MySQL.
- **Tests.** `sql/wire/testdata/logarithms.txt`.

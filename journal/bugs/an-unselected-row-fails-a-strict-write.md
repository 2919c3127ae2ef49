# A row that a join does not select can fail a strict write

`UPDATE active STRAIGHT_JOIN product USING (id) SET score = 9 WHERE 1 / sales > 0` gets 1365, though only inactive products have no sales. MariaDB accepts it.

**Found by** a tester who was trying to break [a fix for logarithms](a-strict-write-of-a-bad-logarithm-stored-null.md), which had extended it to `LN(0)`.

- **Cause.** A bad value fails a strict write wherever in the plan it is computed. A condition on one table, or a view's column, is computed as that table is read, which in a hash join or a scan is before the join has chosen its rows.
- **First attempt.** Only the extension to logarithms was undone. Two cures were considered, and neither was tried. To compute such expressions after the join would change the plans of many writes, and the rows that they lock.
  To hold the error back until the row is joined, each row would have to carry it through joins and sorts.
- **Fix.** In a write that joins, a condition forgives the bad values of a row that it rejects. Such a row is not written, so no wrong value can be stored. MySQL's own error there depends on its join order.
- **Test.** `sql/wire/testdata/logarithms.txt`.

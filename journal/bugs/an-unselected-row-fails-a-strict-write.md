# A row that a join does not select can fail a strict write

`UPDATE active STRAIGHT_JOIN product USING (id) SET score = 9 WHERE 1 / sales > 0` gets 1365, though only inactive products have no sales. MariaDB accepts it.

**Found by** a tester who was trying to break [a fix for logarithms](a-strict-write-of-a-bad-logarithm-stored-null.md), which had extended it to `LN(0)`.

- **Cause.** A bad value fails a strict write wherever in the plan it is computed. A condition on one table, or a view's column, is computed as that table is read, which in a hash join or a scan is before the join has chosen its rows.
- **First attempt.** Only the extension to logarithms was undone. Two cures were considered, and neither was tried. To compute such expressions after the join would change the plans of many writes, and the rows that they lock.
  To hold the error back until the row is joined, each row would have to carry it through joins and sorts.
- **Second attempt.** In a write that joins, a condition forgave the bad values of a row that it rejected. That missed groups and single tables. It also forgave a row that the join did select, and a bad constant, so writes succeeded that MySQL refuses.
- **Fix.** A condition or a view's column that meets a bad value passes its row on, with the error in a hidden column. The write fails if no other condition or join rejects that row (`exec/doubt.go`). A bad constant fails it at once.
- **Test.** `sql/wire/testdata/logarithms.txt` and `as-in-mysql.txt`. Of 2,000 random writes, those that only Varve failed fell from 42 to 12, and 71 more now fail as in MySQL. Another 68 now succeed, where MySQL fails on a row that it would have rejected later. None wrote other rows.
- **Cost.** One more column for each filter of a write. A value that a join searches by, as in those 12, or one in a subquery that runs for each row, can still fail the write, as in some of MySQL's plans.

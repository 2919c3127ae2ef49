# A row that a join does not select can fail a strict write

`UPDATE active STRAIGHT_JOIN product USING (id) SET score = 9 WHERE 1 / sales > 0` gets 1365, though only inactive products have no sales. MariaDB accepts it.

**Found by** a tester who was trying to break [a fix for logarithms](a-strict-write-of-a-bad-logarithm-stored-null.md), which had extended it to `LN(0)`.

- **Cause.** A bad value fails a strict write wherever in the plan it is computed. A condition on one table, or a view's column, is computed as that table is read, which in a hash join or a scan is before the join has chosen its rows.
- **First attempt.** Only the extension to logarithms was undone. Two cures were considered, and neither was tried. To compute such expressions after the join would change the plans of many writes, and the rows that they lock.
  To hold the error back until the row is joined, each row would have to carry it through joins and sorts.
- **Second attempt.** In a write that joins, a condition forgave the bad values of a row that it rejected. That missed groups and single tables. It also forgave a row that the join did select, and a bad constant, so writes succeeded that MySQL refuses.
- **Fix.** A condition or a view's column that meets a bad value passes its row on, with the error in a hidden column. The write fails if no other condition or join rejects that row (`exec/doubt.go`). A bad constant fails it at once.
- **Test.** `sql/wire/testdata/logarithms.txt` and `as-in-mysql.txt`. Of 2,000 random writes, those that only Varve failed fell from 42 to 12, and 71 more now fail as in MySQL. Another 68 now succeed, where MySQL fails on a row that it would have rejected later. None wrote other rows.
- **Cost.** One more column for each filter of a write.

## Text as a join's key

- **How it showed.** `UPDATE meta JOIN post ON post.id = meta.value` got 1292 if any value was no number. MySQL looks such text up in silence, and judges it only beside a row that it has found.
- **Fix.** In a write's `WHERE` or `ON`, a top-level equality of one table's text with another's indexed integer has a silent half, which serves as the key, and a half that judges the matches (`bind/textkey.go`). So no plan changes the outcome. MySQL refuses such a write if it chooses not to use the index.
- **Wrong guess.** That any such equality could be split. Under `NOT` it is no key, and the write then took a row that MySQL fails on.
- **Test.** `as-in-mysql.txt`.
- **Cost.** Such a join converts the text of each match twice.
- **Still open.** The same was tried for `IN`, and undone: a subquery is hashed only if its test is all equalities, so `NOT IN` would have compared every pair of rows. A view's bad value also fails a write that joins by it, or that guards it with `IF`, since Varve computes it for every row. No fix was tried for that. See `test/knownbugs/testdata/sql/bad-join-key-fails-a-write.txt`.

## The fix for a join's key was undone

An independent tester found that it also silenced anti-joins, in which MySQL cannot look the key up. A strict `DELETE ... WHERE NOT EXISTS` then removed a row where MySQL and release 0.3.0 fail with 1292.
That is worse than a needless error, so the change is reverted, and its first case is again expected to fail. A fix must know which table is the outer one.

# Some rare writes still differ from MySQL

- **Found by** an independent tester. These are open.
- **Stored values of another zone.** MySQL computes one again for `SET a = a`, for a joined `UPDATE` of a row named by its key, and for an `ALTER TABLE` that adds `AUTO_INCREMENT`, has `ORDER BY` or changes an indexed column's collation. Varve keeps it. The reverse holds under a `BEFORE UPDATE` trigger that does not read it, for new bounds of a `FLOAT`, and from `VARCHAR` to `VARBINARY`. Varve only approximates MySQL's choices here.
- **Wrong guess.** That MySQL computes it again in every joined `UPDATE`. It did so in one of seven that we tried, so that rule would have made more answers wrong.
- **A guarded column of a view.** `INSERT ... SELECT IF(n = 0, -1, q)` gives 1365 if the view's `q` divides by `n`. Varve computes `q` for every row, where MySQL merges it into the `IF`. No fix was tried.
- **`:=` in `SELECT ... INTO`.** The row is assigned last, and so overrides a later item's `:=`. No fix was tried.
- **Test.** `test/knownbugs/testdata/sql/rare-values-differ-from-mysql.txt`.

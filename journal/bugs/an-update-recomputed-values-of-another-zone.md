# An `UPDATE` of another column changed a stored value of another zone

- **Found by** a comparison with MySQL 8.4.
- **How it showed.** At `+05:00`, `SET n = 1` changed a stored `HOUR(a)` from 10 to 15. MySQL keeps it.
- **Cause.** Every update computed and judged all generated columns. MySQL computes those whose inputs are assigned to.
- **Fix.** Varve does the same. That one rule also decides note 1265, and lets a row that has a bad value be changed, which only logarithms had allowed.
- **Test.** `sql/wire/testdata/as-in-mysql.txt`.
- **Cost.** With a feed the value is still computed again, since [a replica does so](../../docs/feed.md) and must stay equal.
- **Two regressions**, found by an independent tester. A `BEFORE UPDATE` trigger read a new value while the row kept the old, so the row now stores what the trigger was shown. A new case for an `ENUM`'s members was taken for a copy of the table, and no longer is. [Other cases remain](rare-writes-still-differ-from-mysql.md).

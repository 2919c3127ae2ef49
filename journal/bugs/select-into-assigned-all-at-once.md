# `SELECT ... INTO` assigned all its variables at once

- **Found by** a comparison with MySQL 8.4.
- **How it showed.** `SELECT a + 1, a INTO a, b` gave `b` the old `a`, where MySQL gives the new. After error 1172, a handler found nothing assigned, where MySQL has assigned the first row.
- **Cause.** MySQL assigns each item before it evaluates the next. Varve assigned a whole row, after the query had ended.
- **Fix.** The binder takes a later item's mention of the variable for the earlier item, converted to the variable's type. The arguments of aggregates and window functions keep the old value.
  In a subquery, under `DISTINCT`, or in an item that is sorted, grouped or filtered by, MySQL's answer depends on its plan, so Varve gives 1235. The first row is assigned before 1172 is raised.
- **Test.** `sql/wire/testdata/into.txt`, whose outcomes are from MySQL 8.4.
- **Cost.** The refusals. `SELECT b, a INTO a, b` no longer swaps, as it does not in MySQL.
- **Wrong guesses.** Running the query again for each variable would have changed the meaning of its `WHERE`.
- **A second fix.** A stored function, a view or a merged derived table still read the old value, and `INTO` overrode a later item's `:=`. Now each column knows the first target that it reads or sets, through all the routines that it calls, and an item that uses an earlier item's target gets 1235.
  A trigger that such a function sets off is not looked into. We had listed `UNION` too, but MySQL 8.4 buffers its rows and reads the old value, in each of nine forms that we tried.
- **A regression.** An independent tester found that an item which also reads a column got the new value where MySQL's temporary table has the old: with a window, or a sort of a join or by `RAND()`. `GROUP BY` did the same. Those now give 1235, as does a new value that a numeric user variable's type would lose. The first test of a window hid this, since its old and new values were equal.

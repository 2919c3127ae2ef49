# A counter in a select list numbered the rows before they were sorted

`SELECT @r := @r + 1 ... ORDER BY score` ranked in the order of the scan, and `SELECT @job := id ... LIMIT 1` left another row's ID in the variable.

- **Cause.** The binder put the select list below the sort and the limit.
- **Fix.** A list that has effects is computed after both, except for what the sort reads. If the sort or `HAVING` uses an assigned variable, or there is a `DISTINCT`, the list stays where it was. MySQL promises no order there.
- **A second fault.** The first fix missed the commonest way to number the rows of each group, which sorts by the item `@previous := team AS team`. Such a sort now reads what is assigned, so the list is still held back.
- **Test.** The scenarios about it in `sql/wire/testdata/uservariables.txt`.

# A recursive query lost every value of a column that began as a bare NULL

`SELECT NULL AS boss ... UNION ALL SELECT chain.name ...` gave NULL in every row.

- **Cause.** `expr.Store` found nothing wrong with a value for the type of NULL.
- **Fix.** Any value is too long for it, which is error 1406 in strict mode, as for any other column that is too narrow. The cure is a `CAST` in the first query.
- **Test.** The scenarios about it in `sql/wire/testdata/edges.txt`.

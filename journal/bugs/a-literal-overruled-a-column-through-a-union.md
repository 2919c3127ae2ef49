# A literal overruled a column's collation through a `UNION` or a CTE

- **Found by** an independent tester.
- **How it showed.** `DELETE ... WHERE code IN (SELECT 'aB3' UNION SELECT 'q')` also deleted `'Ab3'` from an `ascii_bin` column. Beside another `utf8mb4` collation it got 1267. So did a join with `JSON_TABLE`.
- **Cause.** A column that no one expression computes had the coercibility of a table's. A column of `JSON_TABLE` ignored the connection's collation.
- **Fix.** Set operations, `VALUES`, CTEs and windows pass on the coercibility of their values. Aggregates, `CHAR(... USING)` and `JSON_TABLE` follow MySQL too.
- **Test.** `sql/wire/testdata/as-in-mysql.txt`.
- **Cost.** Such statements and views now answer as in MySQL, and not as before.

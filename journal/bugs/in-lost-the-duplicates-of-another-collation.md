# `IN` lost matches that a subquery's `DISTINCT` had merged

- **Found by** an independent tester of clients.
- **How it showed.** `DELETE FROM files WHERE name NOT IN (SELECT DISTINCT name FROM refs)` deleted a file that was referred to. `files.name` had a binary collation, and `refs` held both `a.jpg` and `a.JPG`. `GROUP BY` and `UNION` did the same.
- **Cause.** Duplicates were removed by the subquery's collation, and what was left was compared by another. MySQL drops those clauses from such a subquery.
- **Fix.** If the comparison converts a text column of the subquery, the binder takes out the nodes that only remove duplicates (`anyRow` in `bind/row.go`). It leaves those of a derived table, and those that an aggregate, `HAVING`, a window or `LIMIT` can see.
- **Test.** `sql/wire/testdata/as-in-mysql.txt`.
- **Cost.** None where the collations agree.

# DELETE with a LIMIT lost what its function had written

An independent tester ran `DELETE FROM post WHERE archived(id) = 1 ORDER BY id LIMIT 10`, on a table that cascades to itself. Ten rows were deleted, and one was archived.

Such a statement hides its own changes while it reads on, by rolling back to a savepoint, and then returns to a later one. That discarded whatever the function had written in between.

With one scan and such a function, nothing is hidden now, as in a `DELETE` without a `LIMIT`. With several scans, nothing is hidden until a row has been deleted, and that happens before the last read only if cascades took some of the chosen rows.
If a function writes even then, the statement fails with 1235. That is detected in the transaction's writes, since the plan does not show a function inside a CTE.

It costs nothing. Test: "DELETE with a LIMIT and a cascade keeps what its function writes", in `sql/wire/testdata/storedfunctions-own.txt`.

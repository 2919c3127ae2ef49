# Small gaps in strictness and syntax

- **Found by** a review.
- **How it showed.** `SELECT DISTINCT 1 / 0 INTO x` only warned, and a bad match type beside a NULL passed. An outer join or a subquery anywhere made a write fail on [a row that its join left out](an-unselected-row-fails-a-strict-write.md). `ROWS ? PRECEDING` got 1064, `N'é'` was bytes under `SET NAMES binary`, and `information_schema` showed no introducers.
- **Cause.** Each rule had been applied to the common form alone.
- **Fix.** Each is applied to the other forms. The row now carries its error through the join.
- **Test.** `sql/wire/testdata/as-in-mysql.txt`.
- **Cost.** None.

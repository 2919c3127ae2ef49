# Small gaps in strictness and syntax

- **Found by** a review.
- **How it showed.** `SELECT DISTINCT 1 / 0 INTO x` only warned, and a bad match type beside a NULL passed. An outer join or a subquery anywhere made a write fail on [a row that its join left out](an-unselected-row-fails-a-strict-write.md). `ROWS ? PRECEDING` got 1064, `N'é'` was bytes under `SET NAMES binary`, and `information_schema` showed no introducers.
- **Cause.** Each rule had been applied to the common form alone.
- **Fix.** Each is applied to the other forms. Forgiveness is now decided for each condition, by the nodes between it and the write.
- **Test.** `sql/wire/testdata/as-in-mysql.txt`.
- **Cost.** Under a group, or inside a subquery, such a row can still fail the write, with its clear error. To forgive it there would change what is written.

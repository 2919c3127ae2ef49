# A sorted `DELETE` took more rows than in MySQL

- **Found by** a review.
- **How it showed.** `DELETE ... ORDER BY n LIMIT 2`, with no index on `n`, deleted a third row if a cascade had taken the second.
- **Cause.** [An earlier fix](a-limit-counted-rows-that-a-cascade-had-deleted.md) applied what MySQL does as it walks an index to its sorts too, which choose their rows first.
- **Fix.** A `LIMIT` over a sort is an ordinary one. MySQL ends at the first row that a cascade has taken, and so leaves rows that it was told to delete. Varve does not copy that. [The sort in batches](a-delete-with-a-limit-sorted-a-whole-table.md) is gone, and with it the memory that `ORDER BY RAND()` took.
- **Test.** `sql/wire/testdata/as-in-mysql.txt`, and `TestDeleteWithALimitSortsOnlyItsFirstRowsThoughItCascades`.
- **Cost.** With a subquery and an order that an index has, a plan that sorts keeps every matching row.
- **Wrong guess.** That Varve's own plan could decide alone. It searches by a subquery's rows and sorts, where MySQL walks the index.
- **A regression.** For a while Varve copied the early end under a `LIMIT`. An independent tester showed that `WHERE state = 1 ORDER BY state, id LIMIT 100` then left rows that MySQL deletes, since MySQL does not sort there. The early end is gone, and `unlike-mysql.txt` shows the difference.

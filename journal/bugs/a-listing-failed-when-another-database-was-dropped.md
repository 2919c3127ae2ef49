# A listing failed when another database was dropped

A query of `information_schema` gave 50001, "database is closed", if one of the databases that it covered was dropped or moved meanwhile. No answer was wrong.

**Found by** a tester who checked a record of clients' requests against the promises.

- **Cause.** A statement started over only if the last database that it had opened was the one that closed. A cancelled opening failed it too.
- **Fix.** A query starts over if any database that it has read closes. One that closes before it is read is looked for again, and so left out or followed.
- **Tests.** `TestAListing...` in `sql/session`.
- **Undone.** At first, reads that had been confirmed were not confirmed again for later batches of rows. A tester who attacked the fix found that a second scan then read the name afresh, so one query mixed two states of a database,
  and a join said that thousands of columns had no index. That repeated confirmation is the only guard against it, and a wrong answer is worse than 50001.
- **A second fix.** A query that has sent rows, or whose transaction has used rows, cannot start over. So a listing now keeps its rows back, and such a transaction copies the schema of another database, as it does for one on another node.
  Both stop at a twentieth of the node's memory for statements.
- **Still open.** Beyond that memory, after three hits running, or at a rename that a transaction meets, the query gets 50001. To keep every row or schema would turn that rare error, which a retry cures, into 3170 for every listing of thousands of databases.

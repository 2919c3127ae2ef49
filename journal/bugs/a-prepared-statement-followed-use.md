# A prepared statement ran in whichever database was current when it was executed

A client prepared `DELETE FROM t WHERE id = ?` in one tenant's database, said `USE` to another, and executed the statement. The row went from the
second tenant's table, with no error. Both protocols did it. A pool that caches statements and switches between tenants would meet it at once.

**Cause.** Only the parsed text was kept, and each execution bound it against the current database.

**Fix.** The session's copy of the statement carries its database (`Statement.InDatabase`), which is the current one for as long as the statement
runs, as in MySQL. So names, privileges, `DATABASE()`, routing and replays all follow, with no code of their own. The database is part of the
statement's encoded form, under the cluster version `PreparedDatabases`. A procedure is confined to its database, so it refuses a statement of another.

**Cost.** An owner of an older build would use the current database, and cannot be told otherwise in the middle of a transaction. So until it
is upgraded, a request that it would get wrong is refused with 1235. A client that is connected to an older node keeps the old behaviour.

**Tests.** `wire/testdata/prepared.txt` and `TestABinaryStatementKeepsItsDatabase`, both also forwarded, and
`TestAnOlderOwnerIsSentNoStatementOfAnotherDatabase`.

# An interrupted `DROP DATABASE` claimed to be undone

`KILL QUERY` late in a `DROP DATABASE` gave error 1317, which says that the statement was undone, but the database was gone. `CREATE DATABASE ... COLLATE`
gave 1317 too, and left a database with the default collation. Statements on accounts took the same path.

**Cause.** The session looked for an interruption after every statement, even one whose change no rollback can reach.

**Fix.** Such a statement succeeds once its change is made. A `CREATE DATABASE` that fails in any way after it has made its database gives 50002.

**Test.** `TestAnInterruptedChangeOfDatabasesOrAccountsDoesNotClaimToBeUndone` interrupts each statement at each of its trips to the store.

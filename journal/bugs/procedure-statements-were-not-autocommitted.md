# A procedure's ROLLBACK undid statements that autocommit should have committed

A procedure logged an attempt, a later statement failed, and the handler said `ROLLBACK`. The `CALL` succeeded without the logged row. A procedure that polled a row never saw it change.

The whole `CALL` was one transaction. Now each statement outside a transaction is its own, and one that loses a conflict runs again by itself.
If each commit waited for the store, a loop would write a few rows a second. So they are only appended (`txn.Pending`), and the reply waits for the last. So does
whatever else could show them or miss them: a batch of rows, a named-lock function, a read-only transaction and DDL.

The cost is that a `CALL` under autocommit is no longer atomic. One that has committed and then loses its database gets 50002, where it used to start over.
Inside a transaction, a `CALL` that fails is still undone as a whole.

The tests are in `internal/sql/wire/testdata/boundaries.txt` and `internal/sql/wire/boundaries_test.go`.

A `KILL QUERY` that came while a procedure's closing `COMMIT` waited for the store gave 1317, although the procedure had done all its work. A `CALL` that has
committed and has run to its end is now past interruption. The test is `TestKillQueryDoesNotFailACallThatEndedWithItsCommit`.

# A forwarded statement could commit after KILL had returned

An `UPDATE` waited for a lock. The holder said `KILL QUERY`, got OK, and committed. The `UPDATE` then ran and committed too.

**Cause.** `KILL` cancelled a context on the client's node, and another goroutine told the owner, often after the lock had been freed.

**Fix.** `KILL` tells the owner itself, and waits for its answer, for at most 5 s. The owner remembers an interruption that arrives ahead of its statement.

**Test.** `TestAForwardedStatementThatWasKilledDoesNotCommit`.

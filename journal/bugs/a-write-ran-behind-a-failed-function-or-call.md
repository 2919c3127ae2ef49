# A write ran behind a failed function, `CALL` or `SET autocommit`

- **Found by** an independent check of the promises, with a client that sends commands ahead.
- **How it showed.** A failover failed `SET autocommit = 1, @k = (SELECT ...)`, or a stored function that sets `@k`. The `INSERT` that was sent behind it committed the variable's old value.
- **Cause.** [The guard](a-write-behind-a-failed-use-went-to-the-wrong-database.md) listed the statements that prepare a session, partly by searching their text. Three testers in a row had each found more that the list lacked.
- **Fix.** The list is turned round. Every statement that a fault fails is guarded, except plain reads and writes of rows and the bounds of a transaction. The parser says whether a statement names anything that the session keeps.
- **Two more of the kind** came out while writing that list. A plain `INSERT` sets `LAST_INSERT_ID()`, and its trigger may set a variable, so only plain statements may follow a failed plain one.
  And a `SET` that failed inside a transaction was not guarded beyond the `ROLLBACK` that had been sent with it.
- **Tests.** `TestNothingRunsThatWasSentBehindASetupThatAFaultHasFailed`, `TestOnlyPlainStatementsRunBehindAPlainOneThatAFaultHasFailed` and `TestASetupThatFailsInATransactionIsGuardedBeyondItsEnd`.
- **Not taken.** Guarding plain statements too would disconnect every pipelining client at each failover.
- **A second tester found one more.** A plain write's trigger or view can read a variable that the failed statement's trigger was to set, and the client's node cannot see that from the syntax.
  So such a request is marked as suspect, and the owner fails it with 50001 when it evaluates a user variable, or `LAST_INSERT_ID()` and its like. The test is `TestNoTriggerOrViewReadsWhatAFailedStatementWasToSet`.

# A reply rested on a commit that it did not wait for

Once replies [waited for what they show](a-transaction-read-writes-that-never-committed.md), some still depended on a commit that a crash could undo.
They were found by running each of a hundred statements with and without each of thirty pending commits, and comparing the replies that did not wait.

- `SET stock = stock - 1` succeeded under `CHECK (stock >= 0)`, or on an `UNSIGNED` column, when only a pending commit had restocked. An increment also succeeded
  where the durable value would have overflowed, and so did an update that left a unique or foreign key as a pending commit had set it.
- `SET varve_durable_reads = 1` was ignored in a transaction that was already pipelined.
- After a lock timeout, `LAST_INSERT_ID()` and `SHOW WARNINGS` quoted what the statement had read. After a failed wait, so did `FOUND_ROWS()`.

**Cause.** Only the count of changed rows was taken to reveal a column, but that a write succeeds reveals what its constraints read. A timeout was taken to say nothing, whatever its statement had left in the session.

**Fix.** An update uses the columns of its table's checks and keys. An increment uses its column if it is large for its type or takes from an unsigned number, and a commit
that moves a number away from a limit of its type is shown to every reader of the row. A timeout waits if its statement has left a trace.

**Tests.** `TestAReplyWaitsForJustTheCommitsThatItShows`, `TestAReplyWaitsAfterWhatCameBefore` and `TestAStatementThatFailsLeavesNoTraceOfACommitThatIsNotDurable`.

**Cost.** On the defaults, a counter under a `CHECK`, or an unsigned one that is decremented, takes one commit for each write to the store, as one that a `WHERE` tests already did.

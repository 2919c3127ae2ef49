# A test crashed a commit that had not been sent

- **Found by** CI, once, under `-race`.
- **How it showed.** `TestForwardedHeldRepliesAreReplacedIfTheEndOfTheirTransactionFails` wanted 50002 for an update whose log was stuck. It got success, and the row had changed once.
  Twelve copies on three cores brought that back once in 1,139 runs, in the test that is not forwarded.
- **Cause.** The test aborted the database once the update had been appended. If the log had not yet sent it, the writer knows that it cannot land, and says "not committed".
  The session then runs the statement again on the reopened database, whose next epoch is not stuck. So the acknowledgement was true, and the test was wrong.
- **Fix.** The test waits until the record has reached the store. It asserts all that it did.
- **Tests.** `TestOnlyACommitThatWasNeverSentRunsAgainAfterACrash` forces that order by filling the log's window. The sent commits get 50002, the other succeeds, and a second node finds exactly its row.
  Each of the three then passed over 630 times in the same crowd.
- **Wrong guesses.** That the database had changed logs, which the names of the segments refuted. Then that a commit in the background had been counted, but there is none.
- **Cost.** None.

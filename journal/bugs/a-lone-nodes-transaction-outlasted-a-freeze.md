# A lone node's open transaction outlasted a freeze

- **Found by** the builder of [witnesses](../a-lease-timed-by-a-witness.md#what-it-does-not-cover), and left as a known issue.
- **How it showed.** A node with no peer was frozen with its clocks stopped, and another node dropped an account. After the thaw, that account's open transaction could read and commit, for one trip to the store.
- **Cause.** A lone node's only witness is the store. Its later statements and commits did not wait for it, because each wait would have kept the transaction's rows locked for 50 to 200 ms.
- **Fix.** [A commit waits after it has released its rows, and a plain write need not wait](../no-wait-for-a-witness-under-a-lock.md). So the exception for a lone node is gone, and its other statements wait like any node's.
- **A pipeline's statements still share one question.** They had all arrived before it was put, so each was sent before any `REVOKE` that the answer misses had returned. Their commits ask again, and so does a statement that changes accounts or names.
- **Tests.** `TestALoneNodeThatWasFrozenEndsADroppedAccountsTransaction` and `TestALoneNodeThatWasFrozenCommitsNothingForADroppedAccount`. The second also passed once with the log's wait removed, probably because the real node heard of the freeze first.
  So the commit's part rests on `TestARecordWhoseConditionHasLapsedIsNeverSentAndStopsOnlyItsDatabase`, `TestAWarrantHoldsUnlessItsCopyHadLapsedAndChanged` and `TestWorkThatIsUnderWayNeedsAWitnessToGoOn`.
- **Cost.** A lone node's transaction takes one more trip to the store for its commit, and one for each later read. A write that commits itself takes two, as before.
- **Not taken.** Having `COMMIT` wait only for the question that its transaction had already put. That leaves the reads, and a freeze just before the `COMMIT`.

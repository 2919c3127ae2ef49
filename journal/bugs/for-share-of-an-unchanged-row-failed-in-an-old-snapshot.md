# `FOR SHARE` of an unchanged row failed in an old snapshot

- **Found by** an independent tester. It came with [the promotion of read-only transactions](for-share-in-a-read-only-transaction-needed-a-replay.md).
- **How it showed.** In a `READ ONLY` snapshot, `FOR SHARE` got 1213 once 300,000 rows of another table had been written.
- **Cause.** The record of recent commits is bounded, and takes any that it has forgotten to have changed everything.
- **Fix.** For so old a snapshot, the locked keys are compared with those of the newest state.
- **Test.** `TestASnapshotOlderThanTheRecentCommitsCanShareOnlyWhatIsUnchanged`.
- **Cost.** Such a read takes two more scans of what it locks.

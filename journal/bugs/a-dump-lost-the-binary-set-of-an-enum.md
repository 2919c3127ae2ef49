# A dump lost an `ENUM`'s `CHARACTER SET binary`

- **Found by** an independent tester.
- **How it showed.** MySQL reloaded the member `M` as `m`, and Varve refused its own dump.
- **Cause.** `SHOW CREATE TABLE` took a binary collation to mean that a column has none.
- **Fix.** It names the set for an `ENUM` or a `SET`.
- **Test.** `TestFeedTellsAReplicaAllThatItNeeds`.
- **Cost.** None.

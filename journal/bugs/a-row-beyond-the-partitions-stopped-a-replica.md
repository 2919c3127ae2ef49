# A row beyond a table's partitions stopped a replica

- **Found by** an independent tester.
- **How it showed.** Varve committed the row, and the replica stopped with 1526.
- **Cause.** Varve ignores `PARTITION BY`, but the feed passed it on.
- **Fix.** The feed leaves the clause out, as `SHOW CREATE TABLE` does.
- **Test.** `TestFeedTellsAReplicaAllThatItNeeds`.
- **Cost.** A server that already has partitions, as on the way back from moving in, needs its operator to keep them up.

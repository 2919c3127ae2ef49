# Describing a table lost a replica's transaction

- **Found by** an independent tester.
- **How it showed.** `DESCRIBE`, `SHOW` and `information_schema` gave 50001 after any DDL, or once the replica's node was the owner.
- **Cause.** They described the owner's present schema, and failed unless that was the snapshot's.
- **Fix.** They describe an outline of the transaction's own snapshot. Only the counters come from the owner.
- **Test.** `TestTransactionOnAReplicaDescribesItsSnapshot`.
- **Cost.** Each such statement scans the schema on the replica too.

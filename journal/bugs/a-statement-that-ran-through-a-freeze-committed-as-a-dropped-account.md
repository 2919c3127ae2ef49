# A statement that ran through a freeze committed as a dropped account

- **Found by** an independent tester, on three nodes with etcd.
- **How it showed.** With `--patience` longer than the freeze, a `LOAD DATA` was acknowledged after `DROP USER`, or `DROP DATABASE`, had returned.
  With the default settings, the second statement of one packet began after the thaw, and made an account as a dropped administrator.
- **Cause.** All the statements of a packet, and their commits, shared the question that [a witness](../a-lease-timed-by-a-witness.md) had answered when it arrived, before the freeze.
- **Fix.** On a node with a peer, each statement asks, and each commit asks again.
- **Test.** `TestWorkThatIsUnderWayNeedsAWitnessToGoOn`.
- **Cost.** One more round trip to a peer for each commit, and one for each statement of a pipeline.
- **Later.** A node with no peer still shared the packet's question, until [each commit came to wait in the log](a-lone-nodes-transaction-outlasted-a-freeze.md).

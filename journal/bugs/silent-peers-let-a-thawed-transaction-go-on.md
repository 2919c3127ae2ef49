# Silent peers let a thawed node's open transaction go on

- **Found by** an independent tester, on three nodes with etcd.
- **How it showed.** A frozen owner's network came back later than its processor. A dropped account's open transaction read a deleted row there 143 times, for a whole lease.
- **Cause.** A statement within a transaction does not wait for [a witness](../a-lease-timed-by-a-witness.md) on a node that is alone, since that would be a trip to the store with its rows locked. A node took itself for alone once its peers had been silent for 50 ms each, so silence confirmed its lease.
- **Fix.** Only an answer from the store makes a node alone. Until some witness answers, the statement waits.
- **Tests.** `TestWorkThatIsUnderWayNeedsAWitnessToGoOn` and `TestSilenceConfirmsNothing`.
- **Cost.** A node that hears neither its peers nor the store stalls its open transactions at once.

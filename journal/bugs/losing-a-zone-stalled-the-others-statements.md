# Losing a zone stalled the statements of the other

- **Found by** an independent tester.
- **How it showed.** With two zones, the one that had the system database was lost. Statements in the other waited 2.7 to 17 s for it to fail over, where release 0.3.0 took 0.02 s.
- **Cause.** Our own regression. A node read only witnesses in other zones. Their replacement had no past, so it could not vouch for the cached accounts, which had to be read again.
- **Fix.** Two peers of the node's own zone are read at each roll call too. They are still asked only when no other zone is left, since they may share its host. The slowest of the tester's 1,005 reads then took 0.18 s.
- **Test.** `TestASpareCanTimeWhatBeganBeforeItWasNeeded`.
- **Cost.** Up to eight more small messages a second from each node.

# A move failed at once if its target was briefly silent

- **Found by** CI, when `TestClusterRestoresBranchesAndReadsThePast` ran under `-race` on a loaded machine.
- **How it showed.** A starved node missed its heartbeats for under a second, and a move to it gave 1105.
- **Cause.** A call to a silent peer fails without being sent, so that its caller can try another node. An operator's move or drain has no other node to try.
- **Fix.** Both wait for up to 30 s for the node to be heard again. They are sent again only if they were never sent.
- **Test.** `TestAMoveOrADrainWaitsForANodeThatIsBrieflySilent`.
- **Cost.** A move to a paused node takes 30 s to fail. One to a node that has ended still fails at once.

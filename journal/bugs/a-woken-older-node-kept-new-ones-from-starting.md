# A woken older node kept new ones from starting

- **Found by** an independent tester.
- **How it showed.** A node of the previous release was paused through `varve upgrade`, and later found itself alone. It took the system database. Each new node then exited at its start, saying that the store needed a newer build.
- **Cause.** That was the old node's error, passed on. A node shuns older ones once it knows the cluster version, which it learns from the system database's owner.
- **Fix.** A node of the previous release that gives that error is shunned as well, so the starting node takes the database from it.
- **Test.** The end of `TestUpgradeOutwaitsAPausedOlderNodeAndThenShutsItOut`.
- **Wrong guess.** Raising the node's own cluster version on that evidence would have been shorter, but a mistake there would let it write new formats too early.
- **Cost.** None.

# An outage stops a lone node at once, and nothing said so

- **Found by** an independent tester.
- **How it showed.** With `--lease 20s` and the store paused for 15 s, a login, `SELECT 1`, `SHOW PROCESSLIST`, `KILL` and cached reads each took 15 s on a node with no peer. They had taken 10 ms. No answer was wrong.
- **Cause.** The store is such a node's only [witness](../a-lease-timed-by-a-witness.md). Without one it cannot tell an outage from a freeze, in which its lease and its accounts may have lapsed.
- **What changed.** Only the manual, which had promised cached reads for the length of the lease. This is the cost of [a fix for stale reads](a-frozen-machine-answered-stale-reads.md), and is kept. A second node or `--trust-clock` avoids it.
- **Test.** None shows the wait by itself. `TestSilenceConfirmsNothing` has the rule behind it.

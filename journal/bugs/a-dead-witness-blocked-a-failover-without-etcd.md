# While etcd was down, a dead witness kept a silent owner from being replaced

With etcd down, one node of three was killed and another paused. The third served none of the paused node's databases, though in a cluster of two it does so in 12 s. Nothing was lost.

**Found by** a tester who checked a record of clients' requests against the promises.

The list of members is frozen without etcd. The dead node still counted as a witness, so the rule for a silence that nobody can confirm did not apply, and each poll failed.

Without etcd, a node now counts no witnesses if the owner is silent and all of them have hung up or refuse connections. It then follows the rule for a cluster of two, with its waits and its limit of one takeover in each silence.
At first the owner did not have to be silent. A tester who attacked the fix put one node behind a firewall that rejects, and it took the healthy nodes' databases: 9 takeovers where there had been 1.
Such a firewall makes all peers look alike, which `TestANodeThatFindsAllItsPeersAlikeStillNeedsWitnesses` now rules out. So an owner that refuses connections, and whose end nobody saw, still needs witnesses.

That left witnesses that were only silent, since a node that is itself cut off sees the same. [Beacons in the store](../without-etcd.md) now tell the two apart, and have replaced this rule.

Test: `TestSlowTheLastNodeTakesOverWithoutEtcd` in `internal/cluster`.

# A zone that was cut off attacked healthy nodes when it returned

On 42 machines in three zones, one zone was cut off from everything. Its nodes began over 300 takeovers. Some succeeded once the store was back, which closed the shared logs of up to ten healthy nodes and paused their tenants for up to 13 s.

A silent owner was replaced if three of five random witnesses agreed, and a node polled again until they did. In a cut-off zone, some sample is soon three of its own nodes. A witnessed takeover did not look for the beacon, and a claim that had been sent waited out the outage.

Package `failover` now calls such a verdict **hearsay**: no witness in another zone has agreed, and the owner is in another zone or the witnesses were only a sample.

| the taker | on hearsay | planted bug |
|---|---|---|
| knows of a third zone | waits for a witness there, or for etcd to expel the owner; with no etcd, for 8 s and then the beacon | `duel-on-the-word-of-one-zone` |
| has lost the store, or has had it or etcd back for under five times `--patience` | waits, and so listens afresh | `duel-on-returning` |
| has no etcd | looks for the beacon | `duel-despite-a-beacon` |
| finds that it is cut off in mid-takeover | drops the takeover | `duel-by-a-claim-that-outlasts-the-cut` |

Two of the five witnesses now come from a third zone, so a zone that really dies is judged as soon as before. The figures are the simulation's seconds from the death of a zone to the first claim, for 15 nodes and 21 seeds.

| zones | before: median, worst | after |
|---|---|---|
| three | 1.1, 1.55 | 1.05, 1.55 |
| two | 1.4, 3.7 | the same |
| none named; a third of the nodes die | 1.1, 1.55 | the same |

With 21 processes, and the store back 3 s before the peers, 13 or 14 of 14 healthy nodes used to be hit. None was afterwards.

## What we tried first

- **The beacon whenever there was no outside witness.** With two zones that cost a dead zone's tenants a trip to the store (1.55 s at the median), and proved nothing: no beacon is lit about a node that is still in etcd.
- **Dropping every takeover when etcd or the store is lost.** A dying zone often takes etcd's leader with it, and a slow store looks lost now and then. Either would have restarted honest takeovers. So only hearsay is dropped, and only if the node had etcd, which will expel an owner that is really dead.
- **Trusting the beacon's absence.** The simulation found a node that asked the store just as the links were mended, heard the beacon's writer, and acted on a silence from before. It now checks the owner's health again, and while it is returning, any other node's beacon counts.
  A cut-off zone could also light beacons of its own, which took the names of the real ones. It no longer does.

With two zones or none, a part of the cluster that loses its peers but keeps the store can still take databases until it notices that etcd is gone, and for as long as it keeps etcd. Nothing tells that from the death of the other part.

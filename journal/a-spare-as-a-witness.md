# A spare as a witness

Each reply waits for [a witness's clock](a-lease-timed-by-a-witness.md). Without etcd a node had no peer, so it asked the store, and a cached read took 130 ms. A spare did not help, though it polled the node four times a second.

The spare now opens one connection to the serving node's HTTP port, which the node keeps, and answers each byte on it with its clock. The node puts the spare on its panel, as it would a peer, and asks the store again once the spare is 50 ms late.

These are one client's medians in ms, on loopback, with a store of 50-200 ms and a busy machine. Each run had the two builds side by side.

| | read | commit | login and read | failover, s |
|---|---|---|---|---|
| before | 133, 127, 143 | 229, 229, 256 | 262, 285, 242 | 4.3, 4.2, 4.3 |
| after | 0.2, 0.3, 0.2 | 85, 87, 84 | 1.6, 2.7, 1.5 | 4.5, 4.0, 4.5 |

Two nodes with etcd took 0.1 to 0.4 ms to read, and 75 to 81 to commit. Across a network, add its round trip. Throughput was not measured.

## Options

| option | why not |
|---|---|
| Put a reading in each of the spare's polls | A reading counts only if it was asked for after the request arrived. |
| The node calls the spare over HTTP | A spare's address may not be reachable, and each question would cost a request's parsing. |
| Use the cluster's `rpc` | It needs a second port and a secret, which an installation without etcd does not have. |

None of these was built.

## Who may be a witness

A false witness could hide a freeze, or invent one and so put the time of day forward. The spare must name the store's ID, which only a reader of the store knows, and which nodes already use to compare stores.
It crosses the network in clear, so `--http` belongs on a private network, as before.

A spare on the node's own machine would be frozen with it, and is left off the panel by the same test as a peer. The exception is a node whose HTTP port is on loopback, which no other machine could stand by for.

## What was run

`promisecheck -spares`, for 90 s with seed 1, found no stale read or lost commit in 6,786 commits and 7 faults. It broke two rules. One is idleness, which is a known issue with spares.
The other is that 12 sessions, on nodes that had become spares, went on getting 50003 until they reconnected. A control without this change, which was stopped during its last checks, had 102 such sessions.

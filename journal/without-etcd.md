# Service without etcd

**The problem.** Safety never depended on etcd, but service did. Four reproductions, with real processes, left a cluster down until an operator came:

| fault | what happened |
|---|---|
| A node starts while etcd is down | It waited for ever. |
| Two machines of three lose power, and etcd with them | The third had no witness, and took nothing. |
| Without etcd, an owner loses the store, and then so does its rescuer | The first sent everyone to the second. |
| Every node loses the store, and a sound one is started | It waited for the system database, and would rescue that only once it had started. |

I looked for one mechanism, and found that the first two share one: **ask the store what etcd would have said**. The other two were no fault of etcd's. Each was a condition that was too strict.

## Starting

| option | why not |
|---|---|
| A roster in the store | A new format, with its own collection, read through stale listings. |
| A copy of the directory on the local disk | Disks vanish. |
| **The claims in the manifests** | Chosen. Each already names its owner's address. |

A node waits for etcd for six times `--patience`, and then starts with a directory that has only itself in it. That is the state after etcd is wiped, which already worked: the node tries to take each database,
reads the claim, asks the claimant, and forwards to it. It checks its secret, version and [store](copies-of-the-store.md) against whichever process runs at the address of the system database's last owner.

Such a node is a last resort. It takes every closed database that it is asked for, and reads a manifest every 2 s for each that it must find. It refuses `varve upgrade`, since it cannot see older nodes.
`KILL` does not cross between it and other nodes. The others do not list it, so nobody rescues it if it then loses the store.

### Which nodes may

At first a node started if nothing answered at that address. But etcd had also kept the store's addresses. With real processes, two nodes on a copy of the bucket at another endpoint
both served after 10 s. The one at the last owner's address needed no proof, and then vouched for the other. A mistyped `--etcd` served too, so a rolling restart could have spread it to every node.

| where to record the address | why not |
|---|---|
| An object for each address | A new name in the format, read through stale 404s. Something must delete it when the store moves. |
| A field of the manifest | 0.2.0 refuses fields that it does not know. |
| **The user part of the claim's URL** | Chosen. It costs no request, 0.2.0 ignores it, and the newest claim is right. |

So the process at the last owner's address admits the node only if it serves, and lacks etcd too. If none serves there, the claim must have the node's own address of the store. Otherwise the node waits for etcd, and says why.
The price: where each zone has its own endpoint, a cold start without etcd needs a node of the last owner's zone. A claim of 0.2.0 names no address, and admits nobody.

### Its number

A connection's ID is its node's number, of 10 bits, and a counter. Such a node drew its number at random, so one pair in a thousand shared one. I had taken that for a flaw of `KILL`.
It is worse: the arbiter of named locks takes two sessions with one ID on different nodes for one client, and would let both have a lock. Nor is etcd enough when it runs. It gives away the number
of a node whose entry has lapsed, and that node kept its connections when it came back under another.

| option | why not |
|---|---|
| Know a session by its node and its ID | `KILL` and `IS_USED_LOCK` have only the ID. |
| A range of numbers for nodes without etcd | They still collide with each other. |
| The system database's owner hands them out | Each new owner must first hear from every node, and cannot list them. |
| A counter in the store | It wraps after 1,023 starts, onto a node that still runs. |
| **An object for each number and each ten minutes** | Chosen. Create-if-absent decides, and the time names the object, so no listing is needed. |

A node holds this term and the next, and renews every five minutes: by arithmetic, 9 cents a month. Renewing only while etcd is away would miss a starter that alone lacks etcd.
The holder is the node's address, and each address has its own sequence of numbers to try. With random draws, a node that crashed every second would use all the numbers up.
A node that finds its number taken, in the store or in etcd, draws another and closes its connections. It does not give way to the entry of its own predecessor, which expires.

Limits: a node that is paused, or has no store, for over five minutes may lose its number, and learns of it a second or so after it is back. Nodes of 0.2.0 reserve nothing.
If 1,023 different addresses start within 20 minutes, the next waits.

## The store as the last witness

A node that hears neither its peers nor etcd is the last one left, or is cut off. Only the store can tell which.

| option | why not |
|---|---|
| Take over after a long silence | A node that is cut off takes every database from a healthy cluster, once. |
| Watch the owner's log | An idle owner writes none, and the system database is nearly always idle. |
| Each node writes a heartbeat to the store | An idle cluster must cost no requests. At 400 nodes and one PUT in 2 s, $2,600 a month. |
| The doubter writes a question, and the owner polls for it | A poll costs too. |
| **One node writes a beacon, only while the cluster misses a node** | Chosen: $6.50 a month, and nothing while all is well. |

The owner of the system database creates `probe/SECONDS-beacon` every 2 s while etcd, or most of the witnesses, confirm that a node is out of touch, unless that node was seen to exit.
A node whose witnesses do not answer waits until the owner has been silent for 8 s, and reads the names of the last 5 s. The time names the object, so no listing is needed. If it finds the beacon of a node that it cannot hear, it takes nothing.
Otherwise it takes over, under the rules against duels that a cluster of two already had. A missed beacon costs one needless takeover, and the simulation of `failover` runs as if all were missed.
This replaced the special case in which all the witnesses had exited.

My first design had a beacon say only "I am alive". Then a node that could dial out but took no calls, with no etcd, would have kept the other from serving for good. So it says "a side with a quorum is alive".

## Rescues

- A node that has lost the store refused a second rescuer while its first was up. It now asks whether the first still has the store.
- A starting node counted as unfit to rescue. But it has been admitted by then, and must pass the same test of the store as any rescuer.
- That was not enough: idle nodes never noticed that they had lost the store, so the new node waited for their contests. A contest that stalls now makes its node test the store.
- That test gave up after 1.6 s, so on a store that took 4 s an idle node never passed it again. A second test now runs beside it, with 100 s.

## A full etcd

etcd keeps every revision by default, and takes no writes at its quota. A compaction covers all of etcd, and other programs may need their history. So Varve compacts, every 5 s, only if all the keys are under its prefix.
Otherwise a full etcd used to fail assignments in silence. It now counts as lost, which raises `VarveEtcdLost`, and the log says what to do.
With 100 databases opening and closing for 150 s, etcd 3.4 reached revision 9,409 in 156 KiB, of a quota of 512 KiB that it used to fill.

## Stopping every node

A stopping node refuses forwarded statements while it waits for its own clients. The last two nodes could so wait for each other for 30 s. To place ownerless databases on the asking node would have cured only half of that, since each may own what the other wants.
A node that is refusing statements now gives up after 1 s of another's refusals, with 50001. Five stops of three loaded nodes then took 2.9 to 4.2 s, where one had taken 31 s.

The tests are in `internal/cluster/returns_slow_test.go` and `internal/cluster/noetcd_slow_test.go`.

# Choosing, watching and changing the log stores

**The problem.** [The quick log's protocol](quick-log.md) says what a log does with three stores and their markers. It leaves open where a cluster keeps that list, who notices a store that fails,
and how a cluster that has lost one store comes to be able to lose another. Nothing here decides whether a commit is durable: each log's manifest names that log's own stores for good.

## Where the choice is kept

| option | for | against |
|---|---|---|
| Each node's flag, with no record | nothing to store | A marker must be created once, and then be named by everybody. A rolling change would leave two lists in use for as long as it lasts. |
| Numbered records in the main store, as for its addresses | A tool could read them with no database. | Every node would have to poll the main store, even when idle. No tool needs them, since manifests name the stores. |
| **A setting in the system database** (chosen) | Nodes are told of a change, two changes cannot cross, and the gate on the cluster version is there already. | The system database must stay in the main store, so `CREATE DATABASE` and `GRANT` stay slow. A change waits up to 30 s for a dead node's copy to lapse, though live nodes act on it at once. |

The flag counts only until a choice has been made, as `--retention` does. "None" is a choice too. Otherwise a node that restarted with an old flag would bring back stores that had been given up.

## What reading the markers each second is for

It costs $0.24 a month for each node, and is the only request that an idle node sends. It replaced three separate mechanisms that I had planned.

- **A node must have seen two markers before it uses a set.** The protocol wins a slot with no read if all three stores take the segment. A node on which the URLs led to three other stores, as `127.0.0.1` or a directory would, would win every slot,
  and no successor would find its commits. The model has no such node. The test is TestANodeWhoseURLsLeadElsewhereCommitsNothingThere.
- **Reporting.** The log hides a dead store, and seldom reads the slowest store's marker. An idle database would show nothing at all.
- **An emptied store gets a new marker after ten seconds.** Until then the cluster cannot lose another store and a node, so this is not left to an operator. The wait lets a recursive delete finish first.
  A node that has never seen the old marker may only have a wrong address, so it tries once. Without that limit, it and the other nodes would renew the marker in turn for ever.

## A dead node's log

A change moves only the databases that are open. The log of a node that had died stayed open, under the old markers, until somebody opened one of its members, which for an idle tenant is the collector, hours later.
So "one store at a time" could still shut a database for good: replace one store, and lose another the next day. The node that makes a change now ends such logs ten seconds later, and `varve log-stores` lists the stores that they still need.
That listing reads a manifest of every log in the index, so it is a command and not a metric. Its time with very many logs was not measured.

## Adoption became dangerous

A node only reads a log that was begun under another adoption. So `varve adopt` on a store that was being served, which used to be harmless, would have later nodes end the running nodes' logs without seals.
The command now holds a contest with the last owner of the system database, and refuses if that has the same store. An owner that is paused or out of reach has no say, so the command also [refuses a store whose quick logs have not ended](bugs/adoption-beside-a-paused-owner.md).

## Directory buckets

No real one was tried. The facts are from Amazon's API reference and from the source of its SDK.

| habit | what was done |
|---|---|
| Listings are unordered, have no `start-after`, and take only prefixes that end in a slash | A log store's listing reads the whole folder, and is sorted and cut in the client. So the engine has one kind of listing. A page costs a request for each 1,000 names in the folder, which has a few thousand at most. |
| Sessions last five minutes | The SDK renews one under the context of the request that notices its age. Our requests end within milliseconds and cancel that context, so the renewal would fail until the session had lapsed. It also keeps a session that the store refuses, and reports a missing bucket only as text. So we keep the session ourselves. |
| No MD5 checksums | A multi-delete sends only the SDK's CRC. |
| Lifecycle rules | A store with one that would delete our objects is refused. If the rules cannot be read, the store is accepted, and `varve doctor` says so: they are at another endpoint, under another permission. |

## Not built

**One wait for the autocommit statements of a packet.** Replies can be held already, but each of those commits would have to return before it is durable, on the owner and through forwarding, and a lost one must stop those behind it.
With log stores the twenty inserts wait for twenty quick segments instead.

## That the checkers can see a missing marker

`forget-seals` first only paused the owner and emptied a store. But the third store still had its seals, and its refusal would nearly always have stopped the waking owner first. So that store is now silent for the owner for a second.
With a build that counted a store whose marker was gone, two rounds of it in `varve verify` then gave 89 lost commits. `promisecheck` has the same scene, but was not tried on that build.

## On real processes

`varve dev --quick-log --zone-delay 1.5ms`, with the clients, on four cores of a machine whose load average was 70. `varve doctor` measured the simulated log stores at a median of 6 to 7 ms and a p99 of 12 to 14,
and not 5 and 10, so every figure here is somewhat too slow. The first three rows are three runs, with PyMySQL at the owner. The others are one run each.

| | target | measured | |
|---|---|---|---|
| one connection's commit | p50 8 ms | 12.9, 13.5, 13.1 | missed |
| one locked row, with four clients | 120 a second | 69, 71, 76 | missed |
| a `SKIP LOCKED` queue of 400 jobs, with eight workers | twice MySQL's time | 2.4, 2.3, 2.5 s, against 0.42, 0.49, 0.43 | missed |
| the main job as a `CALL`, with no images, at only 500 a second | p99 25 ms, for $1,300 | 34.6 ms, for $1,200 | the wait is missed |
| the same, with one log store paused | no error, p99 50 ms | no error, 45.2 ms | met, at that load |
| the owner and a log store are killed | 5 s, and nothing lost | 2.9 s, one error for the commit under way, and none of 480 lost | met, with one connection |

WordPress was not run. **About 4 ms of each commit is the witness,** which must answer from another zone before the segment is sent. That was lost in a wait of 100 ms, and is now a third of the wait. One run each:

| | one connection's p50 | one locked row |
|---|---|---|
| three zones | 13.1 ms | 70 a second |
| three zones, with `--trust-clock` | 8.7 ms | 114 |
| no delay between nodes | 9.0 ms | 99 |

The relay between the zones has the same coarse timers as the simulated stores, so its 1.5 ms is more here. A witness in the node's own zone (`--physical-host`) should avoid most of that cost, but was not tried.

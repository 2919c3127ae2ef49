# The cost of forwarding, and a name for each database

Behind a plain balancer nearly every statement is [forwarded](routing.md). The goal was that a forwarded sale, on both nodes
together, cost no more than a direct one on MariaDB. **The goal was missed: it costs twice as much**, and no forwarder can meet it
until a direct sale is well below MariaDB's. What helps is not to forward, and a client now needs only a host name for that.

## The floor

These are µs for a prepared sale, from `scripts/bench-cpu`, in pairs on the busy machine. Both nodes share one saturated core.

| | Varve | MariaDB, direct |
|---|---|---|
| forwarded, after this work | 371, 301, 309 | 194, 171, 145 |
| direct, before it; after it, with other gains too | 181, 184; 151 | 133, 137; 149 |

A forwarded sale does all that a direct one does, so the floor is a direct sale and five round trips on the trunk. In one profile of 288 µs, the owner took 162.
The client's node took 126: 59 in system calls, nearly all for the client's socket, and 67 in its session, the protocol, the trunk and the scheduler.
No function of ours had 2% of it. We take it to be cache misses, since each statement wakes two cold sessions and not one.

## A cheaper forwarder

[A raw relay](patches/raw-relay.patch) copies a client's bytes to the trunk, and the trunk's reader writes replies straight to the client's socket. It keeps no session, and so none of
forwarding's promises. We built it as a bound on any relay that keeps them.

These are from an idle machine of 32 cores, with up to twelve servers at once, which makes every figure larger. MariaDB is not installed there.

| µs a sale | one saturated core | mean | 2,000 a second on three cores |
|---|---|---|---|
| forwarded, before | 775, 616, 522, 562, 511, 397 | 564 | 1,136, 1,118, 1,068 |
| with the first four changes below | 750, 573, 515, 478, 528, 453 | 550 | 1,092, 1,095, 1,033 |
| and [a rest of 0.5 ms after each write](patches/trunk-gathering.patch) to the trunk | 773, 562, 481, 550, 498, 429 | 549 | 979, 851, 800 |
| the raw relay | 609, 518, 386, 399, 439, 348 | 450 | 1,023, 1,044, 1,001 |
| the same, handing each reply to a goroutine | 627, 482, 407, 418, 428, 420 | 464 | |
| **direct**, on a node that is in no cluster | 403, 372, 353, 323, 360, 272 | **347** | **693, 585, 614** |

**The raw relay lost.** It saves 18% at saturation, and 5% at part load, where nodes mostly run. To keep a session through a failover, and to tell 50001 from 50002, it would
have to mirror the session's state and classify each statement again, and so give some of that back. It would also be a second path, beside the one that release 0.2.0 and every change of owner need.

**The rest lost too**, though it saves 10-23% at part load. It delays each statement at both ends, while rows are locked. We did not measure what that does to a hot row.
A rest that spared the holders of contended locks is the next thing to try.

We kept six small changes, none of which alters a message. To time each alone we ran it on one core with the build before. The host took up to a third of the time in those runs, so **none of the first four is resolved**, and we kept them for their shares of a profile.

| change | alone, against the build before | share of both nodes' profile, before |
|---|---|---|
| A link watches a context once, and not for each statement. | 0.93, 1.00, 1.01 | 1.7% |
| What repeated statements and columns decode to is shared, and the owner does not parse `COMMIT`. | 1.00, 1.06, 0.97 | 3.3% |
| A link's request is reused. | 0.92, 1.04, 1.05 | two allocations |
| The sampler of suspect statements skips idle and forwarding sessions. | 1.10, 1.06, 1.11; but 0.93 in the mean of the six runs above | 0.9-2.3% |
| those four together | 1.02, 0.93, 0.84 | |
| A stream keeps its buffer to the end of a large frame. | reading an image of 2 MB: 11.8, 12.0, 13.9 → 11.0, 11.6, 11.4 ms | |
| A large batch is one system call, and not one for each record of TLS. | from there → 9.4, 10.3, 8.3 ms | |

The last two ran in turn on the busy machine, with one connection. There, in single runs, a direct read of that image took 2.3 ms. Forwarding took 1.9 times the CPU for a result of 131,000 rows,
3.5 times for a connection that lives for two statements, and 7 times for a `SET` and a point read from a lone client. Those remain. Variables travel as `gob`, and a user variable's type is parsed on arrival.

## Bringing clients to the owner

In MySQL's protocol the server speaks first, so a balancer must choose a node before it has heard of a database, or seen a name in TLS. All that it
knows is the address and the port that were dialled. `/readyz/DATABASE` uses the port, and so needs one for each tenant. We now use
the address, of which one for each *node* is enough, and the nodes tell clients which to dial, through DNS.

| way | verdict |
|---|---|
| **A name leads to an address of the balancer, which prefers the owner and has the others as backups** | Built. It asks nothing of a driver. |
| A name leads to the owner's own address | The same code, but a stale answer is an error: see below. So `--dns-address` has no default. |
| The same, with spare addresses after the owner's | Not built. Resolvers shuffle the list, and not every driver tries a second address. |
| MariaDB's `redirect_url` | Not built. It came with MariaDB 11.3, and only drivers that know it would follow it. It would do more for those than DNS does, as it can move a connection that is already open. |
| Close idle connections that are on the wrong node, until a pool has settled on the owner | Not built. A pool that does not test its connections would see errors, and with 16 nodes each takes 16 tries. |
| A proxy that reads the login | That is a forwarder under another name. |

We tried three nodes behind HAProxy 2.6, with Unbound 1.17 forwarding the domain to them, and glibc's resolver. The `mariadb` and `mysql` 8.4 clients, PHP's PDO,
PyMySQL, mysqlclient, Ruby's mysql2 and MariaDB Connector/J 2.7 each reached the owner by name. A test does so with Go's resolver. No other balancer was tried, nor any cloud's DNS, nor TLS with a wildcard.

Then a client connected every 20 ms for 9 s, while the owner was killed, stopped, and killed again.

| it dialled | refused | lost in mid-connection | longest wait, s |
|---|---|---|---|
| the name | 0, 0, 0 | 1, 0, 0 | 1.3, 1.0, 1.0 |
| the balancer's address for the old owner, as with an answer that never expires | 0, 0, 0 | 1, 0, 0 | 1.0, 1.0, 0 |
| the old owner's own address | 335, 254, 334 | 1, 0, 0 | |
| a plain balancer | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |

By name, at most two connections went to a node that was neither the old owner nor the new.

Names gather a risk: a node's death ends all the connections of its own tenants, and not a few of everybody's. And a connection stays put when its database moves, so
forwarding is still needed. A name that is unknown gets some node's address, since a resolver would remember a denial. An idle node is not told of new databases, so one that answers DNS keeps reading their names.

## Wrong guesses

- That allocation was the forwarder's cost. `Link.Run` fell from 6.8% to 4.4% of the profile, and the whole by no more than that.
- That handing replies between goroutines was. It is 3% of the raw relay, and within the noise.
- That the sampler ran too often. It runs twenty times a second, but a visit to a cold session takes up to a microsecond.

## In three zones

These are three runs each of `scripts/bench-main-job direct forwarded`, on an idle machine of 32 cores: the pipelined mix without images, at 2,500 commits and 2,500 reads a second. Each figure is for a commit and its read.
The builds took turns. The host withheld at most 1% of the processors' time.

| | CPU of all nodes, µs | bytes across zones | p99, ms |
|---|---|---|---|
| direct | 1,285, 1,181, 1,267 | 450 | 160, 167, 163 |
| forwarded, before | 1,828, 1,774, 1,804 | 3,088, 3,069, 3,072 | 183, 181, 178 |
| **a link's repeated fields go by number** | 1,797, 1,824, 1,845 | **1,556, 1,553, 1,563** | 186, 185, 183 |
| and the trunk's writer does not yield first | 1,952, 1,873, 1,890 | 1,610 | 185, 173, 176 |
| or [a sender writes its own frame](patches/trunk-inline-write.patch), and wakes nobody | 1,922, 1,813, 1,982 | 1,605 | 173, 177, 177 |
| or three threads on the owner and one on each other node | 1,463, 1,343, 1,413 | 1,520 | 184, 183, 182 |
| direct, with those threads | 987, 996, 960 | 445 | **231**, 175, **226** |

**A forwarded commit costs 1.45 times a direct one, against a target of 1.3: missed.** The target for bytes was 1.5 KB for the commit alone.

- **Repeated fields** halve the bytes, which at two cents a GB saves about $400 a month at 5,000 commits a second. They cost no CPU that shows. The numbers belong to one link, so no order among sessions matters.
  The sender chooses them, so after a request that was refused unread it simply forgets them all.
- **Waking the trunk's writer is not the cost.** A fifth of the forwarder's time is in Go's scheduler, and we guessed that this wake-up was much of it. Without it the batches are smaller, and that costs as much.
- **Fewer threads save a quarter** on both paths, and so leave the ratio as it is. They were not taken, since the direct p99 rose by 60 ms in two runs of three, and the wait comes before the cost.
- **A rest after each write** is still the one change that is known to help the ratio. A sale has six forwarded statements, so a rest of half a millisecond at each end would add up to 6 ms to a median that already misses its target.
- **Images still pass through the owner.**

# The main job in three zones, and where its time goes

## The problem
Every earlier figure was taken on loopback, with clients at the owner. Nobody runs it so, and loopback hides each trip between nodes: to a witness, and from the client's node to the owner.
The main job now means three nodes in three zones, 1.5 ms apart, with S3's dates, and with clients that are 0.25 ms from their node and land on any.

## The rig

| option | verdict |
|---|---|
| The kernel's `netem` | It needs root, and our machines' kernels lack it. |
| A delay inside the nodes' transport | It would put a test's code on the real path, and could not delay an older build. |
| Separate machines | Their tunnels took 40% of a node's busy time in an earlier trial, and the question here needs only 32 cores. |
| **A relay before each node's peer port** | Chosen. It works with any build, and counts the bytes. It sleeps on a `timerfd`, since Go's timers round up to a millisecond. |

`scripts/bench-main-job` gives the owner 8 cores and each other node 4. The store, the relays and the clients share the other 16. A run measures 20 s after 10 s of warm-up, on new data, with every answer checked.
The store takes 50-200 ms. Transactions with an image are timed apart, and are in no figure here. The data fits in memory, so this is the full rate, but not the full size of 2-20 TB.

## Results
These are three runs of each, on an idle AMD EPYC machine of 32 virtual cores. The host withheld up to 1% of the processors' time. Where 0.4.0 has figures, it ran in turn with the new build.
It was given dates that are rounded down, since [it misreads S3's](how-stores-date-replies.md). The first three rows are of the build just before the spare became a witness, and the others of `fe97aedb`. Waits are in ms.

| 5,000 transactions and 5,000 reads a second | 0.4.0: p50 | p99 | refused, % | now: p50 | p99 | refused, % | reads' p99 | target |
|---|---|---|---|---|---|---|---|---|
| `CALL`, on the defaults | 150, 150, 152 | 1,314, 408, 591 | 0 | 112, 110, 111 | 172, 167, 178 | 0 | 31, 30, 34 | 110 / 165, reads 30: **missed** |
| `pipelined` | 180, 181, 180 | 236, 261, 296 | 0 | 125, 123, 124 | 181, 182, 183 | 0 | 30, 30, 34 | the same: **missed** |
| `locked` | 181, 179, 178 | 410, 411, 448 | 6.3, 6.3, 6.0 | 124, 122, 124 | 335, 273, 279 | 3.4, 3.2, 3.5 | 31, 30, 30 | 250: **missed** |
| `locked`, clients at the owner | | | | 114, 113, 112 | 182, 176, 170 | 0 | 35, 33, 31 | 170: **missed** |
| the defaults, interactive | 150, 144, 143 | 385, 368, 363 | 13.4, 13.1, 13.2 | 122, 122, 122 | 317, 323, 329 | 12.4, 12.6, 12.5 | 111, 112, 115 | 12% and 250: **missed** |
| `pipelined`, with [other writers](writers-of-several-kinds.md) | | | | 126, 125, 124 | 244, 244, 243 | 0.1 | 32, 26, 31 | 165: **missed** |
| `pipelined`, nodes stopped a quarter of the time | | | | 144, 138, 142 | 237, 199, 208 | 0 | 37, 32, 35 | 300: met, at this level only |
| four databases of simple sales in one log, at the owner | | | | 117, 111, 111 | 371, 225, 240 | 0 | 246, 93, 111 | 95 / 135: **missed** |
| 200 commits/s, a store of 5 ms, a pace of 400 | | | | 15, 15, 14 | 23, 19, 20 | 0 | 20, 6, 6 | p50 11: **missed** |

The reads' p99 of 0.4.0 was 12 to 15 ms in the first three rows, and once 83. [A shorter lead](a-shorter-lead.md) gave that up for 30 ms of every commit.
The four databases sent 190 to 193 PUTs a second, which is about $630 a month each. On loopback, release 0.3.0 had a p99 of 139 to 146 ms there. We have not traced the difference.
The nodes used 12 cores, where the owner had 14, and the owner waited for a witness, which 0.3.0 did not.

## Where the time goes
**The limit.** No commit can beat the store's 50 ms. But at $1,300 a month the log may send 100 segments a second, and a commit waits for the quickest of those that carry it.
That log alone, on virtual time, has [a p50 of 95 ms and a p99 of 154](a-stated-budget.md). A client's trip adds 0.25 ms, and a forwarded statement 1.5 more. A `CALL` has one such trip, and a pipelined sale seven, of which six are forwarded.

| | `CALL` | `pipelined` |
|---|---|---|
| the limit through another node: typical; slowest 1% | 97; 156 ms | 106; 165 ms |
| measured: typical; slowest 1% | 111; 167-178 ms | 124; 181-183 ms |
| **against the limit** | **1.14; 1.07-1.14** | **1.17; 1.10-1.11** |
| waiting at the owner in `COMMIT` or `CALL`, for the store and the lead: mean for a transaction | 122-125 ms | 112-113 ms |
| in all its other statements at the owner, with the read that goes beside it | 12 ms | 14 ms |
| of those two, waiting for row locks | 0-1 ms | 1 ms |
| computing, on all three nodes | 1.06-1.10 ms | 1.41-1.48 ms |
| so the nodes' 16 cores were busy for | 34% | 45% |
| sent across zones, images included | 3.9-4.4 KB | 5.1-6.3 KB |
| on disk | not on this path | not on this path |

The owner's rows come from its own statistics of statements, over 10 to 20 s. They are means, and include the transactions with images. We did not time the sending apart from the computing.

**The machines mostly wait, and for the store.** So more CPU cannot help the wait, and only a larger budget or a quicker store can lower the limit.

**Why the last are last.** At these two levels the slowest 1% are mostly the commits whose segments all drew long times: the log alone accounts for 154 ms of the 167 to 183.
At `locked` and on the defaults it is the queue at a few hot rows, which are offered more than they can take: the mean wait for locks at `locked` is 9 to 10 ms, against 1 or 2 with clients at the owner.

**What stands in the way.**

- **The median** is 14 to 18 ms over the limit. The lead, the witness and the statements share those, in parts that we have not timed. A shorter lead costs the reads their target.
- **`locked` through any node** holds the hottest row for each forwarded statement's trip. Only fewer trips under the lock, or clients that go to the owner, can help.
- **Forwarding** is the cost: with clients at the owner, `locked` takes 0.92-0.99 ms of CPU and 0.4 KB across zones, and through any node 1.45-1.48 ms and 5.6-6.0 KB. A third of those clients were direct, so a forwarded commit costs about 1.8 times a direct one, against a target of 1.3.
- **On the quick store** a read takes 4 ms and a commit 15, of which the store takes about 6. We have not split the rest among the trips to the owner and to its witness.

## What else was tried
- **Fewer threads.** With the least number of processors at 2 in place of 8, a `CALL` took 1,030, 1,065 and 1,081 µs, against 0.4.0's 1,062, 1,131 and 1,142. The ranges overlap, and that build had other changes.
  Several pools of workers and the admission of statements are sized by that number too, so it is not a change of one constant. It was left out.
- **A wrong guess.** The first runs had a profiler on for half of their time, and we blamed it for 0.4.0's p99 of 286 to 614 ms as a `CALL`. Without it that was 408 to 1,314.

## After the statement path was rebuilt
`cdc89e80` has the split session, unboxed values, the ticket and run-ahead. It took turns with `bba83122`, which has none of them, on the same kind of machine. The host withheld up to 1%.
The rows for `locked` and the defaults compare `472fd63c` with `45ac76ee`, which adds only the ticket, in runs of 15 s.

| | before: p50 | p99 | CPU, µs | after: p50 | p99 | CPU, µs | against the limit: typical; slowest 1% |
|---|---|---|---|---|---|---|---|
| `CALL` | 110, 112, 111 | 172, 172, 173 | 1,118, 1,171, 1,061 | 111, 112, 111 | 172, 173, 166 | 1,081, 1,102, 1,084 | 1.14; 1.06-1.11 |
| `pipelined` | 125, 124, 123 | 182, 185, 183 | 1,451, 1,476, 1,417 | 127, 123, 121 | 181, 178, 181 | 1,450, 1,413, 1,416 | 1.16; 1.08-1.10 |
| `locked` | 125, 125, 123 | 315, 289, 284 | 1,464, 1,479, 1,438 | 123, 122, 125 | 329, 264, **366** | 1,421, 1,408, 1,394 | |
| the defaults | 121, 121, 122 | 324, 314, 319 | 1,567, 1,591, 1,595 | 121, 123, 121 | 325, 327, 328 | 1,539, 1,586, 1,512 | |

An earlier series, at `d7271fbc`, gave `pipelined` a p99 of **204**, 181 and 181 ms, against 188, 182 and 182. The host withheld 2% in the bad run.

**The wait did not move, and every target in the table is still missed.** A transaction still spends 108 to 124 ms in its commit at the owner, 2 to 13 in its other statements and its read, and 1.1 to 1.4 computing.
The CPU at this load hardly moved either. In a forwarder's profile, on a busy machine, half of it is system calls and Go's scheduler, which the rebuilding does not touch.

On one saturated core it did fall, by about a tenth. These are µs for a commit, with the witness on the same core, and MariaDB 10.11 running at the same time on another.

| | before | MariaDB | after | MariaDB |
|---|---|---|---|---|
| the simple sale | 401, 413, 374 | 434, 430, 473 | 346, 399, 387 | 384, 462, 407 |
| the mix, prepared | 598, 608, 556 | 708, 625, 653 | 494, 572, 626 | 597, 703, 585 |
| the mix, as text | 704, 607, 621 | 720, 682, 720 | 550, 621, 577 | 644, 845, 678 |

The ranges overlap, and the cores differ by as much as the builds do. **The target of twice MariaDB's commits is missed**, at 0.9 to 1.4.

## With a quick log
These are of `c143385f`, with simulated log stores whose median is 5 ms. The host withheld from 0 to 10% in the first two cases, and the worst runs are those in which it withheld most.

| case | p50 | p99 | withheld, % | $ a month | target |
|---|---|---|---|---|---|
| `log-call` | 24, 28, 31 | 40, 55, 93 | 0, 3, 7 | 1,260-1,309 | p99 25: **missed** |
| `log-pipelined` | 54, 38, 40 | 1,361, 67, 136 | 10, 1, 5 | 1,246-1,309 | p99 25: **missed** |
| `log-alone` | 14, 15, 14 | 20, 23, 20 | 0 | 610-648 | p50 8: **missed** |
| `log-row`: 95, 90 and 97 commits a second | 99, 104, 97 | 117, 121, 115 | 0 | 812-885 | 120 a second: **missed** |

One connection's commit takes 13 ms at the owner, where [the log alone](quick-log.md) takes 6.4. [About 4 ms](log-stores.md) is the witness. At 5,000 a second it takes 20 to 29, where the log alone takes about 11, and we have not traced the rest.
A pipelined sale also has six forwarded statements, which take 10 ms between them, so it cannot reach 25 ms through another zone.

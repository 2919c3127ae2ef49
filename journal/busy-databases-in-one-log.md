# Busy databases in one log

## The problem
A database at 5,000 commits a second sent 100 segments a second, for $1,290 a month, which is more than its cores cost.
It left [the shared log](shared-log.md) above 2,000 commits or 1.5 MiB a second. So four of them on a node paid for 400 segments a second, and each waited as if for 100.

## The rule
A segment carries every byte that is not yet durable. So what a member costs the others is its **weight**: its bytes a second times its wait, by Little's law.
A sale's record has 280 bytes, so 5,000 a second weigh about 125 KiB. One rule replaces the two limits: **a database shares while its weight fits**,
at 256 KiB for one and 1 MiB for all. Beyond 256 KiB, which no member reaches alone, the log's pace grows with its weight, to twice the node's.

| option | why not |
|---|---|
| Higher limits on each database's rates | Nothing would bound their sum, and a full segment caps the whole log's throughput. Rates also miss a store that has slowed. |
| A third kind of log for each four busy databases | The same failures, a second choice to make, and the quiet ones would still pay for a log. It would do better beyond seven on a node. |
| Twice the pace for every shared log | One busy database with two idle neighbours would pay double. |
| Weigh compressed bytes | A member's queue is cut by uncompressed bytes, so a compressible load would be held back, look light, and stay. |

Those were rejected on paper. `varve pace` still gives a database a log of its own, and so is the way out for one that wants none of the costs below.

## What it gives
`TENANTS=4 scripts/bench --workload sales --photos 100000 --accounts 20000 --duration 20s --warmup 14s`, on an idle machine of 32 cores, three runs each in turn.
Each database had 5,000 sales and 1,000 reads a second. The median is high because of [dating ahead](dating-commits-ahead.md). The waits are those of the worst of the four.

| | a log each | shared | target |
|---|---|---|---|
| p50, ms | 144, 145, 143 | 123, 124, 122 | |
| p99, ms | 168, 168, 164 | **142, 146, 139** | 140, missed in two runs |
| dollars a month for each, all requests | 1,280, 1,284, 1,286 | **606, 620, 623** | 650 |
| the node's CPU for a sale, µs | 618, 607, 602 | 605, 596, 599 | |

The rest is the engine alone on virtual time, one run each: `go test ./internal/engine/db -run TestManyTenants/busy -tenants -v`. The store takes 50-200 ms.
Each busy database makes 5,000 commits a second, and a quiet one beside them makes 50. Each cell is p50 / p99 in ms of the busy ones, then the node's PUTs and megabytes a second.
Before, up to 100 of those PUTs were the quiet one's [races](raced-commits.md).

| | a log each | shared |
|---|---|---|
| one busy database | 94 / 150, 198, 11 | 94 / 150, 101, 11 |
| two | 94 / 153, 298, 22 | 93 / 151, 104, 22 |
| **four** | 94 / 152, 500, 44 | **86 / 129, 185, 71** |
| seven | 94 / 152, 802, 78 | 89 / 132, 203, 142 |
| ten, of which seven fit | 94 / 152, 1,100, 111 | 89 / 142, 476, 172 |

## What it costs, with four
| | a log each | shared |
|---|---|---|
| 2% throttled, 1% stuck | 95 / 155, 421, 44 | 85 / 134, 186, 72 |
| a neighbour loads 1 MiB commits | 95 / 152 | 87 / 130 |
| 64 of its clients send 16 KiB commits | 95 / 153 | 87 / 133 |
| **latencies move together** | 138 / 206, 421, 61 | 140 / **220**, 188, 110 |
| the store slows to 300-600 ms: the first 20 s | 407 / 577 | 407 / **678**; all four leave |
| an outage of 2 s: the longest wait | 2,166 | 2,381 |
| only the shared prefix takes 5 s: the longest wait | 195 | **1,306**, while they leave |
| a link of 1 Gbit/s, which checkpoints fill either way | 96 / 299 | 87 / **458** |
| 700 Mbit/s | 97 / 530 | **255** / 476 |
| 500 Mbit/s | 419 / 653 | 480 / 800 |
| the node dies; four successors with no standby | 3.18 s, 104 MB read | **3.51 s**, 216 MB |

- **Damage.** A dead node's corrupt last segment shuts every database that has commits only there, which is all the busy ones. There are a quarter as many last segments, each three times as large.
- **Takeovers** have the log's manifest in their path, and each busy member's successor reads the whole tail: [a digest](log-digests.md) leaves those out.
- **Standbys and replicas** get each database's records from its owner, so they never read the others'. They were not timed.

Sharing wins: it more than halves the requests on both kinds of store, and loses 14 ms where latencies move together. A node with four such tenants needs more than 1 Gbit/s in any case.

## What each change gave
| change | case | before | after |
|---|---|---|---|
| Bytes in flight grow with the square of the pace, to 24 MiB and not 12 | latencies move together, p99 | 241 | 218 |
| A segment and a member may carry twice as much at twice the pace (and the run began later) | the store slows, p99 | 1,669 | 678 |
| A database that had to leave waits for the log's lease before it returns (likewise) | slow prefix, longest wait | 10,174 | 1,306 |
| The margin for returning applies once, and not at every weighing of the ten seconds outside (likewise) | of ten, how many share | 2 | 7 |
| A window of 64 slots, not kept since every successor would write twice the seals | latencies move together, p99 | 218 | 209 |

## Wrong guesses
- That the window would bind first at 200 segments a second. The limit on bytes in flight did.
- That leaving a stalled log was enough. Ten seconds later the database looked light again, came back, and could not leave: its old stay ends only once the new log has made its last records durable.
- That nothing else knew of the choice. Placement counted a database's use of the link by its own requests, and so lost sight of most of it.

# The targets of release 0.3.0, met and missed

The worst run counts. A list has one figure for each run, and waits are in ms. Every store was simulated, at 50-200 ms. Each link leads to the method.
Where no commit is named, the figure is of the build that its page describes, and was not measured again. A star marks a run in which the host withheld over 3% of the processors' time.

## The main job

These are the mix at 5,000 commits and 5,000 reads a second. The targets ask for five runs, and most have three.
**A** is [the last series](main-job.md#the-figures-of-release-030), of `160a0ff7`. **B** is [an earlier one](main-job.md#every-target-for-hot-rows-with-a-steady-lead-and-shorter-queues), of `6c2d3a61`, `8a9941a3` or `124496d6`.

| case | target | measured | verdict |
|---|---|---|---|
| defaults, three tries | 88% commit | 88.07, 88.09, 87.81\* (A) | **missed** once |
| their p99 | 450 | 289, 287, 307\* (A) | met |
| their edits | 170 | 161, 153, 164\* (A); up to 182\* in B | met in A only |
| their sales of cooler rows | 250 | 243, 243, 258\* (A) | **missed** once |
| their reads | 130 | 109, 107, 110\* (A) | met |
| a `CALL`, from 1 ms away | all commit; p99 165 | 162\*, 155, 160 (B); but 175\*, 161, 178\* with no distance (A) | **missed** on a busy host |
| a packet, from 1 ms away | all commit; p99 165 | 165 to 169 (B) | **missed** |
| a guarded decrement of one row | 3,000/s, never oversold | so it was (B) | met |
| `locked` | all commit; p99 165 | 168, 159, 184\* (A) | **missed** |
| `pipelined`, from 1 ms away | p99 170 | 166 to 174 (B) | **missed** |
| the same, without a quarter of the CPU | p99 300 | 230, 201, 322 (B) | **missed** once |
| reads beside those | p99 10 | 1.9 to 8.8 in ten runs; 10.7\*, 13.3\* (A) | **missed** on a busy host |
| 100 uneven tenants | p99 450; the quieter half 220 | 379\*, 326, 355\*; 186\*, 171, 187\* (A); once 2,107\* in B | met in A only |

## Commits per core, and the bill

| case | target | measured | verdict |
|---|---|---|---|
| commits per core, against MariaDB 10.11 | 2.0 | [1.3 to 1.8 on one core, 1.5 on eight](main-job.md#against-other-servers), at `160a0ff7` and prepared; earlier, [1.3 as text](point-statements.md) | **missed** |
| against MySQL | 3.0 | [2.2 to 3.0 times 8.4's](main-job.md#against-other-servers), at `160a0ff7` | **missed** |
| one database on 8 cores | 40,000/s | [19,301, 19,096, 22,393](main-job.md#against-other-servers), at `160a0ff7` | **missed** |
| one database at 20,000/s | p99 170 | [1,167, 232, 1,441](engine-cpu.md#the-mutex-was-not-the-wall), on 8 cores | **missed** |
| cores for the mix | 2 | [two make 2,800 to 4,800 a second](many-cores.md) | **missed** |
| a forwarded sale | MariaDB's CPU for a direct one | [twice that](cost-of-forwarding.md) | **missed** |
| four busy databases on a node | p99 140 | [142, 146, 139](busy-databases-in-one-log.md) | **missed** |
| requests for each of those | $650 a month | [606, 620, 623](busy-databases-in-one-log.md) | met |
| one connection's commit | p50 80; p99 165 | [84; 161](raced-commits.md), on loaded cores | p50 **missed**; p99 met |
| eight connections | p50 100 | [100](raced-commits.md), while the log's savings last | met |
| uploads with 8 GiB | 1,250 MB/s | [680, 669, 442](large-values.md#later-uploads), on four loaded cores | **missed** |
| a commit with a 2 MB image | p50 200 | [238](large-values.md#later-uploads) | **missed** |
| opening connections; sysbench's `oltp` | level with MariaDB | [1.08 times its CPU](point-statements.md#what-each-change-gained) for each; only `oltp_read_only` was timed | **missed** |

## Overload, placement and lost zones

| case | target | measured | verdict |
|---|---|---|---|
| reports at 2 and 5 times the ceiling | 90% of it, with p99 400 | [all of it, with 62 to 173](overload.md#results); up to 1,804 in ten databases | met in one database, **missed** in ten |
| sales, likewise | the same | [78 to 95%, with 329 to 495](overload.md#what-misses); 37 to 62% if clients time out | **missed** |
| after the flood | normal in 2 s | [sales were still refused after 3 s](overload.md#results) | **missed** |
| lookups beside 8 scans, on 2 cores | p99 20 | [2.4 to 3.4](overload.md#results) | met |
| a quiet tenant beside any flood | commits' p99 1.25 times; reads' 10 | [beside sales, 301-327 against 245-297; reads 25 to 39](overload.md#results) | **missed** |
| nodes return, or are added | within 1.2 times the mean in 2 minutes | [1.12 in 75 s; even in 76 s](placement-by-capacity.md#evening-out), as processes; no flapping, in simulation | met |
| a node ten times slower | drained in 30 s | [15 and 21 s](placement-by-capacity.md#slow-nodes) | met |
| a third of the nodes lost, at 60% | pauses of 5 s, 10 at worst; no loss | [4.1 s, 5.1 at worst; none lost](losing-a-zone.md#nodes-of-4-cores), on nodes of 4 cores; 23 s at worst on nodes of 2 | met on 4 cores |
| the same, with 10 GB | p99 back in 30 s | [42 to 48 s](losing-a-zone.md#nodes-of-4-cores) | **missed** |
| 40 nodes behind one address | 85% of linear | | not measured |

## Terabytes, and many tenants

Tables of terabytes are [generated](terabytes.md) by the store. The node and its requests are real.

| case | target | measured | verdict |
|---|---|---|---|
| misses on a node that is also a standby | as with none | [1.4 and 1.2%, against 1.1](cache-budget.md) | met |
| warming a scattered working set | 500 MB/s | [230 MB/s](bundles.md#measured), for 1.8 GB on four loaded cores | **missed** |
| reads meanwhile | all served; p99 300 | [all; 284](bundles.md#measured) | met |
| sales on 20 TB, a twentieth cold | p99 260 | [372](terabytes.md#why-20-tb-fell-behind), with 16 GiB of cache | **missed** |
| the mix, with a quarter of its rows cached | p99 260 | [293](terabytes.md#the-floor-when-some-sales-miss), at 1,000 a second | **missed** |
| `CREATE INDEX` on cold rows | 2 million rows/s | [455,000 to 495,000](upkeep.md) | **missed** |
| the main job beside it | p99 1.25 times | [1.1, 1.9 on a busy host, 1.0](upkeep.md) | **missed** once |
| freeing 2 TB | 30 minutes | [15 to 20](upkeep.md), and a stall of 6 that was since fixed | met |
| a pass over its delta pages | 3 days | [2.8, by arithmetic](upkeep.md) | not measured |
| names, accounts and logins at 200,000 tenants | 1.5 times those at 400 | [0.9 to 1.1](rows-of-the-system-database.md#figures) | met |
| new databases | 500/s | [1,245](rows-of-the-system-database.md#figures) | met |
| an idle database | no memory and no request until due | [its rows, 0.9 KB on each node; one look a fortnight](idle-databases.md) | met but for those |
| a closed database's first query | 350 | [326 with 1,000 rows, 434 with 11,000](idle-databases.md#the-first-query) | **missed** |

## The feed, and moving in

These are of `ce5e0258`.

| case | target | measured | verdict |
|---|---|---|---|
| the feed and two readers | p99 within 5%; CPU within 15% | [at most 3% and 4% more](feed.md#on-the-last-build), on the simple sale | met |
| the feed off | no cost | | not measured by itself |
| from `COMMIT` to a reader | p99 50 | [91\*, 94\*, 73](feed.md#on-the-last-build) | **missed** |
| a reader that is a day behind | 100,000 commits/s | [83,000\*, 104,000\*, 139,000](feed.md#on-the-last-build), from 25 s behind | **missed** once |
| following 5,000 transactions/s | lag under 1 s | [at worst 0.51 s](moving-in.md#on-an-idle-machine) | met |
| catching up with the source | 25,000/s | [16,500, 18,200, 21,900](moving-in.md#on-an-idle-machine) | **missed** |
| the first copy, on 8 cores | 200 MB/s | [60, 60, 62](moving-in.md#on-an-idle-machine) | **missed** |
| a cutover under load | under 5 s | [0.7, 0.8, 0.6](moving-in.md#on-an-idle-machine) | met |

## Replicas and backups

| case | target | measured | verdict |
|---|---|---|---|
| reads with three replicas | 2.7 times one node's | [2.9, 2.9, 3.5](replicas.md#measurements) | met |
| a lookup on a replica | p99 15 | [16.4, 9.3, 10.8](replicas.md#measurements), at `2e3b746a` | **missed** once |
| sales beside reports and 500 MB/s of downloads | p99 within 5% | [21, 5 and 3%](replicas.md#measurements), at 350 to 390 MB/s | **missed** |
| a replica is killed | only its running statements fail | [4 lookups of 12,000, and no sale](replicas.md#measurements) | met |
| a backup's lag | 30 s | [12.2, 11.8, 11.2](backups.md#figures), at `2e3b746a` | met |
| commits meanwhile | the same p99 | [142\*, 2 and 7 more](backups.md#figures) | **missed** on a busy host |
| recovery | serves in 5 minutes | [3 s from a backup of 2.5 GiB; 53 s from a replicated bucket of 20 TB](backups.md#figures) | met |

## SQL

| case | target | measured | verdict |
|---|---|---|---|
| MediaWiki, mysqld_exporter, pt-online-schema-change | run unmodified | [they do](other-peoples-programs.md) | met |
| Piwigo, Sakila | the same | | not measured |
| a word among a million rows, warm | no slower than MySQL | [0.1 to 1.0 times its CPU](search-indexes.md#speed) | met |
| a tag | the same | [0.6 times by `MEMBER OF`, 1.1 by `JSON_CONTAINS`](search-indexes.md#speed) | **missed** by the latter |
| either, cold | 4 trips in a row | [5 to 7](search-indexes.md#speed) | **missed** |
| the main job with a `FULLTEXT` index | p99 within 10% | [within 6%](search-indexes.md#speed) | met |
| the slowest statement | 1.5 times MariaDB's CPU | [5.7 at 500,000 rows, 10.1 at 1,000](slow-statements.md#the-table) | **missed** |
| a scan on 4 idle cores | 3 times as fast as on one | [not built](slow-statements.md) | **missed** |
| a `LOAD DATA` of 10 GB | whole or not at all | [193 s](large-load-data.md#measured) | met, for an empty table |

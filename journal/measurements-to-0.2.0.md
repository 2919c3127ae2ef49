# Measurements up to release 0.2.0

Every run that was published up to `0a20bc70`, the bad ones too. "Now" means the commit that each section names. [Performance](../docs/performance.md) has today's figures.

Varve's main measure is the p99 wait of a transaction, at 5,000 commits a second on one database, through a stock MySQL driver. The wait runs from the moment
at which the transaction was due to start until it has committed, so it includes queueing and retries. On an object store that takes 50-200 ms for a request, that p99 is **160 to 175 ms** in most runs,
with clients on the node's machine; the worst of the latest five was 331 ms. The usual figure is less than the p99 of a single PUT, because a commit is durable as soon as the first of several PUTs that carry it succeeds. From [other machines](#on-separate-machines), about 3 ms away, it is **180 to 225 ms** if hot rows are
[pipelined](../docs/hot-rows.md), and 14 s if they are not. In all these runs the database is busy, and its cache is warm.
**These figures need `varve_durable_reads = 0` or pipelining**: on the defaults, the benchmark [cannot keep up](#durable-reads).

Every run used new data and a new seed, checked each answer, and ended with an audit that the totals in the tables agree. The store was always
`varve simstore`, a simulated S3 service reached over real sockets; nothing here was measured on Amazon S3. Machines were AMD EPYC virtual
machines that ran the client, the node and the store and nothing else: **A** with 32 cores, and **B** with 8.
The same work costs about twice the CPU on A.

How to read the tables:

- A list of figures has one figure for each run. Every run is shown, so where there is one figure, there was one run.
- A **target** is a goal that the project set itself, and "met" or "missed" says whether it was reached.
- Two builds that ran **in turn** ran alternately on the same machine. A build is named by its commit, such as `f19e228`.
- A case is given by its flags to `scripts/bench`, which runs `varve bench` against a new node. `STORE=` and `NODE=` give flags to the store and to the node. `varve bench --help` describes the workloads.

## Durable reads

By default, a reply [waits until the commits that it shows are durable](../docs/sessions.md#durable-reads). The mix below reads its hottest counter under a lock 195 times a second,
and on the defaults such a row takes about ten commits a second. So the mix needs `varve_durable_reads = 0`, which `varve bench --provisional-reads` sets, or pipelining.

These are runs of `scripts/bench --duration 20s --warmup 4s` on A, at an offered 5,000 commits a second. `9286bba`, in which provisional reads were the default, ran in turn with the first build that has durable reads.

| case | build | commits/s | p50 ms | p99 ms |
|---|---|---|---|---|
| the mix, defaults | `9286bba` | rate held | 104, 102, 103 | 163, 160, 162 |
| | durable reads | **3,431, 3,442, 3,492** | **5,333, 5,530, 5,001** | **11,641, 11,543, 12,075** |
| the mix, `--provisional-reads` | durable reads | rate held | 101, 103, 102 | 162, 164, 157 |
| the mix, `NODE=--pipeline-hot-rows` | `9286bba` | rate held | 105, 104, 103 | 168, 198, 163 |
| | durable reads | rate held | 103, 103, 100 | 160, 170, 155 |
| `--workload sales`, defaults | `9286bba` | rate held | 104, 101, 101 | 168, 163, 160 |
| | durable reads | rate held | 102, 102, 100 | 159, 164, 160 |

On the defaults the mix **misses** its target by far, and the true waits are longer still: about 12,000 of each run's arrivals were never served. The hot rows' queues take the shared pool's
connections, so even a read has a p50 of 3.4 to 4.2 s. [The simple sale](#the-simple-sale) has the same skew, but only increments its counters, and is as quick as before. Its node took
798, 848 and 851 µs of CPU a commit, against 868, 769 and 770.

Since then, an autocommit or read-only query also waits for a commit on its way to the store that has changed what it reads. Otherwise [a restore could contradict it](bugs/a-reader-contradicted-a-restore.md).
No setting turns that off. These runs of `scripts/bench --duration 15s --warmup 4s` on A compare `b0772cb`, which has both waits, with `9286bba`, in turn:

| case | build | commits/s | transactions' p99 ms | reads' p50 ms | reads' p99 ms |
|---|---|---|---|---|---|
| the mix, defaults | `9286bba` | rate held | 185, 160, 162 | 0.7, 0.6, 0.6 | 6.4, 1.8, 1.7 |
| | `b0772cb` | **2,663, 3,270, 2,950** | **11,428, 11,026, 11,248** | not recorded | not recorded |
| the mix, `--provisional-reads` | `b0772cb` | rate held | 157, 159, 161 | 0.9, 0.9, 0.8 | **124, 125, 122** |
| the mix, `NODE=--pipeline-hot-rows` | `9286bba` | rate held | 154, 158, 157 | 0.6, 0.6, 0.6 | 2.0, 1.9, 1.8 |
| | `b0772cb` | rate held | 161, 158, 159 | 0.8, 0.8, 0.9 | **123, 123, 122** |
| `--workload sales`, defaults | `9286bba` | rate held | 163, 158, 152 | 0.5, 0.5, 0.5 | 1.6, 1.6, 1.6 |
| | `b0772cb` | rate held | 159, 163, 160 | 0.7, 0.7, 0.7 | **134, 135, 134** |

So a read of a row that has just been written now takes about as long as a commit. On the defaults, over 9,000 of each run's arrivals were never served.

The later fixes changed these figures little. These are three runs of `94f39d2` in turn with `9286bba`, on an otherwise idle machine of 32 cores, with the same command.

| case | build | commits/s | transactions' p50 ms | transactions' p99 ms | reads' p99 ms |
|---|---|---|---|---|---|
| the mix, defaults | `9286bba` | rate held | 108, 102, 102 | 180, 155, 162 | 6.2, 2.2, 2.3 |
| | `94f39d2` | **2,917, 3,127, 2,699** | **5,673, 5,018, 6,455** | **11,305, 10,928, 11,911** | **5,243, 4,665, 5,775** |
| the mix, `--provisional-reads` | `94f39d2` | rate held | 102, 102, 105 | 160, 161, 166 | **126, 124, 130** |
| the mix, `NODE=--pipeline-hot-rows` | `9286bba` | rate held | 103, 102, 104 | 162, 160, 163 | 3.5, 2.2, 3.0 |
| | `94f39d2` | rate held | 101, 103, 104 | 160, 164, 165 | **124, 127, 127** |

On the defaults, over 9,000 of each run's arrivals were again never served. `--workload sales` held its rate on the defaults in all six runs, whose waits were not recorded.

These are three runs of `1e1752e` in turn with `9286bba`, made in the same way.

| case | build | commits/s | transactions' p50 ms | transactions' p99 ms | reads' p99 ms |
|---|---|---|---|---|---|
| the mix, defaults | `9286bba` | rate held | 103, 103, 103 | 161, 161, 155 | 2.1, 1.9, 2.7 |
| | `1e1752e` | **2,818, 2,898, 3,099** | **6,218, 6,201, 5,202** | **11,387, 11,706, 10,887** | **6,025, 5,628, 5,038** |
| the mix, `--provisional-reads` | `1e1752e` | rate held | 101, 102, 101 | 164, 165, 157 | **125, 127, 124** |
| the mix, `NODE=--pipeline-hot-rows` | `9286bba` | rate held | 103, 102, 102 | 157, 151, 168 | 1.7, 1.8, 2.0 |
| | `1e1752e` | rate held | 102, 102, 101 | 163, 158, 157 | **125, 125, 124** |

Three runs of `784a5cf` were made in the same way.

| case | build | commits/s | transactions' p50 ms | transactions' p99 ms | reads' p99 ms |
|---|---|---|---|---|---|
| the mix, defaults | `9286bba` | rate held | 102, 103, 101 | 224, 164, 158 | 32.2, 1.7, 2.1 |
| | `784a5cf` | **2,859, 3,011, 2,745** | **5,927, 5,542, 6,533** | **11,149, 11,412, 12,026** | **5,554, 5,120, 6,083** |
| the mix, `--provisional-reads` | `784a5cf` | rate held | 103, 102, 103 | 162, 159, 164 | **124, 125, 127** |
| the mix, `NODE=--pipeline-hot-rows` | `9286bba` | rate held | 101, 103, 103 | 161, 167, 161 | 2.0, 2.3, 1.8 |
| | `784a5cf` | rate held | 102, 104, 103 | 155, 163, 162 | **122, 128, 125** |

So were three of `d510119`, which are the latest, and which the README gives. No later commit changes the program.

| case | build | commits/s | transactions' p50 ms | transactions' p99 ms | reads' p99 ms |
|---|---|---|---|---|---|
| the mix, defaults | `9286bba` | rate held | 104, 103, 103 | 164, 159, 164 | 3.6, 2.1, 1.8 |
| | `d510119` | **3,091, 3,057, 2,841** | **5,345, 4,940, 5,984** | **11,141, 10,986, 11,559** | **5,046, 4,674, 5,616** |
| the mix, `--provisional-reads` | `d510119` | rate held | 104, 100, 104 | 166, 160, 167 | **128, 123, 127** |
| the mix, `NODE=--pipeline-hot-rows` | `9286bba` | rate held | 102, 103, 102 | 158, 157, 158 | 2.1, 2.1, 1.8 |
| | `d510119` | rate held | 101, 104, 101 | 162, 161, 163 | **125, 126, 123** |

On the defaults, over 9,000 of each run's arrivals were still never served, with any of these three builds.

Every other section of this page was measured before either wait existed. "Defaults" there includes `varve_durable_reads = 0`, and reads of busy rows are now slower than it says.

## The mix

[The main benchmark](main-job.md) imitates a shop that sells photos. It mixes sales that lock a popular row for five round trips, edits made by an ORM, a few transactions that also store an image as a large value, and
5,000 reads a second. The runs below are of `scripts/bench --duration 20s --warmup 4s`, and the waits are those of the transactions that store no image. `--distance` is a delay that the client adds to every round trip.
The worst run decides whether a target is met.

These are the latest runs, on A at `2cc4fd7`. The last case is of `98e39c7`, which differs only in how a database is moved.
A star marks a run during which the machine's host withheld its processors for over 15 CPU-seconds in all. In every other run that was under 10.

| case | target, ms | p50 ms | p99 ms | result |
|---|---|---|---|---|
| same machine, defaults | p99 170 | 102 to 105 | **331**\*, 164, 164\*, 171\*, 164\* | **missed** in two runs |
| `--distance 1ms`, pipelined | p50 115, p99 175 | 111, 111, 112, 142\*, 116\* | 172, 171, 174, **438**\*, 179\* | **missed** in two runs; at most 0.38% retried |
| `STORE="--profile correlated"` | p99 230 | 118 to 144 | 215, 212, 212, 215, 209 | met |
| `STORE="--profile quick"`, a store of 5 ms | p50 12, p99 30 | 15.7 to 16.8 | 24, 23, 25, 23, 22 | p99 met, p50 **missed** |
| `STORE="--total-bandwidth 300Mbit"`, `--images 0.01` | p99 250 | 119 to 128 | 197, 249\*, 198\*, 282\*, 273\* | **missed** in two runs |

Every run that missed a target for p99 has a star, but the older build was not run in turn with these, so they do not prove the host to be the cause. Earlier builds gave these:

| case | target, ms | machine | p50 ms | p99 ms | result |
|---|---|---|---|---|---|
| same machine, defaults | p99 170 | A | 99 to 103 | 162, 162, 162, 160, 163 | met |
| the same at `2afa3d6` | | A | 101 to 103 | 160, 164, 162 | met; `f19e228`, in turn, had 161, 161, 160 |
| | | B | 102 to 105 | 167, 170, 181, 167, 161 | **missed** |
| `--distance 1ms`, pipelined | p50 115, p99 175 | A | 109 to 111 | 167, 168, 171, 168, 171 | met, with at most 0.14% retried |
| | | B | 109 to 114 | 176, 185, 192, 182, 178 | p99 **missed** |
| `--distance 1ms`, defaults | | A | 114 to 115 | 13,705, 13,312, 14,983 | the hottest row [cannot keep up](predicted-writes.md#without-the-setting); reads stay under 5 ms |
| `--workload one-row --images 0 --rate 3000`, pipelined | rate held | B | 98 to 100 | 154, 158, 159, 160, 161 | met |
| the same at `--rate 1200 --distance 1ms` | rate held | B | 116 to 119 | 191, 184, 185, 188, 186 | met |
| `--workload flooded-row`: the transactions that do not want the flooded row | p99 250 | B | 100 to 104 | 188, 177, 164, 168, 165 | met, [with limits](load-shedding.md#limits) |
| `STORE="--profile correlated"` | p99 230 | B | 125 to 145, and 358 | **21,250**, 220, 221, 216, 218 | **missed** in one run |
| `STORE="--profile quick"`, a store of 5 ms | p50 12, p99 30 | B | 13.5 to 15 | 31, 22, 23, 20, 38 | [**missed**](tail.md#a-store-of-5-ms) |
| the same, with `NODE="--pace 200"` | | B | 10.9 | 18, 22, 19 | met, for twice the requests |
| `STORE="--total-bandwidth 300Mbit"`, `--images 0.01` | p99 250 | A, at `2afa3d6` | 127 to 130 | 290, 265, 205 | **missed** |
| | | B | 128 to 132, and 350 | 14,672, 1,017, 439, 1,771, 1,181 | **missed** |

The runs on B are of `f65934f`, and those on A of `778e1b4` and `ee96c8b` unless another is named. On B the client, the node and the store share eight cores.
Without pipelining, the hottest row is locked for five round trips, so its queue grows whenever round trips are slow, whether from a shortage of CPU or from distance. That seems to be what happened in the two runs of over 10 s,
in which even a read's p50 was 70 to 100 ms.

In the case with [only 300 Mbit/s to the store](full-link.md#a-log-that-feeds-on-its-own-delay), four other machines like B gave a p99 of 195, 943, 1,527 and 11,657 ms,
against 1,128, 1,151, 5,399 and 955 before the last change to how the node shares that link. Most transactions with an image are refused there, with error 1041.
**Eight shared cores are still too few for that case.** Confined to eight of A's, `98e39c7` had a p99 of 10,641, 299 and 10,338 ms, and of 6,369, 404 and 1,236 with pipelining, which ran at the same time on eight others.
[A trace](full-link.md#eight-cores-are-not-enough) of such runs shows the log keeping its pace, while the processors are nearly all busy and the hottest row's queue grows.

The mix was also run in turn on an earlier build of Varve and on MariaDB 10.11 with a local disk. For each commit and the one read that goes with it, Varve's node took 1,069, 957 and 924 µs of CPU, and MariaDB 1,063, 981 and 943.
MariaDB's p99 was 7 to 9 ms.

### On separate machines

These runs used five machines: three nodes like B, a store and a client. Clients connect to all three nodes, so two thirds of their statements are forwarded to the node that owns the database.
The machines send their packets through a tunnel, and the network's latency was different for each set of machines. The first column shows that latency, since the p50 of a read is about one round trip.

| a read's p50, ms | pipelined: p50 ms | p99 ms | retried, at most | not pipelined: p99 |
|---|---|---|---|---|
| 2.3 to 4.0 | 117 to 131 | 223, **182, 186, 193, 187** | 0.23% | 14 s |
| 3.9 to 4.9 | 135 to 142 | 224, 220, 215, 233, 267 | 0.32% | |
| the same machines, later: 6.9 to 8.5 | 156 to 168 | 405, 299, 602, 279, 474 | 0.52% | 14 s, 12 s |

The target is 200 ms. It was met in each run whose round trip was 3 ms or less, and **missed** in all the others. The table's first line was measured at `fe9e771`.
The mix's hottest rows are [counters](../docs/hot-rows.md#counters). Before Varve predicted the writes to counters, the machines of the table's second line gave a p99 of 454, 524 and 2,886 ms,
and hot rows whose writes cannot be predicted would still give such figures. In four runs of the third line and two of the first, one transaction was [rejected at a hot row](../docs/sessions.md#hot-rows).

A forwarded statement takes 1.8 to 2.0 times the CPU of a direct one, counting both nodes. The target of 1.5 times is [**missed**](tail.md#forwarding).

## The simple sale

Unless a section says otherwise, the rest of this page is about a simpler workload, `varve bench --workload sales`. It was measured on release 0.1.0, before the present query planner,
except for the newer figures on long jobs, terabytes, shared logs and failover on a bad day. A simple sale is: `BEGIN`, read a photo
(chosen from a million, with a Zipf skew of 0.99), update it, update an account, insert a licence into a table with an index, `COMMIT`.

The table is from `scripts/bench --workload sales --duration 20s --warmup 4s` on A. It compares [the baseline](baseline.md), which is the first build that could run the benchmark, with `72b2d74` ("now"), in turn.

| | p50 ms | p99 ms | node CPU, µs a commit |
|---|---|---|---|
| baseline | 105, 102, 104 | 1,499, 162, 166 | 1,871, 1,549, 1,575 |
| now | 101, 99, 102 | **158, 159, 165** | 736, 726, 676 |

In its good runs the baseline was nearly as quick, because most of the wait is the write to the store. But it had no margin: when the machine
slowed a little, the queue for the hottest row grew until it delayed every transaction.

![Commit wait against load](../docs/images/wait-against-load.svg)

The graph is from `scripts/bench --workload sales --rate N` on B, whose cores are almost fully used at 15,000 commits/s. Below 2,300 commits/s waits are longer, because the write-ahead log sends fewer PUTs, [to save money](log-pace.md).

## Targets

Flags are those of `scripts/bench --workload sales`. The baseline's node and that of `72b2d74` ran in turn, for 15 to 30 s each, on B unless A is named.
"The others" are the transactions that have no image, or no cache miss. "Rate held" means that the node kept up with the offered rate; where it did not, the figures are the commits a second that it reached.

| case | target | baseline | now | |
|---|---|---|---|---|
| warm, 100 log PUTs/s | p50 110, p99 170 ms | p99 384, 222, 167 | p50 99, 99, 97; p99 159, 160, 156 | met |
| `STORE="--throttled 0.02 --slow 0.01"` | p99 200 ms | 166, 190, 167 | 154, 154, 158 | met |
| | p99.9 300 ms | 211, 366, 199 | 175, 169, 174 | met |
| `--images 0.01` | the others' p99 200 ms | 179, 955, 205 | 156, 157, 161 | met |
| `--images 0.002 --image-min 8MB --image-max 8MB` | their p99 600 ms | 445, 447, 843 | 380, 387, 387 | met |
| `--cold 0.05`, 2.8 GB of rows, `--memory 1GiB --cache-size 256MiB` | rate held | 4,187, 4,667, 4,498 | held | met |
| | the others' p99 200 ms | 10,428, 7,119, 7,737 | 159, 155, 154 | met |
| `--workload hot-row --rate 3000` | rate held, under 1% retried | 873, 886, 1,053 | held, none retried; p99 156, 153, 154 ms | met |
| `--workload read-counter --connections 3000`, 10,000/s offered | | 4,972, 4,393, 5,247 | 6,620, 7,376, 7,647 | |
| the same, 20,000/s offered | no fewer | 5,617, 5,173, 4,438 | 8,040, 6,597, 6,895; 0.3% retried | met |
| A: `CORES=0-15`, `--rate 0 --reads 0 --connections 6000` | 25,000 commits/s | 5,963, 6,884, 6,843 | 26,231, 25,474, 26,982 | met, [narrowly](direct-plans.md) |
| `COLD=1`, `--workload scans`: a table | 300 MB/s | 392, 398, 407 | 351, 342, 359 | met, but slower than it was |
| the same: 1,000 scattered rows | 1 s | 0.6-1.2 s; the first after a restart 1.5-1.7 | 0.5-0.8 s; the first 1.0-1.2 | met once upper levels are cached |
| `--workload load`: 180-byte rows in statements of 180 KB | 100 MB/s | 18, 20, 18 | 36, 40, 36 | **missed** |

The last case, a bulk load, misses its target because its client has only 11.5 MB in flight: even a bare PUT for each statement would make 84 MB/s. On A,
in runs of 4-9 s, the same rows loaded at 125, 136 and 127 MB/s with `--statement-size 1MB`, and rows of 1 KB at 143, 136 and 146.
Such rates need memory: on B, mostly such rows loaded at 76 MB/s with `--memory 4GiB`, and 31 with 1GiB. One connection reloads a dump at only [3 to 10 MB/s](bulk-loads.md).

**Long jobs** ran on three 8-core nodes, which gave one figure each. On an idle node, with 20 million rows, `varve import` loaded 372,000, 392,000 and 374,000 rows/s (target 200,000), and `CREATE INDEX` indexed
1.14, 1.25 and 1.05 million rows/s (target 400,000). While an index was being built, the p99 of sales was 1.09, 1.10 and **1.75** times what it was without the job (target 1.25). While a table was being rewritten, the longest sale
took 408, 682 and **1,003** ms (target 1,000). [Details](long-jobs.md#measurements).

**Checkpoints** of a database with 10 GB of rows upload [2.1 KB for each commit](delta-pages.md), against a target of 4 KB, and a lookup that misses the cache takes one read from the store.
When writes are spread as thinly as they would be over 200 GB, checkpoints upload 5.4 KB for each commit.

**An hour at peak load** was run once, at `0697837`, with a node like B and the client and the store on machines of their own: `--cold 0.05` on 12.4 GB
of rows, `--memory 4GiB --cache-size 1200MiB --retention 2m`. All 18 million sales passed the audit. The p99 of those with no cache miss was 171 ms,
and between 166 and 180 in every two minutes; the longest wait was 1.8 s. Resident memory peaked at 3.6 GiB, the disk cache kept to its limit, and
2.9 KB were uploaded for each commit, log included. Checkpoint lag, which is the age of the oldest commit that is in no checkpoint, was sampled every two minutes, and was 2 to 32 s. It was higher in the second
half, but checkpoints come about every 30 s, so samples that far apart cannot tell a trend from that cycle.

The time to open a database, the time to take it over, the size of its manifest, its memory and its commit wait [do not grow](scale.md) as the database grows from 100 MB to 10 GB.

## Terabytes

For these runs the simulated store computes the pages of very large tables on demand, instead of storing them. Each node had 8 cores and 5,000 commits a second, at `2a2b468`.
[The journal](terabytes.md) has the commands, and says what is real and what is scaled down.

| case | target | without cached rows, filters and raced reads | now | |
|---|---|---|---|---|
| the mix on 2 TB, one photo in use in each leaf | p99 200 ms | fell behind; 4,960, 5,227, 4,452 | 174, 177, 202 | met in two runs |
| a twentieth of simple sales miss the cache | p99 260 ms | 280, 278, 816 | 324, 227, 600 | **met in one** |
| a quarter of them miss the cache | p99 330 ms | 318, 313, 462 | 288, 312, 360 | met in two |
| inserts with a random unique key, a minute after a cold start | p99 330 ms | 334, 332, 335 | 250, 247, 259 | met |
| | 0.2 GETs each | 0.81 | 0.29 | **missed** |

`varve check` verified 5 GB at [240 to 260 MB/s](checking.md) on an overloaded machine, against a target of 300.

## The engine alone

`varve soak` drives the storage engine without SQL. `scripts/with-simstore -- bin/varve soak --store s3://b --duration 10m` on B made 20,000 commits/s, 12 million in all, and
found each of them again after a crash. p50 was 98 ms and p99 158 ms. From the third minute on, checkpoint lag stayed at 1-20 s,
memory at 410-790 MB and the disk cache at its limit of 268 MB. With an outage of the store (`OUTAGE="refuse 5 30"`, or `black-hole`), waits
were normal 5 s after the outage in each of three runs. An earlier run on an overloaded machine stalled once for up to
17 s; we did not find out why.

## The cluster

![Commits and p99 through a move, a kill, a pause and a cut](../docs/images/failover.svg)

These runs used five machines: three nodes like B, a store and a client. The client sent 5,000 commits/s, spread over all three nodes, and the database had a [standby](../docs/cluster.md#placement).
Normal p99 was 170-190 ms. The client gave up on a silent node after 10 s. `6655194` ("before") and `c07de95` ("now") ran in turn, three times each.
The time for which commits stopped is given to within 0.1 s. Recovery is the time until the backlog had gone, and p99 was again under 1.5 times normal.

| fault | commits stopped for, before | the same, now | recovery, now | target |
|---|---|---|---|---|
| kill -9 | 3.9, 3.2, 3.1 s | 2.8, 2.8, 2.8 s | 9, 6, 7 s | a stop of 5 s, and recovery in 15 s: met |
| pause | 5.5, 4.9, 4.1 s | 4.0, 4.7 s | 14, 13 s | met |
| cut from the store | 4.7, 5.3, 5.4 s | 4.1, 4.2, 4.2 s | 13, 12, 13 s | met |
| `varve move`, nine times | 1.6 to 2.4 s | 0.6, 0.6, 0.7, 0.7, 0.8, 0.8, 0.9, 1.0, 1.4 s | | 1 s: met in seven or eight of nine |

The slowest move ran into [a fault of the standby's](failover.md#a-move-in-under-a-second), since fixed, and took so long to
warm that the run ended before its pause, so that case has only two figures. After each kill p99 rose again for a second or two, once to 730 ms and as late as 18 s.
Sales of the hottest rows wait up to 3.7 s after a move. **Give clients a timeout longer than a failover.** With 2 s, on an earlier
build, they reconnected in a storm that outlasted the run.

An empty disk [warms](warm-up.md) at 90% of the store's bandwidth: 10 GB in 41 s.

**Scaling out.** Sixteen machines of 4 cores ran as eight clusters of two, two of eight, or one of sixteen. Each node had four equal databases, with
`--pace 25`, and each database 400 connections that were never idle. The store was three shards, and sixteen more machines were clients.
"Share of linear" is the throughput as a share of what the same machines reached as clusters of two.

| commits/s of all sixteen machines | clusters of 2 | of 8 | of 16 |
|---|---|---|---|
| before, at `6655194`, on one store | 36,300 | | 23,400, 21,500, 23,000 |
| clients go to any node | 81,100, 81,100, 83,300 | 62,900, 61,500, 63,200 | 58,100, 55,500, 54,600 |
| share of linear | | 76% | 69% |
| clients go [to the owner](../docs/cluster.md#sparing-the-hop) | 103,800 | | 102,500 |
| share of linear | | | 99% |

So the target of 85% is met only by a load balancer that sends each client to its database's owner, and **missed** with a plain one. The limit is the nodes' processors,
which were 85% busy: the share of statements forwarded rises from 50% to 94%, and [each costs packets](trunks.md), which
those machines tunnel through a process. The store's machines were at most 59% busy.

**A noisy neighbour.** In `scripts/bench-neighbour` on B, with another database flooding the same node at 11,000 commits/s, a quiet tenant's p99 went from 260, 267 and 268 ms to 374, 307 and 325.
The target is a rise of at most 1.5 times. The quiet tenant's point reads [suffer more](noisy-neighbours.md#too-strict), from 2 ms to 25-39 ms.

**Many tenants.** `scripts/bench-tenants shared` runs four hundred small databases, whose rates have a Zipf skew, on three nodes, whose quiet databases [share logs](../docs/shared-log.md). At 5,000 commits/s
in all, with everything on one 32-core machine at `8561cbe`, p99 was 159, 162 and 162 ms, and 159, 163 and 162 for the quieter half. The store got 434, 421 and 435
PUTs a second: $5,700 a month. With a separate log for each database, p99 had been about 400 ms and the cost $30,000. [The journal](shared-log.md) compares the two case by case.

## History

`BenchmarkBranch` on A, five times each: a branch was usable in 2.4 s at 100 MB (at worst 2.5) and 2.5 s at 20 GB (2.9). The target is 3 s.
Checkpoints are kept at most 6 million commits apart. On A, with the store in process, a restore of 10 GB across that whole gap
was usable in 16.6, 17.2 and 17.2 s. That replays **350,000 commits/s**, against targets of 200,000 commits/s and two minutes. For a table of 2 GB, the restore also
rewrites the leaves of its tree. That was measured only on a busy machine, and took 37 to 59 s, which **misses** the target rate. Nothing over 10 GB was measured.
[The journal](replay.md) says what this way of restoring costs the restored database afterwards.

Garbage collection does not change the commit wait. On B, in turn, for four minutes each at 5,000 commits/s, p99 was 156.2, 156.3 and 156.7 ms with
the default retention, and 156.4, 156.7 and 156.2 with `--retention 30s`, which left the bucket a third smaller. The target is a difference of at most 10%.

## Beside MariaDB

MariaDB 10.11 and Varve at `683522d` ran in turn on A. `scripts/bench-mariadb --workload sales` runs MariaDB.

| | MariaDB | Varve | target |
|---|---|---|---|
| 5,000 sales/s, MariaDB on local disk: p50 ms | 2.8, 3.0, 3.0 | 102, 103, 100 | |
| p99 ms | 5.7, 6.4, 6.2 | 156, 164, 160 | |
| CPU, µs a commit | 728, 760, 761 | 778, 799, 752 | 1.5 times: met, at 1.04 |
| `--workload point-reads --rate 0 --connections 256`, a second | 119,900, 130,700, 131,600 | 130,300, 125,700, 125,900 | 0.7 times: met, at 1.0 |
| 1,000 sales/s, each of MariaDB's log flushes taking 50-200 ms (`SLOW_FLUSH=1`): p50 ms | 190, 212, 209 | 116, 116, 119 | |
| p99 ms | 435, 443, 511 | 193, 190, 196 | |

A commit to a local disk is thirty times quicker, but the disk is lost with its machine. MariaDB ran at its default isolation, which is weaker.

## What a tenant costs

These are the costs of one database for a month, at S3's list prices. They leave out the machines. Requests are measured; storage is [projected](retention.md), and a [scaled run](steady-state.md) agrees for 10 GB of rows.
The requests are those of a database that has a write-ahead log of its own. In a [shared log](../docs/shared-log.md), 400 tenants that average 12.5 commits/s cost $14 each.

| | requests | 14 days of history | the data itself |
|---|---|---|---|
| idle | $0 | $0 | $23 a TB |
| 50 commits/s | $138 | | |
| 500 commits/s | $382 | $35 for 10 GB of rows | |
| 5,000 commits/s, all month | $1,290 | $320 for 10 GB of rows, $770 for 200 GB or more | |
| the same, and 50 images a second | $2,300 | the images that were replaced | |

## Failover on a bad day

`scripts/bench-failover` gives the seconds from a fault until commits go on, with real processes on one machine. A **sound** store has no faults. A **rough** store throttles 2% of
requests, delays 1% by 1-3 s, and shows a new object in its listings only after 10 s. Every acknowledged insert is checked afterwards. [The journal](rough-takeovers.md) says what changed.

| | `f19e228` | now | target |
|---|---|---|---|
| a busy database, rough, killed: best, median and worst of ten | 4.2, 6.8, 10.1 | 2.6, 2.7, 3.0 | 5 |
| the same, paused | 4.9, 7.8, 9.9 | 3.3, 3.7, 4.1 | 5 |
| the same, sound, killed: of six | 2.67, 2.78, 2.83 | 2.70, 2.73, 2.88 | no slower |
| all of a dead node's 123-170 tenants, sound, in a shared log | | 3.3, 3.2, 3.5 | 4 |
| the same, with a log each | 3.4, 3.3, 3.3 | 3.2, 3.2, 3.8 | 4 |
| rough, in a shared log | | 4.6, 4.3, 4.5 | 6 |
| rough, with a log each | 8.1, 9.1, 10.4 | 3.9, 4.0, **8.4** | 6 |
| two nodes with no etcd, rough, one paused: of ten | 12.5, 13.4, 14.7 | 5.7, 6.2, 6.8 | 8 |
| the same, and it wakes during the takeover | 22, 33, 42 | 5.9, 6.1, 6.6 | 8 |

The first two rows and the last two ran on a busy machine, whose load average was about 60, and the others on a quiet one. But in the new build's third
round on the quiet one, the virtual machine's host withheld its processors for a quarter of the time. We think that was the cause of the 8.4 s, and have no log to
prove it. Four more runs of that case, on the busy machine, took 4.2 to 5.1 s. The tenants have 486 connections, most of which rest between inserts,
so the old build is quicker here than the 7.2 and 13.2 s that an earlier measurement of it gave.

The same script times root's query of `information_schema.columns` on three nodes with 400 databases that are not open on any node, each with one empty table. The first column says how many of them the query asks about. On the busy machine:

| seconds | `f19e228` | now |
|---|---|---|
| one database, sound | 0.77, 0.90, 0.96 | 0.55, 0.57, 0.50 |
| one database, rough | 0.77, 0.86, 1.12 | 0.67, 0.46, 0.89 |
| ten, by `LIKE` | 8.4, 8.5, 8.6 | 0.79, 0.66, 0.71 |
| all | 8.4, 8.3, 8.5 | 5.3, 5.5, 5.4 |

# Terabytes on a small disk

## The problem
Fernleaf's databases are 2 to 20 TB, and our disk has 70 GB free. Rows that compress well had reached 107 GB, which is honest about
depth and trips but not about bytes. A cache cannot be judged that way.

## A tree that is computed, not stored
`varve simstore` computes a page when it is asked for it. The difficulty is that a pointer holds its target's length and checksum,
so a root seems to need the whole tree.

| | |
|---|---|
| Compute every page once, and keep the interior ones | At 0.5 ms a leaf, 2 TB is 18 hours of CPU. |
| A flag that turns the checks off | A branch in the product that only tests take. |
| Padding that cancels a CRC | The first idea, but the checksum is XXH3, which is not linear. |
| **Padding that steers XXH3** | Chosen. It adds its input into eight accumulators, and 128 chosen bytes bring those to any value. |

The padding is a zstd frame that decoders skip. All entries of an index have one size, and all pages of a level one padded length, so
everything in a pointer follows from the page's number. Setting up 2 TB takes seconds, and 20 TB under a minute, nearly all of it for the ledger.

| real | not real |
|---|---|
| The node, its caches, its client of the store, and every byte that it reads and checks | The base was never written. It is as a load in key order would leave it, with no delta pages. |
| SQL through a stock driver, with every answer checked and the books audited | Pages are up to a third longer than they need be. |
| The ledger, with an account for each pack; all that is written afterwards | The store spends 0.5 ms of CPU on each leaf, on the same machine. |
| `varve check` passes a small one | The working set and the cache are hundreds of times smaller than Fernleaf's. |

`TestWorkAtSizesAHundredTimesApart` holds seven statements to the same bounds on rows, trips, requests and bytes at 2 GB and 200 GB.

## Measured
On a 32-core machine, with each node held to 8 cores, a store of 50-200 ms, and `GOMEMLIMIT=8GiB` so that
`--memory` could be small. "Before" is the same commit without [racing](raced-reads.md) and [cached rows and filters](scattered-rows.md).
The two ran in turn, three times. In the first two cases two nodes were measured at once, and the host took CPU from the machine during the third pair.

**A share of the transactions miss.** `scripts/bench --workload sales --generated-photos 40000000 --photos 20000 --photo-gap 2000 --cold SHARE`: 20 GB
of rows, a disk cache of 1 GiB, 5,000 commits/s for 12 s. The p99 is over all transactions, and dollars are a month of all requests.

| share | target | p99 before | p99 now | $ before | $ now |
|---|---|---|---|---|---|
| a twentieth | 260 ms | 280, 278, 816 | 324, 227, 600 | 1,570 | 2,090 |
| a quarter | 330 ms | 318, 313, 462 | 288, 312, 360 | 2,580 | 3,890 |

In the runs in which the transactions that did not miss kept their usual p99 of 160-175 ms, racing took 280 to 227 and 315 to 288. In the others those
transactions were slow too, at 245 to 790 ms, for a reason that we did not find. **So the first target was met in one run of three, and the second in two.**

That is the simple sale. The mix's cold read is made while it holds its photo `FOR UPDATE`. A twentieth of those take all of the hottest row's time, and no cache or race helps.

**Inserts with a random unique key.** `--workload vouchers --generated-vouchers 100000000`: 4 GB of rows and entries, a disk cache of 256 MiB, 5,000 a second from a cold start.

| | target | before | now |
|---|---|---|---|
| p99 from 5 to 10 s, when nearly all miss | | 1,007, 649, 455 | 377, 405, 706 |
| p99 from 55 to 65 s | 330 ms | 334, 332, 335 | 250, 247, 259 |
| p50 then | | 212, 210, 212 | 103, 100, 109 |
| GETs an insert then | 0.2 | 0.81 | 0.29 |

Both held the rate. At that point the filters were still being made, and half of the GETs were raced copies, so about 0.15 of the inserts missed.

**The mix on 2 TB, with one photo in use in each leaf.** `--generated-photos 4000000000 --photos 300000 --photo-gap 32 --connections 1400`, with
`--memory 1GiB --cache-size 285MB`, for 20 s after each photo had been read once. These ran one at a time, and the host took nothing.

| | target | before | now |
|---|---|---|---|
| commits/s | 5,000 | 3,269, 3,435, 3,667 | 5,014, 5,012, 5,000 |
| p99, ms | 200 | 4,960, 5,227, 4,452 | 174, 177, 202 |
| GETs a commit, raced copies and checkpoints included | 0.01 | | 0.0015, 0.0007, 0.0013 |

"Before" is the first five seconds after the warm-up, as those runs were cut short, and so not audited. The photos are 54% of the disk cache, and by estimate
the other tables bring that to 70%. The photos lie in the first 5 GB of the table, so that there is one in every leaf. Memory is
far larger beside the disk than it would be at full size; [the disk's own hit rates](scattered-rows.md) were measured apart.

A run with a million photos never got past reading them once, as the store could not compute them in the time allowed. One with a disk cache of 219 MB, of which
the photos alone were 70%, ran on the shared machine at a load of 75. It sent 0.37 GETs a commit and flooded its hottest row, with a p99 of 6.3 s.

**The usual warm mix** is as it was: p99 161, 160 and 166 ms before, and 169, 158 and 162 now, for 844, 872 and 817 µs of CPU a commit before, and 839, 836 and 823 now.

**20 TB** ran once, on an overloaded machine, at 1,000 commits/s with 20,000 photos spread over all of it. The books balanced, and its latencies mean nothing.

## What went wrong
- The padded length comes from samples. One interior page in a few thousand was longer, and every read of it failed. The margin is now a third.
- zstd's fastest level left most leaves of the benchmark's photos uncompressed, though others of the same kind shrank by 40%. It seems to skip
  entropy coding where it finds few matches. That may be worth changing for real text, and was left alone.

## Later: a cold lookup also missed its leaf's parent
Those sales were on 20 GB, whose interior pages are soon cached. A table of 2 TB has 900,000 parents of leaves, and one of 20 TB nine million. At 250 misses a second, demand takes an hour or ten
to fetch that many, and meanwhile a cold lookup waits for the store two or three times. Yet they are 0.15 to 0.3% of the table, and lie side by side.

| | |
|---|---|
| Load every interior page when a database opens | A database that uses a corner of its table would fetch gigabytes for nothing. Not built. |
| With each parent, read its siblings | It takes a request for each 140, and so as many misses as there are grandparents: 66,000 at 20 TB. Not built. |
| **Load a level whole once it has had a miss for each of its megabytes** | Chosen: the rule for renting or buying skis. It [takes turns](warm-up.md#warming-starved-statements), happens once in a tenure, and only if dense entries then take under half of the disk. |

`TestColdLookupsSoonTakeOneRequestAtSizesAHundredTimesApart` counts it: after 1,000 cold lookups each takes exactly one request, at 1 GB and at 100 GB. Loading took 2 and 183 GETs.

**The target of 260 ms on 20 TB is not met, nor properly measured.** These are sales with a twentieth cold, on **200 GB** of generated rows, at **1,000** a second, with every answer checked and the books audited.
The node had two cores of an overloaded machine, and the store and the client two more. Each figure is one run of 12 s.

| p99 of all sales, ms | before | levels are loaded |
|---|---|---|
| with point reads, from 15 s | 421, 416 | 528, 373, when even sales that did not miss took 220 to 250 at the median |
| with point reads, from 25 s | | 285 |
| with no point reads, from 25 s | 357 | 263 |
| GETs a second | 326 to 338 | 147 to 216 |

The point reads turn on [the lead](dating-commits-ahead.md), which takes the median commit from 120 to 170 ms. It was meant to leave the p99 alone. But once a twentieth miss, the p99 is a miss and a *typical* commit.
Ending the lead while many commits miss would gain 20 to 60 ms there, and make reads wait. We did not build that.

At 5,000 a second on an idle machine of 32 cores, we ran three or four cases side by side, and that was a mistake. On 2 TB, with node, store and client on seven or eight cores and only 5,000 photos, p99 was 579, 1,738 and 1,922 ms before, and 543, 1,535 and 1,755 after.
Sales that did not miss were nearly as slow, so those runs say little about the cache, but for the GETs: 1,680 to 1,900 a second before, and 1,230 to 1,400 after. With four cores for the node, on a host that withheld CPU, both builds fell behind.
**Every run on 20 TB fell behind or timed out**, also one at 1,000 a second on the overloaded machine, for [a reason found later](#why-20-tb-fell-behind). Its parents, 28 GB, would not have fitted the caches of those runs. Its request bill suggests that the collector was listing five million packs meanwhile.

**The mix on a small cache**: `--hot-rows pipelined --photos 2000000 --connections 1400`, with `--memory 1GiB --cache-size 256MB`, on ten cores of that idle machine for node, store and client. The rows were real. It held 5,000 a second with a p99 of 426, 251 and 349 ms, at about 2,000 GETs a second in each.
So the misses are the same in a good run and a bad one, and the difference lies elsewhere; we suspect checkpoints. The load had sent only 390 MB, so **that cache was over half of the rows, not the quarter that the target has**.

## Why 20 TB fell behind
Was it the simulated store, a regression, or the design? On one machine the store's computing competes with the node, so this needs a machine for each of store, node and client.

**It was the simulated store.** With every machine idle, one lookup hung for minutes. At this size all 64 sampled leaves shrank to 10 KB, but zstd leaves the odd one at 16 KB, and the store answered every read of that with a 500.
Padding all leaves to 16 KB worked, but makes every small table larger. The store now compresses those leaves itself, with entropy coding forced.

**There is no regression, and the target is missed by design.** Two nodes ran at once, each with its client on a virtual machine of 8 cores, with `--memory 8GiB` and 16 GiB of disk cache. They shared a third as the store.
Each made 5,000 sales and 1,000 point reads a second, of 20,000 photos spread over 20 TB. These are the last 100 s of one run of 200. Every answer was checked, and the books balanced.

| ms | p99 of all sales | those that miss: p50, p99 | the others: p50, p99 | GETs a miss |
|---|---|---|---|---|
| 1fb1e0fd, before levels were loaded | 431 | 364, 580 | 146, 238 | 7.2 |
| now | **372** | 328, 492 | 146, 231 | 6.0 |

Six GETs are two raced reads of about 90 ms each: the leaf, and its parent. The parents, 30 GB, do not fit that disk. They would fit 200 GB, and by subtraction p99 would then be about 280 ms.
So 260 also needs the lead to end while many commits miss. We ran neither.

The new node was up to 4.5 s behind in its first 30 s, and the old one 1 s. The store was then computing a level for one and listings for the other, and its host stole a quarter of its time. Alone, the new build had started at 0.7 s.
That earlier run held 4,950 a second, but its client's host stole up to 57%, so its p99 of 1.9 s says nothing.

Its profile did show the sweep for orphans parsing 64 listings at once, for over a third of the 4.7 cores in use. It now lists four at a time, so five million packs should take about three minutes. We did not measure that change by itself.

## The floor when some sales miss
We simulated 100,000 sales on a store of 50-200 ms, with a log of 100 segments a second, no CPU time and no queue for rows. Each cell is the p99 in ms, without and with a lead of 138 ms.

| GETs for each read | 1 | 2 | 3, the default | 5 |
|---|---|---|---|---|
| a twentieth miss a leaf | 267, 309 | 234, 272 | **212, 250** | 195, 229 |
| a twentieth miss its parent too | 404, 443 | 343, 381 | **311, 347** | 278, 312 |
| three tenths miss a leaf | 305, 333 | 278, 310 | **258, 290** | 233, 263 |

So the 372 ms above is within 25 of its floor, and with two reads in a row no racing that we could afford reaches 260. The parents must fit the disk.
Each further copy of 250 reads a second costs $260 a month. At 1,500 reads a second the default budget pays for under two copies, so a mix that misses so often cannot reach 260 either.

With the parents cached, on 20 GB of generated rows, at 1,000 sales a second on a loaded machine, two nodes side by side had a p99 of 240 and 246 ms, for three GETs a miss.
Neither kept a lead, judging by its reads' p99 of 160 ms. We did not run 20 TB again.

We built [ending the lead while one commit in fifty misses](patches/no-lead-while-missing.patch), and the second of those nodes had it. With no lead to end, that run showed nothing.
It is left out: its gain of 38 ms is only simulated, and every reader of a busy row would wait instead.

**The pipelined mix on a disk cache a quarter the size of its rows** had a p99 of **293 ms**, against the target of 260. That is one run of 15 s at 1,000 a second, on four loaded cores for node, store and client.
It had 256 MB of generated photos, `--cache-size 64MB` and `--memory 256MiB`. It made 1.6 GETs a commit, which is $1,600 a month. Its log ran at 55 segments a second, so even its edits had a p99 of 193.

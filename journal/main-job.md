# The main job, and its target

Fernleaf sells licences for photos. The thing that it does most, and waits for, is to commit a sale through
an ordinary MySQL driver. So that is the main job, and the number is:

**the p99 wait from when a sale was due until COMMIT returns, retries included, at 5,000 commits/s on one
database, with skewed keys and a store that takes 50-200 ms.**

The target is **p50 of 110 ms and p99 of 170 ms, at no more than 100 log PUTs a second**. One bare PUT has a
p50 of 125 ms and a p99 of 198 ms, so this asks to be quicker than the store, which [the log](log.md) can be
because a commit is durable when the first of several PUTs lands. After that come CPU per commit (within
1.5 times MariaDB's) and dollars per commit. [The baseline](baseline.md) is where we started.

## The mix

Our first workload was [the simple sale](#the-simple-sale), and we tuned for it. It never locks its row or reads its
counter, so Varve can defer its update to COMMIT, and its client was on the server's machine. A mix written without
sight of the code had a p99 of up to 391 ms there, and collapsed to 2,000 commits/s from 1 ms away. So `varve bench` now runs
such a mix (`make bench` starts a store and a node first), at 5,000 transactions and 5,000 reads a second.

Four transactions in five are sales, which hold the photo's row for five round trips:

    BEGIN
    SELECT owner, price, title, sold FROM photos WHERE id = ? FOR UPDATE   -- Zipf 0.95 over a million
    UPDATE photos SET sold = ?  WHERE id = ?                               -- one more than it read
    INSERT INTO orders (...) VALUES (...)                                  -- numbered by that count; two indexes
    UPDATE accounts SET balance = balance + ? WHERE id = ?                 -- the photo's owner
    UPDATE customers SET spent = spent + ? WHERE id = ?
    COMMIT

The hottest photo takes 4.9% of them, or 195 a second. One transaction in 500 also inserts an image while it has the photo locked.
The fifth is an ORM's edit: load a customer with no lock, save it `WHERE lock_version = ?`, and insert a revision.
Half of the reads join a photo to its owner. The rest are pages of a gallery joined to their photos (15%), a photo's
latest orders (20%), and the ORM's lookup (15%).

- **One pool for everything**, with one queue. That is how a hot row's queue comes to stall reads. A request that pauses between
  tries gives its connection back. Statements are prepared beforehand, as they would be in a pool that has been up for a while.
- **Only work that a server may rightly have no room for is ever dropped**: an image, or a sale of the flooded row, after three
  refusals. The report counts them, and the audit checks that they left nothing behind. All else is retried until it commits.
- **The audit finds lost updates.** Each order carries the count that its sale read, and a photo's orders must be numbered 1 to n.
  The ORM's version check keeps the mix right at MariaDB's default isolation too.
- **`--distance` is a delay line in the client.** A proxy would double the system calls, and `time.Sleep` is rounded up to a
  millisecond when the process is idle. One queue and one timerfd hold each request for the round trip, and the report gives the delay as measured.
- **`one-row` and `flooded-row` leave the owner's account out** of the contended sale, which would otherwise have two rows equally hot.
  A flooded sale works for 5 ms while it has the lock, so 400 a second is at least twice what the row can take on any machine.

## The simple sale

`--workload sales` is kept for comparison with the baseline. A sale is six round trips:

    BEGIN
    SELECT owner, price, title FROM photos WHERE id = ?       -- Zipf 0.99 over a million
    UPDATE photos SET sold = sold + 1 WHERE id = ?
    UPDATE accounts SET balance = balance + ? WHERE id = ?    -- the price and owner just read
    INSERT INTO licences (...) VALUES (..., NOW(6))           -- has a secondary index
    COMMIT

The hottest photo takes 6.5% of sales, or 325 a second. 1,000 point reads a second run alongside. By flag, a
share of sales inserts an image or reads a cold row, just after updating the photo.

## Choices, and why

- **Open loop.** Arrivals are Poisson and a wait starts when the sale was due. A closed loop stops asking
  when the server stalls; on the first run a single queue took p99 to 10 s while p50 stayed near 120 ms for
  the first eight seconds. Arrivals that were never sent are counted and flagged.
- **The read is of the row that is then updated**, though not of the counter. It would have been easy to read
  another table, or to leave the read out. This is what an application does, and it is what broke the first
  version: see the baseline. Reading the counter itself is a harder case, `--workload read-counter`.
- **The account is the photo's owner**, not a random buyer. So the read matters, and there are two hot rows.
- **A stock driver**, through `database/sql`, one statement to a round trip, no pipelining and no stored
  procedure. The pool is our own, to keep each connection's prepared statements and to fail over. The client
  is not free: it took 550-590 µs of CPU a sale, its reads included, on the machine of the baseline.
- **Every answer is checked.** Rows and sales are functions of the seed, so the client needs only counters.
  A read of a counter must lie between the sales acknowledged before it and those begun by its end, which
  catches a stale read. The audit reads back every photo, account, licence and image, and the index.
- **Unknown outcomes are resolved by running the sale again** under the same licence number. A duplicate key
  means that the first try committed. Looking the licence up instead would race a commit that is still on its
  way. A duplicate after nothing but refusals fails the run.
- **Images are 100 KB to 8 MB with each doubling equally likely**, a mean of 1.8 MB. A uniform size would
  more than double the bytes; `--image-min 8MB` gives the worst case. They are slices of one random pool, so
  they do not compress, but a server that removed duplicate bytes across rows would be flattered. Varve does not.
- **MariaDB keeps its default isolation**, except in `read-counter`, where that would lose updates. That
  favours MariaDB: at SERIALIZABLE the plain SELECT would take a shared lock on the hot row.

## The target for the fleet

The figures above were targets for one database. These are for the whole service, and later work is judged against them.

| | |
|---|---|
| fleet | 400 busy databases of 2-20 TB beside 100,000 that are mostly idle, on 40-400 machines in three zones. A hundred are at their peak at once, and more machines carry all 400. |
| one database | p99 of 155 ms at 5,000 commits/s, and 140 where four share a log. On a sale day 20,000 commits/s, of increments or `CALL`s, at 170 ms. |
| cost | Twice MariaDB's commits per core. $650 a month in log requests for each of those four, always at its peak. |
| a zone is lost at peak | Commits pause for 5 s at the median and 10 s at worst, and none that was acknowledged is lost. With a hot set of 10 GB, p99 is back in 30 s. |
| a region is lost | With a backup, at most 30 s of commits are lost. |
| neighbours | Whatever one tenant does, another's p99 rises by a quarter at most. |

`varve bench` keeps its workloads as they are, so that its figures stay comparable with [the baseline](baseline.md). A new kind of traffic gets a new `--workload`.

## After the session and the wire were rewritten

Those changes were not for speed, so the question was only whether they cost any. `f0555f9b` ran in turn with `0a20bc70`, three times each, on 32 cores: `scripts/bench --duration 15s --warmup 4s`, at 5,000 commits/s offered.
A star marks a round in which the host withheld the machine's processors, for 287 to 638 CPU-seconds. In the others that was under 6.

| case | `0a20bc70` | `f0555f9b` |
|---|---|---|
| the mix on the defaults: p99 in the 20th second | 13.2, 14.6\*, 13.5 s | 13.1\*, 13.6\*, 13.3 s |
| the mix, `--provisional-reads`: p99 | 163 ms, **13.1 s**\*, 161 ms | **3.5 s**\*, **8.5 s**\*, 161 ms |
| `--workload sales`: p99 | 157, 159\*, 155 ms | **398**\*, 157\*, 163 ms |

The three figures in seconds of the second row are of the last five seconds, as the summary was cut from the output. Only one round of the new build was undisturbed, and it matches the old. So this shows no cost, but is weak evidence.
It does show how little margin the mix has: when the processors falter, the hottest row's queue grows under either build, and does not drain within the run.

## With early refusals and commits dated ahead

`b1aeb69e` ran in turn with `0a20bc70`, three times each, on an idle machine of 32 cores: `scripts/bench --duration 15s --warmup 8s --drain 3s`, with the newer client for both.
Cases ran side by side under `taskset`: the defaults on 10 cores beside the two levels on 11 each, then `call` and `packet` on 16 each. So compare CPU only within a wave.
Waits are in ms, and the server's CPU is in µs a commit, its reads included. The host withheld 31 CPU-seconds in the old build's first run, and under 3 in the others.

| case | commits/s | p50 | p99 | edits' p99 | cooler sales' p99 | reads' p99 | CPU |
|---|---|---|---|---|---|---|---|
| `--tries 3` | 4,428, 4,443, 4,418 | 104, 105, 105 | 354, 357, 351 | 161, 164, 165 | 302, 304, 293 | 109, 110, 108 | 943, 961, 955 |
| `--sale call` | 5,018, 5,002, 5,005 | 138, 140, 137 | 159, 161, 156 | 168, 167, 162 | 156, 159, 155 | 3.6, 3.9, 3.8 | 656, 664, 649 |
| `--sale packet` | 4,979, 4,986, 4,991 | 142, 142, 141 | 166, 162, 167 | 171, 165, 178 | 164, 161, 164 | 5.3, 4.7, 6.8 | 1,352, 1,389, 1,377 |
| `--hot-rows locked` | 4,992, 5,014, 5,034 | 137, 143, 142 | 156, 166, 160 | 163, 170, 163 | 154, 165, 158 | 79.7, 2.6, 2.3 | 870, 903, 894 |
| `--hot-rows pipelined` | 5,029, 5,006, 4,995 | 143, 139, 141 | 164, 159, 160 | 167, 163, 164 | 163, 157, 160 | 2.2, 2.2, 2.2 | 895, 920, 920 |
| old, `--provisional-reads` | 5,043, 5,028, 5,007 | 106, 103, 100 | 175, 161, 159 | 165, 159, 157 | 170, 160, 159 | 125, 126, 123 | 1,103, 1,094, 1,037 |
| old, `NODE=--pipeline-hot-rows` | 4,996, 4,969, 4,986 | 108, 102, 102 | 231, 160, 156 | 210, 159, 155 | 229, 160, 156 | 129, 125, 123 | 1,135, 1,104, 1,044 |

Every audit of these balanced. The first row turned away 11.65, 11.51 and 11.52%, the last row one transaction in its first run, and the others none.
The old build with `--tries 3` did not finish within the 46 s allowed, so it has no summary and no audit. In its 30th second it made 1,192, 1,230 and 1,117 commits/s, with a p99 of 25 s.

Dating ahead moves the commits' median from about 103 ms to 140. Any change in their p99 is within the spread of the runs; the edits' p99 is about 5 ms above that of the old build's undisturbed runs.
The two builds differ in much else, so this is not its gain by itself. Two things are unexplained: the reads' 80 ms in one run of `locked`, and why a packet costs twice the CPU of a `CALL`.

### The targets for hot rows

The worst run counts. The targets ask for five runs, and these are three.

| case | target | worst run | verdict |
|---|---|---|---|
| defaults, three tries | 88% commit; p99 450; edits 170; reads 130 | 88.35%; 357; 165; 110 | met |
| the same, sales of all but the 23 hottest rows | p99 250 | 304 | **missed** |
| one `CALL`, from 1 ms away | all commit; p99 165 | all; 161, with no distance | not measured from afar |
| one packet, from 1 ms away | all commit; p99 165 | all; 167, with no distance | **missed**, even so |
| a guarded decrement of one row | 3,000/s, never oversold | | not measured here |
| `locked` | all commit; p99 165 | all; 166.3 | **missed** |
| `pipelined`, from 1 ms away | p99 170; 300 without a quarter of the CPU | 164, with no distance and all the CPU | not measured |
| reads beside `CALL`s, packets and `pipelined` | p99 10 | 6.8 | met, with no distance |
| reads with `locked` | p99 10 | 80 | **missed** |
| 100 tenants, three tries | p99 450; the quieter half 220 | | not measured here; [one earlier run](hot-row-bound.md#results) had 340 and 167 |

## With replicas, backups and the work reordered

`a2f79b79` ran in turn with `1fb1e0fd`, three times each, by [the same method](#with-early-refusals-and-commits-dated-ahead). **No run was quiet.**
Of about 2,500 CPU-seconds in a run, the host withheld 388, 391 and 130 from the new build, and 44, 664 and 310 from the old. We do not know how that fell between a run's two waves.

| case | build | commits/s | p50 | p99 | edits' p99 | cooler sales' p99 | reads' p99 | CPU |
|---|---|---|---|---|---|---|---|---|
| `--tries 3` | new | 4,419, 4,333, 4,449 | 106, 212, 102 | 359, 680, 349 | 163, 428, 156 | 303, 588, 297 | 112, 295, 108 | 961, 981, 946 |
| | old | 4,410, 3,655\*, 4,128 | 106, 3,418, 736 | 357, 7,565, 1,834 | 162, 4,735, 965 | 293, 4,842, 1,286 | 108, 3,963, 849 | 1,018, 1,047, 1,074 |
| `--sale call` | new | 4,962, 5,068, 5,014 | 154, 143, 145 | 329, 164, 166 | 312, 169, 181 | 346, 162, 162 | 151, 103, 8.6 | 874, 871, 845 |
| | old | 5,011, 5,050, 5,015 | 136, 155, 139 | 161, 339, 175 | 169, 363, 193 | 157, 335, 171 | 3.7, 183, 8.8 | 674, 885, 699 |
| `--sale packet` | new | 5,003, 5,007, 5,015 | 160, 143, 142 | 362, 163, 236 | 381, 169, 254 | 356, 160, 229 | 193, 7.8, 89 | 1,055, 920, 931 |
| | old | 5,008, 5,315, 5,003 | 138, 1,789, 141 | 161, 2,206, 173 | 167, 2,210, 188 | 159, 2,202, 168 | 5.4, 2,051, 9.0 | 1,394, 1,683, 1,378 |
| `--hot-rows locked` | new | 5,004, 4,548\*, 4,996 | 140, 261, 142 | 161, 7,123, 167 | 162, 1,316, 171 | 159, 1,334, 165 | 99, 1,207, 3.1 | 889, 1,047, 876 |
| | old | 4,999, -, - | 144 | 166 | 167 | 164 | 4.7 | 914 |
| `--hot-rows pipelined` | new | 5,030, 5,022, 5,005 | 142, 172, 140 | 163, 384, 171 | 166, 355, 177 | 162, 371, 168 | 68, 188, 96 | 916, 901, 892 |
| | old | 4,987, -, 4,555\* | 142, 1,120 | 166, 5,354 | 169, 1,535 | 164, 1,554 | 6.1, 1,365 | 954, 1,061 |

A star marks a run that fell behind, so that its waits are too low. A dash is one that did not finish within the 42 s allowed, and has no audit. Every other audit balanced.
With three tries the new build turned away 11.80, 13.03 and 11.64%, and the old 11.64, 8.86 and 11.92%. The other two starred runs turned away 14 and 10 transactions.

- A packet costs a third less CPU, and the interactive cases 3 to 7% less in the calmer runs.
- **A `CALL` may cost more**: 871 and 845 µs against 674 and 699 in the calmer runs. But the client, which was the same program, also took 13% more.
- **Reads may wait more often.** Of the runs with commits dated ahead and a p99 of at most 175 ms, the reads' p99 was 68 to 103 ms in four of the new build's seven, and in none of the old one's six.
- The margin is still small: both builds fell behind when the processors faltered.

### The same builds on a quiet host

`21d1e708`, a few fixes later, ran beside `1fb1e0fd` on an idle machine of 32 cores. The host withheld under 2 CPU-seconds in each run. These are the server's µs for a commit.
The first three rows are `scripts/bench-cpu` with `--photos 100000 --accounts 20000`, prepared, and measured for 6 to 9 s. The last is `scripts/bench --sale call` as above, on 10 cores each. Every audit balanced.

| | `1fb1e0fd` | `21d1e708` | MariaDB 10.11 | commits per core against MariaDB |
|---|---|---|---|---|
| the sale, on one core | 355, 368, 348 | 337, 332, 342 | 423, 459, 456 | 1.26, 1.38, 1.33 |
| the mix, pipelined and without images, on one core | 530, 483, 537 | 502, 505, 422 | 693, 683, 695 | 1.38, 1.35, 1.65 |
| the sale, on eight cores | 433, 444, 393 | 411, 452, 425 | 488, 469, 470 | 1.19, 1.04, 1.11 |
| a `CALL`, at 5,000 a second | 674, 677, 661 | 671, 659, 651 | | |

On eight cores the new build made 18,799, 17,143 and 18,177 commits a second, and the old 17,926, 17,434 and 19,747: no clear change. MariaDB ran afterwards, alone, and made 12,889 to 13,381 at 79% busy.

**So a `CALL` costs no more.** Its p99 was 167, 160 and 161 ms, against 160, 161 and 164.
The doubt about reads remains: their p99 was 8.4, 4.9 and **78** ms, against 5.3, 5.6 and 5.7. But `b1aeb69e` also had one such run in twelve.

### All five cases again

`e258800a` ran alone, by the same method. The host withheld 21, 30 and 86 CPU-seconds of about 2,400. Every audit balanced.

| case | commits/s | p50 | p99 | edits' p99 | cooler sales' p99 | reads' p99 | CPU |
|---|---|---|---|---|---|---|---|
| `--tries 3` | 4,454, 4,434, 4,444 | 106, 106, 108 | 358, 354, 366 | 168, 164, 161 | 309, 296, 311 | 113, 108, 110 | 973, 972, 980 |
| `--sale call` | 5,004, 5,016, 4,970 | 138, 140, 140 | 159, 158, 159 | 166, 164, 164 | 156, 156, 158 | 3.0, 2.8, 82 | 702, 713, 663 |
| `--sale packet` | 4,978, 5,008, 5,007 | 139, 142, 140 | 161, 161, 165 | 165, 168, 171 | 158, 159, 161 | 7.3, 4.7, 6.7 | 791, 772, 748 |
| `--hot-rows locked` | 5,007, 5,005, 4,963 | 139, 138, 142 | 171, 157, 170 | 171, 159, 168 | 169, 156, 166 | 79, 3.3, 81 | 908, 894, 891 |
| `--hot-rows pipelined` | 4,995, 4,970, 4,980 | 140, 141, 143 | 182, 161, 170 | 186, 164, 175 | 178, 160, 169 | 7.7, 3.0, 79 | 942, 918, 918 |

The first row turned away 11.56, 11.76 and 11.50%, and the others none. [The targets](#the-targets-for-hot-rows) are missed by the cooler sales, by the p99 of `locked` and of `pipelined`, and by the reads beside all but packets.

The reads' p99 is either under 8 ms or about 80, the latter in four runs of twelve. In those, [one stray wait had ended the lead](dating-commits-ahead.md#one-stray-wait-ended-the-lead), to judge by a later trace.

## Every target for hot rows, with a steady lead and shorter queues

Three cases ran side by side on an idle machine of 32 cores, on 10 to 12 cores each, for 12 to 22 s. "From afar" is `--distance 1ms`, which measured 1.13 to 1.34. Every audit balanced.
The rows with a dagger are of `8a9941a3` or `124496d6`, which differ in nothing that the mix uses. The others are of `6c2d3a61`, or the same changes on a slightly earlier base.
A star marks a run in which the host withheld over 4% of the processors' time.

| case | target | each run, in ms | verdict |
|---|---|---|---|
| three tries†: turned away, % | 12 | 11.82, 11.95, 11.92, 11.91, 12.28\*, 12.01\* | met only on a quiet host |
| p99 | 450 | 295, 287, 291, 299, 314\*, 306\* | met |
| cooler sales | 250 | 246, 237, 239, 243, 268\*, 253\* | met only on a quiet host |
| edits | 170 | 171, 154, 159, 167, 182\*, 172\* | **missed** |
| reads | 130 | 105 to 115 | met |
| a `CALL`, from afar | 165 | 162\*, 155, 160 | met |
| a packet, from afar | 165 | 169\*, 169, 169, 165, 169, 166 | **missed** |
| `locked` | 165 | 156\*, 161, 165; and† 172, 179\*, 183\* | **missed** |
| `pipelined`, from afar | 170 | 170\*, 166, 170, 174, 170, 174 | **missed** |
| the same, without a quarter of the CPU† | 300 | 230, 201, 322 | **missed** once |
| reads beside those four | 10 | 2.5 to 9.2, in 21 runs | met |
| `--workload stock --rate 3000`, from afar† | keeps up, never oversold | p99 188, 161, 246, through selling out | met |
| 100 tenants†: p99 | 450 | 338, 353\*, **2,107**\* | **missed** once |
| their quieter half | 220 | 173, 181\*, **1,934**\* | **missed** once |

To take CPU away, the node, the store and the client were all stopped for 10 ms of every 40.

The misses of a packet and of `pipelined` are within 8% of [the floor](dating-commits-ahead.md#tuning-that-gained-nothing), and a shorter lead did not cure them.
We do not know why the later runs of `locked` were slower. Their median was 4 ms higher too. Nothing was refused in them, so the rule that had changed did not apply.
[The queues](queues-at-store-bound-rows.md) have a page of their own.

## The figures of release 0.3.0

`160a0ff7` ran three times on an idle machine of 32 cores, with the settings of `scripts/bench-figures main`, in three waves of three cases, on 10 to 12 cores each. Every audit balanced.
Of about 1,200 CPU-seconds in a wave, the host withheld 14, 4 and 73 in the first; 43, 9 and 120 in the second; and 56, 1 and 9 in the third. [The verdicts](targets.md) have their own page.

| wave | case | turned away, % | p50 | p99 | edits' p99 | cooler sales' p99 | reads' p99 | CPU |
|---|---|---|---|---|---|---|---|---|
| 1 | `--tries 3` | 11.93, 11.91, 12.19 | 105, 105, 106 | 289, 287, 307 | 161, 153, 164 | 243, 243, 258 | 109, 107, 110 | 1,016, 948, 975 |
| 1 | `locked` | 0 | 142, 140, 145 | 168, 159, 184 | 170, 164, 177 | 165, 158, 175 | 5.3, 2.8, 6.8 | 933, 893, 899 |
| 1 | the same at `14c69a25` | 0 | 145, 141, 146 | 179, 163, 240 | 182, 166, 224 | 177, 162, 232 | 6.0, 3.0, 46 | 964, 888, 910 |
| 2 | `--sale call` | 0 | 145, 139, 146 | 175, 161, 178 | 193, 166, 205 | 171, 160, 173 | 10.7, 3.8, 13.3 | 765, 683, 743 |
| 2 | the same at `14c69a25` | 0 | 140, 140, 147 | 164, 159, 172 | 178, 168, 195 | 161, 157, 167 | 7.7, 4.9, 8.7 | 762, 683, 758 |
| 2 | 100 tenants | 3.50, 3.41, 3.54 | 110, 105, 110 | 379, 326, 355 | 193, 179, 189 | 206, 184, 198 | 104, 100, 102 | 1,041, 983, 1,015 |
| 3 | `pipelined` | 0 | 142, 142, 140 | 160, 158, 161 | 165, 162, 165 | 159, 156, 159 | 3.7, 1.9, 3.1 | 923, 874, 925 |
| 3 | `--sale packet` | 0 | 137, 137, 141 | 158, 167, 164 | 169, 172, 168 | 153, 164, 161 | 8.8, 6.0, 8.8 | 777, 703, 762 |
| 3 | `--workload sales` | 0 | 138, 142, 140 | 156, 161, 156 | | | 3.6, 2.5, 2.5 | 705, 693, 728 |

The quieter half of the tenants had a p99 of 186, 171 and 187 ms.

`14c69a25` is from before [statements could skip the queue](many-cores.md), which we suspected of adding 10 ms to the p99. The later build lost all three pairs of `CALL`s, and won all three of `locked`.
In the quiet run the differences were 2 and 4 ms, so we see no net cost.

[The baseline](baseline.md) ran the simple sale ten minutes earlier, on 16 cores of another such machine, so not in turn with these. It made 3,199, 3,189 and 4,995 commits a second, with a p99 of 12.3 s, 11.8 s and 233 ms,
at 1,779, 1,637 and 1,390 µs each. That host withheld 148, 164 and 12 CPU-seconds of about 1,400.

### Against other servers

Straight afterwards, on another such machine, these ran side by side. The host withheld 1.7, 0.6 and 0.3% of the time. Saturated runs were short: 5 s, after 9 s of warming up.
On eight cores MariaDB was only 70 to 78% busy, and MySQL 88%, which may flatter Varve. Both builds had pipelining in the mix.

| | `160a0ff7` | `0a20bc70` | MariaDB 10.11 | MySQL 8.4 |
|---|---|---|---|---|
| µs a sale, one core | 340, 274, 258 | 701, 598, 555 | 447, 495, 370 | 798, 830, 740 |
| µs in the mix, one core | 468, 387, 394 | 1,166, 928, 739 | 730, 599, 632 | 1,218, 1,072, 972 |
| µs a sale, eight cores | 408, 410, 350 | 1,070, 933, 999 | 606, 603, 538 | 971, 887, 924 |
| sales a second on those | 19,301, 19,096, 22,393 | 7,460, 8,477, 7,873 | 9,750, 9,261, 11,541 | 7,177, 7,924, 7,599 |
| the mix at 5,000 a second, p99 ms | above | 235, 157, 166 | 28, 18, 9 | 4,387, 174, 607 |

## What the fixes after 0.3.0 cost

Release 0.3.0 and 20f57fa7 ran in turn, three times each, on a machine with 32 cores that ran nothing else of ours. The three cases of `scripts/bench-figures main` below ran side by side, for 15 s at 5,000 transactions a second, with every answer checked.
The host withheld 222, 10 and 241 s of processor time from 0.3.0's runs, and 48, 123 and 105 s from the others. That explains more of the spread than the code does.

| case | build | commits a second | p99 ms | CPU for a commit, µs |
|---|---|---|---|---|
| `--tries 3`, 12% refused | 0.3.0 | 4,347, 4,392, 4,389 | 387, 290, 349 | 1,113, 1,009, 997 |
| | 20f57fa7 | 4,395, 4,425, 4,412 | 309, 304, 305 | 1,029, 1,000, 997 |
| `--sale call` | 0.3.0 | 5,001, 5,020, 4,993 | 394, 164, 244 | 883, 736, 810 |
| | 20f57fa7 | 4,980, 5,002, 5,011 | 164, 170, 159 | 779, 807, 786 |
| `--hot-rows pipelined` | 0.3.0 | 4,975, 5,037, 4,996 | 310, 169, 214 | 1,038, 957, 938 |
| | 20f57fa7 | 5,008, 4,978, 5,014 | 178, 185, 172 | 957, 949, 944 |

No cost shows above that noise. Against 0.3.0's one quiet run, the `CALL` takes 6 to 10% more CPU, and the others are within 2%. The few fixes after 20f57fa7 were not timed.

## What the fixes of locks, memory and values cost

8039ff17 was timed three times in turn with release 0.3.0. Each case offered 5,000 transactions a second for 15 s, on ten or eleven cores, beside the other two.

| case | build | commits a second | a sale's p99, ms | CPU for a commit, µs |
|---|---|---|---|---|
| defaults, with 12% refused | 0.3.0 | 4,393-4,434 | 294-306 | 1,015-1,054 |
| | 8039ff17 | 4,398-4,407 | 290-296 | 1,050-1,067 |
| `CALL` | 0.3.0 | 4,961-5,038 | 164-175 | 736-777 |
| | 8039ff17 | 4,992-5,007 | 163-175 | 783-838 |
| pipelined | 0.3.0 | 4,988-5,024 | 160-164 | 945-993 |
| | 8039ff17 | 4,989-5,010 | 164-188 | 980-1,001 |

The rate held. A `CALL` takes about 8% more CPU, and the others about 3%. Which fix costs that was not traced.

## The figures of release 0.4.0

`scripts/bench-figures main` ran three times on 32 idle cores, in turn on 85356c08 and on 9c3e3984, which adds the last fixes to the path of commits. Each owner had a drained peer as its witness. Every audit balanced.
Of about 1,450 and 1,800 CPU-seconds in a run, the host withheld 109, 43 and 55, and then 3, 62 and 65.

| case | p99 before, ms | after | CPU for a commit before, µs | after |
|---|---|---|---|---|
| `--tries 3` | 388, 308, 320 | 309, 292, 324 | 1,180, 1,189, 1,209 | 1,186, 1,178, 1,188 |
| 100 tenants | 469, 348, 464 | 336, 573, 383 | 1,207, 1,214, 1,268 | 1,190, 1,247, 1,246 |
| `--sale call` | 182, 171, 178 | 165, 177, 177 | 975, 963, 984 | 932, 942, 974 |
| `--sale packet` | 497, 177, 1,270 | 203, 1,407, 226 | 1,076, 1,070, 1,085 | 1,073, 1,086, 1,085 |
| `locked` | 6,947, 7,856, 7,664 | 434, 1,375, 11,436 | 1,186, 1,178, 1,215 | 1,085, 1,125, 1,275 |
| `pipelined` | 328, 182, 173 | 165, 168, 186 | 1,121, 1,121, 1,140 | 1,119, 1,127, 1,114 |
| `--workload sales` | | 161, 165, 160 | | 856, 877, 839 |
| no peer, 4,000 connections | | 727, 758, 746 | | 819, 877, 806 |

The last fixes cost nothing that these runs show. **But `locked` and `--sale packet` have a far worse p99 than release 0.3.0**, where they had 159 to 184 ms. We had timed [witnesses](a-lease-timed-by-a-witness.md) only on other cases.
The cooler sales keep a p99 of about 170 ms in most runs, so the queue is at the hottest row. It is locked 195 times a second, and each statement of its holder now waits for a witness. That is our reading; it was not traced.

# The engine's share of a commit

A sale is six round trips. On one saturated core, sockets need 63-75 µs of it, and release 0.2.0 took 420-440. Everything below SQL took about 120 µs,
though the same code takes 25 in a benchmark with warm caches. The aims were 50 µs for that part, and 40,000 commits a second for one database on 8 cores.
**Both were missed:** it takes 68-80 µs, and 8 cores make 19,000-20,000. The later [reordering](point-statements.md#the-order-of-the-work) did not help on 8 cores.

## Method

Shares are from `perf` on a real node, saturated on one core by `varve bench --workload sales --reads 0 --photos 200000 --rate 0`.
Pairs are from `scripts/bench-cpu`, with both builds running at once on a loaded machine. There the same build took from 252 to 320 µs, so a change of one percent
shows only as a share. The changes were therefore paired in three groups.

| group | µs a sale, in four pairs | median gain |
|---|---|---|
| A | 342 → 298, 322 → 286, 299 → 272, 352 → 332 | 10% |
| B | 309 → 218, 327 → 249, 289 → 279, 323 → 239 | 25% |
| C | 266 → 255, 295 → 246, 228 → 234, 251 → 218 | 9% |

B and C gain more than their shares add up to. The guess is that they leave more of the cache to everything else.

| change | group | by itself |
|---|---|---|
| Recent commits are chained by key | A | The check for durable reads, less the lease: 18% → 0.6% on 8 cores |
| The time of day needs no system call | A, C | The clock's system calls: 5.3% → 2.1% |
| Table locks take no shared mutex | A | They were 58% of the waiting for mutexes. Not timed alone. |
| A read from memory makes no context, timer or snapshot | A | Not timed alone |
| Flat read and write sets | B | `Get` 8.6% → 6.1%, `Put` 2.4% → 0.8%, of which the next two rows explain a part |
| An exact hash index in the memtable | B | Its lookups: 2.3% → 0.6% |
| [Increments with no replay](increments.md) | B | Replays: 2.4% → 0, when 11% of sales had one |
| An insert's place is found before the commit mutex | B | Under the mutex: 2.9% → 1.2%. The search costs 1.7% outside it. |
| Locks are reused | B | Three locking statements: 13 allocations → 7 |
| One timer for a segment's commits | C | The timers were 0.9% |
| A create's stack is grown once | C | Growth of stacks: 1.7% → 1.1%, most of that page faults |
| Nothing is allocated or copied for the window under the commit mutex | C | None that showed: `BenchmarkSale` on 4 cores, 68,000-74,000 → 66,000-79,000 a second |
| A scan learns from the memtable what is not durable | C | Its search was 2.8% of the mix. All of scanning is now 1.3%. |

## Two checks that were quadratic

A reply waits for those commits on their way to the store that changed what it shows. To find them it walked them all, and there are as many as the rate times 0.1 s.

The first cure tried was a table of last writes by key and column. It took 1.1 MB for each database. At 40,000 commits a second, two thirds of
its slots for keys would be in use, and each false alarm walks everything. So each slot now heads a chain through the commits themselves.
A second link passes over a run of like writes, which makes a hot counter one step. Validation uses the same chains.

A hash cannot answer for a range, and a read-only scan made that walk at every row. But whatever is not durable is in a memtable, which the scan is merging anyway.
Its iterator now reports the recent keys that it passes. After 16 at once it gives up, and the walk returns. So it does while a commit of over 64 keys is in flight.

## The clock

Go cannot read the clock that counts suspend without a system call, and a sale made about 65. Carrying a reading forward on the monotonic clock notices a suspend,
since the time of day then leaps, unless that was also set back by just as much. That is not good enough for a lease.
So a lease, the copy of the accounts and a commit's date still ask the kernel, and each such answer ends a carried reading that has fallen behind.

## Reusing memory safely

An arena for all of a transaction's bytes was rejected: the lock table keeps keys for other waiters, and callers keep values. Only lists that nothing outside points into are reused.
They go back to their pool before the wait for the store, while they are still in the cache. Keys share one allocation, which the collector frees.

## Reads of the schema

Seven of a sale's eleven point reads are of the schema: a version, and each table's description and guard. Each was copied into the read set and validated at every statement.
They also took seven of the twelve places that are validated column by column, so a transaction on more tables had few left for its rows.

A read set now points at the entries of the schema's cache, which is withdrawn before any commit that touches the schema. Until then there is nothing to validate, and afterwards each key is validated as before.
A key that is locked, or a transaction that has restarted, takes the old way, so that it still queues. Four statements went from 28.4 to 26.5 µs, the best of twelve runs each.

To validate only that the cache is the same would be simpler, but then any DDL would fail every open transaction of the database.

## The mutex was not the wall

On an idle machine of 32 cores, with 8 for the node and 6,000 connections. Both builds ran three times in turn. The later one also has work on the SQL layer.

| | before | after |
|---|---|---|
| commits a second | 8,967, 14,184, 13,187 | 17,176, 20,123, 19,429 |
| µs a commit | 760, 550, 592 | 445, 383, 399 |
| replayed | 21%, 15%, 15% | under 0.05% |
| µs a commit on one core, meanwhile | 1,048, 447, 454 | 556, 298, 323 |
| p99 at 20,000 a second, ms | not run | 1,167, 232, 1,441 |

The host was busy during the first pair. An estimate had put the commit mutex's limit near 50,000 a second. In a profile on 8 cores it was held for 7 µs of a commit,
and all spinning was 1% of the CPU. A run on 16 cores showed nothing, as the host gave it only ten.

What remains is flat: apart from system calls, no function has over 2% to itself. The likely cause is cache misses, since each of thousands of sessions sleeps for 100 ms.
On one core, reads take 8%, the commit 8%, the clock and the lease 4%, and the log 6-8%. The log's cost is mostly for each request, so it shrinks with the rate.

## What gave nothing

- [Keeping the skip list's tall nodes together](patches/tall-nodes-together.patch): its search took 2.0% and 2.1% before, and 2.0% and 1.8% after.
- Rounds of admission a sixth as long, so that fewer transactions are open and each is warmer: 211 → 194 µs, and 219 → 229.
- Short runs misled. Until the heap has grown to its size, first touches of memory took up to 15% of the CPU. Warm up for ten seconds.

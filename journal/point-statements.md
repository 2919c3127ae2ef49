# The cost of a point statement

The goal was twice MariaDB's commits per core. This page is about all that lies above the engine. **The goal was missed.**

## The result

These are µs for each commit, with the engine's gains included, from three runs of `scripts/bench-cpu` on an idle machine of 32 cores. Twelve servers ran at once, which makes every figure larger.
In the runs in italics the host took up to a third of the time, and the ratios flatter Varve. A dash is a run in which MariaDB failed to install.

| | release 0.2.0 | 9967f08a | MariaDB 10.11 | MySQL 8.4 | commits per core against MariaDB, in the quiet runs |
|---|---|---|---|---|---|
| sale, prepared | *816, 868*, 575 | *575, 553*, 352 | *911, 910*, - | *1,192, 1,311*, 758 | see below |
| sale, text | *895*, 721, 774 | *591*, 472, 462 | *1,160*, 534, 512 | *1,563*, 949, 935 | 1.13, 1.11 |
| mix, prepared | *1,413, 1,527*, 809 | *951, 802*, 500 | *1,283*, -, 698 | *1,699, 1,556*, 1,092 | 1.40 |
| mix, text | *2,235*, 1,033, 1,032 | *867*, 626, 610 | -, 823, 810 | *2,177*, 1,374, 1,228 | 1.31, 1.33 |
| `CALL`, prepared | *957, 780*, 524 | *498, 474*, 309 | *671, 606*, 354 | *834, 848*, 600 | 1.15 |
| `CALL`, text | *985*, 689, 616 | *525*, 449, 354 | *635*, 417, 384 | *1,093*, 685, 641 | 0.93, 1.08 |

    --photos 100000 --accounts 20000 --warmup 14s --duration 9s [--text]
    the mix: --workload mix --images 0, with NODE=--pipeline-hot-rows
    CALL:    --workload mix --images 0 --sale call --reads 0

The mix has pipelining because, on the defaults, its hottest row is the limit and not the CPU.
On the busy machine, in pairs, the prepared sale took 314, 377, 316 µs, against MariaDB's 285, 323, 236.

At part load a commit costs more. At 7aa11cd2, the mix with provisional reads at 5,000 a second took 937-941 µs on 8 cores (release 0.2.0: 1,068-1,114).
Four cores made 4,775-4,803 a second (2,705-3,218), where the goal was 5,000 on two. We did not lower the governor's least number of cores.

## Where the time goes

One saturated core, 1,000 connections, the simple sale, by `perf` on the real server. These are percentages from part way through the work, at 236 µs a sale.

| | |
|---|---|
| the kernel: six writes | 24 |
| the kernel: twelve reads, of which half find nothing | 7 |
| Go's `net` package, scheduler and stack growth | 7 |
| transactions and the memtable | 16 |
| the log and its 100 requests a second | 7 |
| clocks | 6 |
| waiting for a turn | 4 |
| **session 11, executor and storage 6, protocol 5, planner 2, the rest of SQL 4** | 27 |

The kernel's 31% is 72 µs, and MariaDB makes the same writes. It took 229 µs in all on this machine, so the goal leaves about 40 µs for everything else.
Nothing in the SQL layers has 1% by itself. The largest are functions of a few lines that are the first to touch some part of a session, such as `continuesWork`.
A session waits so long between statements that all of it has left the processor's caches. So **what sessions share is cheap, and what each has for itself is dear.**

## What each change gained

These are from a busy machine. "Share" is what the profile gave the code before the change, and so the most that the change can have gained.

| change | by itself |
|---|---|
| The connection's collation is decoded once, and not found in the session's map of variables. The variables that plans depend on are interned. | share 1.2% of a sale |
| A session remembers what its account holds on a whole database, in two words. | share 1.0% |
| The state of an execution and of a write is pooled. The reply to an update of one row is a constant. | not resolved; share of the reply 0.3% |
| `BEGIN` and `COMMIT` are parsed once for all sessions. | share under 0.8% |
| These four together | 423 → 407 and 371 → 341 µs |
| A session's busy parts are one allocation. | the session's share 11.9 → 10.6% and 11.9 → 11.0% |
| No context, table-lock waiter or empty result is made for each statement. | the session's share 10.6 → 10.1% and 11.0 → 10.2% |
| A prepared statement is found without a map. | share 0.3% |
| In a cluster, a statement's profiler labels are kept. | not measured |
| A `CALL` and the plans of its arguments are cached, as text too. Its procedure is kept decoded. | shares 14.5% and 5.5% of a sale as one `CALL`; with the first four, 417 → 336 µs |
| A routine's arithmetic gets no transaction, and no `NOW()` of its own. | shares 9% and 33% of a procedure's loop, which took 5.7 times MariaDB's CPU; not timed since |
| ASCII text gets its key in the default collation from a table. | share 15% of sysbench's `oltp_read_only`, which went from 1.23 and 1.38 times MariaDB's CPU to 1.08 |
| An account's sessions share its privileges and its decoded ID. A session's variables are cloned. | shares about 11% and 7.5% of a connection, which went from 1.66 times MariaDB's CPU to 1.08 |

None of these is a second way to run SQL. `TestPointStatementsAllocateLittle` bounds the allocations: with its transaction, a point `SELECT` makes 34, an `UPDATE` 41 and an `INSERT` 32.
We had aimed for none. Values are boxed, and a request outlives its statement, for a replay.

Lifting a `CALL`'s constants could have changed how they are converted. So 7,560 calls (35 constants, 18 types, 4 character sets or collations, 3 modes) were sent to the builds before and after. No row, warning or error differed.

## What lost

| | result |
|---|---|
| [Warm stacks](patches/warm-stacks.patch): each command runs on a pooled coroutine, whose stack the last command has just used. That is much of what an event loop would give. | 309 → 335, 377 → 376 and 433 → 455 µs. We guess that too many statements wait, for a turn or for the store, and keep their stacks meanwhile. |
| Touching every cache line of a session as its command arrives, so that the misses overlap | 0.6 and 0.9 points of the session's share. It needs `unsafe`. |
| `MADV_HUGEPAGE` and `MADV_COLLAPSE` on the heap | 508 → 511 and 436 → 430 µs, in a virtual machine. We did not check that the pages were granted. |

**An event loop was not built, and the empty reads remain.** Go's poller forgets a socket's readiness when a read begins, so only a poller of our own could skip them.
By the profile it would save about 3.5%, for a second implementation of `net.Conn` that runs only on Linux. Rows still pass through their text form on the way to the socket: that takes under 1% of a sale.

## Measuring

`scripts/bench-cpu` runs servers side by side, each saturated, with every answer checked.

- Two cores of the busy machine differed by half at the same moment. `TOGETHER=1` puts all the servers on one core, which leaves a noise of about 5%.
  Use that only for builds of Varve: MariaDB's 32 threads took nine tenths of a shared core.
- Smaller gains show only as shares of a profile.
- For the first ten seconds the heap grows, and page faults take up to 14%. The short runs above include those.

## Wrong guesses

- That cold stacks and the scheduler were most of the cost. They are about 3%, apart from cache misses that the patch did not cure.

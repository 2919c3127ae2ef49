# The cost of a point statement

The goal was twice MariaDB's commits per core. This page is about all that lies above the engine. **The goal was missed.**

## The result

These are µs for each commit on one saturated core, from three runs of `scripts/bench-cpu` on a machine of 32 cores. Sixteen servers ran at once, which makes every figure larger.
The host also withheld about a sixth of the time, and in the third run, in italics, a third. That flatters Varve, so the ratios leave the third run out, and even so may be high.

| | 1fb1e0fd | with [the work reordered](#the-order-of-the-work) | MariaDB 10.11 | commits per core against MariaDB, before | after |
|---|---|---|---|---|---|
| sale, prepared | 536, 426, *725* | 502, 389, *613* | 616, 539, *1,079* | 1.15, 1.27 | 1.23, 1.39 |
| sale, text | 562, 449, *712* | 549, 434, *680* | 700, 578, *1,090* | 1.25, 1.29 | 1.28, 1.33 |
| mix, prepared | 737, 606, *1,065* | 613, 578, *953* | 840, 765, *1,346* | 1.14, 1.26 | 1.37, 1.32 |
| mix, text | 798, 655, *1,028* | 732, 615, *1,013* | 908, 804, *1,632* | 1.14, 1.23 | 1.24, 1.31 |
| one packet | 1,944, 1,638, *4,551* | 598, 385, *616* | 600, 575, *818* | 0.31, 0.35 | 1.00, 1.49 |
| `CALL`, text | | 387, 412, *548* | | | |

    --photos 100000 --accounts 20000 --warmup 14s --duration 9s [--text]
    the mix: --workload mix --images 0, with NODE=--pipeline-hot-rows
    CALL:    --workload mix --images 0 --sale call --reads 0, and likewise --sale packet

The mix has pipelining because, on the defaults, its hottest row is the limit and not the CPU.
In pairs on a busy machine, the ratios after were 1.37 and 1.21 for the prepared sale, 1.30 and 1.37 as text, 1.46 and 1.42 for the mix, and 1.03 and 0.97 for the mix as text.

So the reordering gained 1 to 17% in all, where its parts had promised a fifth. We do not know why. The later build also has other features.
Earlier, on a quieter host, 9967f08a made 1.5 to 1.7 times the commits of release 0.2.0, and 1.5 to 2.2 times those of MySQL 8.4. Against MariaDB it had 1.1 as text, 1.3 to 1.4 on the mix and 0.9 to 1.15 for a `CALL`.
In pairs on the busy machine its prepared sale had 0.75 to 0.9.

At part load a commit costs more: at 2,500 sales a second, 297, 360 and 388 µs on one, two and three processors, against about 190 when one is saturated.
The goal was the mix at 5,000 a second on two cores, with a p99 of 170 ms. On the busy machine two cores held that rate once, with a p99 of 687 ms (1fb1e0fd: 1,225). On the withheld host even four did not.
We did not lower the governor's least number of cores. It counts spinning as work, so at that load it would stay at eight anyway.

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

None of these is a second way to run SQL. `TestPointStatementsAllocateLittle` bounds the allocations: with its transaction, a point `SELECT` makes 31, an `UPDATE` 37 and an `INSERT` 29.
We had aimed for none. Values are boxed, and a request outlives its statement, for a replay. All allocation is 5.6% of a sale, and no one place has over 0.3%, so we stopped there.

Lifting a `CALL`'s constants could have changed how they are converted. So 7,560 calls (35 constants, 18 types, 4 character sets or collations, 3 modes) were sent to the builds before and after. No row, warning or error differed.

## The order of the work

With no sockets, in a loop, a sale's four statements take 29 µs for one session, 31 for 128 sessions in turn, and 46 for 900. In a saturated node they took about 70.
So it was worth more to change the order in which the same code runs than to shorten it.

A saturated node runs statements in [rounds](overload.md), which lasted half as long as the gap between them, from 1 to 3 ms. But only a quarter of a statement's cost falls in its turn.
The rest counted as a gap, so rounds grew to 3 ms, and each began hundreds of transactions. These then moved in step, and pushed each other out of the cache.

These are µs for a sale, each pair from one process that switched between the two four times a second.

| change | by itself |
|---|---|
| Rounds of 0.2 ms, unless other work holds the processors | 201 → 189, 177 → 163, 240 → 217 |
| A backlog's replies leave together, about 15 at a time, so the kernel's code is warm and the client's core is woken once | 189 → 182, 193 → 184, 179 → 177, 163 → 151, 217 → 212. With the long rounds: 182 → 182. |
| After a slow reply the socket is told to delay its acknowledgements again | 212 → 204. Reads: 9.1% → 4.2%. |

The last was hidden in the cost of `read`. Once a reply has taken 40 ms, as every commit does, Linux stops treating the connection as interactive, and acknowledges the next command in a packet of its own.

On two cores these three together gained 0 and 4%. On eight, with rounds of 0.32 ms and a host that withheld much of the time, commits a second went 10,477 → 8,084, 3,737 → 3,967 and 8,334 → 6,307.
We guess that a session seldom returns to the same core. So **short rounds are only for one or two processors.** Gathered replies [later proved to gain](many-cores.md) on eight too.

Only a tenant with 16 statements waiting has its replies gathered. A quiet neighbour would gain nothing for its delay, and at part load batches had one reply, and cost 4 to 11% more.

| other changes | by itself |
|---|---|
| Each statement of a packet is matched with a template, and a plan is shared if its user variables have the same types. A sale in one packet had been parsed and planned each time. | shares 19% for parsing, 28% for planning and 5% for shapes and traits. It needs both changes to save the planning. |
| [Reads of the schema](engine-cpu.md#reads-of-the-schema) | 28.4 → 26.5 µs in the loop |
| A session's statements share a context and a buffer | 26.5 → 25.6 µs in the loop; 10.1 → 8.8 KB |
| Sessions share prepared statements, and more of a session is one allocation | Not resolved in the loop. The functions that first touch those: 1.8% → under 1%. |
| The time of day is judged once a millisecond | share 1.7% |
| The queue's tickets are reused | 0.6 KB of a sale; no time that showed |
| Tokens are written in place | `BenchmarkMatch`, s of CPU: 1.65 → 1.25, 2.11 → 0.83, 1.96 → 1.61. It was 5% of the mix as text. |

## What lost

| | result |
|---|---|
| [Warm stacks](patches/warm-stacks.patch): each command runs on a pooled coroutine, whose stack the last command has just used. That is much of what an event loop would give. | 309 → 335, 377 → 376 and 433 → 455 µs. We guess that too many statements wait, for a turn or for the store, and keep their stacks meanwhile. |
| Touching every cache line of a session as its command arrives, so that the misses overlap | 0.6 and 0.9 points of the session's share. It needs `unsafe`. |
| `recv` and `send` in place of `read` and `write` | Up to 7% in a prototype, but 177 → 177 and 204 → 214 by the medians. Raw system calls, which need `unsafe`, were no better: 177.3 and 176.6. |
| Waiting for the socket before reading it, so that no read is empty | 169 → 166, 171 → 167, 146 → 152. It also loses a wake-up if the client sends ahead. |
| Statements of open transactions do not queue for a turn | 151 → 146, 196 → 189, 163 → 163: too little to give up the queue's fairness for |
| Rounds of 0.1 ms | 177 → 190: the dispatcher and the client are woken too often |
| A limit of 3, 8 or 24 open transactions | 201 → 218, 180, 172. Short rounds gain as much, and a slow client holds no place. |
| Profile-guided optimisation | 291 → 263 and 226 → 254, side by side. The share of the kernel's writes did not move. |
| `MADV_HUGEPAGE` and `MADV_COLLAPSE` on the heap | 508 → 511 and 436 → 430 µs, in a virtual machine. We did not check that the pages were granted. |

**An event loop was not built, and the empty reads remain.** Go's poller forgets a socket's readiness when a read begins, so only a poller of our own could skip them.
That would save 2% at most, for a second implementation of `net.Conn` that runs only on Linux. Rows still pass through their text form on the way to the socket: that takes under 1% of a sale.

## Measuring

`scripts/bench-cpu` runs servers side by side, each saturated, with every answer checked.

- Two cores of the busy machine differed by half at the same moment. `TOGETHER=1` puts all the servers on one core, which leaves a noise of about 5%.
  Use that only for builds of Varve: MariaDB's 32 threads took nine tenths of a shared core.
- Two processes that took turns on one core still differed by 15% from turn to turn. One process with a temporary switch, flipped every 250 ms, resolves about 3%.
  Take the median of its turns: one checkpoint is a tenth of a side's time.
- Smaller gains show only as shares of a profile.
- For the first ten seconds the heap grows, and page faults take up to 14%. The short runs above include those.

## Wrong guesses

- That cold stacks and the scheduler were most of the cost. They are about 3%, apart from cache misses that the patch did not cure.
- That a sale in one packet was slow because its replies are held. It never reached the caches.
- That allocation was most of what remained. It is a twentieth.

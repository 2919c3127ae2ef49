# Concurrency control: validation decides, locks schedule

## The problem
At 5,000 commits/s with Zipf 0.99 the hottest row takes 325 of them. A sale reads that row with a
plain SELECT, updates it, and then makes two more round trips before COMMIT. One sale in a hundred
then uploads an image, and with a cold cache one in twenty waits for a page: 50-200 ms each, with the
row in hand. For the hottest row alone, 5% of 325 times 125 ms is two seconds of holding per second.

## Why not strict two-phase locking
The design began with it. We did not build it, for two reasons that need no measurement.

- Applications do not say READ ONLY. They say BEGIN, or turn autocommit off, and run a report. With
  shared locks that report stops the writers, and readers must never block writers.
- Two sales that share a lock on the hot row and then both update it are a deadlock. That is the
  main job's own pattern.

So safety was taken out of the locks. A transaction reads from a snapshot and keeps a read set. The
snapshot moves, and the commit is appended, only if no commit in between touched that set. Locks
only order transactions so that this check passes. That makes it safe to guess at a lock, to skip
one or to take one away, and it makes the candidates below differ by a few lines. With all but soft
locks switched off, the serializability oracle still passes.

## Four schedules
All four are in `f716d30` (`go test ./internal/txn -run Survey -v -survey SEED -policy N`); `9e8d37e`
removes the losers. In each, the session replays a transaction after a conflict, and gives the client
error 1213 only if a statement's result has changed.

- **Plain**: write locks, held until the commit has its place in the log.
- **Revocable**: the same, but a waiter may take them while their owner waits for the store.
- **Optimistic**: no locks until COMMIT. On a conflict it keeps them and replays.
- **Adaptive**: revocable, but a transaction that meets a queue which moves and yet does not drain,
  for a row that it has not read, becomes optimistic. If that ever fails a client, nobody does it for 10 s.

All but the optimistic one also have soft locks (below). The runs are on virtual time, with the real
log on a simulated 50-200 ms store, open-loop arrivals, 2,000 connections, 5 s after 1 s of warm-up,
and the books checked. A statement takes 50 µs, and a round trip 100 µs, or 400 µs for "LAN". There is
no limit on CPU; a cold miss is a reported stall and a sleep; an image is one small PUT.

Each cell is the **worst of three seeds**: commits/s, p99 in ms of the sales that did not themselves
stall, and client retries per commit. Waits of seconds are lower bounds, as the runs were cut off.
Differences in p99 under 20 ms are the log's noise.

| offered | plain | revocable | optimistic | adaptive |
|---|---|---|---|---|
| sale, 5,000/s | 4951, 157, 0.01% | 5011, 152, 0.01% | 4961, 161, **2.9%** | 4942, 154, 0.01% |
| sale, LAN | 4993, 154, 0.02% | 4951, 159, 0.02% | 4915, 156, **16%** | 4963, 161, 0.02% |
| sale, 1% images | 4954, **261**, 3.0% | 4954, 160, 0.34% | 4982, 151, 3.1% | 5000, 156, 0.33% |
| sale, 5% misses | 4588, **5708**, 72% | 4993, 156, 1.7% | 4956, 155, 4.4% | 4940, 151, 1.7% |
| sale, both, LAN | 4039, **6068**, 90% | 4974, 154, 2.0% | 5001, 153, **18%** | 4982, 160, 2.0% |
| the same without the SELECT | 4466, **5175**, 0 | 4964, 164, 0 | 4979, 156, 0 | 5012, 165, 0 |
| sale, half only browse, LAN | 4962, 159, 0.42% | 4991, 154, 0.42% | 4943, 158, 5.0% | 4992, 153, 0.42% |
| one row, 3,000/s | **2213**, 2158, 0 | **2216**, 2154, 0 | 2975, 158, 0 | 2998, 157, 0 |
| one row, LAN | **740**, 6010, 0 | **737**, 6017, 0 | 3011, 155, 0 | 2960, 168, 0 |
| one row, both, LAN | **100**, 6951, 0 | **717**, 5999, 0 | 3000, 158, 0 | 3006, 165, 0 |
| one row, SELECT after, 3,000/s | 1664, 3624, 0 | 1652, 3633, 0 | **5**, 6951, 1250x | 1665, 3622, 0.14% |
| one row, SELECT first, 2,000/s | 1653, 1379, 0.01% | 1657, 1367, 0.01% | **10**, 6943, 999x | 1648, 1370, 0.01% |
| one row, SELECT first, 8,000/s | 1679, 6327, 0.02% | 1654, 6327, 0.02% | **10**, 6952, 1649x | 1655, 6330, 0.02% |

Neither of the two planned candidates is good enough alone. Any lock held through a client's think
time caps a row at one commit per transaction's length: 740/s on a LAN. A replay has no think time,
so optimism lifts that cap, but it collapses as soon as the client sees the row. Adaptive is as good
as the better of the two in every row. Its price is CPU: on the single row it ran 42% of transactions
twice, and 85% on the LAN. On the Zipf sales it behaved just as revocable locks did.

The retries that remain with images and misses cannot be hidden: the client saw the counter, then
stalled, and another sale changed it. Its retry finds the page cached, and the image already uploaded
(kept for 10 s, by digest). We chose that over making everyone else wait.

## Read, then update
If two clients have seen the same value, one must fail. So a table of 16,384 scores learns which keys
are read plainly and then written, and a plain read of such a key queues for a *soft* lock. Anyone may
take it after 10-100 ms (four times the usual gap from read to write), and a few wrong guesses cool the
key. A reader leaves the queue if one holder sits for ten times that, but waits out a queue that moves.
The last two rows show the result: four times the load gives the same throughput.

## Skipping the queue after a read
The first end-to-end run, on an overloaded machine, fell to 2,800 commits/s with no retry at all. Each
statement took a millisecond, so the hottest photo was held for five, and 325 a second did not fit. Any
client a millisecond away would meet the same wall. Yet that sale reads the price, not the counter, so a
replay would have hidden every conflict. Optimism was barred only because the row had been *read*.

Now readers may skip a crowded queue too. One tries it; if its replay shows the client the same results,
all do, until one fails. The same survey, worst of three seeds (the old figures are from one):

| offered, with a SELECT of the price first | before: commits/s, p99 ms | after | replayed |
|---|---|---|---|
| 5,000/s, 1 ms away | 4850, 2308 | 4975, 163 | 2.5% |
| the same with images and misses | 4905, 2277 | 5016, 156 | 4.3% |
| 5,000/s, 5 ms away | 3136, 6207 | 5069, 3236 | 11% |
| one row, 3,000/s, LAN | 553, 6499 | 3047, 203 | 92% |

A client that does see the counter is no better off (2,300 ms at 1 ms away), and its retries rose from
0.04% to at most 0.06%. Letting the number of optimists double with each success, as TCP would, was tried
first and failed: 732 commits/s on one row, against 3,006. Once a queue holds every connection, a trial
waits behind it, and there are never enough optimists to drain it.

### One failure must not stop everyone
On separate machines, after each failover at 5,000 commits/s, throughput sank to 3,000/s for ten seconds and
then leapt to 12,000/s. Ten seconds was the pause that followed any optimist's failure, and a client that hung
up, or rolled back a duplicate, counted as one. A row that needs optimism cannot do without it even briefly. Now
only a failed replay counts, at the price of 20 good ones, and the pause comes when failures outweigh the rest.
That alone gave 1,041/s on the survey's single row, with one sale in 500 quitting or reading the counter (526
before): those few failed again and again. So a client whose replay has failed now queues for its next try, and
the row holds its 3,000/s.

## On real CPUs
All on a shared machine, with a load average of 10-28 on 32 cores.

`BenchmarkSale` (16 threads, no think time, instant store, log and memtable included) first gave
20,700 commits/s with 300 clients and 13,600 with 3,000. The lock table's mutex was 99% of all mutex
waiting, and the holder of the hot row had to join that convoy eight times. Hashing point locks and
sorting them only when a range asks, and allocating and waking outside the mutex (`a6428fd`), gave
42,200 and 36,000, though the machine was also quieter. Later runs gave 73,000 three times with 300
clients. With 3,000 they gave 64,600, then **9,700 and 18,200** as the machine's load rose, and
26,600-30,400 six times at a load of 26. We did not reproduce the two bad runs, and suspect that a
thread was descheduled holding that mutex. [Throughput](throughput.md) says what was done
about it. A sale makes about 65 allocations here, the benchmark's and the log's included.

Through `varve dev` and go-sql-driver, closed loop, one 5 s run each, counters checked:

| one row in every transaction | connections | commits/s | retried |
|---|---|---|---|
| incremented | 500 | 2,126 | 0 |
| incremented | 1,500 | 3,481 | 0 |
| read, then incremented | 200 | 587 | 0 |
| read, then incremented | 1,500 | 587 | 0 |

## Wrong guesses
- We expected revocable locks simply to win. Think time, not stalls, is what limits a single row.
- The first survey showed optimism stuck at 1,800/s on the LAN. The model was charging a round trip
  to the replayed COMMIT.
- A reader that met a write lock first took an exclusive soft lock, as it might write next. Later
  readers then met *that* lock, so one write to a much-read key could start a queue that never ended.
  The survey has no such key; it was found by thinking about schema rows. They now wait together.
- The random oracle looked sufficient. Of eleven faults planted in the code that safety rests on it
  missed two, both races around the commit mutex, which now have their own test.

## Limits
- A client far slower than the rest, which reads a hot row plainly and then updates it, loses its soft
  lock every time. It must say FOR UPDATE. Clients that were all 20 ms away retried 14-25% of the time
  in a run of about a hundred commits, probably while the grace was being learned.
- Soft locks and optimism know single keys only, not scans.
- On a crowded row an UPDATE returns at once and COMMIT waits instead, which is unlike MySQL.
- After 256 lock requests a transaction keeps its locks through a stall. After 65,536 locks it takes
  no more, and past 4 MiB its read set is coarsened. If it then conflicts, it runs again holding
  shared locks on the outline of what it read, and writers there wait.
- Transactions that take several hot rows in any order would thrash. [Admission](admission.md) keeps few enough open.

## A hot counter, read from far away
A client that reads a counter and then updates it must have the row from its read to its COMMIT, or else fail. With four
round trips of 1 ms in between, the survey's single row takes 238 commits/s. The hottest photo has 6.5% of sales, so 3,000/s
is held (p99 154 ms), and 5,000/s is not: 4,351/s over 30 s, with p99 8 s as its queue takes every connection. With the
read and the update last in the transaction there are two round trips: 477/s on one row, and 5,000/s with p99 157 ms.

Only one of those round trips is inherent. The next reader could be shown the new value as soon as the UPDATE arrives, but
that is a write which may yet be rolled back, and one slow client would then fail all who came after it. That is now
[a setting](pipelined-hot-rows.md). Without it the cures are the client's: `n = n + 1`, the hot row last, or a procedure.

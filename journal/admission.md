# Admission: fewer open transactions commit more

[A later page](one-ticket.md) limits this to the rows that are in trouble. What this page calls a ticket is now a permit.

## The problem
`varve verify --crowded --rate 5000` moves money and appends to lists, two to four rows at a time, in any order, among
a few thousand. It fell to under 400 commits a second and stayed there. Every answer was right.

## The trace
The same shape on virtual time (`go test ./internal/txn -run SurveyRushes -v -survey SEED`) collapsed too, so the cause
was not processors or SQL. With 3,000 clients, 2,990 were waiting for a lock. Then we fixed the number of open
transactions, and left out the wait for the log. Each updates 3 of 500 rows:

| open | 16 | 32 | 64 | 128 | 256 |
|---|---|---|---|---|---|
| commits/s | 7,512 | 14,066 | 23,260 | 12,340 | 3,182 |
| blocked | 5% | 11% | 26% | 80% | 97% |
| deadlocks per commit | 0 | 0 | 0.001 | 0.013 | 0.12 |

This is the thrashing of two-phase locking. A blocked transaction keeps its locks, and blocks others. Deadlocks are a late
symptom: half the throughput has gone while there is one in 77 commits. Once clients queue, more are open, so it never clears.
Five workloads peaked at anything from 8 to 64 open, so no fixed limit will do. But at each peak, the waits per commit
times the share that was blocked came to between 0.14 and 0.5.

## Options
Only the last was built. The others were set aside by argument.

- **Sort the locks of a replay.** Those 3,000 clients caused 9,236 deadlocks and 477 replays. First attempts do the
  harm, and their order is the client's.
- **Take locks from an owner who is blocked**, as from one who waits for the store. That trades waits for replays, which fail
  any client that saw the row, and the waste still grows with the number open.
- **Admit by the share of transactions that are blocked.** A queue for one hot row is nearly all blocked, and harmless.
- **Admit by tangles**: waits for an owner who is itself waiting. A hot row makes none, and nor, nearly, do locks that are taken in order.
  Failed replays count too, at a quarter of the weight, since reads can doom each other with no lock at all.

While there are too many tangles, a transaction needs a ticket before its first read. After each round of tickets their number
moves by an eighth, towards one tangle in four commits. A ticket lapses in 100-200 ms, so an idle client cannot keep others out.

The first version gated only new transactions. The rush that had set it off was by then in the lock queues, and with slow clients
it was still thrashing after six seconds, at 232 commits/s. Now one that gets its first lock, and finds rationing begun, hands
the lock on and queues for a ticket: 1,883/s in the third second. Those that had read much first recover more slowly for it,
in four seconds rather than two, probably because their reads go stale in that queue.

## Results
Virtual time, four cores, clients 400 µs away that all start at once. Commits/s in the fourth to sixth seconds, before → after,
the worst of three seeds. With the log's wait, 300 clients cannot do much more than 2,600.

| rows | 300 clients | 1,000 | 3,000 | client retries per commit, at 3,000 |
|---|---|---|---|---|
| 3 of 500 | 2,394 → 2,600 | 455 → 8,324 | 57 → 18,894 | 27 → 0.02 |
| the same, 3% of statements up to 100 ms late | 865 → 2,053 | 90 → 2,217 | 14 → 2,225 | 37 → 0.12 |
| 4 of 50 | 14 → 2,107 | 0 → 2,170 | 0 → 2,165 | 2,556 → 0.06 |
| 10 of 5,000 | 2,278 → 2,524 | 297 → 7,125 | 93 → 7,397 | 17 → 0.07 |
| 10 reads, then 3 of 200 | 200 → 1,426 | 23 → 1,423 | 12 → 1,279 | 77 → 1.3 |
| 20 reads, then 1 of 200 | 215 → 1,216 | 78 → 1,235 | 61 → 925 | 22 → 1.4 |

None of the 22 workloads of the sales survey ever has a transaction held back. Its tests now require that.

Real processes, on a 32-core machine of their own, three short runs each in turn. "After" also has the cheaper
[planning](outside-check.md#the-load-is-dear). The benchmark had 100,000 photos, and its first two rows ran at the same time.

| | before | after |
|---|---|---|
| `verify --crowded --rate 5000`, commits/s | 177, 204, 157 | 2,205, 2,127, 2,746 |
| `verify --rate 5000`, commits/s | 2,109, 3,243, 2,709 | 3,511, 4,020, 3,285 |
| main job, p99 in ms | 158, 157, 174 | 160, 168, 153 |
| `hot-row` at 3,000/s, p99 in ms | 894, 477, 565 | 549, 494, 563 |
| `read-counter`, 20,000/s offered, commits/s | 6,483, 6,889, 6,955 | 7,492, 7,952, 7,296 |

Those runs of `verify` were measured for 8 s and then cut short, unjudged. sysbench on 1,000 rows ran once each, on a shared machine
whose load average was 200 before and 45 after, so compare the trend with threads, and the retries, rather than the rates:

| | threads | commits/s, before | attempts retried | after | attempts retried |
|---|---|---|---|---|---|
| `oltp_write_only` | 64, 256, 1,024 | 190, 377, 312 | 36%, 48%, 56% | 324, 694, 1,135 | 9%, 7%, 8% |
| `oltp_read_write` | 16, 64, 512 | 21, 8, 4 | 71%, 87%, 96% | 48, 62, 65 | 48%, 45%, 43% |

## Limits
- The queue is the database's. While it lasts, a transaction on quiet rows waits with the rest, unless it is autocommit or `READ ONLY`.
- It aims at the most commits, not the fewest retries. Where reads conflict, about half of all attempts fail.
- Autocommit statements are neither counted nor held back.
- An index build on rows that are being written is a tangle of its own, which tickets do not cure. After a conflict each
  batch locks up to 1,000 rows, one by one, and under `verify` a build then takes 4 to 27 s with thousands waiting. Locking
  each batch all at once was no better: 31 s against 18, in one run of each on a busy machine. Side by side on that
  machine, `verify` got about 1,150 commits/s with its index builds taken out, and 720 with them.

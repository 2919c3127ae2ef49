# The bound on a hot row, refusing early, and the level `locked`

At 0.2.0 the mix collapsed on the defaults. Offered 5,000 commits/s, it made about 3,000 with a p99 of 11 s, and even reads waited seconds.
Only a ninth of that traffic meets a real bound. The rest was lost because that ninth's queues took the pool.

## The bound

Suppose that:

1. each transaction must be told what the one before wrote, before it sends its `COMMIT`;
2. no reply shows a commit that an allowed failure can undo;
3. losing every machine is an allowed failure.

Destroy every machine at the moment when B is told of A's write. By 2 and 3, A's commit is in the bucket, and it was not sent there before A's `COMMIT` arrived. By 1, B's `COMMIT` comes later still.
So each link of the chain holds a whole write to the store. This assumes nothing about locks or batching: it is the output-commit problem of rollback recovery.
A row takes under 20 commits a second on a store whose best is 50 ms, and about 10 at the default pace. MariaDB with a synced binary log, and 100 ms for a write, took 4.75.

In the mix, 22 photos are offered more than that, and 550 of their 770 sales a second cannot be served. So at most 89% can commit.

## Ways round it that were rejected

These come from a discrete-event model of the mix, with no limit on CPU: [patches/hot-row-model.patch](patches/hot-row-model.patch). Each cell is the range of the transactions' p99, in ms, over three seeds.

| | clients on the machine | 1 ms away |
|---|---|---|
| the default, queueing | 29,096-29,314 | 29,230-29,342 |
| the default, refusing 11% early | 380-391 | 390-407 |
| provisional reads | 148-161 | 2,117-2,810 |
| witnesses 1 ms away | 149-161 | 5,864-6,749 |
| a store of 5 ms, sent to at once | 2,015-2,653 | 15,225-15,861 |
| pipelining | 148-161 | 155-168 |
| the sale as one `CALL`, on the defaults | 148-161 | 150-163 |

- **Witnesses.** The owner streams each record to two other nodes, and a reply may show it once both have it. A successor that reaches none of the three must wait for ever, or lose what was shown.
  So the promise becomes "unless three machines fail together". We guessed 3,000 lines and a new stored format, and from 1 ms away it does not even keep up.
- **A second, quick bucket.** The hottest row needs a whole cycle in 5.1 ms. The real program on `--profile quick` gave it 86 to 95 commits a second, of 195. It is also a second durable home, which every takeover must seal.
- **Racing**, that is, sending a segment at once for each commit that has a waiter. In the model a row goes from 10.5 to 13.8 a second, for 373 PUTs a second in place of 100. That is $3,500 a month for 1.4% of the mix, and nothing if latencies are correlated.
- **Making `locked` the default.** It is stricter than InnoDB without a binary log, but weaker than what Varve had promised.

## Refusing early

[Shedding](load-shedding.md) had been tuned on one row that took 235 a second. It wanted three windows of 16 turns, which is 4.8 s at ten a second, and the pool filled in three. It judged each of 22 rows alone, and whoever had queued kept a place for most of a minute.

A prototype added a second rule beside it: once an eighth of the connections wait, refuse at any row whose holder waits for the store. It cured the mix, but it had no test for a burst, a dedicated pool or futile retries.
So the one rule was changed instead, and it keeps those tests.

| change | why |
|---|---|
| A window closes after 16 arrivals **or** turns, and at least 2 turns. | Arrivals are evidence too. The hottest row proves itself in about 0.7 s. A burst still fails the third window. |
| A holder that waits for the store marks its locks. One such row's proof counts for all of them. | A row that is offered 13 a second takes many seconds to prove anything: alone, its p99 over 20 s was 3.8 to 4.4 s. Only a row that has proved itself keeps this going, or warm rows would keep each other shedding for ever. |
| The back of the queue is dismissed as shedding begins. | A hundred waiters are ten seconds of work. In virtual time this alone took the row's p99 from over 7 s to 2. |
| A slow row keeps two waiters, not eight, and a flooded one keeps one. | Each waiter adds a write to the store to every wait. |
| No shedding begins for twice as long as an outage lasted. | Its backlog looks like an overload. Without this, 50 sales were refused after an outage of 15 s, and with it none. |

The mark is on the lock and not on the key that was read, because the queue may form at the entry of a unique index.

Clients that read the row plainly and then update it had a p99 over 3 s in 3 runs of 60. We blamed their skipping of the queue, but a count of who queued during shedding had no such skipper.
A transaction that was turned away at its write counted as a read that no write had followed. So the row cooled, and its readers waited for shared locks, which are never refused: the queue grew back to 80.
The write now counts. The worst p99 in 300 runs was 2.5 s.

Two first guesses were wrong, each on one seed in six in virtual time.

- The lower gate of an eighth refused a burst of 400 ms, when a window of 16 turns happened to have nearly as many arrivals. That gate now needs twice as many arrivals as turns.
- Outages were noticed only by replies that waited. In a small pool every connection was stuck in `COMMIT` before one did. Commits now report their waits too.

These three ran at the same moment on four cores of a loaded machine, so compare them only with each other. The mix was offered 1,500 commits/s, with 100,000 photos, 600 connections and three tries.

| | commits/s | turned away | p99 ms | edits' p99 | server CPU, µs a commit |
|---|---|---|---|---|---|
| 0.2.0 | 609 | 0 | 11,436 | 7,774 | 779 |
| two waiters kept | 1,309 | 11.5% | 1,049 | 540 | 750 |
| one waiter at a flooded row | 1,328 | 11.7% | 860 | 427 | 751 |

The other changes were not measured one by one. A client that retries for ever cannot be saved: its backlog grows by 550 a second.

## The level `locked`

The record of what a reply shows now says which reads were locked for writing, and the reply waits for the rest. A skipped read stays in the record until it is durable.
A plain query that meets one of the transaction's own writes then waits for those too, since the client may have copied the value.

- One flag, "has read something provisional", with a wait for the whole read set, would have been simpler. But `SET n = n + 1`, an insert and a read of the new row would then wait under `locked`, though they do not by default.
- A statement that writes is spared that rule. Otherwise a foreign key from an order's lines to the new order would bring the bound back.

**A plain read under an operator's `pipelined`** is now durable unless the transaction has already locked or written the row. We would have liked to spare a row that it goes on to write, as an ORM does.
But nobody knows that at the time of the reply. The scheduler's guess would show an uncommitted write to a mere reader of a hot row, which makes the promise untestable.
So the promise won, and such an application must say `FOR UPDATE`, or ask for provisional reads in its session.
The scheduler learns which keys are written next, and not which statements write them. Learning statements would not help: an ORM sends the same `SELECT` by primary key to show a row and to change it.

The level is stored as a third word in the field that held `on` and `off`. Release 0.2.0 keeps any word there and takes it for `off`, so no cluster version is needed, and a rollback is safe.

## Results

`scripts/bench` offered 5,000 commits and 5,000 reads a second on an idle machine of 32 cores, for 15 s on the defaults and 9 s with `locked`. Every audit balanced. The host took processors away during the second run on the defaults.

| | `--tries 3` | target | `--hot-rows locked` | target |
|---|---|---|---|---|
| committed, % | 88.2, **87.7**, 88.3 | 88 | 100, 100, 100 | 100 |
| p99 ms | 357, 428, 353 | 450 | 164, 164, 158 | 165 |
| edits' p99 | 163, **199**, 161 | 170 | 164, 163, 158 | |
| p99 without the 23 hottest rows | **290, 383, 285** | 250 | 164, 163, 157 | |
| reads' p99 | 109, 118, 110 | 130 | 128, 126, 124 | |

The cooler sales miss their target. Our guess is the rows just under the limit, which keep two waiters; keeping one would refuse more, and there is no room for that under 88%. [The second half of that was wrong](queues-at-store-bound-rows.md).

On a loaded machine, once each:

- A hundred tenants with 3,000 commits and 300 reads a second in all, and three tries, had a p99 of 340 ms, and 167 in the quieter half. 1.9% were turned away. The p99.9 was 1.8 s, since a tenant with one slightly overloaded row is slow to prove it.
- `pipelined` from 1 ms away, with 400 sales a second of one row, had a p99 of 220 ms, beside 221 for 0.2.0. It was not measured at the full rate.

A first try ran four cases at once, on eight cores each, while the host was starving them. All four fell behind, at 1,300 to 2,600 commits/s with waits of seconds. Shedding hot rows does nothing for a node that lacks CPU.

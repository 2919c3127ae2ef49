# Commits go before bytes

On a link of 300 Mbit/s, with 90 MB/s of images offered, commits that had no image waited 30 s. The log had a lane of
its own in [the store client](store-client.md), but the lanes were sized for a wide link, and all shared the network's
queues. To see it: `STORE="--total-bandwidth 300Mbit" scripts/bench --images 0.01`.

There were three causes. The log queued behind uploads. Transactions kept their rows locked while they waited to upload. And
the uploads that could never catch up took all of the application's connections.

## Finding the link's width

Requests over 64 KiB, other than the log's, now wait in the node for a place within a limit on bytes in flight. Nobody can tell the node
what that should be. `objstore`'s link tests, on virtual time, send 100 log PUTs a second beside 82 MB of images and packs that never let up.
These are the ten seconds after twenty to settle, with one seed. A change comes ten seconds before them. One PUT's p99 is 199 ms on an empty link.

| limit | 300 Mbit/s: a PUT's p99, ms | its bulk, MB/s | wide link, MB/s | latencies that move together | was narrow | store now 200-400 ms |
|---|---|---|---|---|---|---|
| none | 438 | 33, of which packs 7 | 584 | 569 | 577 | 267 |
| a fixed 8 MiB | 213 | 24 | 47 | 49 | 48 | 22 |
| halve when the log is slow, else add 1 MiB | 224 | 28 | 264 | 347 | 172 | 63 |
| multiply by (usual + 30 ms) / latest latency | 229 | 32 | 582 | 477 | 576 | 175 |
| **the same, cutting only after two slow rounds, growing by at least a quarter with no queue** | 233 | 32 | 581 | 518 | 578 | 247 |

A round is the median of 32 of the log's PUTs. The usual latency is that of PUTs sent while at most one transfer, or 2 MiB, was in flight.

- **TCP's rule was the wrong guess.** Among latencies of 50-200 ms a round is now and then slow by chance. Halving for that, and climbing
  back by steps, cost half of a wide link. A cut in proportion to the delay makes a small mistake small.
- **There is no limit until the log suffers**, so a wide link has no slow start. The price is the first flood on a narrow one, which delays the log until it has drained.
- **A slower store looks like a full link.** The limit then falls to its floor, where the log is seen to be as slow as before, and the cuts are undone.
  Latencies that move together fool it for a moment at a time, and cost 8%.
- **Those that wait take turns** by tenant, priority and direction, with checkpoints weighted 4, queries 2 and prefetching 1. Strict priority would starve one of them.
  With no limit the shares went by the number of requests: packs got 7 MB/s and a neighbour's images 1. They now get 19 and 4.
- One limit covers both directions. A link that is full only downwards holds back uploads too, for no gain.

### One seed was not one run

Goroutines take their draws in no fixed order, so the table above is one sample. When a test failed by chance we ran each column hundreds of times,
and found two faults in the usual latency. After the store slowed, it stuck between the old value and the new. And where latencies move together,
128 probes are only four draws, whose median could be 76 ms where the truth was 125. The tests were left as they were.

| | store now 200-400 ms: runs under 200 MB/s | latencies that move together: runs under 450 MB/s |
|---|---|---|
| as above | 21 of 192, the worst 70 | 5 of 780, the worst 69 |
| forget the old probes at the floor | 10 of 416: the climb back is too slow | not run |
| undo cuts that did not help, as TCP undoes a spurious timeout, and measure afresh | 0 of 780 | 8 of 780 |
| **that, and no quiet round may count as slow** | 0 of 988, the worst 261 | 0 of 988, the worst 530 |

On the narrow link the worst p99 of the log went from 245 to 252 ms. The price is that one slow spell on a quiet link raises the usual
latency until 128 more quiet probes have replaced it. Under an unbroken flood that takes two minutes, in which the log is less well protected.

## Rows

Implicit locks could always be taken from a transaction that waits for the store. `FOR UPDATE` could not, and the wait for a packet's memory was not
reported at all. Logging the commit before its image had landed would free the row, but put the log behind the image. So the transaction gives way, [by these
rules](../docs/sessions.md#large-values). It is replayed like the loser of a deadlock, so the worst that its client sees is a 1213.
We first failed a statement that had to wait for upload memory. The simulation rightly took that for an error with no need, and it now gives way too.
A review then showed that replaying such a statement hid the loss of a `FOR UPDATE` lock from a client that was still using it, and that `KILL QUERY` left the transaction
open with no locks. So only `COMMIT` is replayed after giving way; an earlier statement gets 1213.

At first a lone waiter, or any queue behind a session that was retrying, waited a second. On a full link that was common enough to keep the others' p99 at
0.2 to 2.2 s from one two seconds to the next. Now nobody is that patient once any upload is overdue, and the same figure was 200 to 420 ms. (Both at 2,500 commits/s, on an overloaded machine,
and the second with three times the photos.)

## Connections

A wait that is bounded only by `varve_store_timeout` lets 50 images a second hold 1,500 connections. Refusing by the time that a backlog would take needs the link's
width, and would fail a lone loader on a slow link, who harms nobody. So we count transactions that have waited two seconds, and refuse new uploads while there are 32.

## Where it stands

The target is a p99 of 250 ms for transactions with no image, at 5,000 commits/s, with 90 MB/s of images offered to 300 Mbit/s. **It is missed.**
The first two rows are three runs each in turn on a quiet machine of 32 cores. The third was run apart, so we cannot say whether its rise is chance.

| | p99 ms | |
|---|---|---|
| before | 23,233, 24,117, 23,036 | |
| with the limit | 331, 292, 281 | about 4,930 commits/s; most transactions with an image were turned away, 504 to 655 a run |
| after the two changes to the usual latency | 351, 338, 294 | 666 to 690 turned away; in the second run 11 arrivals were never sent |

We have not traced the rest of the wait. On a machine that was two to four times overloaded, p99 was 244 ms at 2,500 commits/s but 6 to 11 s at 5,000,
where the hottest row's queue grew. A bulk load on a wide link ran at 99 and 117 MB/s with no limit, and at 114 and 102 with it.

## Still waiting with a row

- A commit of many rows waits for room in the memtable, and for its own log to be uploaded, with its locks held.
- So does a forwarded statement that waits for a packet's memory, on either node, and a transaction with over 256 locks.

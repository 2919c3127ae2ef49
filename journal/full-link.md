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

## A log that feeds on its own delay

The target is a p99 of 250 ms for transactions with no image, at 5,000 commits/s, with 90 MB/s of images offered to 300 Mbit/s.
With all of the above it was 351, 338 and 294 ms, down from 23 s. We guessed at rows that were held through uploads, and were wrong.
A line for each round of the controller showed it:

| limit, MB | a PUT's median, ms | the log's own traffic, MB/s |
|---|---|---|
| a quiet link | 135 | 13 |
| 6 | 136 to 140 | 16 |
| 8 | 160 to 200 | 20 to 24 |
| 9 to 10 | 200 to 250 | 24 to 27 |

The log takes a third of this link, since each record is carried about eleven times. When it is delayed it carries more, so the
delay is very steep in the limit, and one step of a quarter went from no queue to 100 ms. The tests above had missed that, because their log had
segments of a fixed size. A new one has a log that carries, and gives these p99s of a commit, on virtual time.

| | median of the runs, ms | what it costs |
|---|---|---|
| as it was | 238; 122 of 400 runs over 250 | |
| send segments less often as they grow, so that the log's rate is fixed | 228, and 440 at worst | Bulk transfers take what the log gives up, and probes are fewer. |
| steer by a round's quickest probes in place of its median | not comparable: the first flood took longer to drain | A slower store got 75 MB/s in place of 265 in 2 runs of 32. |
| remember the limit at which the link was full, and approach it slowly, as CUBIC does (`patches/link-cubic.patch`) | 191 | A wide link whose latencies move together got 312 MB/s in place of 537. |
| trim when the quickest probes are late | 214 | |
| the same, and grow gradually afterwards | 194 | That wide link got 381 MB/s. |
| **the same, but only while the limit is under 80 segments** | **184; none of 400 over 250** | Nothing that the tests can see. Bulk transfers get 20 MB/s, as before. |

Latency alone cannot tell a narrow link from a store with slow spells, so every general rule that helped the one hurt the other. The way out was to ask
when the feedback can matter at all: only when the log is comparable to the bulk transfers. The third probe of 32 varies by about 8 ms by chance,
against 13 for the median, and the median has to allow 30.

With real processes the p99 went from 351, 338 and 294 ms to 290, 265 and 205, in runs that were not made in turn. So **the target is still missed**, and the model is too kind by
about 70 ms. One known difference is that it settles for ten seconds, and the benchmark for four. The first flood on a link that has never been full still delays the log for some seconds.
A bulk load on a wide link ran at 99 and 117 MB/s with no limit, and at 114 and 102 with the first one.

## The first flood

A line for each second, of the controller and of the longest queue for a row, showed two separate faults behind the runs that took seconds.

The first showed at 1,000 commits/s. With no limit yet, the flood held the log at 1 to 2 s for seven seconds. A round ends only when its probes have come back through
the queue, so the fuller the link, the later the controller hears of it, and what it has let through meanwhile cannot be recalled. Our tests had all allowed time to settle, and so hid this.

Slow start would tax every wide link, and an idle limit is forgotten within minutes, so it would seldom be in force when needed. We did not build it. Instead the link watches the probes that are *still
on their way*. While five in a row are unanswered, and the oldest is as late as would cut the limit at once (about 260 ms), no bulk transfer starts beyond the floor. It needs no undoing, since the next answer ends it.

| on virtual time | before | with the pause |
|---|---|---|
| a commit's median in the first ten seconds of a flood | 1.3 to 1.4 s | 114 to 119 ms |
| the longest | 4.9 to 5.0 s, in four runs | 0.7 to 0.8 s, in over a hundred |
| the wide links' tests | pass | pass, in 120 runs |
| runs in which a neighbour gets under the 3 MB/s that its test asks for, on a link that narrows suddenly | 2 of 597 | 1 of 601, and 1 of another 120 |

The last row is an older fault, which we have not mended. Pausing sooner, at about 200 ms, made no difference that we could see with real processes.

## Eight cores are not enough

We expected that to mend the runs on eight cores. **It did not.** In those the limit settled within seconds, and the log's PUTs took 140 to 200 ms nearly throughout. What grew was the queue for the hottest row,
to between 250 and 500, and then the client's own backlog. The node was using 4.5 to 5.5 cores and the client about 2, on the eight that they shared with the store. A refused image has already been sent, and is sent three times, so the node
reads far more than the 90 MB/s that are offered, and its allocation rose from about 450 to 800 MB/s when refusals began. With no idle processor, round trips slow down, and a row that is held for five of them falls behind.
Once it is shed, clients that retry for ever take more of the processors still.

Our next guess was that pipelining would then cure it. It only helps: `98e39c7`, confined to eight cores, had a p99 of 10,641, 299 and 10,338 ms, and 6,369, 404 and 1,236 with pipelining.
On all 32 it had 197, 249, 198, 282 and 273 ms, and no transaction without an image took over 0.7 s. So we take the cause to be the want of CPU. When we ran three such benchmarks at once on a host that also withheld processors, sixteen cores fell behind too.

A profile found that each parameter was copied twice. For images the second copy was 29% of the node's allocation and 13% of its CPU, and is gone. The next step would be to refuse a large packet from its header, and
discard it unread. The header does not say whether the packet holds one large value or many small rows, so that needs more thought than we gave it.

## Still waiting with a row

- A commit of many rows waits for room in the memtable, and for its own log to be uploaded, with its locks held.
- So does a transaction with over 256 locks. A forwarded statement that waits for a packet's memory [did too](bugs/the-holder-of-a-lock-waited-for-memory-that-its-waiters-had.md).

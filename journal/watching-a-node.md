# Watching a node

## The problem
An operator must see why commits are slow, for one database among hundreds, and what each costs. The main job
must not pay for that. All figures here are from a 32-core machine that others were using hard, at a load
average of 30 to 150.

## Where to count
- **Prometheus's own histograms, in `txn`.** Not built. It would put a registry under the simulation, every
  database that is ever opened would need unregistering, and the status page needs finer buckets than
  anybody wants as series.
- **Plain atomic counters in each layer, read from outside.** Chosen. A commit reads the clock three times, and
  adds to a bucket (17 ns) and to a counter for each cause. A lock reads the clock only if it has to queue. The 41
  buckets are 10 ms wide between 30 and 200 ms; Prometheus gets 13 of them. Nodes send the page buckets, not
  percentiles, so the cluster's p99 is that of all its commits.

Hits in the memory cache had been left uncounted, because all cores would write one counter. One hit in 256 is
now counted as 256. `BenchmarkLookup` could not settle what that costs on this machine: 240, 221 and 231 ns with
it, and 184, 230 and 157 without. So we profiled three nodes for 30 s at 2,200 commits/s, each scraped and the
page polled every 2 s. Of 104 CPU-seconds, counting commits took about 0.17, counting hits 0.02, and answering
0.11: **0.3% in all**. We have not compared the main job's p99 with and without.

A database has 47 series. With 1,001 open on one node, and the 200 busiest labelled, a scrape is 9,459 series and
takes 53-66 ms, the status is 56 KB compressed and takes 31 ms, and sampling takes 0.6% of a core.

## What a commit's wait is
Timing COMMIT alone would hide the usual trouble, since a transaction queues for a hot row in an earlier
statement. Timing from BEGIN would count the client's thinking. So a wait is the sum of four causes over all of a
transaction's attempts, and the causes add up to the histogram exactly. In one 60 s run at 2,000 commits/s, ten
seconds on the nodes gave p50 128 and p99 229 ms, and the client had 135 and 234 over the whole run.

It leaves out statements' own time, cold reads, and any queue in the client. So it will understate an overload.

The largest cause is nearly always the log, even when the log is not what is wrong. With p99 at 1.7 s the mean was
145 ms of log and 87 of locks. A warning therefore names the cause with the greatest *excess*.

## Predicting a pace
`varve doctor` times 300 creates, and plays random arrivals against the log's own pacer with those times. It
ignores hedges and statements. Against `varve bench`, one run of 12 s each, 20,000 photos, store at 50-200 ms:

| pace | commits/s | predicted p50 / p99 ms | measured | predicted $ a month | measured |
|---|---|---|---|---|---|
| 100 | 100 | 169 / 265 | 180 / 273 | 162 | 163 |
| 10 | 1,000 | 182 / 285 | 187 / 319 | 131 | 134 |
| 25 | 1,000 | 133 / 216 | 139 / 223 | 328 | 325 |
| 50 | 1,000 | 118 / 191 | 118 / 190 | 638 | 640 |
| 100 | 1,000 | 115 / 189 | 122 / 190 | 639 | 636 |
| 10 | 5,000 | 180 / 284 | 193 / 563 | 131 | 133 |
| 25 | 5,000 | 131 / 214 | **5,263 / 9,781** | 328 | 319 |
| 50 | 5,000 | 117 / 192 | **2,664 / 7,692** | 655 | 625 |
| 100 | 5,000 | 96 / 161 | **3,856 / 9,019** | 1,309 | 1,205 |
| 200 | 5,000 | 82 / 132 | 100 / 214 | 2,601 | 2,404 |

Three runs at 5,000 fell behind, at load averages of 42 to 73, and not in the order of their pace. That is how
the hottest row gives way when cores are short (see [the baseline](baseline.md)), though we did not confirm it
here. They say nothing about the pace, and show what the prediction does not cover.

The setting is only the cap on the log's rate. A database at 100 commits/s waits longer than one at 1 or at 1,000,
and no pace helps it, because its own load earns it only 12 requests a second. Scaling the whole curve with the
setting would let it buy lower waits, but would make a low pace terrible for quiet databases, and the bill harder to state.

## The page
It asks every node for five minutes of history at each poll, and lines the answers up by their ends, not by their
clocks. That is simple, and right for tens of nodes; we have not tried it with hundreds.

It fails closed with every other login, 30 s into an outage of the store, which is when it is most wanted. Keeping
it open would let a revoked administrator in, so its refusal says how long the store has been silent instead.
([That was changed later](statement-statistics.md#the-page-in-an-outage).)

## Wrong guesses
- *The restorable window is the retention.* The first picture showed 14 days of history for databases that were
  a minute old. It now starts when the database was made.
- *An alert that parses will fire.* One joined two series whose labels differed, and never could. `promtool`
  now plays series through the rules that join any.
- *Nothing is wrong unless something fails.* The page said "All is well" above a p99 of 1.7 s. That was at 2,200
  commits/s on the starved machine; the picture in the guide is of a second run, at 1,300.

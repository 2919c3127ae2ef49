# The log's pace: what a millisecond costs

## The problem
A commit waits for the quickest of the segments sent after it. More segments a second mean a shorter wait,
and each one a second is $13 a month. No one rate suits both a tenant at 5,000 commits/s and one at 50.

## The curve
`NODE="--pace N" scripts/bench` at 5,000 commits/s, store at 50-200 ms, on a quiet 8-core machine. One run of
30 s each, at `3b31121`; the row for 100 is a run of six minutes with a few images, at an earlier commit.

| segments/s | p50 ms | p99 ms | $ a month | bytes uploaded a commit |
|---|---|---|---|---|
| 10 | 181 | 286 | 140 | 625 |
| 25 | 141 | 225 | 334 | 971 |
| 50 | 117 | 189 | 656 | 1,454 |
| **100** | 98 | 156 | 1,290 | 2,400 without the images |
| 200 | 86 | 130 | 2,550 | 4,087 |

Each doubling of the bill takes about a sixth off p99. There is no knee, so it is a setting: `varve pace DB N`.

## The default
The rate follows the load, up to 100. A fixed 100 would cost 400 mostly quiet tenants $500,000 a month.

| commits/s | PUT/s | p50 ms | p99 ms | $ a month |
|---|---|---|---|---|
| 50 | 11 | 182 | 281 | 138 |
| 500 | 29 | 132 | 214 | 382 |
| 1,000 | 49 | 113 | 190 | 638 |
| 2,500 | 98 | 99 | 155 | 1,274 |

So Varve has the odd property that it answers sooner when it is busier. The paper model promised 151 ms at 100
segments a second; the other 5 ms are five statements, and HTTP.

## One log for each node? On paper
Take 400 tenants on 40 nodes, each at 500 commits/s. Their own logs cost 400 × $382 = $153,000 a month, at a
p99 of 214 ms. One log a node at 100 segments a second costs 40 × $1,290 = $52,000, at 156 ms. At 50 commits/s
each it is $55,000 against $15,000, with each node's log paced as for 500. That is a real saving, of two thirds.

What it would couple:
- **Fencing.** A database could not leave a node without the consent of that node's log, or the sealing of it.
  Taking one tenant from a slow node would stop the other nine.
- **Recovery.** Ten successors would each read the whole of the dead node's tail, and wait for one another
  before any of it could be deleted.
- **Neighbours.** Every segment carries every tenant's backlog, so one bulk load would slow them all.
- **Erasure.** A tenant's rows would sit under a prefix that is not its own until they were archived.

(That step has since been taken: see [shared-log.md](shared-log.md).) We kept one log a database: it is what lets a database be moved, fenced and dropped alone, and the proof of the
protocol is about one. If the bill matters more, the step to take is a shared log for *quiet* tenants only.

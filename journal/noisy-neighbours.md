# Sharing the processors

[One queue](overload.md) has since replaced the regulator that this page describes.

The store client and the memtables already took turns between tenants, so we expected a neighbour to be
safe. It was not. Go is fair to goroutines, and a quiet tenant's statement waits behind every one of a
busy tenant's, six times in each transaction.

A node with `GOMAXPROCS=4`, and a quiet tenant at 100 sales and 100 reads a second. The machine had a
load average of 40 for the first flood and 150 for the second; each pair ran side by side.

| flood | | quiet sales p99, alone | beside it | quiet reads p99, alone | beside it |
|---|---|---|---|---|---|
| sales on 2,000 connections | no regulator | 268 ms | 462 ms | 5 ms | 53 ms |
| | regulator | 275 ms | 263 ms | 5 ms | 7 ms |
| table scans on 100 connections | no regulator | 273 ms | over 12 s | 10 ms | 1.2 s |
| | regulator | 273 ms | 323 ms | 7 ms | **30 ms** |

An earlier run of the second flood with the regulator, at a load average of 140, was much worse: 277 to 727 ms
for sales and 8 to 283 ms for reads. We did not find out why. So commits stayed within 1.5 times in two runs
of three, and reads did not under scans: they still wait for a 10 ms time slice. The flood of sales lost 27% of its
throughput. `scripts/bench-neighbour` repeats the first flood; the second used `mariadb-slap`.

Rejected on paper:
- **A fixed number of running statements for each tenant** wastes the node when a tenant is alone, and
  eight statements that each wait for the store make 64 a second. So there is no limit until the
  processors are saturated, and a statement that waits for the store does not count.
- **Holding back every statement** can deadlock: those with a turn may be waiting for the locks of one
  without. So a transaction that may hold locks goes straight through, and its tenant pays at its next.

A statement is never stopped once it has begun, so a hundred scans of an hour each, begun at a quiet
moment, still slow the node for that hour.

## Too strict
"Saturated" first meant that any goroutine was waiting for a processor. We had only tried that with one greedy tenant. With
four, each was held to one statement at a time, and [a third of the node was idle](trunks.md#sixteen-nodes). Now the regulator yields,
and times how long it waits to run again. One run of each, on quiet machines:

| saturated means | 16 nodes of busy tenants, commits/s | a quiet tenant's sales beside a flood, p99 ms (263-272 alone) | its reads (1.9 alone) |
|---|---|---|---|
| any goroutine waits | 22,300 | 265 | 7 |
| a wait of 0.5 ms | 44,300 | 299 | 15 |
| **1 ms** | 47,300 | 301 | 19 |
| 2 ms | 48,500 | 355 | 34 |
| 8 ms | 53,000 | | |
| never | 52,000 | | |

The trade is real: Go looks at the network only every 10 ms unless a processor is idle, so a quiet tenant's quickest reads need
waste. We chose twice the throughput over those 12 ms.

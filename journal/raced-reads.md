# Racing the reads that a client waits for

## The problem
A miss takes 125 ms at the median, on top of the 95 that its commit waits for the log. Once more than one
transaction in a hundred misses, the p99 is a miss. [Hedging](store-client.md) does not help: it waits until a
request is beyond the usual spread, and here the usual spread is the trouble.

## Options
| | for | against |
|---|---|---|
| A second copy after the median | Half the extra requests | On a store of 50-200 ms it starts at 125 and cannot land before 175. Not built. |
| Copies at once, and cancel the losers | No goroutine outlives its call | Cancelling closes the connection, so every miss would cost two TLS handshakes. Not built. |
| **Copies at once, and let the losers finish** | Connections are kept, and the losers show what racing saved | The Client needs a `Close`. |

A race is only a first attempt. It returns the first body that passes its checksum. If there is none it concludes
nothing, and the ordinary read begins, with its rules for 404s, bad bodies and retries.

## When not to race
- **Beyond a budget** for each database, `--raced-reads`. The default of 1,250 extra GETs a second is $1,300 a month if it is all
  used, as much as the log's default pace. A read gets two extra copies while the token bucket is over half full, and otherwise one.
- **While the store throttles** over 4% of that database's reads, or seems to be down, or its lane is half full.
- **When it gains nothing.** Each race compares its first copy with its quickest. While the moving average of that is under 5 ms,
  only one read in 33 is raced. That covers both a quick store and one whose latencies move together.
- **Bulk work**: checkpoints, warming, scans, reads of over 64 KiB, and a statement that misses more than 16 pages at once.

## Measured
`TestRacing`, on virtual time: 2,500 reads, at 200 a second unless it says otherwise.

| store, and budget | p50 | p99 | GETs a read |
|---|---|---|---|
| 50-200 ms, none | 123 ms | 198 ms | 1.00 |
| a tenth of a copy for each read | 118 | 198 | 1.12 |
| one copy for each read | 92 | 185 | 2.08 |
| ample | 81 | 167 | 3.00 |
| ample, with every fault of the simulated store | 86 | 190 | 2.85 |
| ample, 5 ms | 5 | 5 | 1.13 |
| ample, latencies that move together | 137 | 200 | 1.20 |
| ample, 250 reads/s against a limit of 300 | 119 | 212 | 1.40, of which 0.09 were throttled |

So near a rate limit racing does cause some throttling before it backs off, and that costs 14 ms at p99.
What it does for the main job is in [terabytes](terabytes.md).

**The gain depends on the simulated store's latencies being independent**, and that was not checked against S3, where
copies of one read may well meet the same slow disk. The measure of gain is there so that being wrong costs little.

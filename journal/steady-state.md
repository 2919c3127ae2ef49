# Does the collector keep up at peak?

## The problem
What 14 days cost at 5,000 commits a second had only been [projected](retention.md). A round compacts at most 256 packs, and
peak load makes 11,000 an hour, so there was reason to think that compaction would fall behind.

## How it was measured
    go test -tags gms_pure_go ./internal/engine/gc -run Peak -v -timeout 0 -peak.retentions 6    # ten minutes, 7 GB

The engine without SQL, on virtual time, with a store of 50-200 ms and a collector that is scheduled as a node's is.

| real | scaled |
|---|---|
| 180 checkpoints and 11,500 packs an hour | A hundredth of the commits, each updating a popular row and any row, of 500,000 |
| 2 million images, and 10 replaced each second | Leaves of 2 KB, packs of 32 KB, and images of 8 bytes, which are replaced in runs of neighbours |
| A round each ten minutes, and a grace of ten | A retention of 200 minutes, the shortest that has those |

## Measured
One run of each. Megabytes stored, in all:

| after this many retentions | 0 | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|---|
| 2 million images | 228 | 1,182 | 1,487 | 1,507 | 1,518 | 1,531 | 1,539 |
| &nbsp; of which live packs, for 104 MB of pages | 92 | 255 | 259 | 267 | 272 | 278 | 281 |
| 50,000 images | 109 | 1,047 | 1,357 | 1,367 | 1,369 | 1,368 | 1,364 |
| &nbsp; of which live packs, for 66 MB of pages | 56 | 195 | 200 | 200 | 200 | 199 | 201 |

**Deletion keeps up.** From the second retention on, the store held exactly 2,141,600 images at every look: the live ones, and 236 minutes of replaced ones.

**Compaction is always at its limit**, with 4,300 sparse packs waiting, but most of those die by themselves. With 50,000 images the total is level.
With 2 million it still rose by 0.9% a retention. Only a third of those had been replaced by the end, so we take that for their
table's packs still thinning out, but the run was too short to show where it ends.

| with 50,000 images: a round compacts | live packs, MB | in all, MB | checkpoints kept |
|---|---|---|---|
| **8 checkpoints of 32 packs** | 199-201 | 1,364-1,369 | 70 |
| 64 of 32 | 161-183 | 1,241-1,403 | 99-159 |
| 16 of 96 | 145-175 | 1,244-1,354 | 70-129 |

We expected to raise the limit, and did not. Six times the compaction saves 4%, because history is most of what is stored and
every copied page joins it. A longer round also puts off the next thinning.

## Priced
A commit uploaded 1.9 KB of pages. At full size the level is 137 GB for a retention of 200 minutes. Scaled in proportion to 14 days that is
**13.8 TB, or $320 a month** at $0.023 a GB, for 10 GB of rows; the projection was the same. It is an upper bound for a table of that
size, since a longer retention thins more. Ten replaced images a second, of 1.8 MB on average, would add 22 TB and $500.
Larger tables [upload more for each commit](delta-pages.md), and were not run.

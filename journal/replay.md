# Replaying a gap: leave the leaves alone

## The problem
A restore starts from a kept checkpoint and replays up to 6 million commits. It should do 200,000 a second, and be
usable within two minutes. [The first figures](retention.md) were 59,000 to 161,000, and the two minutes were a projection.

They were also too kind. The benchmark's table had just been loaded, so every delta page had room, and a short replay
only filled them. `BenchmarkRestore` now ages the table first, by as many commits as it replays. At 10 GB the widest gap
then took **110 s** on a busy machine (171 s once, when the benchmark itself held too much memory), and uploaded 7.6 GB. The gap brings 11 writes for each leaf, and a node
empties at about 12, so the restore read and rewrote most of the table.

We had blamed compression, and it was 42% of the CPU. But only 5.5 cores were at work, of the 17 allowed. An Apply holds
48 MB of leaves at a time, for two round trips: about 100 MB/s, however fast the compressor.

## Options
- **A wider window and a cheaper compressor.** Not built. The restore would still move the whole table both ways, and
  the copy would stop sharing it with its source.
- **One large run, merged once.** Not built. Nine runs do not rewrite a leaf nine times: the delta pages already see to it
  that most are rewritten once. And the gap is 2 GB even compressed, against a restore's 1 GB of memory.
- **Open the copy first, and checkpoint behind it.** Not built. The gap would be 5 GB of memtable, or a second kind of
  layer that every read, takeover and collector had to know.
- **48 uploads at a time, not 16.** Tried on top of the next: 26.7 and 18.5 s, against 33.5 and 17.5 s. Lost in the noise.
- **Let four times as much wait in delta pages.** Chosen: `Shape.Lazy`. The tree already has a place for writes that
  have not reached their leaves, so no format changes and no reader knows. Four is what a node can take: 48 rows for
  each of 140 children is 90 delta pages, and marks can tell 256 apart. It also skips topping up a node's last delta
  page, which was a read for each node.

The catch is that every node is then over its limit, and the copy's first checkpoint would rewrite the whole table
while commits waited for memory. So an overfull node empties by lot, with a chance of twice the new writes over the
waiting ones. A checkpoint then sends down about twice what it brings. A database that was never restored has no
overfull node, and is written just as before. A copy that is only read, as most are, never pays.

One small thing besides: each piece of log was copied out in its hash map's order, keys among values, so every
comparison of a merge missed the processor's cache. With keys together and in order, merging fell from 36 CPU-seconds to 16.

## Measurements
The widest gap, 6 million commits and 2 GB of log, at 50-200 ms a request, on a node with nothing cached and the default
memory. The time runs to the copy's first read and commit; then every row, sale and index entry is checked. The source's
objects are forged as a writer at 5,000 commits/s would leave them, and the store is in the node's process, with no sockets.

```
go test -tags gms_pure_go ./internal/tenant/lifecycle -run '^$' -bench Restore -benchtime 1x -timeout 1h \
    -rows 50000000 -commits 6000000 -keep DIR
```

| 10 GB, in turn on a quiet machine of 32 cores | before | after |
|---|---|---|
| seconds | 102.9, 101.3, 100.9 | **16.6, 17.2, 17.2** |
| commits a second | 58,000 to 59,000 | **348,000 to 362,000** |
| CPU, µs a commit | 77, 64, 60 | 23, 26, 24 |
| downloaded, uploaded | 8.5 GB, 7.5 GB | 2.7 GB, 2.7 GB |
| GETs | 113,000 | 4,400 |
| live heap at most, with a cache of 2.5 GB | 4.1 GB | 3.6 GB |
| **and then, in the copy** | | |
| GETs, side by side, for 10 cold rows | 2.0 | 3.9 |
| uploaded for each of its first three checkpoints, log included | 211 to 215 MB | 284 to 303 MB |
| the slowest of them, with its 75,000 commits; peak load allows 15 s | 5.2, 4.7, 4.5 s | 5.4, 5.6, 5.4 s |

On a shared machine, and without the wider window below, the same restore took 17.5 to 33.5 s in five runs.

**A small table is slower.** At 2 GB the gap brings 55 writes for each leaf, so they are rewritten after all. For that, a restore with
memory to spare keeps up to 192 MB of leaves open. These ran in turn, but on a shared machine with a load of 40 to 120 on its 32 cores:

| 2 GB | seconds | CPU, µs a commit | uploaded |
|---|---|---|---|
| before | 82.7, 69.1, 69.8 | 75 | 5.8 GB |
| hurried | 59.3, 54.0, 45.5; earlier, 43.3 | 46 | 3.4 GB |
| and the wider window, which took up to 0.8 GB more heap | 50.1, 52.7, 37.5; later, 58.7 | 48 | 3.4 GB |

So 200,000 a second is **not shown** at that size: the best was 160,000.

`AS OF` hurries too, but its runs are of 30 MB. At 10 GB, once each on the shared machine, a million commits took 14.5 s against
36.6, and the widest gap 120 s.

## Left open
- Nothing was measured beyond 10 GB, with less memory, or with few cores. On paper a larger table holds the writes a level
  higher, and the dearest size is some hundreds of GB, where they overflow into about 100,000 of the lowest nodes.
- A write that has a blob still goes straight down, and empties its node on the way. The workload has none.
- The 2 GB that bounds a gap is of compressed log. Rows that compress tenfold make five times the work of these.
- That bound did not see log that was spilled to blobs, which is nearly all of a load's: 3 MB counted as 111 bytes. It does
  now, except in archives that an earlier version wrote.

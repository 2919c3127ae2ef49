# Replaying a gap: leave the leaves alone

## The problem
A restore starts from a kept checkpoint and replays up to 6 million commits. It should do 200,000 a second, and be
usable within two minutes. [The first figures](retention.md) were 59,000 to 161,000, and the two minutes were a projection.

They were also too kind. The benchmark's table had just been loaded, so every delta page had room, and a short replay
only filled them. `BenchmarkRestore` now ages the table first, by as many commits as it replays. At 10 GB the widest gap
then took **110 s** on a busy machine, and uploaded 7.6 GB. The gap brings 11 writes for each leaf, and a node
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
- **Let four times as much wait in delta pages.** Chosen: `Shape.Hurried`. The tree already has a place for writes that
  have not reached their leaves, so no format changes and no reader knows. Four is what a node can take: 48 rows for
  each of 140 children is 90 delta pages, and marks can tell 256 apart. It also skips topping up a node's last delta
  page, which was a read for each node.

The catch is that every node is then over its limit, and the copy's first checkpoint would rewrite the whole table
while commits waited for memory. So an overfull node empties by lot, with a chance of twice the new writes over the
waiting ones. A checkpoint then sends down about twice what it brings. A database that was never restored has no
overfull node, and is written just as before. A copy that is only read, as most are, never pays.

One small thing besides: each piece of log was copied out in its hash map's order, keys among values, so every
comparison of a merge missed the processor's cache. With keys together and in order, merging fell from 36 CPU-seconds to 16.

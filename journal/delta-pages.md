# Rewriting leaves against delta pages

## The problem
The plain copy-on-write tree uploaded 14 KB for a commit that changes about 650 bytes. At 10 GB, 30 s
of commits touch four leaves in ten, nearly all for one row. The target is 4 KB, with one store read
for a cold lookup.

## Options
- **Smaller leaves.** Measured: 4 KB leaves still upload 5.1 KB a commit, double the GETs, and cut the cold
  scan to 78 MB/s.
- **An LSM tree** or **a delta chain on each leaf** (Bw-tree). Not built. The first gives up one-read
  lookups without filters for every run, and detaching a cleared span. The second needs a pointer for
  each changed row, and a read of the whole chain.
- **Buffers inside the interior pages**, the textbook B-epsilon tree. Not built: with copy-on-write the
  whole buffer is uploaded again at each checkpoint. On paper that is 17 times the changes, against 9.
- **Immutable delta pages beside each interior node.** Built and kept. A node appends a page of new
  writes and rewrites only itself. Its entries carry a 4-byte mark for each waiting write, so a lookup
  reads the delta page or the leaf, not both. When there are about 12 writes for each child that they
  touch, all go down at once. Emptying the whole node keeps its leaves side by side in one pack, and
  means that a node never splits or joins while it has delta pages.

The loser is in history: `5946002` (checkpoint: a benchmark that ages a table...) is the plain tree with
the benchmark. `05a6955` (tree: let scattered writes wait in delta pages) replaced it.

## Measurements
`BenchmarkCatalog` in `internal/engine/checkpoint`: 200-byte rows that compress to about half, and one index.
A commit updates a Zipf-0.99 row and a uniform one, appends a row, and adds a scattered index entry.
The cache is a tenth of the rows, with no disk; the bucket is in memory. Rows that are read are checked, and so is the whole
tree at the end. The machine was shared (load 10-34 on 32 cores): trust the bytes and requests, and
take the times to within a factor of two.

| for each commit | plain | deltas |
|---|---|---|
| **10 GB, 150,000 commits a checkpoint** | 4 checkpoints | 45 checkpoints |
| bytes uploaded (worst checkpoint) | 13,685 (13,905) | **2,054** (2,449) |
| bytes downloaded | 32,678 | 1,604 |
| GETs | 0.30 | 0.024 |
| CPU, µs | 352 | 100 |
| **1 GB, 15,000 a checkpoint**: the same density, 60 checkpoints | | |
| bytes uploaded (worst checkpoint) | 14,121 (17,255) | 2,132 (3,289) |
| GETs | 0.49 | 0.030 |
| packs pinned by one checkpoint, over its live bytes | 6.6 | 2.0 |
| **1 GB, 750 a checkpoint**: the density of 200 GB | 150 checkpoints | 900 checkpoints |
| bytes uploaded (worst checkpoint) | 21,682 (27,162) | **5,367** (18,508) |
| GETs | 2.3 | 0.034 |
| **1 GB, 150,000 a checkpoint**, 12 checkpoints: bytes uploaded | 3,935 | 1,476 |

Other runs of earlier versions of the delta tree gave 2,178 at 10 GB, and 2,126 to 2,279 (worst 4,113) at 1 GB.

| reads, 1 GB after 60 checkpoints | plain | deltas |
|---|---|---|
| GETs for a cold lookup, the most in 1,000 | 1 | 1 |
| GETs for 10 cold rows (in parallel) | 1.1 | 2.0 |
| warm lookup, µs, with its check | 3.4 | 3.4 |
| warm scan of 10 rows, µs, with its checks | 6.4 | 10.9 |
| cold scan, MB/s | 210 | 227 |

**Fourteen days, projected.** At this rate two checkpoints an hour apart share almost nothing, so 336
hourly ones keep 336 times what one pins: about 15 TB plain and 5 TB with deltas for 10 GB of rows,
growth aside and without emptying any pack. At 200 GB the uploads are the bound: 131 TB and 32 TB.

| writes waiting for each child | 6 | **12** | 24 |
|---|---|---|---|
| bytes uploaded for each commit | 3,512 | 2,126 | 1,477 |
| GETs for 10 cold rows | 1.6 | 2.1 | 2.8 |
| GETs for each MB of a cold scan, before larger batches | 6.6 | 10.3 | 18.2 |

## What went wrong on the way
- **Short scans.** The first marks were only fingerprints, which say nothing about a range: 10 cold rows
  took 6.8 GETs. Giving a byte of the fingerprint to the key's rough position in its leaf made it 2.0. The
  price is that a chance match, and so a second read, is up to 256 times likelier where keys bunch
  within a leaf: at worst about one lookup in 4,000.
- **Appends.** The limit was for the node as a whole, so a slow stream of appended rows could pile up
  behind one entry on its neighbours' allowance. Found by reading; each child now has a limit too.
- **Blobs.** A write learns what it replaces only at the leaf, so a deleted image would have stayed until
  its neighbours changed. Writes with blobs, and deletions where there are blobs, now go straight down.
- **The model test was nearly blind to all this.** It passed at once, with the delta code covered. But of nine
  planted bugs, four survived: rapid favours small draws, so few trees were old enough to hold two
  versions of a key in delta pages. With even draws, hot keys and a loaded start, nine of ten were
  caught. The tenth reads a page before its pack is durable, which
  the cache hid, so some checkpoints now run without one (that bug was not planted again).

Each node's limit is scaled by a random factor from 0.5 to 1.5. Nodes that were loaded together fill
together, and would otherwise all empty in one checkpoint.

## Draining
A write goes down only when others join it. So the last deletions from a table that is used as a queue freed nothing,
for ever, and nor did setting an image to NULL, which looks like any small write until it meets its leaf.

- **Send down at once every write for a leaf with blobs.** Exact, but where one row in a hundred has a large value, nearly
  every node has such a leaf, and the table would lose its delta pages. Not built.
- **Send down the deltas that are old.** They have no age: the last page is topped up, and emptying a pack copies them.
  It would also need a walk to find them. Not built.
- **A pass through the keys, by the collector.** Chosen. It reads interior pages, and gives the next checkpoint the spans
  of up to 2,048 pages in which nothing may wait. One pass is weekly. Another is daily, and goes only where there are blobs.
  Neither begins without a commit since the last, or enters a subtree that a copy still shares with its source.

Its place is kept in the ledger. A manifest was the first thought, but those are never deleted, and the place is a user's key.

On `BenchmarkCatalog`'s 1.3 GB after 30 checkpoints, a whole pass took 33 steps, 10,857 GETs and **547 MB**, nearly one more
copy of the 636 MB of live pages; the largest step was 21 MB. By arithmetic, a week at 5,000 commits/s uploads 6 TB at 10 GB and
16 TB at 200 GB, so a weekly pass adds 0.07% and 0.5%, before counting the leaves that it saves rewriting later. While it
runs it adds 7% to a checkpoint of 150,000 commits. At 20 TB that limit on a step is what binds: a step a minute covers 47 GB
of touched leaves a day, so there a pass can take far longer than a week. Its effect on commit latency was not measured.

## Left open
- The target is met at 10 GB and missed, by a third, at the density of 200 GB. There a node is rewritten
  for a handful of writes. That run was scaled down 200 times, so it has fewer levels to wait in.
- Counts in the tree leave out waiting writes, so estimates can be off by a dozen or two rows a leaf.

## Rows that have images

"Writes with blobs go straight down" was meant for new images, but it caught every update of a row that has one, and Fernleaf's
catalog rows all do. Worse, one such write empties its node's delta pages, and so takes its neighbours down with it.

- **Count the references in delta pages too.** The obvious way, and the first that we designed. But each update would then change
  the blob's count twice, and the ledger has no delta pages: with millions of images it would only move the cost of a leaf there. Not built.
- **Have the transaction say that the blobs are the same.** It knows, but the log's format would have to carry it. Not built.
- **Look the old value up, and leave the reference uncounted.** Chosen. If a write's blobs are all in the value that it replaces, the leaf keeps
  them alive until the write arrives. The ledger, the collector and the drains are unchanged. A new or changed image still goes straight down.

`BenchmarkCatalog -rows 2000000 -commits 6000 -checkpoints 45`, with `-images` and `-buffer-blobs`. One run of each, on a busy
machine; the bytes and requests do not depend on that.

| for each commit | no images | one row in 20, before | after | every row, before | after |
|---|---|---|---|---|---|
| bytes uploaded | 2,164 | 11,605 | **2,137** | 12,792 | **2,257** |
| bytes downloaded | 1,731 | 26,371 | 2,849 | 30,294 | 40,434 |
| GETs | 0.03 | 0.43 | 0.10 | 1.10 | 1.18 |

The lookup is the price. This benchmark writes rows that nobody has read, so it misses the cache, as the old way did. An UPDATE has
just read its row, and should find it cached; a restore's replay will not.

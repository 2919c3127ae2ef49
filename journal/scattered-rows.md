# Caching rows and filters, not only pages

## The problem
The photos that sell are scattered over terabytes, about one to a leaf. A cache of pages spends 16 KB on each, so a disk of 200 GB
held a few gigabytes of rows. And each insert with a random unique key fetched a leaf only to learn that the key was not there.

## How it was measured
    go test -tags gms_pure_go ./internal/lab/bench/generated -run Scattered -v -scattered.rows 50000 -scattered.fill 0.7

The engine without SQL, on a real disk cache with an eighth as much memory. It uses one row of 512 bytes in each leaf of a
[generated](terabytes.md) table, and `fill` is those rows' bytes over the disk's. After each row has been read once come two periods
of six lookups a row, with a Zipf skew of 0.95. Four in ten lookups update their row, and a period has 40 checkpoints. Every answer is checked.
These are counts, from one run each.

## Options
| at a fill of 0.7 | lookups that missed, in each period |
|---|---|
| Whole pages, as before | 18.5%, 8.0% |
| &nbsp; with nearly three times the disk | 15.5%, 6.0% |
| A summary of each leaf, holding its wanted rows: [the patch](patches/leaf-summaries.patch) | 4.2%, 5.2% |
| Single rows, in the disk's ordinary queues | 18.5%, 8.1% |
| Single rows in a queue of their own, which checkpoints leave alone | 2.8%, 9.1% |
| &nbsp; and which checkpoints carry to new pages; dead space is compacted at a half, as for pages | 4.0%, 3.9% |
| **&nbsp; and is compacted at 15% once that queue is full** | **0.00%, 0.00%** |

| the chosen design, at a fill of | 0.7 | 0.8 | 1 | 2 |
|---|---|---|---|---|
| missed in the second period | 0.00% | 1.7% | 5.2% | 15.6% |
| checkpoints' GETs for each lookup | 0.0007 | 0.013 | 0.014 | 0.014 |

The summaries were not run again with the eager compaction, which would have helped them too. Two ideas were not built:

- **Smaller leaves.** At 4 KB a row still takes eight times its size, and [scans and checkpoints suffer](page-and-pack-sizes.md).
- **A row cache above the tree**, which would need no interior pages. It must be invalidated: by commits, by cleared spans, for each
  snapshot, and across a restart during which another node wrote. A mistake there is a wrong answer.

## The design
A cached row is filed under its key, and holds the checksum of the page that it came from. A lookup descends the tree as ever, and uses
the row only in place of reading a page with that checksum. So it can be useless, but not stale.

- A row is cached when a lookup has to fetch its page from the store. The page is cached too, and soon leaves unless it is wanted for other rows.
- A checkpoint looks up each key of each page that it writes, and brings the cached rows up to date. If the value is the same it keeps
  the previous checksum too, since queries go on reading the old tree for a while. A database that has never fetched a page skips this.
- Rows, filters and interior pages share the disk's *dense* queue. It may take 90% of the disk, and an unused entry stays 256 times as long as a leaf.
- The index takes 17 bytes of memory an entry, and may take a third of the page cache. To hold it to that, an entry counts as
  256 bytes to 2 KB of disk. **So memory limits the rows**: with the defaults, 8 GiB and 200 GB, each counts as 2 KB, and 90 million fit.

## Wrong guesses
- **Summaries came first**, because they need one index entry for a leaf, not for a row. We took delta pages to be dense, as they hold only
  rows that were just written, and cached them whole. They are mostly old versions of hot rows, and each row was cached several times over.
  Filing a row under its key gives one copy, and it also made the checkpoint's part simpler.
- **Rows alone did nothing.** The pages that were fetched for them flushed them out of the queue for new entries before their second use.
- **Then dead space did the evicting.** Every update leaves a dead record. The queue turned over once for each cache-full of updates,
  and dropped whatever had not been read in that time, though all of it fitted. Compacting sooner copies up to six bytes for each that it frees.

## Filters
| | |
|---|---|
| In the parent's entries | Ten bits a key make an entry fifteen times the size, in pages that every checkpoint rewrites. Not built. |
| A page of filters beside each parent | A cold node would load a fifteenth of the bytes. But it is a new kind of page for the ledger, compaction, check and upgrades. Not built. |
| **In the cache only** | Chosen. No format changes. |

A lookup that fetches a leaf and does not find its key caches a Bloom filter of that leaf, which rules out 99.2% of absent keys. A checkpoint that
rewrites the leaf makes filters for the new ones, and the heat map has the next owner make them again. The price is one read of each leaf on each new node:
at 5,000 inserts a second, an index of a billion keys takes about ten minutes to get under 0.2 reads an insert.

## Left open
- Range scans, even short ones, still need whole leaves.
- Rows are not compressed, and each has about 60 bytes of framing. With rows of 200 bytes a fill of 0.7 would not fit.
- A lookup in an old snapshot that fetches its row replaces the current one, which then misses once.
- Until a cluster is finalised, heat maps have no rows or filters.

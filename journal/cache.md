# The memory and disk caches

A miss costs 50-200 ms, a thousand times a disk hit, so the p99 of a commit is largely a question of
which pages are lost. Three kinds of traffic threaten them: scans, images, and checkpoints, which give
every changed page a new key and leave the old one behind as dead weight.

All figures come from a 32-core virtual machine that others kept at a load of about 20. Hit rates
hardly depend on that; times do. The traffic is synthetic, not a trace.

## How hit rates were measured

`go test ./internal/engine/cache -run - -bench HitRate -benchtime 1x` runs each tier alone, with room for
20,000 pages: 600,000 Zipf lookups, every answer checked, hits counted over the second half.

| name | pages | besides |
|---|---|---|
| plain | 10x the room | |
| floods | 10x | a page of a scan, or as many bytes of images, for each lookup |
| churn | 10x | a fifth of lookups replace their page |
| both | 10x | floods and churn |
| fits | 0.7x | floods and churn |

## Memory: our own S3-FIFO, not otter

The first version (3fd9e89) was otter v2.4 (W-TinyLFU), with maintenance run by its callers. We
expected to keep it. It works under `synctest`, and it resists scans. Two things ruled it out.

- **The limit is soft.** With 32 goroutines putting, a cache sized for 16,000 pages reached 24,212.
- **It refuses read-ahead.** A full cache admits a page only if it is more popular than the one it
  would displace, and a page that was just read ahead has no past. Of 80 put into a warm cache of
  1,000, the scan then found none. Without a disk they are all fetched twice.

| | plain | floods | churn | both | fits | lookup, 1 core | lookups/s, 32 cores |
|---|---|---|---|---|---|---|---|
| otter | **64.4** | **63.0** | 51.9 | 50.3 | 90.3 | 153-156 ns | 155-240 million |
| S3-FIFO | 63.3 | 62.8 | **55.9** | **51.4** | **92.5** | 102-106 ns | 365-455 million |

Otter is a little better on stable keys and worse on churn, presumably because a rewritten hot page
starts with no frequency. Ours is 250 lines. A hit reads a fixed hash table without a lock, and stops
writing to a page's counter at 255, so the root costs no coherence traffic. For the same reason
`Stats` does not count memory hits. The counters also rank pages for the heat map.

## Disk: a log of 8 MiB files

200 GB is 25 million pages of 8 KB, which rules out a file for each. An embedded LSM store would sort
and compact data that needs neither; we did not try one. Records are buffered, written as whole files,
and reclaimed as whole files. Nothing is synced, because nothing is trusted: see `docs/format.md`.

**The index** takes 12 bytes a slot and holds no pointers. For 25 million entries it measured 423 MB,
against 605 MB for a Go `map[uint64]uint64`; the longest pause to grow it was 15 ms. It never deletes:
a slot dies with its file, so a file that has vanished need not be read to be forgotten. A page counts
as at least 2 KiB of disk, which keeps the index under 1% of the disk's size however well pages compress.

**What to reclaim.** Hit rates, in percent:

| policy | plain | floods | churn | both | fits |
|---|---|---|---|---|---|
| one FIFO | 49.6 | 33.9 | 47.1 | 34.1 | 73.6 |
| scans and images apart; used records go round again (CLOCK); dead space first | 58.8 | 54.7 | 53.8 | 49.9 | 94.1 |
| the same, but new pages (25%) apart from proven ones | 62.8 | 59.3 | 51.6 | 50.2 | 94.7 |
| &nbsp; without reclaiming dead space first | 62.8 | 59.4 | 49.3 | 48.9 | 91.4 |
| &nbsp; new pages 10% | 63.1 | 60.7 | 51.3 | 48.7 | 94.8 |
| &nbsp; new pages 50% | 60.2 | 54.9 | 55.0 | 51.7 | 96.5 |
| with ghosts, new pages 25% | 62.5 | 58.6 | 54.3 | 52.1 | 95.7 |
| **with ghosts, new pages 40%** | 60.9 | 56.2 | 55.4 | 52.1 | 96.6 |
| with ghosts, new pages 50% | 59.4 | 53.8 | 55.5 | 51.3 | 96.5 |

- CLOCK loses an idle hot set to a bulk load; the second queue prevents that.
- **Leaving out ghosts was a mistake.** They seemed not worth the memory on so large a cache, and Zipf
  traffic hid the cost. The fault test found it: pages read in a loop longer than the queue for new
  pages were each dropped just before their second use, so a stale hot set kept the disk for ever and
  700 of 700 reads missed. Ghosts cost 2 bytes for each 8 KiB of disk.
- 25% against 40% is close. 40% gives up two points without churn and gains one with it. Churn is the
  main job, and at 25% the fault test's last working set, two fifths of its disk, needed a second pass.
- `Evict` marks a replaced page dead, and files that are half dead are compacted before anything live
  is dropped. A working set of 60% of the disk then survives five disks' worth of checkpoints unread.
- The hottest pages are never read from disk, as memory answers for them. The disk asks memory before
  dropping a page; otherwise a restart would be cold for exactly those.
- A file that is 75% in use goes round again without being copied. At 50%, "plain" lost 0.8 points and
  wrote 4% less.

**Writing.** We guessed that one writer would do, and a benchmark on a 1 GiB cache agreed: 710 MB/s for
4 KB pages, 1,500 MB/s for 16 KB. Filling 8 GiB at 500 MB/s did not: it wrote 310 MB/s and dropped 37%.
One `dd` into fresh kernel cache gets the same 319 MB/s here, four get 2,000, and one with `O_DIRECT`
2,600. Direct writes would lose the kernel's help with bursts on slower disks, so four files are written
at once instead. The same run then wrote 12 GB of 8 KB pages in 24 s and dropped none. `Put` took 25 µs
at p99 and 8 ms at worst.

**Reading** opens the file each time, so there are no descriptors to manage and deleted files are
noticed. A hit in the kernel's cache takes 16 µs, and 32 cores reach 240,000 a second.

**Restart.** After `kill -9` in that run, 1.07 million entries loaded in 0.8 s, and 20,000 sampled pages
were all right. That projects to 20 s for 200 GB, during which what is loaded is served and puts beyond
the buffers are dropped. Use counts and dead marks are not saved.

## A fair share for each database

Both tiers resist pages that are read once, but not a neighbour that reads a huge set several times. In
`TestFloodSparesQuietNeighbours` one database reads three caches' worth, each page three times, and 31
quiet ones lost all of their 210 pages from either tier. Now they lose none, and the busy one still has
over 70% of the cache.

Eviction gives a page another turn if its database holds no more than its share. Nothing is reserved or
refused, so the limits hold as before, and a lone database, which is always over its share, is treated
as before: its hit rates came out within 0.1 of those above.
These alternatives were reasoned about, not measured:

- **A fixed quota** wastes the cache of a node with one busy tenant.
- **Queues for each database** would mean a disk buffer of 8 MiB for each.
- **The size divided by the number of databases** lets 10,000 that hold a page each shrink every share
  to nothing. So shares are max-min fair: what the small ones leave goes to the rest.
- **Dividing the whole cache** ignores which pages are hot, and may leave eviction with no victim. On
  disk, proven pages can be as little as 60% and a file that is 75% in use is kept, so spared pages must
  stay under 45%. We divide 40%, which leaves a quiet database beside one flood a fifth of the cache.

A share lapses after an hour without use, or a dropped database would keep it for ever. The hit that is
sampled for `Traffic`, one in 256, renews it, so `Lookup` still takes no lock. The price is that a
database with only a few hundred page reads an hour may be taken for unused.

## Faults

There is one recovery path, and it is also how the cache starts: lock the directory, list it, forget
what is gone, load what is new, delete what is torn. Any failed write leads there, once a second, while
reads go on. A full disk is met by reclaiming our own files and writing again.

A hung disk was the awkward case, as a system call cannot be cancelled. Callers never write, and they
read through a goroutine that they abandon after 200 ms. Once eight reads are overdue the disk is
skipped at no cost, until they return.

Deletion, damage and a second user of the directory are tested on real files. Read-only, full,
unreadable and hung disks are tested by injecting the errors above the file system, and power loss by
truncating and zeroing files.

## Joined misses

The first caller runs the load itself, so nothing outlives a `Get`. If it gives up, a waiter starts
over, which wastes part of one request. A query never joins a less urgent load: it would inherit that
load's place in the store client's queues.

## Blobs

A chunk has a 13-byte envelope for its version, which costs one copy of each chunk while it uploads.
Sixteen chunks move at once: on the simulated store 8 MiB takes one round trip and 34 MiB two, and a
write holds at most 32 MiB beyond the caller's bytes.

## Not done

- Shares protect pages that are cached. They do not cover blobs, or the disk's write buffers, which one
  database can fill so that another's puts are dropped.
- A branch's reads of shared pages count towards its source's share.
- A dropped database's pages leave only as they age.
- The index and the write buffers are reported, but not charged to `MemoryBytes`.
- A rewritten hot page starts among the new ones. When memory is full, a checkpoint that rewrites more
  than a tenth of it pushes some of them out, and their next use is a disk hit.

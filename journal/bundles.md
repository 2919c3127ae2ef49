# Bundles: warming a scattered working set in sequential reads

## The problem
A [heat map](warm-up.md) says what to load, but a scattered working set lies one page here and one there. Each page took a request, at about 0.5 ms of CPU, and a row of 512 bytes took a leaf of 16 KB.
A cold node warmed at 45 MB/s, and left half of its reads unserved meanwhile. The target was 500 MB/s on eight cores, with every read served, at a p99 of 300 ms.

## The roofline
| limit | a request for each page | requests of 4 MB |
|---|---|---|
| CPU | 32 MB/s for each core | We measured about 300 MB/s for each core, statements included: the socket, two checksums of the data and one of each record, two copies, and the kernel's. TLS would add to that. |
| in flight, at 125 ms and 90 MB/s a connection | 2,048 requests: 260 MB/s | 128 MiB: 730 MB/s |
| a link of 10 Gbit/s; the disk | 1,200 MB/s; 500 to 2,000 | the same |

## Options
| | verdict |
|---|---|
| Upload the disk cache's files | They mix tenants, and are rewritten whenever a queue turns. Not built. |
| Write the whole working set with each heat map | 200 GB takes seven minutes of a fast link. Not built. |
| Have checkpoints move hot leaves together | It makes history for rows that were only read, and does nothing for rows. Not built. |
| A live peer sends its cache | It is no help after a crash, so it would be a second mechanism. Not built: a move's target reads the same bundles, and the owner writes the newest when it is asked to prepare. |
| Bundles as a second address for each page, read during the walk of the tree | Additions scatter each range of keys over hundreds of bundles, so it decays to a request a page. Not built. |
| **Bundles that are read whole, and then the walk fetches what is still missing** | Chosen. |

With each heat map the owner writes the cached items that are in no bundle. The map lists the bundles with the heat of each item, so dead items are not loaded, and a bundle's rank follows the traffic without its being rewritten.
A bundle that is half dead is rewritten, and so are small ones once there are 16. Pages that would share a request of 256 KiB in their pack are left out, so a dense working set costs next to nothing.
A bundle's contents are read before its data. A node that has the items, as after a restart or a promotion, reads no more, and yet knows what is bundled.

**It is only a cache.** The manifest has the map's checksum, and the map has each bundle's. A page must also match its pointer. A row has [the checksum of its page](scattered-rows.md), and is used only where the tree points to that.
A planted bug for each of the three checks is caught. Two were not at first: the damage had missed the rows, and pages in memory answered in their place. Bundles lie beside the heat maps, so the owner deletes those that its map omits, and the collector deletes the rest with a dropped database. None is written until the upgrade is finalised.

## Measured
A node with an empty disk and 1 GiB of memory took over a table of 2 TB, under 2,000 uniform reads a second of 100,000 rows, each in its own leaf: 1.8 GB with their pages.
The node, the client and the bundles were real. The table was [generated](terabytes.md), so the store spent CPU on each page that it served from a pack. All three shared **four** cores of a busy machine, and the disk was memory.
One run each; answers were not checked here.

| each row adds one change | warm after | reads dropped | p99 under 300 ms from |
|---|---|---|---|
| before | 39.7 s | about 40% for 36 s, and 524 refused | 40 s |
| [warming takes turns](warm-up.md#warming-starved-statements) | 35.0 s | for the first 7 s | 9 s |
| bundles | over 12 s; all were loaded at 11 | for the first 6 s | 10 s |
| the upper levels before the bundles of leaves, and no sweep meanwhile | **7.7 s** | **none** | **the start**: 284 ms in the first 2 s |

The bundles of leaves came at 480 to 670 MB/s. **Over the whole warm-up that is 230 MB/s, so the target is met only while bundles are loading.** Three seconds went on the store's computing 23,000 parents, and about 1.5 on checking each row against the tree.
At 500 MB/s, 200 GB would take seven minutes. We ran nothing of that size.

In counts, 1,000 scattered rows take 8 GETs in a table of 0.5 GB and 10 in one of 50 GB (`TestWarmingTakesFewRequestsAtSizesAHundredTimesApart`, which checks every answer).

## What it costs
| | |
|---|---|
| link | Each cached byte is uploaded once, and by the rule of halves at most once more, besides the merging of small bundles. So it is about what the misses downloaded. A backlog goes at about 80 MB/s, for 30 s after each heat map. |
| PUTs | One for 3.7 MB, which is 2 to 6% of the price of the GETs that fetched those pages. At least one for each heat map that has 64 new items: $0.22 a month. |
| storage | About the scattered part of the cache, and at most twice that: $5 to $9 a month for 200 GB. A closed database keeps its bundles until it next has garbage. |
| memory | 13 bytes an item, and 16 more during a survey, for at most 16 million items a database. Transfers hold up to 128 MiB on a node, and a few MiB more for each database. `--memory` has no share for these. |

A working set of 4 MB whose rows were updated in 960 checkpoints took one PUT for each of 24 heat maps, and 3.6 MB in all. It ended as 7 bundles, of 4.8 MB.

## Wrong guesses
- **That bundles first, and then the tree, is hottest first.** The parents were contiguous, and so in no bundle. They came after 1.6 GB of leaves that no lookup needed, and two lookups in three missed meanwhile.
- **That only warming and misses compete on a new owner.** A fifth of its CPU went on XML: the collector was listing half a million packs, to find orphans. The sweep now waits for the warm-up, and takes turns as that does. We did not measure these two fixes apart.

## Bundles outlived what they copied
A dropped table must leave the store within the retention period. But a bundle stayed while half of it was live. All stayed if the database was not read again, or had shrunk to one page.

| | verdict |
|---|---|
| Rewrite a bundle once any item is dead | Every update kills some, and a closed database rewrites nothing. Not built. |
| Discard all bundles when a span is cleared | It misses dropped columns, and a nightly `TRUNCATE` would cost the whole working set. Not built. |
| **Whenever the collector deletes garbage, it deletes the bundles that are older than the horizon** | Chosen. It needs no format, only the listing's dates. It costs a LIST a round, and one more upload of the working set in each retention period. |

`TestNoBundleKeepsDroppedRowsBeyondTheRetention` failed in both of its cases before.

That rule first spared the heat map, which holds keys, and any bundle that no map had listed yet. Both exceptions are gone: age alone decides. A manifest may so name a map that has been deleted, which readers already allowed for.

Expiry alone would have cured nothing for a database in use. A cached row is only ignored once its page has gone, and not evicted, so the keys of a dropped table entered each new map. A map now lists a row only if a page
on its path has the checksum that the row was cached with. That takes 8 bytes more for each row during a survey, and no read. It also leaves out a row under an uncached interior page, or one that the checkpoint under way has changed.
To look each such row up would keep those, but would fetch pages for every dead one. That was not built.

## Tried from outside
A node with `--memory 256MiB` and a disk served a table of 130 MB and 23 branches of it, each with its own updates and deletions, and wrote 378 MB of bundles. It was replaced four times by one with an empty disk,
after the bundles had been left stale, overwritten with each other's, damaged, and cut short or removed. Each time all 24,000 lookups matched a model. Its anonymous memory peaked at 230 MiB, or 294 with the mapped program.

## Left open
- A node with no disk bundles only rows and filters.
- Leaves that were read once, for a row that is now cached, are bundled and loaded too, last. They are most of the bytes, and worth little.
- After loading, the walk reads each row back from the disk, to see that it is current. A standby does that after every checkpoint.
- The link's [congestion control](full-link.md) takes a node that is short of CPU for a full link. In the third run above it held bundles to 35 MB in flight for three seconds.

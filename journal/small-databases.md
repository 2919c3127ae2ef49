# Fetching a small database whole

A WordPress database of 28 KiB took 2.3 to 3.3 s for its first page on an empty cache. Each of ten statements waited for a leaf of its own. [The earlier measurements](idle-databases.md) timed one query, which hid this.

A database with at most 4 MiB of keys and values is now fetched whole when it opens, a level of the tree at a time. Neighbouring pages share a request, so that takes a few. The open does not wait for it.

The page below is `USE` and twelve lookups by index, one in each of twelve tables of 300 rows. Two nodes had been restarted with empty caches, on a store of 50-200 ms and a busy machine. Builds alternated, and the database had no hint of its last manifest.

| | seconds for the page |
|---|---|
| before | 2.82, 2.93, 2.96, 2.97, 3.14, 3.33 |
| fetched whole after the open | 0.60, 0.65, 0.70, 0.70 |
| and the root read beside the claim | 0.53, 0.67, 0.71, 0.73 |

The last two rows do not differ by more than their noise, and tests were running during the last. On a store fixed at 100 ms the page takes 0.52 s, against 2.8.
That is five trips in a row, as many as the first statement alone took before. Only the open can shorten it further.

Reading whole packs, as first proposed, would save no trip: only the root says which packs hold the leaves. It would also fetch their dead pages.
The limit is about a megabyte as stored, which a request brings in 11 ms at 90 MB/s. No other limit was tried.

# A check that takes hours, and can be interrupted

## The problem
`varve check` read the newest data four times: for the tree's structure, for the rows, for their blobs, and as whole packs. Three of
those used one core. At terabytes that is days, and an interruption lost them.

## The design
Everything that a check learns is a sum: live bytes by pack, references by blob, and a tally of hashes by index. So the work divides into
parts that can be merged in any order, and the same parts serve for parallelism and for resuming.

- A part of the tree is about 8 MB. It checks its pages, and then scans its rows while they are still cached. So the data is read twice, not four times.
  Packs are still read whole, as dead pages and the envelope's checksum must be sound for a restore or a compaction.
- A part that finds anything wrong is not recorded. A resumed check finds it again, so errors need no stored form.
- The last seconds of log are in slots, which are soon deleted. So a resumable check verifies the rows as of the manifest's archives.

Reading each pack once, and checking its pages in the order they lie, would halve the reads again. It needs every parent's
expectations in memory or sorted on disk, and was not built.

## Measured
A store of 50-200 ms, `GOMAXPROCS=8`, on a shared machine with a load of 60 to 160 on 32 cores. Megabytes are those of the database in the store, history included.

| | seconds | MB/s |
|---|---|---|
| 2.6 GB, before | 48.8, 49.6, 51.2 | 52 |
| 32 parts of 12 MB at once | 15.3, 14.8, 17.9 | 170 |
| **64 parts of 8 MB** | 13.7, 13.7, 13.9 | 188 |
| 5.25 GB, 32 parts of 12 MB | 20.4, 16.5, 16.9 | 258-319 |
| 5.25 GB, **64 parts of 8 MB**, at a load of 270 | 20.3, 21.9, 21.5 | 240-259 |

About six of those seconds do not grow with the data: finding the database, reading its recent log, and the ledger's serial reads. A check takes 7 s of CPU for each GB.
The target of 300 MB/s was reached in two runs of twelve, and none had a quiet machine.

## What went wrong
At first the running parts took turns at reading blobs, so all of them ended late. The test of resuming found that an interruption
three quarters of the way through kept only a sixteenth of the work. A part now starts all its reads before the next part starts any.

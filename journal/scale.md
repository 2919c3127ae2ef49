# Scale: what grows with the database

Nothing that a client waits for should grow with a database. We measured that up to 10 GB, ran the accounts of
20 TB with no data behind them, and gave MariaDB a log as slow as ours.

The first two are on virtual time, with the simulated store at 50-200 ms. **CPU time counts as zero there**: the
times are the store's share alone, and a real takeover adds its replay. They are tests behind a flag, because a Go
benchmark cannot have virtual time.

## Opening and taking over: flat from 100 MB to 10 GB

    go test ./internal/engine/db -run 'TestScale$' -v -timeout 0 -scale.mb 10000    # about 10 GB in TMPDIR

The engine without SQL: rows of 1 KB that compress by half, default options, 64 MiB of cache and no disk cache.
Before each handover or crash come 25 s of 5,000 one-row writes a second, with a Zipf skew over all the rows.
Each successor is cold, with no standby. Ranges are over three handovers and three crashes. All sizes use the same
seeds and stop at the same moments, so they have the same log to replay.

| | 100 MB | 2 GB | 10 GB |
|---|---|---|---|
| levels in the tree | 3 | 4 | 4 |
| open, with no log to replay (once) | 409 ms | 339 ms | 300 ms |
| its requests; heap afterwards | 3; 9 KB | 3; 9 KB | 3; 9 KB |
| open after a handover under load | 571-656 ms | 547-657 ms | 514-660 ms |
| its requests; heap afterwards | 7; 44-64 MB | 7; 44-63 MB | 7; 44-63 MB |
| takeover after a crash | 2.68-2.84 s | 2.70-2.86 s | 2.62-2.91 s |
| its requests; heap afterwards | 53-84; 45-79 MB | 52-84; 46-79 MB | 52-85; 46-80 MB |
| manifest, idle; under load | 740; 1,252-1,420 B | 763; 1,269-1,436 B | 774; 1,276-1,442 B |
| first read on the cold node | 368-525 ms | 370-722 ms | 358-611 ms |
| commit wait, p50; p99 | 95-98; 148-154 ms | 95-98; 148-154 ms | 95-98; 148-155 ms |

The heap is the log since the last checkpoint, of which 22-47 MB was read. Of a takeover, 2.2 s is the lease and its
margin; noticing the crash is not included. The writes are blind, so no commit here waits for a cold page.

## The depth of 20 TB

Measured above: 16 rows in a leaf, and 135 leaves under a parent, with keys of 16 bytes in order. That fan-out
predicts all three depths in the table. By arithmetic, five levels hold 5 TB and **six hold 20 TB**, and on to 700 TB.
Longer keys, or pages split by random inserts, lower the fan-out.

The leaves' parents then take about 57 GB, and everything above them 0.4 GB. So a cold lookup anywhere in 20 TB is one
store read only if the disk cache holds those parents, and otherwise two.

## The accounts of 20 TB

    go test ./internal/engine/gc -run 'TestScale$' -v -timeout 0 -scale.gb 20000    # -scale.cache 64 for the last column

This is not scaled down: the real ledger has an account for each of 4.8 million packs of 4 MiB, and listings show
every one. It has no blobs, next to no history and an empty data tree, so a checkpoint's figures are the ledger's
share alone. The cache is memory only, and heap includes it.

| | 100 GB | 2 TB | 20 TB | 20 TB, in a cache of 64 MiB instead of 1 GiB |
|---|---|---|---|---|
| packs | 23,808 | 476,800 | 4,768,320 | |
| ledger; its levels | 0.3 MB; 2 | 5.5 MB; 3 | 56 MB; 3 | |
| manifest, on average | 559 B | 565 B | 569 B | |
| open | 0.6 s, 5 requests | the same | the same | the same |
| checkpoint of one row, cold | 1.2 s, 13 requests | 1.3 s, 15 | 1.4 s, 15 | 1.3 s, 15 |
| read; written | 11; 13 KB | 20; 22 KB | 24; 26 KB | 24; 26 KB |
| accounting for 100 scattered packs, cold | 0.5 s, 7 requests | 1.1 s, 34 | 1.1 s, 113 | 1.0 s, 132 |
| read; written | 0.3; 0.3 MB | 2.2; 0.5 MB | 1.2; 0.6 MB | 1.1; 0.6 MB |
| the same for 10,000 | 1.2 s, 16 requests | 1.9 s, 35 | 2.5 s, 111 | 28 s, 7,049 |
| read; written; heap | 0.4; 0.3; 9 MB | 5.9; 5.4; 48 MB | 56; 32; 296 MB | 128; 32; 125 MB |
| collector's round with a sweep, deleting those, at first | 126 s, 67 requests | 184 s, 544 | 727 s, 5,101 | **26 hours, 766,446** |
| read; heap; cost | 0.3 MB; 8 MB; $0.0002 | 5 MB; 34 MB; $0.002 | 86 MB; 222 MB; $0.02 | 9.1 GB; 185 MB; $0.33 |
| the same now | | | | **187 s, 5,875** |
| read; heap; cost | | | | 171 MB; 129 MB; $0.025 |
| a later round that looks for sparse packs, with nothing to do | no requests | none | none | 1.1 s, 144 requests, 60 MB |

A round's time includes two waits for the next checkpoint, a minute each, but not the grace. The whole 20 TB test
took two minutes of CPU, and four in the small cache.

Opening is flat. Three things are not:

- **The sweep for orphans fell off a cliff when the ledger did not fit in the cache.** Packs are listed by shard, and
  a shard has every 64th ID, so each of the 64 shards touched every leaf of the accounts, and what was evicted meanwhile
  cost a round trip a row. Now the shards are listed side by side and merged in order of ID, against one scan of the
  ledger. A ledger of under 32,768 rows is not worth the 128 listings. Reading the code showed a second cliff, which this
  test has too little history to meet: every batch read all the dead packs and archives, of which a fortnight at peak
  leaves 8 million. They are now read once, into a bitmap.
- **Looking for sparse packs reads every account**: 56 MB. A running total of waste would save that, but needs a format
  change for one second of reading. A pack must be a day old to count, so a look that finds nothing is now not repeated for
  three hours. Every round still reads the dead packs, twice if it has work: by arithmetic 100 MB each time, at that peak.
- **A checkpoint rewrites a ledger leaf for each old pack that it touches**: 3-6 KB each, up to the whole ledger.

## MariaDB with a log as slow as the store

    SLOW_FLUSH=1 scripts/bench-mariadb --rate 5000 --duration 20s --warmup 5s --drain 10s

`scripts/slow-fsync.c` adds 50-200 ms to each sync of the redo log, and to nothing else. Pages stay in memory and on local
disk, and there is no binary log, which flatters MariaDB. Commits do wait for the sync: at two a second, p50 was 152 ms.

MariaDB 10.11, the main job, 2,000 connections, 20 s a run, in real time. **The machine was overloaded**, with a load
of 40-235 on 32 cores, so the ceilings say more about it than about MariaDB. Every run passed its audit.

| log | arrivals a second | commits/s | p50 | p99 | |
|---|---|---|---|---|---|
| slow | 1,000 | 984 | 214 ms | 462 ms | |
| slow | 5,000 | 5,813 | 3.3 s | 4.6 s | working off a backlog from the warm-up |
| slow | 5,000 | 2,568 | 12.6 s | 17.8 s | fell behind; load over 80; 3 s of warm-up |
| slow | `--rate 0` | 5,500 | 324 ms | 1.3 s | |
| slow | `--rate 0` | 2,344 | 339 ms | 11.0 s | load of 235; 3 s of warm-up |
| slow | `--rate 0 --connections 6000` | 0 | | | collapsed into timeouts, with a load of 1,000 |
| local disk | 5,000 | 4,982 | 3.0 ms | 53 ms | |
| local disk | `--rate 0` | 5,282 | 5.4 ms | 7.4 s | |

A hot row does not hold MariaDB to one commit for each sync, so it must release its locks before the sync, as we do.
What a slow log costs it is the wait. With one sync at a time, a commit waits for the rest of the one under way and
then for its own, which fits 214 and 462 ms. That row is the one to compare with Varve, whose PUTs overlap. The rows
at 5,000 need a quiet machine before anything is concluded from them.

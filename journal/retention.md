# Retention: what to keep for 14 days, and how to let the rest go

## The problem
A busy database checkpoints at least once a minute, and each checkpoint replaces pages. Keeping all 20,000 of
a fortnight keeps every byte ever uploaded. Keeping none makes a restore replay up to 6 billion commits. And
whatever is let go must be deleted with no trust in a listing, by a process that may have been replaced.

## What is dead: a function of one manifest
The ledger says between which checkpoints each object was needed. The manifest adds a horizon and the pins.
`history.Needs` is then twenty lines, and both the collector and `varve check` use it.

- **A list of condemned objects** in the ledger was the first plan: one checkpoint condemns, a later round
  deletes. It needs a table, a third step, and a lock between planning and pinning. Not built.
- **Chosen:** dropping a checkpoint's row, moving the horizon or releasing a pin *is* the declaration. A new
  pin can name only what the newest manifest keeps, so garbage under one manifest is garbage under all later
  ones, and a zombie may finish its round. Rows leave the ledger after their objects, so a crash repeats deletes.

Dead packs and dead blobs are listed apart. Blobs can be a hundred times as many, but the log needs all
that died after the base, so only the front of their list is read.

## Which checkpoints to keep
Fixed tiers (minutes for an hour, hours for a day) ignore load: an hour is nothing to replay for a quiet
tenant, and 18 million commits at peak. So a checkpoint is dropped if the gap that it leaves is within all of:
half its age, 1/28 of the retention, 6 million commits, and 2 GB of log. `TestThinning` runs that for three weeks:

| commits a second | 1 | 500 | 5,000 |
|---|---|---|---|
| checkpoints kept | 53 | 142 | 1,353 |

## Restore times
`BenchmarkRestore`: 50-200 ms a request, empty caches, 200-byte rows. A commit updates a popular row and a
uniform one, appends a row and adds a scattered index entry. It is timed to the
copy's first read and commit; afterwards every row is checked. One run each, **on a shared machine**.

| rows | commits | version | load, on 32 cores | seconds | commits/s | uploaded |
|---|---|---|---|---|---|---|
| 1 GB | 3 million | runs of 240 MB, written in turn by 8 workers | 30-50 | 45.1 | 67,000 | 2.5 GB |
| 1 GB | 3 million | runs of 480 MB, gathered while 17 workers write the last | 35-40 | 25.6 | 117,000 | 2.0 GB |
| 10 GB | 3 million | the same | 40-60 | 18.7 | 161,000 | 1.1 GB |
| 10 GB | 9 million | the same, and short of memory | 90-140 | 153.2 | 59,000 | 8.8 GB |
| 1 GB | 3 million | and long merges in parallel | 50-90 | 21.1 | 142,000 | 2.0 GB |

The target of 200,000 is **not shown**; no run had a quiet machine. We had expected decoding and sorting to be the
cost, and built a parallel pipeline for that: it came to 9 µs of CPU a commit. Most goes on compressing the pages
that each run rewrites. The shorter run at 10 GB flatters: its delta pages started empty, and it uploaded 360
bytes a commit against 980. The gap was 9 million commits at first, and the longer run missed two minutes, so it is
now 6 million: 102 s at the worst rate seen. That doubled the checkpoints kept at peak, since gaps grow by halves
and end at 15 minutes, not 20. Nothing was measured beyond 10 GB, where a commit costs more pages.

Both targets were met at 10 GB later, and compression was not the cause: see [replaying a gap](replay.md).

## Fourteen days, projected
At 5,000 commits/s, with 130 bytes of archive for a commit ([the log](log.md)), 2.1 to 5.4 KB of pages
([delta pages](delta-pages.md)), and $0.023 a GB-month. Nobody has run this for 14 real days.

| | stored | a month |
|---|---|---|
| log | 0.8 TB | $18 |
| checkpoints of 10 GB of rows: 1,353, each pinning up to twice its 5 GB of compressed pages | 13 TB | $300 |
| checkpoints of 200 GB or more: all that is uploaded, since a quarter of an hour rewrites little twice | 33 TB | $750 |
| manifests: about 1 KB each ten seconds, never deleted | 3.6 GB more each year | $0.08 more each year |
| for scale, the log's PUTs | | $1,300 |

So for the largest databases at peak load thinning saves almost nothing; only fewer bytes a commit would.
At a tenth of the load, 10 GB keeps 142 checkpoints: 1.4 TB, or $33.

## Collection and commits
A round adds no checkpoint: its changes ride on the next one. Two nodes ran `varve bench` side by side for 200 s at
2,000 commits/s, one with `--retention 10s`. Their p99 in the six calmest 20 s intervals was 172-215 ms without
collection and 168-243 with it, and over the whole run 883 and 523. The machine's load was 40 to 95, and only two
rounds fitted in. That rules out a large effect, but **does not show** the target of 10%.

## What went wrong
The simulation of history found these; none lost data.
- **The ledger grew under steady overwrites**: live objects went from 410 to 1,576 in eight retentions. Its rows
  are added at one end of a table and deleted at the other, and a deletion that waits in a delta page where no
  more writes come waits for ever. The ledger is now written unbuffered. A user's table that is used as a queue
  would strand rows the same way, so its delta pages are [drained](delta-pages.md#draining).
  The test of five retentions in `make test` does not see this leak when it is put back. The one of 48 in `make seasons`
  does: 2.9 times the live objects, against 0.90 to 1.07 times for any of its measures in four runs without it.
  Its first form let each successor draw new sizes of page and pack, which alone moved the totals threefold and failed one run in two.
  Its limit of 1.1 is near the noise: seed 17 gave 1.10, and over 80 retentions the mean of eight rose by 8% and fell again.
- **The rest of that growth** was log segments that landed after their slots had been trimmed. The sweep takes them.
- **A clock that jumps.** The first guard let the horizon move from the first commit at three times real time.
  That purged a young dropped database at once, and an idle one saved up credit. Now the guard is on the time
  that is believed, which the manifest records, and a store that tells the time makes it needless. Two hundred
  more seeds found that an erased database's last sweep still went by the raw clock, and so could come too early or never.

Two more were found by reading. Databases close after five idle minutes and the grace is ten, so an idle one would
never have finished a round. And a round's own checkpoints leave dead packs, which would call for another round
for ever; so up to 24 packs and 4 MB are tolerated.

# Bulk loads

[The last attempt](throughput.md#bulk-loads) loaded 1 KB rows at about 100 MB/s and 180-byte rows at 33-38, against a
target of 100. Nobody had timed a dump's reload or LOAD DATA, or looked at what a load does to other commits.

| `scripts/bench --workload load`, on 32 idle cores | before, one run | after, three runs |
|---|---|---|
| 180-byte rows, MB/s | 34 | 42, 43, 42: **missed** |
| the same with `--statement-size 1MB --photos 3000000` | 65 | 125, 136, 127 |
| 1 KB rows, `--archive-rows 700000` | 103 | 143, 136, 146 |
| p50 of 2,000 sales a second, while 1 KB rows are loaded into their database, ms | 313 | 103, 103, 101 |
| their p99, ms | 2,988 | 168, 161, 179 |

Each load lasted only 4-9 s, and the first 200 MB fit in memtables, so a long one will be somewhat slower. We did not
run those sales without the load: other runs put their p99 near 155 ms, so a load still adds 5-25 ms.

| `scripts/bench-reload 100000`: one connection, MB/s | before | after |
|---|---|---|
| a dump, statements of 1 MB | 1.5 | 2.8 |
| a dump, statements of 16 MB | 4.5 | 9.4 |
| LOAD DATA LOCAL | 4.0 | 9.9 |
| INSERT ... SELECT | 8.7 | 12.0 |

These four are from one run each, side by side on a busy machine, and vary by half. Each statement of a dump must be
durable before the next is sent, so 1 MB statements cannot pass 8 MB/s.

## What a client has in flight
The default load keeps 64 statements of 180 KB in flight, so 100 MB/s allows each 115 ms. One bare PUT takes 125.
A paper model (50-200 ms a request, 90 MB/s a connection, 10 ms of CPU a statement) gives these MB/s:

| a large commit waits for | 180 KB statements | 1 MB statements |
|---|---|---|
| its upload, then a segment (as built) | 50 | 270 |
| the same, with the upload sent twice | 56 | 302 |
| both at once, acknowledged in order | 60 | 325 |
| its upload alone, which no log could match | 84 | 452 |

We expected one trip to double the rate. But a record that is in the log before its body is in the store holds up all
after it, small ones too, so each waits for the slowest. We did not build it. **No design meets the target with that
client.** Dumps have statements of 1 MB, so `varve bench` gained `--statement-size`, and we report both.

One case does get one trip. If the log has no backlog there is nobody to hold up, so a commit that compresses to
768 KiB or less is carried like any other. That is a dump through one connection.

## CPU
`BenchmarkLoad`, 180-byte rows, one run each on a busy machine: 24.5 µs and 117 allocations a row before, 13.9 and 55
without the parser, and 13.4 and 24 at the end. Those times are mostly noise, so the later steps were judged by profile.

- **Parsing and planning were 40%**, and a third pass over the tokens only estimated their memory. Now the parser sees
  the first two rows of a long INSERT of literals, and the rest are read from the text as they are inserted. All that
  follows is the ordinary path. Building the whole tree by hand would have saved the parser but not the planner.
  A test sends random statements both ways and compares rows, ids, warnings and messages. When inserts got an executor
  of our own, it found that `-0e0` had come to differ, and that `REPLACE ... RETURNING` panicked either way.
- **Locks** cost over a microsecond a row under one mutex, which 550,000 rows a second would all but fill. One range
  lock for each run of keys would make loads with interleaved AUTO_INCREMENT ids deadlock. So an autocommit load takes
  none. Just before it commits it looks for others' locks on its keys, and if there are any it queues like anyone else.
- **Looking ahead** began after any row that took 2 ms, which on a busy node most statements have: 8% of the CPU. Now it
  begins after a real wait for the store. It also serves INSERT ... SELECT and LOAD DATA: 100 scattered cold rows with
  two unique keys take 0.6-0.75 s of virtual time, at 125 ms a read. Rows that are read early keep their warnings
  until their turn.
- LOAD DATA copied its file a byte at a time, looking for four delimiters at each.

## Checkpoints, and everyone else
On virtual time, so with no CPU: 64 clients commit 1 MB each in a loop, and small commits come at 1,000 a second.

| step, each on top of the last | MB/s | small commits' p50 / p99, ms |
|---|---|---|
| before | 126 | 274 / 855 |
| large commits wait apart; pages are written while the log is archived | 137 | 94 / 151 |
| a load's slope is four times as steep | **165** | 93 / 150 |
| (no slope at all) | 167 | 93 / 148 |
| (the same, with 32 packs uploading, not 16) | 169 | 93 / 148 |

Small commits had queued for room behind the load. Now a load stops half a share short of the limit. We expected
more of the overlap, but that half share and the gentle slope made each checkpoint smaller. What is left is five
trips in a row for about 110 MB: log, archive, manifest, ledger, manifest. With a cache of 64 MiB and no disk the
rate was 85 before and after, as the load pushed the ledger's pages out.

Real processes then showed what virtual time could not: 890 sales queued for the commit mutex, while a load touched
new memory for the memtable under it. Now a large commit brings its memory with it. With 2,000 sales a second and a
load, on an overloaded machine whose page faults are very slow, their median wait fell from 2,284 to 209 ms (one run each).

## Left undone
- A commit is still linked into the memtable under that mutex, at perhaps a third of a microsecond a key. So one
  LOAD DATA of 100 MB stops the database's commits for a tenth of a second or more.
- LOAD DATA is one transaction on one core, and fails beyond 128 MiB.
- These still go through the parser: `_binary '...'`, `ON DUPLICATE KEY UPDATE`, and prepared statements.
- A LOAD DATA into a table with triggers still reads cold keys one at a time.

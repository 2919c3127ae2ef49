# Unboxed tables and operators

Scans decoded each row into boxed values, operators kept `[]any`, and writes and results converted them again. In a profile of the 22 queries of `make plans`, decoding took 26% of the time,
allocation 16% and the iterators 16%. Now a row is `value.Value`s from the page to the wire, and the boxed encoder and decoder are deleted. No stored byte changed: `TestRowsAndKeysNeverChange` has the same digests.

## Method

Figures are seconds of the server's CPU, warm, with `make plans`' generator and queries. Other work kept all 32 cores busy, and one build's runs differed by up to 1.7 times.
So builds took turns, and every run is given. Small changes were judged by their share of a `perf` profile, which was much steadier.

| 1.2 million line items; each step includes those above it | all 22 queries | Q6, a filtered scan | Q21, lookups |
|---|---|---|---|
| before | 9.9, 8.4, 10.9 | 1.04, 1.01, 0.99 | 0.61, 0.66, 0.91 |
| [expressions unboxed](unboxed-expressions.md), with scans still boxing | 8.4, 9.5, 9.8 | 0.46, 0.82, 0.79 | 0.80, 0.91, 1.01 |
| batches of keys, and quicker expressions | 8.0, 8.0, 7.9 | 0.74, 0.53, 0.61 | 0.59, 0.58, 0.56 |
| scans, operators and results unboxed | 3.1, 5.3 | 0.19, 0.28 | 0.36, 0.50 |
| short scans allocate less | 4.6, 4.3 | 0.32, 0.25 | 0.43, 0.35 |
| short decimals inline, unique hash joins, no struct for a key and its row | 4.4, 3.5 | 0.28, 0.19 | 0.47, 0.38 |

With 6 million line items, one run each, the total fell from **46.2 s to 22.7 s**, before the last row's changes. The aim was 2.9 times, and this is 2.0.
The last two rows' gains are within the noise. By the profile, passing a key and its row apart took the calls between the iterator and the filter from 12% of a scan to 8%.

## What was chosen

- **A batch is of stored rows, and not of columns.** Expressions take one row at a time, which keeps the order of warnings and errors. So `value.Batch` would only have added a copy, and it is deleted.
  A leaf or a memtable hands over up to 64 keys in one call (`kv.Batcher`), where each key used to pass five iterators. A scan's state is its iterator and its `expr.Env`. Its `reader` and `value.Decoder` never change, so workers on different spans can share them.
- **A decoder can be resumed.** The first design had one decoder for the filter's columns and another for the rest, which walks the fields twice for each row that passes.
  `Begin` stops at the filter's last column, and `Finish` goes on from there. The filter is handed to the table as a `plan.Sieve`, which also saves two closures for each lookup.
- **A transaction still steps key by key**, so it locks and records only what it has shown. The exception is a scan that only an error can end (`Frozen.ScanAll`). After its first batches, it takes one lock and one entry of the read set for each batch.
  Those steps were 26% of an `UPDATE` of a quarter of a table.
- **Operators hash the bytes of their keys.** `value.Hasher` would have been a second definition of equality beside `expr.Order`, whose keys spills need anyway, so it is deleted too. A key of up to seven bytes lies in its slot of the table.
- **Strings borrow their pages**, and whatever keeps many rows copies them (`Arena.Unpin`). The first version missed documents that a filter had searched, which borrow too.
- **Bounds of ranges stay boxed**, as `sortkey.Codec.Locate` takes a value of any type, once for each scan. Equalities on a prefix of an index, which joins evaluate for each row, do not use it for integers.

## What failed

- **Touching a batch's lines of memory ahead**, to overlap the misses: Q6 took 0.26 and 0.23 s, against 0.25 and 0.22 (`patches/touch-a-batch-ahead.patch`). The guess was that a scan waits for memory. It is bound by its instructions.
- **A table at most half full, with its long keys in one growing slice**, made `COUNT(DISTINCT text)` slower than Go's map on a new server, which pays for each page that it first touches: 225 and 241 ms, against 159 and 187.
  It is now up to three quarters full, and keeps long keys in chunks. In the best of five runs, twice: 115 and 69 ms, against 116 and 100 before that, and 157 and 134 with the map.
- **A loop of its own for unwanted fields**: `field.Find` stayed at 26% of a filtered scan (`patches/skip-unwanted-fields.patch`). Each field's place depends on the length of the one before, which costs about 4 ns.

## What is left

- **Lookups wait for memory.** Each page costs three dependent misses, for the cache's bucket, its entry and the page's header, and then a binary search. Only interleaving several lookups would hide those.
- **Large writes are no longer the executor's.** In `scripts/bench-statements`, the locks, read set and write set take over half of an `UPDATE` or a `DELETE`, and compression and fresh memory about half of a `CREATE INDEX`.
  An `UPDATE` also reads each row a second time, in `Fetch`, which is a fifth of its time.
- **go-mysql-server is still imported** wherever a `sql.Type` or a `sql.Context` is named. That ends only when the binder gives each expression a `value.Type`.

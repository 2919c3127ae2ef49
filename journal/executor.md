# Running plans: operators, spilling and cold reads

**Problem.** go-mysql-server's executor waited for the store once for each row of a join: 55 s for 300 cold rows. It
refused a sort that outgrew memory. And it could turn a failed read into NULL, which an UPDATE then stored.
With [a planner of our own](planner.md), the operators are ours as well.

All figures are from one shared 32-core machine with a load average of 13 to 20, so differences under a fifth mean little.

## Push, through one array

Each operator is a function that calls `yield` for each row, and a row is whatever is in the statement's one array of
columns. A scan decodes straight into that array. Nothing is copied unless an operator must look back, and then
only the columns that something above it reads. Iterators and vectors were not built: the first needs a state machine for
each operator, and the second does nothing for the main job, which reads one row.

| `BenchmarkStatement`, in a transaction | 0.1.0 | now, two runs |
|---|---|---|
| SELECT by primary key | 7.8 µs, 35 allocations | 6.0 and 7.2 µs, 31 |
| SELECT of 10 rows by an index | 69 µs, 257 | 52 and 58 µs, 147 |
| UPDATE by primary key | 9.9 µs, 54 | 10.8 and 12.7 µs, 49 |
| INSERT | 9.7 µs, 50 | 11.2 and 10.3 µs, 45 |
| a scan, for each row | 692 ns | 427 and 421 ns |

`BenchmarkOperator`, in ns for each of 100,000 warm rows, scan included: filter 190, top 10 of a sort 200, 10 groups 460,
hash join 970, lookup join 1,340, a sum over a sliding frame of 1,000 rows 1,510, and a sort by text 1,860.

The price of the shared array is two rules, which the package's comment states. An operator that overwrites its input's columns must put them back.
And rows that are kept between runs are stamped with the outer values that they were made from, compared exactly: `'a'` equals `'A'`, but `HEX` tells them apart.

## Two structures spill, and everything else is built on them

| | in memory | when that is full |
|---|---|---|
| sort | entries with an 8-byte prefix of the key | runs, and a stable merge |
| list of rows: CTEs, window partitions | pages | later pages go to disk |
| GROUP BY | a hash table | its groups stay; the rows of others are sorted, and then streamed |
| DISTINCT | a set of keys | rows with other keys are sorted by key, and then back into their order |
| INTERSECT, EXCEPT | a sort of both sides | the same |
| hash join, IN | a hash table | the table becomes a sorted list; a join sorts its other side too, unless it must keep its order |

Grace hashing was the other choice, and was not built. It would be quicker for a large join, but it needs recursion and a last resort for
a key that is too common, and it loses the order that DISTINCT and a join promise. A sort has no bad input.

An operator spills at an eighth of the working memory, or sooner if it cannot have more at once. Checksums stay in memory, so
a disk cannot pass off an old or misplaced block. A large value is spilled as its reference.

On a node with `--memory 256MiB` and the simulated store, over 6,000,000 rows of 1.42 GB:

| | seconds |
|---|---|
| a cold scan | 12.7 |
| ORDER BY, all rows sent to the client and checked | 33.7, 39.2 |
| GROUP BY, 6,000,000 groups that each keep 192 bytes | 25.7, 28.9 |
| a hash join of the table with itself | 39.9 |
| two COUNT(DISTINCT) | 58.1 |
| a sliding sum over 100,000 rows, and RANK | 23.5 |
| twelve sorts of 1,000,000 rows at once | 4.1 |

The process's resident memory peaked at 265 MiB, a little over its flag. With too small a `--spill-size`, or a file
in place of the directory, the statement failed with 1041 and the next one worked.

**What failed on the way.** Neither showed in tests of small tables.
- A cold scan, and eleven of the twelve sorts, were evicted with 3170. The tree's read-ahead had 128 MiB whatever `--memory` said. It now has an eighth on a small node.
- The join failed with 3170: 110,000 pages of 16 KiB left 20 MB of headers and first keys in memory. Pages now double in size as a list grows.

**Not done.** One value of GROUP_CONCAT or JSON_ARRAYAGG must fit in memory, as must the queue of a sliding MIN or MAX over rising values.
A sliding frame is added up afresh for each row unless its function is COUNT, MIN, MAX or an exact SUM or AVG: subtracting floats would change the answer.
A spilled join that must keep its order reads a page or two for each row.

## Prefetch only after a wait

Batching every lookup would tax the warm case, which is the usual one. So rows pass straight through until one of them
has waited for the store. Then 512 are batched, or 32 under a LIMIT, and later up to 4,096, until a batch waits for nothing.
The old read-ahead guessed that from a read's duration; this counts the transaction's stalls. Prefetching reads the snapshot
directly, so it locks nothing and adds nothing to the read set.

| a join to 300 scattered cold rows of those 6,000,000, at 50-200 ms a request | |
|---|---|
| a row at a time | 36.5 to 37.4 s |
| batched, just after a start with an empty disk | 0.46 to 0.59 s |
| batched, later | 0.29 to 0.49 s, 275 requests |

The first line was a surprise, and not a baseline. The optimiser did not batch a key that is computed, for fear that evaluating it early would warn or fail.
A prefetcher now does neither. In both batched lines the heat map had loaded the tree's interior pages, or was loading them. Without one, on a fixed 125 ms, such a join takes 7 trips
by the primary key and 9 by another index, planning included.

## Ranges

A range becomes a set of encoded values for each part of an index. Their cross product is spelled out up to 4,096 spans, and the
remaining parts are checked on each key. A TIMESTAMP's bound in the hour that the clocks showed twice becomes two intervals of instants, so such an
index is exact in every zone, and its order is that of instants. For an OR across indexes, a row's keys are worked out and looked for in the earlier
paths. That costs a little CPU, where a set of the rows seen would cost memory without bound.

## A failed read is latched

Checking each caller cannot work while some belong to a library, or are a user's own `CONTINUE HANDLER`. So a transaction tells its session of the first read that fails,
and so do the decoders of rows and of the catalog. The statement then ends with that error, and a procedure can neither go on nor commit.

Carrying the latch in the context would have reached more reads, and was rejected for that: it would also fail a statement for a read that our own code rightly
retries or does without, such as an estimate's.

`TestEachReadFailsInTurn` makes each read of 33 statements fail in turn, by an outage and by a flipped bit, and checks the reply and what another node then finds.
With the latch taken out it failed for both procedures that have handlers, and for the library's ADD FOREIGN KEY. It also showed that an index
build does not obey `varve_store_timeout`: it waits for an outage to end, which was left as it is.

# The optimiser

## The problem
On 200,000 warm rows, 37 of 81 application queries were over ten times slower than on MariaDB, and so were 14 of TPC-H's 22.
A join to 300 cold rows took 55 s. [The new planner](planner.md) has a binder whose tree is right and slow. This is how that
tree is made quick. A miss costs 125 ms, a scan conflicts with every writer, plans are shared between values, and there is no `ANALYZE`.

## One search, and not rules that move conditions
| way | |
|---|---|
| Rules push conditions down, and then each table picks an index. | Not built. A rule cannot push `d.a = u.id` into a grouped derived table, since that pays only for some join orders. Nor can it know whether to drop a sort. |
| A memo, as in Cascades. | Not built. It needs immutable nodes and a rule for each operator's every form, and we guessed at three times the code. |
| **A function from (node, conditions, order, limit) to a cost and a way to build.** | Chosen. Pushdown, lookups into derived tables, order from an index and early end are then one mechanism. |

Asking changes nothing, so a node can be asked several ways. That is exponential in the depth of nesting, so the search counts its
effort, and past a bound takes joins as they are written. Its abilities have names in the table of passes, and each can be turned off.

Join orders are left-deep, by dynamic programming in a beam that is whole up to ten tables and narrows after that. Outer, semi- and
anti-joins and costly subqueries are units of the same order, with needs. EXPLAIN of a chain of 6, 10, 15 and 61 tables takes
0.3, 1.4, 2.1 and 6.6 ms, of which parsing, binding and compiling are 0.1, 0.3, 0.3 and 1.6.

## Cost
The unit is a warm row. A trip is 250,000 of them, shared by 64 batched keys or 256 pages read ahead, and taken at a rate that grows
with the index: 1 in 1,000 up to 64 GiB, and nearly always at a terabyte. To charge every page its trip would, on paper, scan any
table to fetch more than 1 row in 400, though most tables are warm. Reading a whole table costs 5,000 more however small it is, and a million
if it locks. The constants are estimates, and were not fitted. Only tables that fit in the cache have been measured.

A plan remembers the numbers that it was chosen for, and is made again when one has changed eightfold. That is checked on each
execution, from memory alone, and takes 5-10 µs for each range. A plan that had no rival, such as a point read or one lookup
in the only index that applies, has no check. So `user_id = ?` stays on its index even for a user who owns the whole table.

## What it gives
`make plans`, against MariaDB 10.11 on a machine that was busy with other work.

| | |
|---|---|
| 275 statements written before the first run: within three times MariaDB's rows examined (plus 10) | 270 at once |
| 116 odder ones, written afterwards to find holes | 104 at once |
| both, now | 385 of 391; one grows with the table where MariaDB's plan does not |
| TPC-H's 22, on 300,000 line items | the same answers; geometric mean at first 1.61 times MariaDB's time, and now 1.28 and 1.46 in two runs; the worst of the first was Q17, at 4.3 |
| 300 scattered cold rows, on a store of 50-200 ms, with planning | 0.7-0.9 s by primary key, 1.2 s through another index |

## Wrong guesses
- **That a subquery in a join's condition could be left out of the cost.** Q17 hashed all of `lineitem`, and took 48 times MariaDB's time.
- **That an equality on a column with no index keeps a tenth.** For a flag it is nearer half, and Q21 began from the wrong table: 8.9 times.
  Types that flags are given now count for 0.4. Samples of rows would be the real cure.
- **That the condition of an OR could always be checked again.** With 3,000 rows in `(a, b) IN (...)` that is quadratic: 490 ms. An OR
  whose ranges say all that it does is now dropped, and a long one is costed by its length: 50 ms.
- **That a filtered scan in order is as good as a range in order.** It is only if the wanted rows are spread evenly, and a queue's are not.
- **That a bare column is the only way to an index.** Rails writes `= BINARY ?` and Django `LIKE BINARY`, which compare in another collation.

## Skip scans

`SELECT tenant_id, MIN(day) FROM events WHERE day > ? GROUP BY tenant_id` grew with the table where MariaDB's plan did not, and had been
left out of the test. It needs a range on a part after one that is free. With it back, 386 of 391 are within three times, and none grows.

- **Seek whenever a key fails the range's filter**, inside the ordinary walk. It needs no plan, but the optimiser would not know its cost.
- **A count of free parts in the range.** Chosen. To whatever does not know of it, such a range is the whole index with a filter, which is slow but
  right. The walk finds each group with one seek and reads the range under it, so leaping to a `MIN` needed no new code there.

The wrong guess was that a new route could only help. Under a `LIMIT` the optimiser prefers any range to a bet on filtering a whole index, so it
took a skip scan over 8,000 groups for one row, and two other statements began to grow. A skip scan now wins only by its cost.

## Known to be missing
- A skip scan leaves free only an index's first one or two parts, and none after an equality. It is never used by a read that locks.
- A sort cannot use an index for just its first keys. MariaDB's cannot either.
- A correlated scalar subquery that no index serves is run for each row. `IN` and `EXISTS` are hashed.
- A bound is evaluated before any row is read, so one that fails does so even if an earlier condition on the rows is never true.
- A leaping scan's trips are serial, so it is chosen only for large groups.

# Writes and triggers

Writes were taken from go-mysql-server in two steps. Release 0.1.0 took over each row, and 0.2.0
[the rest](#the-second-step-our-own-from-syntax-to-keys). The first step's code is gone, but its order of events remains.

## The problem

About 1,000 hand-written statements were run on Varve and on MariaDB 10.11, comparing every table after each. Most
differences were in go-mysql-server's iterators for `INSERT`, `UPDATE` and `DELETE`, and in the way it adds triggers to a plan:

| Statement | What happened |
|---|---|
| `TRUNCATE` a view | emptied the table beneath |
| `UPDATE ... WHERE id IN (SELECT ...)` | fired no triggers; without a primary key, changed only one of two equal rows |
| `DELETE k FROM a LEFT JOIN k` | deleted a row of NULLs that nothing had matched |
| `DELETE` from a join | counted the rows of the join |
| `FOLLOWS` after `PRECEDES` | ran triggers in the wrong order |
| `IGNORE` | stored 0 for `'7x'`, left generated columns stale, and undid what a `BEFORE` trigger had written |
| `''` or `'1x' + 0` into a number, in strict mode | was stored |
| An `ENUM` into a `VARBINARY` | stored its number |

## Options

- **Refuse each.** Upserts and `REPLACE` with triggers already were. But a subquery becomes a join only if the planner
  likes, so the refusal would come and go with the size of a table.
- **Go on wrapping the iterators.** There were stand-in nodes, types that compare exactly, and a context value to count what
  `REPLACE` displaced. None could put a trigger between the finding of a duplicate and its update.
- **Take over each row** (chosen). go-mysql-server still plans, finds rows and follows foreign keys. `storage.Write` does the
  rest in MySQL's order, and triggers run in [the interpreter of procedures](procedures.md).

The first plan was to keep go-mysql-server's path for point statements, for fear of slowing them. One path is less code, and
turned out cheaper, as the corrections are now made once for a plan and not once for each run:

| `go test -bench` in `sql/storage` | Allocations before | After |
|---|---|---|
| a point `UPDATE` | 126 | 92 |
| a point `INSERT` | 121 | 94 |
| an `INSERT` of 5,000 rows | 277,000 to 288,000 | 124,000 |

The machine was far too busy for the times to mean much (an `UPDATE`: 28 and 80 µs before, 24 twice after).

The cost is that a trigger's statements are planned for each row. On that machine a load of 50,000 rows through two triggers
took about 8 s. It was not timed before.

## What went wrong on the way

- Checks were first compiled from the table's description, which knows only go-mysql-server's own functions. The plan's are used where it has them.
- Reading all rows first is not enough when a subquery in `SET` reads the same table: the new rows must be worked out first too.
- `NEW.price = 1.499` was true of 1.50, as a constant of a column's type rounds what it is compared with.
- About 70 of go-mysql-server's tests expect its own counts and insert ids. They are now listed as failures.

## What the planner drops

The same comparison found clauses that are parsed and forgotten. `DELETE ... PARTITION (p)` emptied the whole table, and
`CONVERT TO CHARACTER SET` converted nothing. So were most flags of `sql_mode`. Each is now honoured or refused, except where a
refusal would stop a dump from loading: `PARTITION BY` is ignored, an `INVISIBLE` column draws a warning, and `DOUBLE(5,2)`
had to be implemented.

Afterwards 1,620 random joins, subqueries and upserts, half with triggers, left no table different. They found a miscount
in `REPLACE`, and an internal error for the `MIN` of a key inside an `UPDATE`.

## The second step: our own, from syntax to keys

With a planner of our own, the library no longer finds rows or follows foreign keys. `bind` makes one node, `plan.Write`;
package `write` does the events in MySQL's order; `storage` keeps keys, checks and foreign keys.

**How a write gets its row.** The library named a row by its values, so in a table with no primary key we had to search for
one like it, and could not tell a real row of NULLs from one that an outer join had made up. Now a scan yields the row's key,
and the write reads the row again by that key. The other way, not tried, was for the scan to carry whole rows. The write has to
read again anyhow, since a cascade or a trigger may have come between, and with keys a sort or a join carries little.

**One queue, for two needs.** A statement that could read its own changes must read everything first. A statement on cold
pages should look ahead, and fetch them together. These were three mechanisms: a buffer of input rows, a list of postponed
updates, and an iterator that looked ahead. Now a row is prepared and then applied, with one queue between. That also removed
the refusal of an update of several tables with a subquery of one of them. Looking ahead depends on the cache, so it must change
nothing that a client sees, or a replay would fail for no reason: a row's warnings wait for its turn, an earlier row's error
comes first, and nothing is read ahead if a trigger or a variable could tell.

| 100 scattered cold rows, at 125 ms a read | virtual time, one run |
|---|---|
| inserted, with two unique keys, in five ways | 0.63-0.75 s |
| inserted as children, each with another parent | 0.5 s |
| moved to other parents | 0.63 s |
| deleted, each with a search for children | 0.75 s |

The rows that a cascade reaches are read ahead for one parent at a time, and their own children are not.

**Consecutive ids.** Drivers compute the ids of an INSERT's rows from the first. We drew one for each row, so with GORM 39 of
4,000 licences were attached to another customer's photo. A lock on the counter for the whole statement would make every
insert wait for another's cold page. Instead the first row that needs a number reserves one for every row, as InnoDB does. We
considered giving unused numbers back, and chose InnoDB's gaps, so that ids can be compared with MariaDB's. A replay gets the same
block only if it asks for the same count: otherwise it could use numbers that were never reserved.

**Foreign keys** are checked after the row is written, under a savepoint. So a row can be its own parent, and an upsert meets its
duplicate before its missing parent, each of which had needed a special case. The searches take no locks, as before.

| `go test -bench`, one run each on a busy machine | 0.1.0's path | now |
|---|---|---|
| a prepared sale: allocations; CPU in µs, driver included | 374; 1,204 | 345; 1,097 |
| a sale as text | 380; 1,075 | 354; 1,106 |
| a point `UPDATE`: allocations; µs | 54; 12.4 | 49; 10.9 |
| a point `INSERT` | 50; 10.0 | 45; 9.4 |
| an `INSERT` of 5,000 rows: allocations; µs a row | 122,000; 5.1 | 87,000; 4.6 |

The times vary by more than these differences. A sale allocates 4-5% more bytes than it did.

**What MariaDB corrected.** `TestSameWrites` sends both servers random writes to tables with foreign keys, triggers and checks,
and compares every reply and table. We had guessed wrongly that:

- a number is drawn before `NOT NULL` is checked;
- after `SET n = NULL` with `IGNORE`, a later assignment sees NULL. It sees 0, unless there is a `BEFORE` trigger;
- a statement that draws no number reports the id of the last row that it changed. It is that of its last row.

After those, 1,200 seeds of 150 statements differed in 3. In two, InnoDB had skipped a number after a `REPLACE` that failed. In one,
MariaDB counted an unchanged row of an upsert. The test avoids two known differences: MariaDB does not ignore a check in an
`INSERT IGNORE` of one row, and does not count ignored rows against the `LIMIT` of a `DELETE`.

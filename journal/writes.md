# Writes and triggers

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

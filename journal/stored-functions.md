# Stored functions, and an interpreter fast enough to call for each row

One function in a schema stopped a whole move from MySQL. Procedures and triggers already had [an interpreter](procedures.md), so the
work was elsewhere: a `SELECT` could now write, the optimiser met a call that it could not see into, and the interpreter was ten times too slow.

## A query that writes

The client's node decides from syntax alone whether a statement may use a replica, may run after a lost transaction, and is safe to retry
when its link is lost. It has no catalog, and `SELECT * FROM v` can hide a write.

| option | why not, or what it costs |
|---|---|
| Allow only functions that read | Counters such as `nextval()` are a common use. |
| Take every `SELECT` for a possible write | Each failover would give plain reads 50002 in place of 50001. |
| Give every node a copy of the catalog | It can be stale just when it matters. |
| The owner sends a frame "I am about to write" | It must wait for the answer, as the frame may be lost with the link. Replicas, lost transactions and read-only modes would each need a fix too. |
| **The owner refuses, and the client's node sends the statement again as a write** | One more round trip between nodes, and one more search of the plan cache, beside a commit of 100 ms. |

We took the last. `Statement.AsWrite` gives the copy the traits of an `INSERT`, and one bit of its encoding carries that. So everything that
already asks for traits is right with no change. A plain query pays one test of a boolean in its plan. A node of 0.2.0 does not know to send
it again, and its client gets the refusal, which is safe.

"May write" is read from the bodies of the function and of every routine and view that it names, when the statement is planned. To wait for the
first write would be more exact, but by then rows may have been sent. MySQL too decides before it runs.

Reading for the other ways in which a write could be denied found one that was there before. A cursor that cannot spill says that nothing has
changed, after `INSERT ... RETURNING` has committed.

## What the optimiser may do with a call

MySQL believes `DETERMINISTIC`. People write it to get past error 1418, and leave it off functions that deserve it. To treat every
undeclared call like `RAND()` would be sound, but a view that selects one would be computed whole for a lookup of one row.

So the same reading of the bodies says whether a function has effects, and whether it reads anything. With no effects, in a statement that changes
nothing, a call is an ordinary expression. `WHERE customer_id = held_by(3)` then uses the index, where MySQL scans the table.
Whether the statement changes something may be found only at a later call, as in `SELECT seen(), counted()`. It is then bound again.

## The interpreter

Each `SET` and condition ran as a statement: it searched the plan cache, found its variables by name, and often began a transaction.

We did not compile routines to bytecode, which would have replaced the retry of a procedure's transactions too. Scopes and variables now keep their
addresses when a block runs again. That is enough for an expression to be bound once, to a plan and to pointers. The `Formula` that results is good
while the settings, the types of user variables and any pinned values hold. One that calls a function also needs the transaction to be the same.

CPU milliseconds of the server, the median of three alternate runs on four cores of a busy machine. Release 0.2.0 ran once, beside other work.
`BenchmarkRoutines` has the routines. The load varied, and one case's runs differ by up to a factor of two.

| | 0.2.0 | now | MariaDB | MySQL 8.4 |
|---|---|---|---|---|
| a million turns of arithmetic | 11,150 | 1,140 | 1,980 | 2,660 |
| of string functions | 14,690 | 1,370 | 2,020 | 1,950 |
| of a user variable | 26,340 | 1,130 | 930 | 1,340 |
| of a call of a function | | 1,210 | 2,870 | 3,070 |
| a cursor over a million rows | 7,910 | 810 | 680 | 1,370 |
| 100,000 inserts in a transaction | 1,900 | **960** | 440 | 1,240 |
| a function of one expression, on a million rows | | 1,220 | 1,290 | 2,140 |
| one with a block and branches | | 1,960 | 1,890 | 2,270 |
| one with a lookup, on 200,000 rows | | 1,110 | 1,180 | 1,150 |

The column for 0.2.0 also has a slower clock, so it overstates what this change gains. The steps by themselves, in process:

| change | gain |
|---|---|
| formulas that read or set user variables | 6.2 to 1.1 µs a turn |
| formulas that call a function with no effects | 6.3 to 1.0 µs a turn |
| a `CALL`'s placeholders are passed unplanned | a sale takes 57-63 µs in place of 57-69, and 235 allocations in place of 251 |
| a short list of variables in place of a map | none that could be measured (55-73 µs), so it was not kept |

**Two misses are not the interpreter's.** Of the loop of inserts, 73% is under the procedure and 61% under the `INSERT` itself; most of the rest is
garbage collection. And we guessed that the interpreter was why a sale as a `CALL` is no cheaper than MariaDB's: 432 µs against 241, in one run at
1,500 a second. In that node's profile the `CALL` is 50%, of which its statements are 25% and its commit 13%. A free interpreter would gain an eighth.

## What went wrong

- The tables that a function may not write (1442) were first put in the calling statement's own context, so `INSERT INTO t VALUES (nextval())`
  refused its own target. Every scenario had called writers from queries. The test of moving in found it.
- An `UPDATE` would have written back a row that its function had deleted through a cascade. Triggers had the cure already: read the row again.
- A MySQL replica stopped at the first function that declared nothing, with 1418. The feed now adds `READS SQL DATA`, which MySQL does not enforce.
  The alternative was a setting on every replica, which people would learn of from a stopped one.
- `SELECT counted(), @calls FROM t` read the variable once. Playing MariaDB's tests of routines to MySQL and Varve side by side found that.
- Limits on depth were for one statement. Sixty nested functions of 9,000 levels each took a stack that nobody paid for.
- A view may not take named locks, since an administrator may read it. At first its function could, and could set the reader's variables too.

One difference was left. In strict mode MySQL fails `SELECT 1 / 0 INTO x`, in procedures too, where Varve warns. To follow it would fail
procedures that 0.2.0 has stored and runs.

## An independent check

About 430 lines of SQL on functions and [searches](search-indexes.md) were played to MySQL 8.4 and to three nodes. The best probe was a function that counts
its own calls, put wherever an expression may stand. Three bugs came out, of which two were older than functions.

| bug | cause | cure |
|---|---|---|
| `nextval() IN (SELECT ...)` took a number for each row of the subquery, and chose wrong rows. So did `ANY`, `ALL` and `@n := ...`. | The comparison runs inside the subquery. | A volatile left side becomes a subquery of one row, around the other. Rows were compared so already. `CASE`'s placeholder would have needed the optimiser to follow it into subqueries. |
| Only `SUPER` could read a view with a function `AS OF` a time. | That needs `EXECUTE` as of then, and such grants had no [date](dated-grants.md). The tests ran as root. | Date them. To ask only for today's grant would show, through a definer, rows from before it. |
| `FOUND_ROWS()` was 1 after `SELECT SQL_CALC_FOUND_ROWS ... INTO`. | `INTO` set the count by itself. | Use the plan's. |

Some counts still differ. MySQL calls a function twice in `NULLIF` and for an alias in `HAVING`, and not at all in an unused column of a derived table or of `EXISTS`.
Varve calls it once for each row. And where a function's handler catches a failed `INSERT`, MySQL keeps that statement's earlier rows, which Varve undoes.

Then 13 clients ran for 30 s, through eight moves, a pause of 7 s and a `kill -9` of the owner, with a replica, while a `FULLTEXT` index was dropped and built.
Of 10,115 calls of a writer in eleven forms, none was lost, applied twice, or applied after "safe to retry". Searches always agreed with scans, and
301 races to insert a word only if a search missed it left one row each.

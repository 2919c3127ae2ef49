# Fuzzing the planner

**The problem.** Under go-mysql-server's planner about one random statement in 500 had a wrong answer, and our own
generator had missed that: it knew two tables and one level of subquery. The [new planner](planner.md) needed a test that
could have found those faults, and proof that it could. [testing.md](../docs/testing.md#the-planners-fuzzer) says what was built.

## What was found

| fault | found by |
|---|---|
| A string sent as a parameter was bytes, so `UPPER(?)` changed nothing. | prepared against text |
| `UUID_TO_BIN('a')` and the vector functions failed with 1105, as if the fault were ours. | the table of functions |
| `FIRST_VALUE(e)` and `(SELECT e)` of an ENUM sorted by number, not by text. | MariaDB, with SQLite agreeing |
| `id/3 IN (SELECT id/3 ...)` was false, as only the inner side was rounded. | a case written by hand, against MariaDB |
| A generated column stood for its expression, though `INSERT IGNORE` had cut its value down. | reading the optimiser |
| A left join on a unique TIMESTAMP was dropped, though two keys read alike when clocks are set back. | reading the optimiser |
| A TIME in JSON lacked its six places. | a case kept from release 0.1.0 |

Comparing optimised with unoptimised plans found no wrong rows at all. Both faults of the optimiser lay in data that the
generator does not make. So a run without failures says little by itself, and each pass has a planted bug.

## A million statements

After those fixes, seeds 20,000 to 21,679 took 19 minutes on 12 cores of a busy machine. They made 1,005,961 statements, of 335,540 shapes.
207,827 wrote, 530,180 returned rows, and 5,787 failed in the unoptimised plan, mostly on a duplicate key. None was refused as unsupported.

| against the unoptimised plan | same | only one raised a value's error | wrong |
|---|---|---|---|
| optimised, and spilling | 1,005,609 | 352 | 0 |
| prepared | 1,005,611 | 350 | 0 |
| with passes skipped | 1,005,688 | 273 | 0 |

| against MariaDB | |
|---|---|
| the same | 922,295 |
| the same once its optimisations were off | 189 |
| not asked, as it lacks LATERAL and the like, or any function was drawn | 69,078 |
| it refused, crashed or hung | 10,138 |
| SQLite agreed with us | 4,129 |
| one of its known faults, or an overflow in one plan | 33 |
| shrunk, and judged by a person | 93 |

So the test itself failed, 93 times. 63 were UPDATEs of two columns with a subquery on their own table, which MySQL refuses and in which MariaDB
stops assigning from left to right. They were told by their shape, after the first few had been read. The other 30 were each worked out by hand, and in none were we found wrong.
Seven of those turn on whether an ENUM is still one after MIN, MAX or IN: we follow MySQL's manual, but had no MySQL to ask.
A fault of the shrinker, since fixed, ended 6 more seeds at a disagreement with MariaDB that was thus never judged.

Afterwards `knownFaults` grew by the commonest of these, SQLite's translation was mended, and queries shaped after an index were added.
That version has run only the 72,000 statements of `make fuzz`.

## The options

**The second vote.** MariaDB 10.11 is wrong on about one statement in 200: on rows compared above an outer join, on ALL and NOT IN over
aggregates, windows and EXCEPT ALL, on ROLLUP, and on joined updates.

| what decides a disagreement | left for a person to judge |
|---|---|
| MariaDB again, with its optimisations off | nearly all: it settled 5 of 271 |
| SQLite too, with a few words replaced | about 1 in 1,000 statements |
| SQLite, with ANY, ALL, ROLLUP, EXCEPT ALL and joined writes spelled out by their definitions | 5 in 90,000 |

SQLite's own optimisations are off, since it shares MariaDB's fault with `(a, b) NOT IN` above an outer join.

**Reaching the plans of large tables.** The unoptimised plan is nested loops, so most tables must be tiny, and on those the
optimiser never chooses some plans. A loose index scan pays from about 4,000 rows, and a bug planted there survived over three minutes of search.
Larger tables would have cost most of the throughput. Instead, skipping the pass `statistics` makes the numbers up. That alone was not enough
(60,000 statements missed the bug); with one query in twelve shaped after an index, it is caught in ten seconds.

Two other first choices of a bug were too slow for CI, and were replaced by blunter ones: a copy of a ROLLUP key that is blanked with it,
and a leading semi-join that keeps its duplicates. Each was caught within about a minute by an earlier generator, and not in three by this one.
So faults as narrow as those need a long run.

**Shrinking.** Each node of a statement's tree lists its simpler forms, and rows and indexes go by delta debugging. A form that
is no longer valid SQL fails differently, and is rejected, so the shrinker needs to know nothing of scopes.

## Wrong guesses

- That the optimiser's rules would be where the faults were. Five of the seven were in types and in the protocol.
- That MariaDB without its optimisations would be a reference. Its faults are mostly in rewrites that have no switch.
- That random conditions would leave rows. Three queries in five returned none, so most of those are now passed over.
- That `max_statement_time` bounds MariaDB. Some statements crash it, and two made it write temporary tables of 51 and 70 GB, until the
  machine ran out of memory. It is now restarted when it does not answer, and those tables are bounded.

## A second look

Four of the excuses had been added after that run, and nobody had checked them. Somebody else went through them all, and widened the
generator to `YEAR`, `BIT`, JSON, `ENUM`s in keys and in arithmetic, triggers, and foreign keys with two generations of children.

| excuse | verdict |
|---|---|
| MariaDB takes the `MIN` of an `ENUM` for a number once it has stored it | **It hid a wrong answer.** MySQL's source makes the same temporary column. Fixed, and removed. |
| MariaDB assigns all at once in an `UPDATE` that reads its own table | True, but MySQL refuses the statement, so there is no reference. Such a statement is no longer put to MariaDB. |
| `IN` over windows; `DISTINCT` with `OFFSET`; an `ENUM` `IN` a subquery of numbers | Right in each case that was read. |

The patterns were also too willing: the first of these excused an `UPDATE` that merely had a `MAX` in it. A pattern now excuses nothing if
SQLite sides with MariaDB, unless SQLite shares the fault or lacks the type. That brings more cases to a person, as SQLite compares text
with numbers otherwise than MySQL does.

Triggers, foreign keys, `BIT` and JSON found nothing wrong in Varve. `YEAR` found six places in which 99 was wrongly read as 1999, or wrongly not.

Then seeds 100,000 to 101,679 took 30 minutes on 8 cores of a busy machine, and made 1,006,557 statements. No plan differed from the unoptimised
one, but for at most 319 statements in which only one of the two raised a value's error.

| against MariaDB | |
|---|---|
| the same | 831,122 |
| the same once its optimisations were off | 120 |
| not asked; 102,345 of them compare or sort JSON, which it holds as text | 166,287 |
| it refused, crashed or hung | 6,612 |
| SQLite agreed with us | 2,356 |
| an overflow in one plan | 3 |
| a known fault: 16 of a stale generated column, of which half were read, and 22 others, all read | 38 |
| shrunk, and judged by a person | 19 |

So the test itself failed 19 times. **Two were ours**, and are fixed: a `YEAR` between a column and a constant, and a `YEAR` from a window
function in a derived table, in which we follow MariaDB for want of knowing what MySQL does. The million was not run again after that, but 59,891 more
statements were, and their one failure was that stale generated column of MariaDB's in another shape.
In one, `HAVING MIN(e) = 2`, MySQL's answer depends on its plan. In one the generator had put a sort of JSON to MariaDB. The other 15 were MariaDB's faults:

| | |
|---|---|
| `IN` over a window function | 4 |
| `IN` over an empty `EXCEPT` or `INTERSECT`; a scalar subquery that is an ordered `UNION` | 2; 2 |
| a row comparison, or `FIELD`, above an outer join; a correlated `ON` | 3; 1 |
| `MIN` of an `ENUM` from an index; `HAVING` on a view's padded text; an outer aggregate of no rows | 1 each |

One statement in ten now has JSON that only the other plans check, so a mistake that the binder makes in comparing documents would still be missed here.

## Two excuses that prove themselves

The wider generator brought two more excuses, which somebody else then checked. Both faults are real, and two rows reproduce each: MariaDB does not read
99 as 1999 in `y IN (99, 18446744073709551615)`, and leaves a stored column stale when a trigger of a joined `UPDATE` changes what it reads.
But the patterns asked only what a case looked like. Any answer of ours to such a list was excused, and any to such an `UPDATE` unless SQLite sided with MariaDB.

Each fault can be avoided without changing the right answer: drop the numbers that no year can equal, or make the column virtual. So MariaDB is now asked again in
those words, and the case is excused only if it then gives exactly our answer. The four older excuses are still patterns.

## The judge passed only the statements that it had seen

The passes to skip were drawn with the same dice as the statements, so adding `index-ranking` changed the statements of every seed, and some then failed. We first blamed two spatial functions, wrongly,
and then left the pass out of the draw so that the old statements came back. A review called that what it was, a loosened test. With the pass back, 14 of 120 seeds failed.

The patterns in `knownFaults` were no better. Of 13 cases that were excused as "a correlated subquery beside an aggregate of no rows", at least three had another cause.

Now each shape has its own dice, so a change disturbs few statements, and no pattern excuses anything. MySQL must give our very answer to the same statement in other words, or warn that it has not sorted,
or be outvoted. Failing that, `faults` must name the one statement and our answer to it. Each fault is a fixed case, with a query that shows MySQL contradicting itself.
An error that only one side has must come from a part of the statement that fails on both.

| the stricter judge found | verdict |
|---|---|
| A `YEAR` or an `ENUM` that has been rolled up is a plain number or text | [Ours](bugs/rolled-up-keys-and-four-small-answers.md) |
| `ORDER BY id` prefers a selected `b.id AS x` to the column that a natural join has merged | Ours |
| An `INTERSECT` that finds a NULL in a `NOT NULL` column, `EXISTS` with `DISTINCT` and `OFFSET`, and the others in `faults` | MySQL's |
| A refusal (1235) of `NULLIF` of an `ENUM` as a number, which only one plan reached | No wrong answer |

The plain comparison, `TestSameAnswers`, had blamed MySQL without evidence. 13 of seeds 13 to 112 failed, for four reasons: `IN` lists of mixed signs, `NOT BETWEEN` with a NULL, a key that rounds a fraction of a second, and
`INSERT()` counting bytes. In each, MySQL gives our answer once the operator is spelled out. That is now asked, and those seeds always run.

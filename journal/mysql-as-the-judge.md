# MySQL 8.4 as the judge

**The problem.** Until release 0.2.0 no answer had been compared with MySQL. MariaDB 10.11 was the control, and wherever the two were
believed to differ, the manual, the source or memory decided. Those are just the places where nothing checked us. Then MySQL 8.4.2 turned out to be on conda-forge.

## What was run

One type, `sqltest.Control`, starts either server. MySQL needs 2.5 s to make a data directory, so the corpus lends its servers from file to file.

| source | cases | differed at first | now | of which |
|---|---|---|---|---|
| the sweep of functions, with no excuses | 35,816 calls | 702 | 647 | about half differ only in type or in `-0`; 56 are refused by MySQL alone; the rest are its bugs, or values that are no date |
| the corpus | 30,670 statements | 43 | 43 | 28 are left open by SQL, 14 are MySQL's bugs, and MariaDB judges 1. None was ours. |
| the fuzzer | 72,000 statements | 313 | 303 | MySQL contradicted itself in 252, MariaDB and SQLite outvoted it in 39, and 22 had one of its known faults |
| descriptions of a schema | 5,446 fields | 131 | 131 | times, sizes, definers, lengths and flags |
| our own scenarios, replayed to MySQL | over 2,000 statements | about 200 | not rerun | mostly what only one of the two refuses |
| written by hand, in the dialect that MariaDB lacks | about 300 statements | about 30 | not rerun | most of the fixes below |

The labels in the last column are model-labelled. The fuzzer's 313 are from the first run with the present rules for voting.

**The generators found almost nothing of ours.** They had been run against MariaDB for so long that the shared dialect was clean. Nearly every real bug came from
replaying our own scenarios, whose outcomes had been written from memory, or from writing by hand what MariaDB cannot run.

## What was wrong

| | Varve gave | MySQL gives |
|---|---|---|
| `COALESCE(f, 0)` of a `FLOAT`, and `IF`, `UNION` and `LAG` | 1.100000023841858 | 1.1 |
| `INSTR('résumé', 'e')` | 2 | 0: it compares as many bytes as it seeks |
| `JSON_SEARCH` in text | ignored case | does not |
| `WHERE j->'$.name'` | false for a string | true for all but the number 0, even for `false` |
| `JSON_ARRAY(1 / 3)` | 0.3333 | 0.333333333 |
| `REGEXP_REPLACE('abc', '.*', 'X')` | `X` | `XX` |
| a `TIME` plus a day | a `TIME` | a time of today, plus a day |
| `DATE('0000-00-00')` under `NO_ZERO_DATE` | the zero date | NULL |
| a row that only a trigger changes | a new `ON UPDATE` time | the old one |
| `UPDATE IGNORE ... SET n = NULL, s = n` | NULL in `s` | 0 |
| `UUID()` | version 4 | version 1 |
| `PRIMARY KEY (shop, n)` with `n AUTO_INCREMENT` | one counter | 1075 |
| a strict write of `LN(0)` | NULL | [3020](bugs/a-strict-write-of-a-bad-logarithm-stored-null.md) |
| a new index on a virtual column that does not fit | the nearest value | 1264 |
| a table's `'a' = 'a '` after `SET NAMES latin1` | 0 | 1 |

`MAX` of JSON numbers and a lenient NULL in an `ENUM`, which had been in doubt, were right. The tests are in `wire/testdata/judged.txt`. That file was replayed to MySQL too.

## Decisions

**MariaDB's agreement excuses nothing by itself.** Varve was tuned to it, so that would hide exactly the differences that were sought. The fuzzer first looks for a
contradiction: it spells `IN`, `BETWEEN`, `NULLIF` and rows out as SQL defines them, and asks MySQL again. That settled 204 cases with no shrinking, and cannot hide a wrong answer.
After that it takes both MariaDB and SQLite to outvote MySQL. In the corpus MariaDB judges the 708 statements that MySQL refuses.

**Copy a rule, but not a contradiction.** `INSTR` and a document as a condition are odd, but MySQL is consistent about them, and applications see them. It is not consistent in
`y = 99` and `y IN (99, 98)`, or in comparing `'9:00'` with a `TIME` column and with `CAST(column AS TIME)`. There Varve keeps one meaning, and [the manual](../docs/mysql-differences.md) says so.

**Bytes that are no text.** Six fixes in a row had built a second kind of string, to sort `CONCAT(ascii_column, x'FF')` "as MySQL does". MySQL gives 3854.

- *Refuse when the expression is bound.* Then a view that has one could not be described, and a dump of its database would fail.
- *Refuse in a new table's definition.* Built, and taken out: a dump of an older table would not load.
- *Let bytes yield like any literal, and fail in the one conversion.* Chosen. It is what MySQL does, and about 350 lines shorter. In a table's expression the failure is a bad value, so old rows can be read and deleted.
  It also stopped `REPLACE(name, CHAR(169), '')` from cutting a character in half. `=` with such a literal still finds nothing, as it does in MySQL when an index is used.

**A unique index on a time with an offset.** Its column used to read in UTC for everybody. Refusing such rows everywhere would break sessions in UTC, which were right.
So the column follows the session, and only a write from another zone is refused. The cost is that other zones can no longer search by that index.

**A table's literals** name their character set only if that could change the value. Storing the connection's collation would have needed a new format, and dumps would have lost it.

**`UUID()`** has a rising time, which a replay draws again as it does an id, and 61 random bits in place of an address. So values are still hard to guess.

## Wrong guesses

- That `DEFAULT_GENERATED` could be hidden from mydumper by its query's text. By then the constants are placeholders, so backups lost columns until `make clients` was run. A scenario now checks it.
- That MySQL would be a cleaner control than MariaDB. It differs from the right answer in about one random statement in 230, and one of our scenarios crashes it.

## A forgiveness that went too far

A write that joins was made to forgive a bad value in any row that a condition rejected, since the plan may test a row that the join would never select. A later review showed the cost:
under `LEFT JOIN ... ON` or `NOT EXISTS`, the rejection is what gets a row deleted, so a division by zero deleted it in silence, where MySQL fails. Forgiveness now needs a plan of only inner joins, filters and projections,
in which a rejection can only write less. Other plans get the needless error back, which is a known issue again: an error is the safer of the two faults.

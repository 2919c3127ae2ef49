# The differences that had been accepted

**The problem.** The list of [differences from MySQL](../docs/mysql-differences.md) had a dozen rows in which a client got another
value and no error, and [MariaDB's tests](other-peoples-tests.md) had 35 reads that were put down to its dialect. A line in a
document does not help the application that never read it. Each was to be fixed, refused, or shown to be no wrong answer.

[MySQL itself was asked later](mysql-as-the-judge.md), and overturned a few of these.

**How each was judged.** There was still no MySQL to run. But its source and the recorded results of its tests are published, and
they settled what the manual leaves vague. MariaDB was asked too. Each row below has a test in `wire/testdata/corners.txt`.

| | MySQL | what was done |
|---|---|---|
| `year = (SELECT 99)`, `= @v`, `= 10.1`, `= DATE ...` | stores a constant in the column, and compares what it reads back | the same; but only for a column, so `MIN(year) = 99` is now false |
| `year > date` | takes the year for a date with no month | the same; it had compared 2010 with 20010101 |
| a quotient in a view, derived table or CTE | merges a simple query, and rounds in a temporary table | the same, by the query's shape |
| `DOUBLE(5,2)`, `PI()` | carries the places through arithmetic, and compares within half a unit of the last | the same; `FLOAT(7,2) = 19.99` had been false |
| `FLOAT` | shows six digits as text, and all in the binary protocol | the same, so rounding is done by the node that knows the protocol |
| `ROUND(1.5, 3)` | 1.5 | the same, and unlike MariaDB |
| 31 or more places in a literal; `SYSDATE()`; two collations | all shown; the clock; error 1267 | the same |
| a `TIMESTAMP` in a repeated hour | sorts and groups by the instant | the same; a sort had disagreed with the index |
| dates, decimals and bytes in JSON | keeps their types | the same |
| `STR_TO_DATE('2007-10-00', ...)`, and storing such a date | keeps it, unless `NO_ZERO_IN_DATE` | refused in such a mode, which is no longer the default |
| `GROUP BY a, b, alias_of_a WITH ROLLUP` | blanks the alias alone | refused |
| a `BIGINT` beside a constant double | makes the constant an integer | nothing: we were right |
| `MIN` of an `ENUM`; an `ENUM` `IN` a subquery of numbers | text, but the `ENUM` again in a temporary table; by its number | the same; [the fuzzer](fuzzing-the-planner.md#a-second-look) had excused our text in a derived table |
| a row `IN` a list with mixed types; `ESCAPE ''` | as Varve | nothing: these are MariaDB's dialect |

## Types in JSON

A document was stored as its text. So `JSON_OBJECT('price', 12345678901234567890.10)` came back as a double, which the list had not even said.

- **Refuse `JSON_TYPE` where it is in doubt.** Every integer that is not negative is in doubt, and the decimal would still be lost.
- **Refuse to store such a document.** An audit trigger that records an unsigned id or a date is ordinary SQL.
- **A binary format**, as MySQL has. A large document is sent to the client without being parsed, and that would end.
- **The text, then a letter for each scalar.** Chosen. A document that came from text has no letters, and is stored as before.

Until an upgrade is finalised the letters are dropped before a row's index entries are computed, so the entries agree with what is read back.

## What is left

Five rows remain, under "Where MySQL has no one answer": its own result there depends on its plan or its build.

A strict write that divides by zero still failed without `ERROR_FOR_DIVISION_BY_ZERO`, [until release 0.3.0](accepted-settings.md#division-by-zero). The plain fix is to add that
mode to the default, and obey it. But the default has always lacked it, and has been copied: into every trigger and procedure, into the sessions that older nodes forward,
and into dumps. A cluster version and a mark on new routines would cover the first two. Nothing can tell a dump's copy of the old default from a mode that somebody
chose, so a restored trigger that used to fail would store NULL without an error. That is worse than the needless error.
So the error was [later dropped](bugs/a-chosen-mode-refused-a-division-by-zero.md) only from modes that cannot have been made from the default.

## Wrong guesses

- That the `ROLLUP` of an alias was MariaDB's quirk. We had followed the standard, and MySQL's recorded result is MariaDB's.
- That rounding 10.1 to the year 2010 was MariaDB's quirk. MySQL's source has the same rule, with an apology.
- That MySQL compares a `BIGINT` column with a double as doubles. The manual suggests so, but the source converts a constant first.

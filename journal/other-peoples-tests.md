# Other people's tests

Our own generators write the SQL that we thought of. To judge [the new planner](planner.md) we wanted SQL that others
had thought of, and had two sources at hand: MariaDB's test suite, and go-mysql-server's. No MySQL was available.

## MariaDB's suite

Debian ships it as `mariadb-test-data`. It is under the GPL, so CI installs it and none of it is kept here: a statement
is named by its file and a hash. `make corpus` plays 141 files about relational queries and writes, in under two minutes on 8 cores.

**What to compare with.** The suite's recorded results assume MyISAM, latin1 and MariaDB's optimiser switches, and a
file is useless after the first statement that we refuse. So each statement goes to a live MariaDB too, with InnoDB
and a collation that both servers have. A read counts only if every table that it names has the same rows in both. After a write
that differs or is refused, MariaDB's rows are copied to Varve, and a definition that only one server ran takes its
table out of the count until it is dropped. That, and the new DDL, raised the reads that count from 8,922 to 9,492.

**What SQL leaves open.** The suite is full of ties under `LIMIT` and of bare columns in groups. To excuse those by their
syntax would excuse wrong answers too. Instead, on a difference, MariaDB is asked twelve more times, of copies of the tables that have
no indexes and whose rows are shuffled. Varve's answer must be one of those, or agree with them in each column that they all agree in.
This misses an order that MariaDB imposes by itself, as its `GROUP BY` does, so six such reads are listed by hand.
An `INSERT ... SELECT` that numbers its rows or has a `LIMIT`, and no `ORDER BY`, is held only to its number of rows.

| reads | release 0.1.0 | first run of the new planner | now |
|---|---|---|---|
| counted | 9,372 | 8,922 | 9,492 |
| the same | 7,568 | 8,427 | 9,079 |
| left open by SQL | 93 | 66 | 52 |
| different, for a listed reason | 22 | | 35 |
| different otherwise | 254 | 60, before any was listed | 0 |
| internal error | 20 | 0, once a hang had been mended | 0 |
| refused | 1,415 (15.1%) | 369 (4.1%) | 326 (3.4%) |

Of 9,632 writes, 9,350 leave the same tables, 199 are left open, 5 are listed and 78 are refused, 53 of them through
views that we cannot write. Of 11,462 definitions, 77 are refused. Most of the refused reads are in MariaDB's own
dialect: about 130 have `VALUES` without `ROW`, and others `PERCENTILE_CONT`, `MEDIAN`, `LIMIT` in `GROUP_CONCAT`, or mutual recursion.

Not all of the 35 are MariaDB's dialect alone. In 13, `STR_TO_DATE` meets a zero
month or day, which MySQL would also keep outside its default `sql_mode`. In one, a recursive query outgrows its seed's `INT`,
and Varve keeps the value where MariaDB clamps it. [They were all gone through later](accepted-differences.md), and four more turned out to be ours.

## go-mysql-server's suite

It passed 97.2% on release 0.1.0, when Varve ran on the library's planner and so shared its Go types, errors and spellings.
Those are now MySQL's, so the harness compares what a client would see: values rather than Go types, codes rather than kinds of
error, and definitions without what is only implied, such as `DEFAULT NULL`. It drops expectations of the library's plans and of
its wording for warnings, and it takes any deliberate error where the library's has no MySQL code.

| | pass | of | |
|---|---|---|---|
| all cases | 10,907 | 11,495 | 94.9% |
| without the 434 in which the library differs from MySQL | 10,907 | 11,061 | 98.6% |

The first figure fell, chiefly because `SHOW`, `information_schema` and error codes no longer follow the library. The two
percentages are not strictly comparable with the old one, since the comparison changed. The old one was also flattered: the cases of
`QueryErrors` returned before they ran, and counted as passes. Which of [the failures](../internal/lab/enginetest/testdata/known_failures.txt)
are the library's fault is our judgement, by group, from MariaDB and from what we know of MySQL.

## What they found

Each has a test in `internal/sql/wire/testdata/corners.txt`.

- A subquery that selected and grouped by a column of the outer query sent the optimiser into an endless loop. Both suites had one.
- `DELETE FROM t a, t b` deleted from the first table, where it is a syntax error: the repair of an alias had rewritten it.
- A key that is repeated under `ROLLUP` was blanked too early.
- `SELECT COUNT(*) ... ORDER BY id`, which ORMs send, was refused.
- `WHERE d IS NULL` missed the zero date in a `NOT NULL` column, and `LAST_INSERT_ID()` has a rule for views. Both are in MySQL's manual.
- A long hexadecimal literal lost its high bytes when stored, and a small double became 0 in a short string.
- Things that release 0.1.0 had right and the rewrite had lost, such as `TEXT DEFAULT 'x'`, which MariaDB's dumps have.
- The parser refused unquoted names that are not ASCII, aliases such as `account`, `TABLE t`, and joins nested without parentheses.
- The most frequent refusal of ordinary MySQL was a write through a view. A view of one table can now be written.

Trying the lines of [the list of differences](../docs/mysql-differences.md) found two more: a handler for a condition declared by
number never fired, and `CONCAT` dropped the zeros of `ZEROFILL`.

## Wrong guesses

- That the new joins and subqueries would be where the wrong answers were. Apart from the hang and `ROLLUP`, they were all in scalars, names and the parser.
- That InnoDB's traditional lock mode would make the two servers' `AUTO_INCREMENT` agree. It mended `INSERT ... SELECT` and broke
  `INSERT IGNORE`, whose gaps Varve copies from the default mode.
- That comparing tables after every write would be cheap. In the suite's loops it took quadratic time, so only a loop's first round is compared.

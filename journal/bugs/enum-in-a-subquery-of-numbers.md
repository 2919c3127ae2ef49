# An ENUM in a subquery of numbers

The fuzzer found that `WHERE e NOT IN (SELECT n ...)` gives a row where MySQL and MariaDB give none. There `e` is the first member of `ENUM('b','a')`, and `n` is 0.
Varve compares the member's position, 1. The other answer comes from reading its text, `'b'`, as the number 0.

MySQL 8.4 does either, depending on its plan:

| | MySQL goes by |
|---|---|
| `e = 0`, `e IN (0, 7)` | the position |
| `WHERE e IN (subquery)` | the position |
| the same with `semijoin=off`, or as an item of the `SELECT` | the text |
| `WHERE e NOT IN (subquery)`, of nullable columns | the text |
| the same of `NOT NULL` columns | the position |

So with its default settings, MySQL finds the row neither `IN` nor `NOT IN` the subquery. There is no one answer to match, and Varve keeps that of `=`.
[The differences](../../docs/mysql-differences.md) now say so. A `SET` was not tried. The fuzzer has been given no excuse, so `-controls -first 1000 -seeds 120` still reports this case.

# DDL invented values and dropped defaults

- **Found by** trying other databases' bug reports on Varve, beside MySQL 8.4.
- **How it showed.** `ADD place POINT NOT NULL` put every row at `POINT(0 0)`. `ADD expires DATE NOT NULL` stored zero dates under a strict `NO_ZERO_DATE`.
  `CREATE TABLE ... SELECT` dropped `DEFAULT (w * h)`, so later rows got NULL.
- **Cause.** A new column took its type's zero value unchecked. A selected column kept its default only if that read no column.
- **Fix.** Where no implicit value is allowed, the existing rows get NULL, which the check of `NOT NULL` then refuses with MySQL's code (1138 or 1292).
  So instant and copying alterations share one rule, and an empty table still takes the column. A default is always kept, and fails with 1054 if the new table lacks a column that it reads.
- **Neighbours.** We compared 17 types under four modes, for `ADD` (instant and copying) and `MODIFY ... NOT NULL`, and 16 forms of `CREATE TABLE ... SELECT` and `LIKE`. Three differences stay.
  A lenient `MODIFY ... NOT NULL` fails on a NULL, where MySQL invents a zero. A column selected through a view keeps its constant default, which MySQL drops.
  A `NOT NULL` column from the inner side of an outer join defaults to NULL, where MySQL gives it no default.
- **Wrong guess.** That MySQL refuses a zero `TIMESTAMP` too. It accepts one, and migrations that add such a column are common, so Varve does as well.
- **Test.** `sql/wire/testdata/as-in-mysql.txt`, which is also played to MySQL.

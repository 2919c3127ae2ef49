# Describing a schema

## The problem

Release 0.1.0 had go-mysql-server answer `SHOW` and `information_schema`. Its `SHOW COLUMNS` quoted defaults, gave
`DEFAULT NULL` as the string `NULL`, and left out `ON UPDATE`. That is not cosmetic: Rails, knex and Sequelize read a column
back in order to declare it again, so they stored the mistakes. Rails wrote NULL for 0, and Redmine's migrations left six corrupt defaults.

Also, any query of `information_schema` by root opened every database in turn, whatever its `WHERE`: 52 s with 400.

## Options

| | |
|---|---|
| Correct the library's rows on their way out | 0.1.0 did some of that, by editing the text of `SHOW CREATE TABLE`. The library's schema has no place for `ZEROFILL`, `DESC` or a definer, and it kept the library's planner alive. |
| Store the tables, as MySQL 8.0 does | Every change of schema would write twice, in a new format, and a query of many databases would still have to open each. Not tried. |
| **Virtual tables over the catalog** | Nothing is stored, so nothing can disagree, and `AS OF` and restores need no work. |

## How it works

Each table has an index on its schema and table names that holds nothing. The optimiser treats it as any inexact index:
it hands over the values of `=`, `IN`, `OR` and join conditions, and goes on to filter the rows. So the pushdown needed no
code in the optimiser. A column that costs a trip to the store, such as `TABLE_ROWS`, is computed only if the plan reads it.

A `SHOW` is a query of a table that is made for it, mostly a projection of one of those. It has a grammar of our own,
because the library's lacks forms such as `SHOW FIELDS IN`. A view's columns come from binding it.

Databases are opened, or their owners asked, 64 at a time. The rows are then read through the session's own transactions,
so a dump's snapshot covers its schema too.

With 400 databases on one node, and a store that takes 50-200 ms:

| | 0.1.0 | now |
|---|---|---|
| the columns of one database, just after the node has started | stopped after 170 s; it opened one database each 0.8 s | 1.0 s |
| one table's name in all of them, which are open and idle | 52 s, in an earlier measurement | 3.1, 1.6 and 1.6 s |

Only `=` and `IN` reach an index, so `TABLE_SCHEMA LIKE 'shop%'` still opened every database. The scan is now also shown the filter above
it, and tries on each name any condition that reads nothing else. Teaching the index about `LIKE` would have left `LOWER(...)`, `<>` and the rest.
[The figures](../docs/performance.md#failover-on-a-bad-day) are with those of failover.

## Whom to follow

We claim to be MySQL 8.0, and ORMs choose how to read a default by the version that they are told. Only MariaDB is at hand, so
a test compares 5,600 fields with it, and [lists](../internal/lab/differential/testdata/described-differences.txt) each
difference with its reason. What that list says of MySQL comes from its manual and from what the ORMs expect, not from running it.

MySQL marks a computed default with `DEFAULT_GENERATED` in `EXTRA`. Debian's mydumper 0.10
leaves out of a backup every column whose `EXTRA` in `information_schema` is `LIKE '%GENERATED%'`. With MySQL's answer, its test
reloaded every `created_at` as the time of the reload, with no error. So at first only `SHOW COLUMNS` had the mark, which is where Rails looks.
But drizzle-kit looks in `information_schema`, and altered such a column at every run. Now the mark is left out only for mydumper's own two queries, which are known by their text.

## Wrong guesses

- **That opening the databases was all of the 52 s.** With the opening done side by side, the query took 1.8 s once, and 54 s the
  next time. An idle database lets its lease lapse, a reply waits for the lease of each database that it has read, and those
  were renewed one after another. They too go side by side now.
- **That a million rows would do as the estimate for all databases.** A thousand lookups of a thousand rows cost the same, so
  a join of two of these tables read every database. The estimate is now 10⁹.
- **That a default could be taken from the table's bound expressions.** Those are bound together, so one `CHECK` that this release
  refuses would have hidden the table from whoever had to repair it. Each default is now bound by itself.

## What is left

- A stand-in brings a database's whole catalog from its owner, even for a question about one table.
- A view is shown as it was written, [except for `||` as concatenation](bugs/an-old-view-was-dumped-with-pipes.md).

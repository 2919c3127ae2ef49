# Other people's programs, and CHECKSUM TABLE

## The problem
With release 0.2.0, MediaWiki did not install, mysqld_exporter answered every scrape with HTTP 500, and pt-online-schema-change died at once.
Our own tests had found none of that. So `TestPrograms` runs Debian's builds of all three, as tenants, through a node that forwards.

| program | what the test checks | what still stopped it |
|---|---|---|
| MediaWiki 1.39 | Installing, editing, moving and restoring pages; five searches, before and after it rebuilds its `FULLTEXT` indexes; its reports; an empty log of errors | Nothing |
| mysqld_exporter 0.14 | Its default collectors, and those for tables and processes | Nothing. Collectors that need `performance_schema` or InnoDB's status fail, and are off by default. |
| pt-online-schema-change 3.2.1 | It alters a table that has a child and a `FULLTEXT` index, while two clients write to it and to a twin. The two must end equal. | There was no variable `innodb_stats_persistent`. |

Piwigo and Sakila are not tested: neither Debian 12 nor conda-forge has a package of them.

A wrong guess: MediaWiki's search for `green -grows` found the page with both words, and we suspected our boolean mode. MediaWiki itself sends `+green +grows`, and MySQL gives the same page.

The packages are unpacked and not installed, since installing starts services. Installing percona-toolkit also upgraded util-linux.

## CHECKSUM TABLE
| option | |
|---|---|
| Go on refusing it | Scripts that compare a copy with its source stop. |
| A sum of our own hashes | A few lines, but a comparison with MySQL would always report a difference. |
| **MySQL's value** | It is a sum of CRCs of rows as MySQL holds them in memory. The feed already has nearly those encodings. |

The rows come from an ordinary `SELECT`, so privileges, forwarding and transactions need no code of their own.
We compared each of 33 types with MySQL 8.4, and then random tables of up to 18 columns. These are the rules that the feed's encodings do not give:

- The place of a `NULL` holds the column's default, and for JSON the text `null`.
- A table whose rows have a fixed length reserves the first bit of the bitmap of NULLs, unless it says `ROW_FORMAT=DYNAMIC`.
- The hidden column of an index on an expression counts.
- If the bitmap ends with a whole byte, all of that byte is set. So there MySQL cannot tell `NULL` from the default, and nor do we. Only the random tables showed this: 47 of 600 differed, and now none of another 600 does.

With a multi-valued index the values differ. MySQL's own differed between two runs on the same rows.

On a loaded machine, 160,000 rows of four columns took 162-185 ms, and MySQL 77. Making each `CHAR`'s padding once brought that to 96-101 ms, when MySQL took 105-107.
A `TIMESTAMP` column is still slow, since it goes through `UNIX_TIMESTAMP`: 267-331 ms against 85-87 (three runs each).

## Distances for tenants
`ST_Distance_Sphere` needed `SUPER`, like [every spatial function](spatial.md), so no application could use it. The reason is that a call cannot be interrupted.
That does not hold for `POINT`, or for a distance between two values of a point's length, so any account may now make those calls. Spatial columns still need `SUPER`.

# Moving in: the client reads the source, and the server applies steps

## The problem
A tenant of 2 TB came in by a dump, and was offline for a day or two. It should stop its writes for seconds.
That takes a copy of a snapshot, the source's binary log from there, and a proof that the two are equal. [The guide](../docs/moving-in.md) has the commands.

## Where the work is done
These were weighed on paper.

| way | against it |
|---|---|
| The node follows the source, as a MySQL replica does | It must store a password, dial any address that it is given, and restart the work after each failover. |
| The client turns events into `INSERT`, `UPDATE` and `DELETE` | A statement to parse for each row, and a mode in which triggers, `ON UPDATE` and generated columns stand back. DDL could not commit with its position. |
| **The client reads the log, and sends its values in one statement for each commit** | Chosen. A step is parsed as DDL, so forwarding, retries and memory are those of any statement, and the session needed no change. |

A binary log does not say, by default, whether an integer is unsigned or in which character set a string is. Most readers keep a history of the schema to know.
Here the server gives each value its meaning, by the table as it is at that position. The first copy sends the same values, so there is one conversion.

The fence is a key in the database and not a setting in the system database, since it must commit with the last position. A writer reads it only until its table has once been open,
because an import begins only where there is no table. So an ordinary write pays one atomic load.

A position is a file and an offset, which both servers have with or without GTIDs, and the time at which that file was created. Without the time, a reset log would be a silent gap.
The price is that an import cannot follow its source's failover.

Checking the position would alone make two importers safe, but they would fail each other's steps for ever, and two first copies would mix two snapshots. So a step also names its importer, and the newest takes over.

## Comparing what is changing
Checksums of ranges, which go stale when the log touches them, fail here: 5,000 scattered commits a second soon touch every range of a large table. A snapshot at a known position for each range would lock MySQL each time.

So both servers are read as they are, and each row's digest is compared by its key. A row that differs is only a suspect, as is each row that the log names afterwards. Suspects are read again twice a second.
The stored progress names the position from which a cutover must read the log again to find the rest. The rows cross the network twice, but no checksum function has to agree in three servers.

## Speed
`scripts/bench-moving-in`, with MySQL 8.4 and a store at 50-200 ms a request. A sale changes four rows.
The node, the importer, MySQL, its load and the store all shared four cores, of a machine whose load was about 175. [An idle one](#on-an-idle-machine) was little faster. In one run there, 1.5 GB of images came in at 140 MB/s on eight cores.

| | target | three runs |
|---|---|---|
| lag at 5,000 sales a second: the median; the worst | under 1 s | 0.47, 0.35, 0.36 s; 0.87, 0.91, 0.77 s |
| a cutover under that load, from `super_read_only` to a commit in Varve | under 5 s | 1.0, 0.8, 0.7 s |
| catching up, just after the copy | 25,000 a second | **missed**: 15,600, 13,000, 14,100 |
| the first copy, of 800 MB in rows of 1 KB with one index | 200 MB/s on 8 cores | **missed**: 56, 53, 54 MB/s |

**Catching up.** Steps write one after another, so 25,000 sales a second leave 40 µs for each. The changes below were timed in turn on those four cores, at a load of about 45, with a warm cache and a backlog of 200,000 sales.

| | sales a second |
|---|---|
| The first version, with eight steps in flight | 9,200 |
| Values are converted, and pages loaded, before a step's turn | 9,500 |
| And a step takes its place in the log before its upload | 19,600, 22,900 |
| That, but converting and loading only in its turn | 14,100, 19,300 |
| That, but loading no pages ahead | 17,800, 20,800 |
| That, with an empty cache | 14,400 |
| Rejected: old rows are read with no lock or validation | 22,800, 22,600 |
| Rejected: one lock on all rows | 20,600, 22,800 |
| Rejected: [both of those](patches/import-without-validation.patch), in one run | 26,700 |

We guessed that the processor was the limit, and moved work out of each step's turn for no gain. One dump of the goroutines showed why. The log uploads a large commit before giving it a place, so that nobody waits behind it.
But the next step cannot begin until then, so each step waited for the store after all. `wal.InChain` skips that. The rejected pair gains a sixth, and would be the one writer whose reads are not validated.

**The first copy** goes through a bulk import, which writes every byte twice: as sorted runs, and then as pages. Each pass had 32 requests of a megabyte in flight, so at most 200 MB/s, and 100 for both.
At a load of about 30, for 800 MB of 1 KB rows:

| | MB/s | the node's CPU, s |
|---|---|---|
| Before | 54, 52 | 16.1, 13.5 |
| A chunk's buffer doubles, and a long string is searched by `IndexByte` | 54, 54 | 15.6, 12.7 |
| And 96 requests in flight, which a node now has if its memory allows | 70, 84 | 14.4, 9.5 |

The rows arrive nearly in the order of their key, so they could go straight to pages, and only the indexes be sorted. That would halve the bytes, and spare a table of terabytes its passes of merging. It has not been built.
A table of one range goes by ordinary commits. With 32 of those in flight instead of 8, a database of 307 tables took 12.5 s instead of 21.3.

### On an idle machine
These are three runs of `ce5e0258`, with `MB=1000`. The node and the importer shared 8 cores of 32, and MySQL and the store had 8 more. The host withheld under 1% of the time.

| | |
|---|---|
| lag at 5,000 sales a second: the median; the worst | 0.32, 0.30, 0.32 s; 0.44, 0.44, 0.51 s |
| a cutover | 0.7, 0.8, 0.6 s |
| catching up | 16,540, 18,152, 21,852 a second |
| the first copy, of 1 GB in rows of 1 KB | 60, 60, 62 MB/s |

The copy used under two of its eight cores, so the load on the other machine was not its limit. We did not trace what it waits for, or how much of its 16 s is a fixed cost.

## What went wrong
- A step that was ahead of its turn held the memory that the step before it needed. On a node of 512 MiB they waited for each other for a minute at a time. Now it takes only spare memory, and the importer bounds its bytes in flight.
- MySQL prints `1e15` in a document where Varve prints all the digits, so 51 of 5,000 random documents "differed", and no cutover could have passed.
- The top bit of a `BIT(64)` was taken for a sign. The test that compares every type as text, apart from the importer, found it.

## Cutovers that passed with different tables
A second reader moved about twenty odd schemas and workloads from MySQL 8.4 and from MariaDB, and compared both sides by another client.
Rows that the log names were always right. Every wrong cutover came from a change that the log does not name, since only named rows are compared again.

| what the source did | what happened | now |
|---|---|---|
| `ALTER TABLE other.t EXCHANGE PARTITION p WITH TABLE shop.t` | Passed over as another database's. | It stops the import. |
| `/*M!100100 TRUNCATE t */` | Our lexer saw a comment. | Both servers log a version comment that they skip as a plain one, so any that is left is SQL. No version need be known. |
| `CREATE TABLE` with `explicit_defaults_for_timestamp` off | The column lacked `NOT NULL` and `ON UPDATE`. | [Definitions are compared](#comparing-definitions). |
| A cascade to a row with a stored `HOUR(a_timestamp)` | Varve computed it again, in UTC. Any session in another zone would have. | A cascade computes only the stored values that read what it changes. |
| A cascade from a `VARCHAR` to a `CHAR`, in `utf8mb4_0900_ai_ci` | MySQL left the children alone, and Varve did not. | The children are compared, so the cutover fails. |

Reading the code gave one more. A replica is always `read_only`, so its cutover would pass in any quiet second while the primary took writes. Now its applier must be stopped.

**Finding a cascade's rows.** Comparing the child table anew would keep a busy schema from ever being ready. Varve could report the keys that it cascades to, but would know nothing of those that only the source reaches.
So a parent's old and new key become suspects of the child, by the foreign key's columns, which always have an index. That covers one level, and a row that was set to NULL only by its absence.
A child with no key is compared whole at the cutover. We first searched it by the foreign key too, and under load its passing differences added up to a false `NOT READY`.

**Grandchildren.** Their foreign keys are in the children, which are gone from both servers by the time we compare. These were weighed on paper.

| way | against it |
|---|---|
| Read the children before sending each step | A round trip in the path that limits catching up. It misses what the steps in flight do, and cannot be repeated after a restart. |
| Read them `AS OF` the last round | No version is known to match a position, and history may be off. |
| Compare every further table whole at the cutover | One deleted customer would stop writes for as long as it takes to read all order lines. |
| **That, unless the foreign key is of integers** | Chosen. It trusts both servers to agree on which integers are equal. A large table under a key of text pays in full. |

The mark is in the stored note, since the log that caused it is not read again.

**XA in another database** stopped every import from that server. Its rows precede its `XA END`, so it is known by then whether any is ours. Remembering each XID until its commit fails when a reader resumes between the two.
Only one that was prepared before the snapshot can hide rows, so the snapshot is taken again until `XA RECOVER` is empty. That costs a privilege.

**`wal.InChain`** sends large records down the path that a backlog always took, so it risks no data. But only a database's own log can spill. A chained record that was still queued when the writer joined a shared log
went whole into the segments that its neighbours wait for. The move now waits until it has been cut. In a shared log `InChain` does nothing.
The simulation never calls it. With it forced on for every commit, 300 seeds passed, but only 100 records in them took a path that they otherwise would not.

A database that is catching up is too heavy to stay in a shared log, but takes a moment to show it. Two nodes ran side by side on four loaded cores, once for each backlog.
With no neighbours and with four idle ones, 60,000 sales took 5.2 and 6.9 s, and 200,000 took 11.9 and 14.2 s. That looks like a fixed two seconds, so nothing was changed.

These found nothing: savepoints, the statements of gh-ost and pt-online-schema-change, duplicates without a key, and four transactions of 50-100 MB, in each of which the owner and the importer were killed, on three nodes with the feed and two replicas.

## Comparing definitions
At first only columns' kinds and unique keys were compared, so a cutover passed with another default, length, index or foreign key. A false alarm is costly too: it blocks the cutover, and the user cannot clear it.
We asked all three servers about 54 odd columns.

| way | what we found |
|---|---|
| `COLUMN_DEFAULT` | MySQL's ends at a zero byte, and has a `TIMESTAMP` in the zone of the session that made it. MariaDB's has `?` for `x'ff'`. |
| `SELECT DEFAULT(c)`, through an outer join or an aggregate | Exact, but in an empty table both give NULL for every `NOT NULL` column. |
| Varve creates the source's table again, and compares its own two spellings | On paper only. It would cover expressions too, but needs a scratch database, and a commit for each table while writes are stopped. |
| **The lines of `SHOW CREATE TABLE`** | Chosen. Literals are decoded. Of an expression, only its presence counts. |

Names of keys are left out: where MySQL called an index `b`, Varve called it `b_2`. An index that only Varve has is let pass.
The first version gave a false alarm in half of its runs: it asked on connections that had applied DDL, and were still in that statement's time zone.

This work found two losses in the copy itself.

- MariaDB shows a binary default as raw bytes, and a step's JSON turned `FF` into U+FFFD. Such a literal is now sent in hexadecimal.
- Both sources show definitions in `utf8mb3`, so an emoji in an `ENUM` became `?`. Members are copied and were compared by number, so every row changed its text, and the cutover passed.
  Now a column with a `?` is searched for such a character before the copy, and compared as text too. A member that no row has cannot be told from a real question mark.

**Cascades around DDL.** Children are found by a description of the tables, which may be older or newer than the event. After `DELETE FROM parent; RENAME TABLE parent TO other`, a cutover knew no `parent`, and the DDL did not name the child.
A history of descriptions would be exact. Instead DDL has every table below those that it names compared anew, which only delays `ready`.

## Comparing everything
Writes that are not logged leave nothing to go by but the rows. Reading them all at the cutover was at first an option, and testers lost rows on the default. Now it is the default.
These are one run each of `RATE=2000 BACKLOG=50000 MEMORY=4GiB scripts/bench-moving-in follow`. Everything shared four cores, of a machine whose load was about 30. The rows were in both servers' caches.

| | rows compared | writes stopped for |
|---|---|---|
| the default | 1,082,847 | 2.4 s |
| `--compare-all=false` | 3,791 | 0.7 s |

That is 1.6 s for each million small rows. If it scales, a billion take about half an hour, and longer from a cold cache. We did not run that.

The rest of each definition is now compared too. The difficulty is that the source rewords an expression, while the log has it as it was typed.

| what | how |
|---|---|
| Expressions | Both texts go through Varve's printer. If they still differ, the source prints both, in the note of an `EXPLAIN`. That needs no table of its rewritings. Of about 130 forms, each as a default, a generated column and a check, MySQL gave no false alarm. MariaDB gave one for a default such as `(DATE '2020-01-01')`. |
| Triggers and routines | By their tokens, after Varve's own edits, with their settings. |
| Views | `EXPLAIN` would optimise them. So the cutover replaces a view whose text differs by the source's. |
| Names of indexes | The source does not show which index it has made for a foreign key, and may replace that one. So the cutover gives Varve's the source's names. |

## Types inside documents
`JSON_OBJECT('d', NOW())` holds a `DATETIME`, in MySQL and in Varve, which equals no string. Both `SELECT` and the log's library give only text, so it came in as a string, and the comparison, of text, passed.
The server guessed that `1.50` had been a decimal, and could not know of `1.25`. Now the importer sends a letter for each scalar, as Varve stores it.

- The log has the binary form. The library hands it over if it is told that the column is a `BLOB`, so an event is decoded twice, and we read only the types.
- We know of no SQL that returns the binary form. Testing whether a document equals its own text parsed again would be cheap, but a decimal equals a double.
  So the copy lists `JSON_TYPE` of `$**.*` and `$**[*]` by `JSON_TABLE`. MySQL does not document that order. The containers are listed too, and one out of place stops the copy.

The library also omits the line breaks in the base 64 of over 57 bytes, which the server now restores.

A copy of 250,000 documents of 20 scalars, each with a date, took 10.3 s before and 10.8 s after, side by side on four loaded cores. The importer's CPU rose from 0.6 to 3.3 s, and the node's stayed at 9. MySQL's was not measured.

## MariaDB's conditions
MariaDB logs `ADD COLUMN IF NOT EXISTS` as typed, whether or not it did anything. Dropping the condition and ignoring the error would lose the other clauses of the statement. Teaching the parser would add syntax that MySQL refuses.
So the importer waits for earlier DDL, asks Varve what exists, and sends the clauses that apply. Nobody else can change the table meanwhile.
`CREATE OR REPLACE TABLE` is two steps with a position each, so a run can resume between them. `ALTER PROCEDURE` is not passed over, since it can change `SQL SECURITY`.

## Left open
- An interrupted first copy begins anew. To resume it, each range would need a position of its own, and the log would be filtered by range.
- One table cannot be copied again. So DDL that Varve lacks, such as `ALTER PROCEDURE`, costs the whole import. So does adding an `AUTO_INCREMENT` key, since each server numbers the rows in its own order.
- Nothing larger than 1.5 GB has been copied.

# Every change in release 0.2.0

The full list, from `5d68489` to `0a20bc70`. [The changelog](../CHANGELOG.md) has what an operator must act on.

## Before you upgrade

- **Tables with some kinds of generated column must be rebuilt** during the upgrade: see [upgrading](../docs/upgrading.md#tables-that-store-computed-values).
- **Indexes on text in the default collation, and in the other Unicode ones, are slower until `varve upgrade` has rebuilt them** (lookups, and inserts into a unique one, take about ten times the work), and a unique one may hold values that are now equal: see [upgrading](../docs/upgrading.md#indexes-on-text).
  A generated column that compares such text, and is stored or indexed, is one of those that must be rebuilt.
- **A node refuses to start with a `VARVE_CLUSTER_SECRET` of under 16 characters.** To upgrade a cluster that has such a secret, give `--allow-weak-secret`.
- **Release archives and the container image leave out the tools for testing**, such as `varve dev`, `varve bench` and `varve etcd`. The program that `make build` makes still has them.
- **A client that logs in as `latin1` is now taken at its word**, as in MySQL: its text is converted both ways. It used to be read and answered as UTF-8. If such a client really sends UTF-8, as `mysql` does
  when it has no locale, make it ask for `utf8mb4` first. A client that logs in with a character set that Varve lacks, such as `cp850` or `gbk`, is refused.
- **A session whose `time_zone` is not UTC cannot search by an indexed virtual column that reads text as a date or a time**, unless a unique index depends on that column.
  Such a query may now read the whole table, so [make the column `STORED`](../docs/mysql-differences.md).
- Read the next two sections, since they may affect your applications and your bill.

## Changed defaults

| what | in 0.1.0 | now | to change it |
|---|---|---|---|
| **A read, in a read-write transaction, of a commit that is not yet durable** | Returned at once, though a crash could undo that commit. | [Waits until the commit is durable](../docs/sessions.md#durable-reads). **A row that each transaction reads and then changes takes only about ten commits a second.** `@@varve_durable_reads` is now `AUTO`, `ON` or `OFF`. | `SET varve_durable_reads = 0`, or [pipelining](../docs/hot-rows.md) |
| **A hot row** whose queue would take an application's whole connection pool | Every transaction waited. | [The excess transactions get error 1213](../docs/sessions.md#hot-rows), and `varve status` names the row. | `SET varve_shed_hot_rows = 0`, or `varve serve --queue-hot-rows` |
| **A locked row during the upload of a large value** | The transaction kept its lock. | If others are queueing for the row, the transaction [releases its locks](../docs/sessions.md#large-values), and may then fail with 1213. | `SET varve_keep_locks_during_uploads = ON` |
| **A cache miss** that a client is waiting for | Was sent again only if the first request was slow or failed. | Is sent two or three times at once, and the first reply is used. **For a database that misses all month, that can cost up to about $1,300 a month.** | `varve serve --raced-reads` sets the limit, and 0 turns it off |
| **The write-ahead logs of a node's quiet databases** | Each database had its own. | They [share one log](../docs/shared-log.md), which shortens their commits and cuts their requests *(after `varve upgrade`)*. | `varve serve --shared-log=false` |
| **A log's [pace](../docs/operations.md#pace-waits-against-dollars)** | Was a limit at every instant, which held an installer or a migration to 8 commits a second. | Is a budget over an hour, so such a client runs as fast as the store answers. | |
| **A large sort, group, `DISTINCT`, window or hash join** | Failed with 3170. | Spills to `--cache-dir`, using up to 64 GiB of disk besides the cache. | `varve serve --spill-size` |
| **A statement that takes over a second** | Was not logged. | Is [written to the node's log](../docs/slow-queries.md), without its values. | `varve serve --long-query-time`, or `SET long_query_time` |
| **The default `sql_mode`** | Lacked `NO_ZERO_IN_DATE`. | Has it. | `SET sql_mode`, but see [dates](#changed-behaviour) below |
| **The depth of a recursive query** | Was limited to 10,000, whatever `cte_max_recursion_depth` said. | Is limited by that variable, which is 1,000 by default as in MySQL. | `SET cte_max_recursion_depth` |
| **The default retention period** | Came from each node's `--retention`. | Is kept in the store, and `--retention` sets it only in a new store *(after `varve upgrade`)*. | `varve retain --default` |

## Changed behaviour

Statements that used to succeed, and may now fail or wait:

- Variables and clauses that were accepted and ignored are [refused](../docs/security.md#settings) if they affect safety, access or
  results: `general_log`, `max_join_size`, `MAX_USER_CONNECTIONS`, `FLUSH TABLES WITH READ LOCK` and many more.
- `SET GLOBAL read_only` and `super_read_only` make the whole cluster [read-only](../docs/operations.md#stopping-writes) *(after `varve upgrade`)*. They used to be accepted and ignored.
- `LOCK TABLES ... WRITE` makes other sessions wait, and needs the `LOCK TABLES` privilege. It used to give only a warning.
- A session that holds a [named lock](../docs/sessions.md#named-locks) of one database gets 1235 if it takes or releases a lock in a database on another node, whichever node it is connected to.
- In a cluster, a session gets 1235 if it drops a database in which it holds a named lock. It used to lose the lock.
- A view, trigger or procedure can use no database but its own (error 1044), and has no global privilege.
- Creating a view or a trigger needs the privileges that its body needs. A procedure that says `SQL SECURITY DEFINER` runs with its definer's privileges.
- An `ALTER USER` that gives no password is refused, since it used to remove the password. `REVOKE ALL ON *.*` removes the account's grants at every level, as in MySQL 8.0.
- A date with a zero month or day is refused even without `NO_ZERO_IN_DATE`. It used to become the zero date.
- `LOAD DATA` reads a file in the current database's character set unless told otherwise, as MySQL does, and fails with 1300 on text that is not in that set.
- An index cannot be on an expression that takes a `TIME` for a date. A utf16 or utf32 `TEXT` holds no more bytes than in MySQL.
- `CONVERT TO CHARACTER SET` widens a `TEXT` column if its characters may need more room, as in MySQL.
- `TEXT(n)` counts characters, as in MySQL, so a new column may get a larger type than before.
- An `ALTER TABLE` that would round, number or compute anew a column of a foreign key fails with 1832, unless `foreign_key_checks` is off.
- Comparing or combining a user variable with a column of another collation is error 1267.
- A forwarded read that is running when the database's node is lost fails with 50001. It used to be resent to the next node.
- `CREATE DATABASE` fails with 1041 while 10,000 dropped databases of that name can still be restored, or, without a grant on that very name, while there are 100,000 databases, live or dropped. Commands refuse a `--name` that two running nodes share.
- If nodes keep crashing in a statement, or running out of memory while they run it, that statement is [suspended](../docs/security.md#when-a-statement-ends-a-node), for 30 s at first and then for longer. Eventually its whole account is.
  `varve suspensions` lists and ends suspensions. A kill from outside counts against nobody. A node of a cluster has a child process, `varve crash-reporter`, which tells other nodes what statement crashed it.
- When the network link to the store is full, [large values](../docs/sessions.md#large-values) wait, or are refused with 1041. Bulk transfers pause while the log is overdue, so a full link no longer stops commits of ordinary rows.
- `PREPARE` refuses a statement of 16 MiB or more with error 50005. The limit was documented, but only the binary protocol applied it. Send large values with `EXECUTE ... USING`.

Results that differ:

- A `DECIMAL` that is rounded to fit a column or a variable gives note 1265, also in a generated column of a new row and in `ALTER TABLE`. As in MySQL, that sets off a `SQLWARNING` handler, and `sql_notes = 0` turns notes off.
- The Unicode collations, the default among them, and `latin1_german2_ci` compare as MySQL's do. `'Straße'` equals `'Strasse'`, `'Œuf'` equals `'oeuf'`, both spellings of `'José'` are equal, and in `_as_cs` accents and case only break ties.
  Unique keys used to accept such pairs. `utf8mb4_unicode_ci` took a combining accent for a space, so `REPLACE` could delete a different row; only a [restore](../docs/history.md) brings that back.
  A combining accent counts towards the prefix of a unique index or a primary key, so `REPLACE` and upserts no longer take a row with other first characters for a duplicate. Such an index now has two entries for each row,
  and `varve upgrade` [rebuilds](../docs/upgrading.md#indexes-on-text) those that exist. A query no longer loses rows or their order where such an index holds equal values, as `UNIQUE (s(5))` may hold `'Straße'` and `'Strasse'`.
- More values are the same as MySQL 8.0's:
  - A `FLOAT` shows six digits in the text protocol, and a value computed from a `DOUBLE(5,2)` or from `PI()` keeps its decimal places.
  - `ROUND` adds no trailing zeros, and a simple view does not round the result of a division.
  - `SYSDATE()` is no longer the same as `NOW()`, and a `TIMESTAMP` sorts by its instant.
  - A JSON document keeps the types of dates, decimals, unsigned integers and bytes. It also keeps them when it is stored *(after `varve upgrade`)*.
- Outside strict mode, a value that does not fit is stored as the nearest one that does, with a warning, as in MySQL. The write used to fail.
- **Under autocommit, each statement of a procedure commits by itself**, as in MySQL. The whole `CALL` used to be one transaction. If a procedure relies on that,
  put `START TRANSACTION` and `COMMIT` in it, or call it in a transaction.
- A procedure's transaction that loses a conflict is run again, even if the procedure has committed before. The `CALL` used to get 50002.
- A transaction that cannot be replayed, such as a `LOAD DATA`, queues for busy rows and locks the parents of its rows. After a replay, a transaction's `SELECT`s no longer block writers until it ends.
- `CALL` returns all of a procedure's result sets. It used to drop all but the last.
- The clauses of an `ALTER TABLE` are applied as one change, with at most one rewrite, and as in MySQL they refer to columns by their old names.
  `ALGORITHM` and `LOCK` are obeyed. Mistakes in a definition give MySQL's error codes.
- Errors for duplicate keys, foreign keys and checks are worded as MySQL's are.

Nodes and tools:

- A dropped column's values are now [removed from the rows](../docs/long-jobs.md#dropped-columns) in the background, so they leave the store. That starts after `varve upgrade`, and includes columns dropped before it: each such table is read once,
  and its old rows are written again. It waits while a read-only mode is set.
- `varve import --replace` refuses to replace a database that was imported from the same, unmodified files. `varve history NAME` also lists the databases that were renamed from `NAME`.
- `KILL QUERY` no longer interrupts a change to accounts, names or settings once that has been sent to the system database. It used to leave the change in doubt.
- A move or a drain waits for long calls, loads and reads, and fails if they keep it waiting for 30 minutes. It used to fail them.
- On SIGTERM, running statements get up to a minute, not 5 or 10 s, and what remains gets error 1317 in place of 50001, 50002 or a lost connection. A node that has not stopped after 85 s exits with an error.
- On SIGTERM, a node that is relaying for two others gives their statements the same minute to finish, and a node that had the system database first answers the changes that it has made.
- A spare without etcd closes the connections of clients. It used to leave them waiting for a greeting until it took over.
- SIGHUP reloads certificates. It used to stop the node.
- A build that cannot work with the other nodes, or with the store, refuses to start, and says why.
- `varve bench` runs an application's mix of transactions, and takes `--distance`, `--tls` and `--session`. Its old workload is `--workload sales`.

## Changed formats and messages

Unless noted, each has a cluster version, and `varve upgrade --dry-run` lists those. These came with the fixes below, so a store that an earlier build of 0.2.0 made needs `varve upgrade` too.

- **Stored only after `varve upgrade`:** index keys that follow the Unicode collations in full; shared log segments that say how far each member's records go, under checksums of their own; how far dropped columns have been removed from a table's rows; the twin of a unique index on a prefix, in version 5 of a table's description;
  in a manifest, the periods whose commit times are in doubt, and the corrupt pages that a restore should rebuild; and, with stored code, its collations, the name that its database had, and `BINARY` or `ASCII` in a `DECLARE`.
- **Stored at once, in fields that earlier builds accept:** an ID for each account; the version of the expressions that computed a table, of which the newest gives a `VARCHAR` the number of a `ZEROFILL` column without its zeros; and a handover's request for a wait before locks are granted.
- **Between nodes, as soon as both ends have this build:** a prepared statement's database and collation, account IDs, the third value of `varve_durable_reads`, an import's confinement, converted latin1 statements,
  named locks with no database, reads of the catalog, the client's capabilities, the commit before `ANALYZE`, waits for memory, a move's wait for long statements, a stopping relay's heartbeat and its wait for statements,
  a commit's pin on its named locks, the killing of a forwarded session whose link was lost, the question whether the store works for a peer, a joining node's comparison of stores, the evidence that a crash report named a statement, pings,
  the counts of the last statement's warnings and errors, a tally of the warnings that were not kept, and statements with `ALTER USER USER()`, `REVOKE ALL PRIVILEGES ON` or such a `DECLARE`.
- **With no cluster version, in fields that earlier builds ignore:** the database's ancestors, in the outline of a schema; the last segment that has landed, in an owner's reports to its standby;
  the session's store timeout, in a change that is sent to the system database; and, stored in that database's header, the latest time for which the holders of names have been forgotten.
- A forwarded session says whether its client's node keeps named locks of a database, so that its commits can pin them. A write under such a lock gets 1235 on a node that does not know how.
- A forwarded session's variables are sent before its statements from `PREPARE`. That needs no cluster version.
- The reply to a forwarded statement says whether a handover cut it short, so that a long read no longer gets 50001 for meeting several planned moves.

## Added

SQL:

- [A query planner of Varve's own](../docs/queries.md). It chooses indexes and joins by cost, for reads and writes alike, batches
  lookups that miss the cache, and caches the plan of every statement. With it come `EXPLAIN` in MySQL's form, `EXPLAIN ANALYZE`, `ANY` and `ALL`, `WITH ROLLUP`,
  `@a := x`, skip scans, compound intervals, and window functions together with `GROUP BY`.
- `DELETE IGNORE`, `DEFAULT(column)`, a column's name among the `VALUES`, subqueries in `ON DUPLICATE KEY UPDATE`, and joins that
  update a table with no primary key.
- `ALTER VIEW`, invisible indexes, `INVISIBLE` columns *(after `varve upgrade`)*, indexes on expressions inside `CREATE TABLE`, `PRIMARY KEY` in `MODIFY`,
  `ALTER CHECK`, renaming a column that a check uses, and a trigger whose body is an `IF` or a loop.
- Writes through a view of one table.
- `TABLE t` and `VALUES ROW(...)` as queries, ODBC's escapes in braces, and unquoted names that are not ASCII.
- `ALTER DATABASE ... READ ONLY` *(after `varve upgrade`)*.
- `SET varve_refuse_warnings = ON` makes a write fail if it would give a warning.

Transactions and speed:

- [Pipelined hot rows](../docs/hot-rows.md), which are off by default. Turn them on with `SET varve_pipeline_hot_rows`, `varve serve --pipeline-hot-rows`, or `varve pipeline` *(after `varve upgrade`)*.
  A locked row then passes to the next transaction as soon as it is written, and a [counter](../docs/hot-rows.md#counters) with a queue passes on even sooner, with its predicted value.
  In exchange, the next transaction may see a write that never commits, and `FOR UPDATE` stops being a mutex for work outside the database.
- A transaction that only reads, such as a dump, can last as long as its database stays on the same node. Heavy writing used to end it with "snapshot expired".
- An update that does not change a row's large values uploads no more than any other update *(after `varve upgrade`)*. It used to rewrite a page.
- The cache keeps single rows as well as pages, so a working set that is scattered over terabytes takes about its own size. It also keeps filters of the keys in a page, so most
  inserts with a random unique key read nothing from the store. When a database moves, both are loaded into the new node's cache *(after `varve upgrade`)*. Warming a cache with scattered pages is over three times as fast.

Loading data and changing schemas:

- [`varve import`](../docs/import.md) loads mysqldump, mydumper and CSV files in parallel *(after `varve upgrade`)*. It loads all or nothing, and gives the file and line of bad input.
  It changes no other database, and refuses [statements](../docs/import.md#dumps) that it could not run exactly as one client would.
  Earlier builds of 0.2.0 could run a dump's statements against its original database, run them twice, or renumber rows. No check can see that afterwards: import such a dump again, and [restore](../docs/history.md) a database that it changed.
  An import that one of those builds left unfinished starts over; drop its staging database.
- Writes go on while a table is rewritten, as for a change of type or of primary key, so `LOCK=NONE` allows those changes. Writes used to wait until the end.
- A large [index build or rewrite](../docs/long-jobs.md) sorts its rows and writes pages directly. It survives a move to another node, and after a crash, running the statement again resumes it *(after `varve upgrade`)*.

Running a cluster:

- [Statistics of statements](../docs/slow-queries.md), by shape and by database; slow statements; who blocks whom; the hottest rows; the progress of jobs; and each
  database's size and cost. They are in `varve top`, on the status page, and in `information_schema`, where a tenant sees those of its own databases.
- `SHOW STATUS` has real counters. `SHOW CREATE USER`, `SHOW PROFILES`, `mysqladmin status` and `mysqladmin kill` are answered.
- A dead node stays in `varve status` and on the status page until it returns, or until you run `varve remove-node`. The status page works during an outage of the store.
- Administrative commands take `--user`, and the node's log says [who restored, dropped or granted what](../docs/security.md#who-did-what).
- Failed logins are logged, counted in `varve_login_failures_total`, and slowed.
- `varve upgrade` lists what an upgrade would affect, and finalises it. `varve version` and `varve status` show builds and cluster versions.
- `varve restore --to` accepts times such as `'2027-01-04 15:35:00'` and `10m`.
- `varve check` uses every core, and with `--resume FILE` it can go on after an interruption.
- [A guide](../docs/first-cluster.md) goes from an empty bucket to three nodes with TLS.
- `make release` builds archives for Linux on amd64 and arm64.

Testing and measuring:

- `varve verify` compares the results of an application's SQL with those of a serial run (`--shops`), and also loads and checks eight quiet tenants (`--quiet-tenants`).
  It can corrupt stored pages, fill the link to the store, and run a rolling upgrade (`--previous`). It reports the p99 during each fault.
  Its `--drills partial` stage failures of a part of a node, for which `varve simstore` has the outages `no-reads` and `no-writes`.
- `varve bench` reports separately on the quieter half of its databases. With `--generated-photos` it runs on terabytes of data that `varve simstore` computes instead of storing.
- `varve simstore --profile` simulates a fast store, or one whose latencies rise and fall together.

## Fixed

Wrong answers to queries:

- An index on a quotient, such as `(a / 3)`, made queries see it rounded. A condition on such a quotient now uses the index only if it names the generated column. The same goes for an expression that computes a `DECIMAL` of 65 digits, as its value can be too large for the index.
- In a named time zone, rows with one `TIMESTAMP` in the repeated hour could come out of order, in split groups or with a wrong `MIN` or `MAX`.
- A select list that assigns a variable, as in `@rank := @rank + 1`, was computed before `ORDER BY` and `LIMIT`. A variable that a derived table started at 0 lost its fractions.
- `CASE` and `BETWEEN` compared JSON values as documents, so SQLAlchemy read a JSON null as `'null'`, 0 or false. Whether a condition became `true` or 1 in a document depended on the plan.
- A procedure's variable, or a column of `NEW` or `OLD`, could lose its collation to a literal's or a column's, so `NEW.code = 'A'` ignored case in an `ascii_bin` column.
  As in MySQL, a `latin1` or `utf8mb3` column is now compared with a `utf8mb4` variable in the variable's collation, and so without its index. Declare the variable in the column's character set.
- `ROW_COUNT()` kept an earlier statement's count after an error, even in a handler, and after a savepoint or a procedure's `COMMIT`. It is now -1 after an error, and 0 after the others, as in MySQL.
- When a procedure or a trigger handled the error of a procedure that it had called, all that one's uncommitted writes were undone in silence, and its result sets were lost. Now only the statement that failed is undone, as in MySQL.
- `@@warning_count` and `@@error_count` gave error 1193. They now count what the statement before has left, in routines too.
- `@@last_insert_id` was always 0, and `@@identity` was unknown. Both now give `LAST_INSERT_ID()`.
- `SET TRANSACTION READ ONLY` or `READ WRITE` outlasted a `COMMIT` or a `ROLLBACK` if the transaction had used no table.
- A `CALL` that had arguments used up a preceding `SET TRANSACTION READ ONLY`, so its procedure could write.
- In a transaction that is forwarded to another node, `SHOW WARNINGS` after a syntax error, a `KILL`, or a statement that was interrupted before it was sent showed an earlier statement's warnings.
- A routine's variable whose assignment fails is now NULL when a handler carries on, as in MySQL. It kept its earlier value.
- A binary literal or parameter with bytes above 127 did not find the `latin1` value that it had stored. `latin1` text was stored in a `BIT` column as UTF-8.
- A number with a fraction that is stored in an `ENUM` or a `SET` is now truncated, as in MySQL. It was rounded.
- `ALTER TABLE` from a number to an `ENUM` or a `SET` took each number for a member's position, so 1 became `'0'` in `ENUM('0', '1')`. As in MySQL, it now looks first for a member of that name.
- `ALTER TABLE` between a `BIT` and a string took the bits for bytes, so 1 became a control character in a `CHAR(1)`, and `'1'` became 49 in a `BIT(8)`. As in MySQL, it now goes by the number.
- `ALTER TABLE` from a `FLOAT` or a `DOUBLE` to a string rounded a value that was too long, where it should fail, and made `1.10` in a `DOUBLE(7,2)` into `'1.1'`. The string is now the text that `SELECT` shows.
- `CONVERT TO CHARACTER SET` accepted a set that lacks a column's default, and every `INSERT` that used the default then failed. It now gives error 1067.
- `CONVERT TO CHARACTER SET binary` gave defaults, and the members of an `ENUM` or a `SET`, their bytes in UTF-8 and not those that they had. A default now keeps its bytes, and a member that cannot is refused with 1235.
- `CONVERT TO CHARACTER SET latin1, DEFAULT CHARSET utf8mb4` converted to `utf8mb4`. As in MySQL, a statement that names two character sets for a table or a database now gets 1302.
- `CONVERT TO CHARACTER SET` gave the columns a collation that another clause named for the table. It also accepted a set that lacks a member of an `ENUM` or a `SET`, which now gets 1367.
- A `FLOAT` or a `DOUBLE` with `ZEROFILL` but no `(M,D)` lost its zeros wherever its text was read. A table that stores or indexes such text [must be rebuilt](../docs/upgrading.md#tables-that-store-computed-values).
- An `UPDATE` of a view that assigns a column, and then reads one that the view computes from it, used the old value. It is now refused.
- `JSON_TABLE` now converts values as a column does, and so reads a time with an offset in the session's zone.
- A statement with 200 or more parentheses inside one another, as a query builder writes for a long chain of `OR`, no longer gets error 1064.
- An `INSERT ... SELECT` of thousands of queries joined by `UNION` took quadratic time to parse, and could not be killed meanwhile.
- The hints `SET_VAR` and `MAX_EXECUTION_TIME` are now [obeyed](../docs/security.md#settings).
- `max_execution_time` did not stop a query that `EXECUTE` ran. `SHOW PROCESSLIST` now shows that query, and not the `EXECUTE`.
- `GREATEST` and `LEAST` of a date and a string, `DIV` of a long string, `FOUND_ROWS()` after an `OFFSET`, and functions such as `MONTH` of `'2027-03-00'` now answer as in MySQL.
  The upgrade [rebuilds](../docs/upgrading.md) the tables that store such values. A time zone may be named in any case, and a `RANGE` frame works on a `DOUBLE(M,D)`.
- These now fail instead of answering wrongly: a set within a set in a regular expression, a recursion that puts a value in a column that began as a bare `NULL`, and `LAST_INSERT_UUID()`.

Writes and changes of schema:

- Half of a transaction could commit, with no error, if its loss was reported to a command whose errors drivers ignore, as Connector/J does those of a prepare and Spring those of `RELEASE SAVEPOINT`. [The next statement now gets the error too](../docs/errors.md).
- In an outage of the store, `mariadb-dump` could write an empty dump and report success. A class `40` error of its `SHOW TABLES` now [closes the connection](../docs/errors.md), which it notices on its default flags.
- A foreign key that release 0.1.0 had made on a virtual column did not protect its children, or kept its table from being rebuilt.
  So did one with `SET NULL` or `ON UPDATE CASCADE` on any generated column. Such an action [now restricts](../docs/upgrading.md).
- `DELETE ... LIMIT` counted rows that its own cascades had already deleted, so it deleted too few, and a loop that purges in batches could stop early.
  With `ORDER BY`, it could also delete too few if a trigger changed something that it reads, such as `ROW_COUNT()`.
- Writing a large value that a row already had counted as a change, and moved `ON UPDATE CURRENT_TIMESTAMP`. A change from one pass of a repeated hour to the other did not count.
- `UUID_SHORT()` gave the same numbers on different nodes. `AUTO_INCREMENT` numbers that had been rolled back were given out again after a planned move, which may now take a commit longer.
- The reply to an `INSERT` left out `LAST_INSERT_ID(n)`. An upsert now tries unique keys in MySQL's order.
- `ALTER TABLE` tested a new `CHECK` in UTC, and computed new generated values leniently even in strict mode.
- JSON text that is not valid Unicode is refused. It used to be stored with U+FFFD in place of the bad character.
- During an upgrade from 0.1.0, an index on a generated `CHAR`, or on the text of a computed decimal, could miss rows. Such a table is now refused until it is rebuilt.

Other fixes:

- The retry loop in `examples/fernleaf` could return a later try's error without saying that an earlier try may have committed. If you copied it, copy it again.
- A procedure's parameter with a `CHARACTER SET` or a `COLLATE` was a syntax error, so a dump that had one could not be loaded *(after `varve upgrade`)*.
- A `SQL SECURITY DEFINER` procedure could be called after its definer had been dropped. It now gives 1449 *(if it is made after `varve upgrade`)*.
- A trigger or a procedure could be made with an `ENUM` or `SET` variable whose members are equal in its database's collation, and then failed when it ran. It is now refused with 1291.
- `ALTER USER USER()` and `ALTER USER CURRENT_USER` were syntax errors. During an upgrade they give 1235 where they would reach an earlier build.
- A variable that only sessions have, such as `warning_count`, seemed to have a global value. Setting a variable in the wrong scope gave 1105 instead of 1228, 1229 or 1238.
- `DECLARE x CHAR(1) BINARY` was a syntax error, and so were `ASCII` and `BYTE` there *(after `varve upgrade`)*.
- `SELECT ... FROM ... INTO x FOR UPDATE` was a syntax error, and so with the other locking clauses. During an upgrade it gives 1235 where it would reach an earlier build, or be stored.
- A `RESIGNAL` with an SQLSTATE replaced the error that was handled, so `SHOW ERRORS` did not have it.
- During an upgrade, a statement from `PREPARE` that an older node could not parse made that node lose some of the session's variables, such as `time_zone`.
- A query of `information_schema` gave 50001 if another database was dropped or moved meanwhile. It now does so only if it [cannot start over](../README.md#overload-and-waits).
- A query of `information_schema` could show a table without its columns if a database on another node was dropped meanwhile, or leave out a database that was being renamed. In a transaction whose database had been moved or dropped, it showed the newer schema, or none, and now gives 50001.
- A query stopped counting its warnings at 1,024.
- `REVOKE ALL PRIVILEGES ON ...` was a syntax error. During an upgrade it gives 1235 where it would reach an earlier build.
- `SHOW WARNINGS` could quote bytes that are not UTF-8, on which drivers failed.
- A routine's `NCHAR` or `NVARCHAR` variable ignored its `BINARY`, or its `COLLATE` of Unicode.
- A bad value that failed a strict write was listed by `SHOW WARNINGS` twice, as a warning and as the error.
- One very slow connection to the store could hold up a large value, a checkpoint or a read for many minutes.
- When many statements waited for working memory, a session was sometimes disconnected instead of getting 3170.
- The variables and cursors of procedures and triggers were not counted as working memory, so they could take a node far beyond `--memory`.
- A procedure that ran for longer than the retention could lose a large value that it held in a variable.
- A transaction that had waited for `LOCK TABLES ... WRITE` could see the holder's work half done. The end of such a lock moved a `CONSISTENT SNAPSHOT`, and `COMMIT` or `ROLLBACK` ended `LOCK TABLES ... READ`.
- A procedure that had waited for `GET_LOCK` could fail with 1213, and then skipped the handler that would have released the lock.
- A deadlock through `LOCK TABLES` now gives error 1213. It used to last until a timeout.
- A rewrite of a table dropped other transactions' `FOR UPDATE` and `FOR SHARE` locks. It now waits for every transaction that has locked or changed a row of the table.
- A statement that had been forwarded to another node could still commit after `KILL` had returned.
- A named lock could have two holders: on an owner that had been replaced, with no current database, in a second database, or when its holder was connected to another node and stayed idle through a move.
  Now its holder is [disconnected first](../docs/sessions.md#named-locks). That also happens when the store does not answer for 5 s, and after a failover `GET_LOCK` and `LOCK TABLES ... WRITE` wait for 5.5 s.

Planned moves:

- In a planned move, DDL or `LOCK TABLES` that had committed an open transaction got 50002. A statement that was waiting for an idle transaction's lock waited until it got 1205. Both now go on at the new owner.
- A planned move or SIGTERM left a running `CALL` in doubt, and failed a `LOAD DATA` or a read that had sent rows. The owner now [waits for such statements](../docs/cluster.md),
  for up to 30 minutes in a move and a minute at SIGTERM, and new ones may wait for 10 s at a time. So a move, or a node's stop, can take that much longer.
- SIGTERM cut off the node's own clients in their `COMMIT`, or in the file of a `LOAD DATA LOCAL`. A client's next statement now gets 50003 before it is disconnected.
- A write whose link between nodes had failed could commit after its client had released a named lock that was taken with no current database. It is now interrupted first.
- A session that lost `LOCK TABLES ... READ` to an error, as at a move, went on without it. It is now disconnected after the error.

Databases that could not be opened or written:

- A node whose `--store` was a copy of the cluster's bucket could join, and a database that moved to it and back was damaged. It is now refused, if any member can compare stores with it. That is a new request between nodes, with its own cluster version, and costs a start two more PUTs.
- After a node with a `--lease` of over about 9 minutes crashed, no node could ever open its databases. They now open once that lease has run out, also in a store that is already in this state.
- Creating a trigger with odd syntax, or renaming a table or a view, could store a text that did not parse. One such trigger failed every write to its database, and could not be dropped.
  Texts are now parsed after their last edit, and a table's name cannot begin with `@`. A trigger that is already in that state stops writes only to its own table (error 1602).
  `varve check` names each such trigger and view: drop it and create it again. Listings and dumps leave such a trigger out, and `SHOW WARNINGS` says so.

Values that were changed or deleted in silence:

- A latin1 `TEXT` was measured in UTF-8, and `LOAD DATA` read a latin1 or binary file as UTF-8. Both cut values short. Nothing can detect that now, so load such data again.
- `LOAD DATA` loaded only the first row if `LINES TERMINATED BY` was empty, and made a row of each field if it was the same as `FIELDS TERMINATED BY`. With `REPLACE`, it refused a terminator after a line's last field.
- An accented member of a latin1 `ENUM` or `SET` was lost if it came as bytes, as it does from `myloader`.
- Bytes were compared with a latin1 `ENUM` or `SET` as if they were UTF-8, and so found no row or the wrong one.
- A double was rounded for a `YEAR` or a `BIT` column, where MySQL truncates it. A time with 59.5 seconds or more got 60 of them in an integer column, or in `CAST(NOW(6) AS UNSIGNED)`. A table that stores or indexes such a generated value, or one in which bytes name a member of a latin1 `ENUM` or `SET`, [must be rebuilt](../docs/upgrading.md#tables-that-store-computed-values).
- After `SET NAMES binary`, an accented default of a latin1 column was shown garbled, so dumps by mydumper have it wrong.
- A negative `DECIMAL` was stored in a `BIT(64)` as a huge number, and `-0.4` in an unsigned column or `2155.4e0` in a `YEAR` was rounded into range. All are now out of range, as in MySQL.
- A `DECIMAL` parameter with an exponent, such as Ruby's `BigDecimal`, was rounded to about 15 digits.
- `'x' IN (enum_column, 'y')` was true of every row if neither string was a member.
- An index on an expression could disagree with its table, and a stored generated column with its expression: after a column was widened, if a document held a double of
  2^53 or more, or if sessions in different time zones wrote text with an offset. The keys now have such text [in UTC](../docs/mysql-differences.md).
  `varve check` names the index or the column, and **`ALTER TABLE t FORCE` cures it**. If that fails on a duplicate key or a check, correct the rows first.
- `ON UPDATE CASCADE` into a column of less precision, and an `ALTER TABLE` of a key, could leave rows with no parent. A `CHECK` was not tested again when a column was widened.
  `varve check` [counts such rows](../docs/history.md#checking-a-store). Find them with `SELECT * FROM child WHERE k NOT IN (SELECT k FROM parent)`, or with the check's negation, and update or delete them.

Wrong results:

- What a transaction read from `information_schema`, or learned from error 1146, before it used any rows was never validated. It now gets 1213 if that has changed since. Nodes forward this with the session.
- A reader could see the state before a commit that a restore to that moment included. Autocommit reads and read-only transactions now wait for a commit on its way to the store, if it has changed what they read.
- A query under `sql_select_limit`, which JDBC's `setMaxRows` sets, computed and locked one row more than it sent, and `SQL_CALC_FOUND_ROWS` stopped counting there. It now runs as with that `LIMIT`.
- `SKIP LOCKED` did not protect the gaps that it scanned, so two transactions could each find no row and add one. An insert into such a gap now waits, and so may the `COMMIT` of one that was under way, for up to five seconds.
- A few wrong `Date` headers from the store, or a clock that was set by under a second, shifted commit times and so restores. A node now [keeps the time that has run steadily](../docs/history.md#wrong-clocks).
  If its clock has drifted by over 2 s while it was idle, its next commit waits 20 s.
  If the store's time jumps ahead by over 2 s, as it seems to when a virtual machine has been frozen, commits wait until the clocks agree, and after 20 s the node gives up its databases.
- `AS OF` read an hour too early in the hour that is repeated when summer time ends. A time that the session's zone showed twice, or skipped, is now error 1210.
- `SHOW DATABASES` and `information_schema` could miss a database that had just been created through another node. They now read the system database first, and wait if they cannot.
- A database whose name was another's ID was restored in that one's place. An ID now always means its own database, and is refused as a new name.
- A PUT that got a 202, or a 200 with no `ETag`, counted as stored. It is now sent again, so a store and any proxy before it must return `ETag`.
- A proxy's own page counted as an empty listing, a finished delete, a missing object or a corrupt one. Such a request is now sent again, and the reply to a GET must have an `ETag` or an `x-amz-request-id`.
- On a narrow link, a takeover could go on for ever, and the log could stop for good. A transfer that is moving no longer times out.
- A brief 403 or 400 from the store gave statements error 1105, and ended index builds, imports and restores. It now [counts as an outage](../docs/stores.md) for up to five minutes.
- A node that started during a brief 403 or 400 exited. It now logs the rejection and tries again for 20 s, so **a node with wrong credentials exits that much later**.
- A node that could write to the store but not read from it was not replaced. A sound node was now and then replaced when the store throttled nearly every write.
- `/readyz` answered 200 on a node that alone had lost the store, or could not reach its peers. Nodes have a new message for this, with its own cluster version.
- A writer that had been replaced without knowing reported the objects that its successor had collected as corrupt, also to a long reader, an `AS OF` and a restore.
- After a procedure had turned autocommit off and on again, or after a `SET` of it had failed, a connection could acknowledge writes and never commit them. A `SET` that fails now changes nothing.
- `DROP TEMPORARY TABLE` committed the open transaction, and `ANALYZE TABLE`, `OPTIMIZE TABLE` and `FLUSH` did not. A refused implicit commit dropped the transaction with an error that did not say so; it is now 50001.
  In a transaction that has written, the last three get 1235 if they would pass between an upgraded node and one of 0.1.0. If the owner is the older, they get it after a read too, but never inside a procedure, where that owner still leaves the transaction open. An upgraded node refuses `FLUSH TABLES WITH READ LOCK` itself, rather than pass it to an owner of 0.1.0, which would answer OK and lock nothing.
- A procedure's `ROLLBACK` undid statements that autocommit should have committed. A procedure lost the options of `START TRANSACTION` and `COMMIT`, and one that only read discarded its caller's consistent snapshot.
- A trigger could commit its client's transaction (now error 1445), and could use its client's savepoints.
- A statement that ran again after a move could store the wrong `LAST_INSERT_ID()`, or lose a `SET TRANSACTION READ ONLY`.
- A replay could drop or change a procedure's writes, give it another `NOW()`, or hide that a `FOR UPDATE` lock had been lost in a deadlock.
- After `SET GLOBAL autocommit = 0`, the server's greeting still said that autocommit was on. A driver that believed it, such as PyMySQL, never committed its writes.
- A prepared statement ran in whichever database was current when it was executed, so after `USE` it read, or deleted from, another database's
  table of the same name. It now [keeps the database that it was prepared in](../docs/sessions.md#the-protocol), once the client's node is upgraded.
- An error such as a duplicate key could rest on a commit that was then lost, so error 1062 did not prove that a commit in doubt had been made. Such an error now waits until its cause is durable.
- `GET_LOCK` could be granted while its last holder's commit was still on its way to the store, so that the new holder missed that write.
- An interrupted `DROP DATABASE`, `CREATE DATABASE` or change to an account could give error 1317 although it had taken effect.
- Many joins and subqueries gave wrong answers, and some made a `DELETE` remove the wrong rows.
- A read that failed could be treated as NULL and committed, or could be ignored by a procedure's handler or by `ADD FOREIGN KEY`.
  It now fails its statement, with the read's own error.
- A string lost the backslash of `\%` and `\_`, and `a--1` was read as `a` followed by a comment.
- The rows of one `INSERT ... VALUES` did not get consecutive ids when other clients were inserting too, so drivers reported other clients' ids.
- In a restored database, a view that named its own database read the original instead. That name is now left out when the view is stored.
- `SHOW COLUMNS` quoted defaults and left out `ON UPDATE`, and ORMs stored those mistakes. `SHOW COLUMNS`, `SHOW CREATE`, `information_schema`
  and the metadata of results now follow MySQL 8.0, and show an account only what MySQL would.
- A wrong clock on one node made restores inexact, even after the clock had been put right. It now [shifts them by 2 s at most](../docs/history.md#wrong-clocks).
  A node that cannot tell the time gives its databases up, and a node that starts with its clock over a minute wrong waits for the clock to be set.

Security:

- `ALTER USER u IDENTIFIED WITH plugin`, with no password, let anybody log in as that account. It is now refused, and so is `REQUIRE ISSUER ''` or the like, which required nothing.
- A `DROP USER` that was repeated after error 50002 gave 1396 at once, while a node that was cut off still let the account in. Errors 1396 and 1141 now wait for every node, as success does.
- After a node was lost, each new owner of the system database made changes of accounts wait 33 s for it again, until one owner had lasted a minute.
- `REVOKE ALL ON *.*` left the account's grants on databases, tables and procedures. It now removes them, as MySQL 8.0 does. **A script that was written for MariaDB, where they stay, must grant them again.**
- `ALTER USER ... IDENTIFIED BY` changed an account of `caching_sha2_password` to `mysql_native_password`. The plugin is now kept.
- A `REVOKE` on an escaped name or a pattern, such as `` `my\_shop`.* ``, succeeded and revoked nothing. It is now refused, as the `GRANT` is.
- An `ALTER USER` without `IDENTIFIED`, such as `ALTER USER u WITH MAX_QUERIES_PER_HOUR 0`, removed the account's password. It is now refused. Look in `mysql.user` for an empty `authentication_string`.
- `REVOKE` succeeded and did nothing if the grant's database, table or procedure was written with a capital letter, and a second `GRANT` on such a name could lose the first.
  **Grants that you believe revoked may still be in force.** The store has no record of such a `REVOKE`, so `varve check` cannot find them. After the upgrade, review
  `mysql.db`, `mysql.tables_priv` and `mysql.procs_priv`, and repeat the statements that did not take effect.
- A grant on a database called `` `*` `` was a grant on everything, and one on a table of that name covered its database. Both are now refused. If you ever made one, check that account with `SHOW GRANTS`.
- A session could get the privileges of another account of the same name: one with another host, or one that was created after its own was dropped.
- A login took the first account that matched, usually the one at `%`. It now takes [the most specific](../docs/security.md#accounts), as in MySQL. **Review `mysql.user` before you upgrade:** accounts that could never log in
  now can, and they hide wider ones. That includes anonymous accounts, and hosts with capitals or `_`. An account at `127.0.0.1` no longer admits a client at `::1`, nor the reverse.
- A `REVOKE` of a privilege that was held only at a wider level succeeded if the account had any other privilege at the level that it named. It now fails with 1141.
- `WITH ADMIN OPTION` was lost, so grant it again. A role that was granted to a role gave nothing, and such grants now take effect.
- A tenant's trigger could read another database when an administrator fired it.
- `ON DUPLICATE KEY UPDATE` did not need the `UPDATE` privilege.
- `REVOKE ALL, GRANT OPTION` left grants on databases in place, and `GRANT`, `REVOKE` and `DROP USER` could act on
  the same user at another host.
- `REVOKE` on a database also dropped the grants on its tables. `GRANT OPTION` alone let an account grant `EXECUTE`, and
  `DROP ROLE` could drop a user. When such a statement is denied, the error now has MySQL's code.
- A comment in a tenant's procedure, trigger or view could make a dump run the tenant's SQL, as whoever loaded it. `SHOW CREATE` now leaves out the comments that a client would misread.
  Make dumps of databases that you do not trust again.
- A view or a trigger could read a table on which its creator had no privilege, by way of a common table expression with the name of another table.
- A procedure could read its caller's files, with a prepared `LOAD DATA LOCAL`. That is now error 1314.
- A tenant's view could crash a node when root read it or listed its columns, and could take its reader's named locks. A view can no longer call spatial functions, the functions of named locks or
  `LAST_INSERT_ID(n)` (error 1235). A spatial function in a default, a generated column or a check needs `SUPER`.
- `AS OF` let a grant on a table or a view reach whatever had that name earlier. Reading that now needs `SELECT` on the whole database.
- A client that logged in as `gbk`, `sjis` or `big5` was open to SQL injection, though it escaped its strings. A login, a change of user or a `SET` that names a character set which Varve lacks is now refused (error 1235).
- In a branch or a restored copy, a procedure that a trigger called had the privileges of whoever fired the trigger, even root's. It is now [held to the definer's](../docs/security.md#settings) as well.
- An account went on using a revoked privilege through its own view or trigger. The definer's privileges are now [checked each time](../docs/security.md#settings), as in MySQL, so look at the `DEFINER` in
  `information_schema.views` and `triggers` before you drop an account or revoke its privileges.
- A long chain of `NOT`, or a very long password for `caching_sha2_password`, could crash a node.
- A client that sent a scramble of one byte for `caching_sha2_password` could still have a very long password hashed, and so crash a node.
- Any account could store a value of any size in the accounts that every node loads.

Failures and corruption:

- An expired database that a copy still pinned was opened at every look of the collector, and so gathered manifests without end.
- As a node stopped, a write that was waiting for the next owner could be told that its outcome was unknown, though it had not been run.
- A node of two that had lost etcd before its peer joined might not replace that peer, after its fourth pause in an hour, if clients came less than once a minute.
- A node that lost etcd just as it joined did not notice, and went on trusting its copy of the directory until etcd was back.
- After SIGTERM, a forwarded statement got 1317 after 3 s, and not a minute, if it used no table, or if it arrived late at a node whose databases no other could take.
- If names or accounts were changing, a node could take 30 s longer to stop, and hold up such changes on the other nodes for as long.
- Without etcd, a spare made an idle node send a PUT every second. An idle node that loses the store is now replaced when it next needs the store, and not at once.
- An owner that lost the store kept its databases if every other node was drained. A drained node now takes them.
- A database that was opened or moved while etcd was down stayed with an owner that then lost the store.
- While etcd was down, a silent owner was never replaced if the third node had exited since etcd went.
- In a cluster of two in which a node had lost etcd, every outage of a flapping link cost takeovers. Repeated failovers from one process, with neither etcd nor a witness, now wait up to 40 s longer.
- A panic in background work counted against the statement that had started that work, even after it had succeeded. One in a refresh of statistics no longer ends the node.
- A node whose crash reporter had been paused hung when it crashed.
- After SIGTERM, a node with no other to take its databases went on accepting statements, and then interrupted them. **It now accepts them for 30 s at most, and then refuses them with 50003 while it waits up to 30 s for those that are running.**
- A node that could dial no other confirmed any suspicion, so two nodes that could not reach each other took their databases from each other without end.
- A node is now [replaced](../docs/cluster.md#failures) if it takes no new connections, if the store takes none of its writes, or if it is paused in a cluster of two while etcd is down.
- A node that can call no other, though they can call it, now gives up its databases, which used to stay unserved for as long as that lasted. `varve status` shows it as `no peers`.
- A forwarding connection that falls silent is closed, and nodes whose connections to each other are reset no longer take databases back and forth without end.
- A drain while etcd is down, or a quick restore of etcd, no longer leaves databases that no node will open.
- A node that cannot tell the time keeps trying to give its databases up. A node without etcd no longer waits up to a minute after a crash loop.
- A node that is drained while its clock is disputed stays drained when the clock is mended.
- A log that nothing reads no longer stops a node. On a hung disk, a statement that spills fails after 15 s, and the node can stop and start.
- One corrupt page stopped its database's checkpoints, and eventually its commits and those of other databases on the node. Such a page is now
  [left where it is](../docs/corruption.md) while checkpoints go on *(after `varve upgrade`)*. Errors, the node's log, `varve status` and `varve check` name its table, and say how to repair it.
- A corrupt page in the system database, or in a database's ledger of its stored objects, stopped checkpoints. Such pages are now [stored twice](../docs/corruption.md#mirrors) *(after `varve upgrade`)*.
- A failover took up to 10 s when the store was throttling or stalling, or its listings lagged, and up to 20 s without etcd. Without etcd, a paused node that woke
  during a failover could also take its databases back.
- Taking a database from a live node that was writing manifests in quick succession could take minutes.
- After a restart of the whole cluster, the first node to start took every database.
- An object that a newer build had written was reported as corrupt. It is now reported as newer.

Memory and waiting:

- A database whose large values the store refused could stop the uploads of every other database on its node.
- A transaction that lost a deadlock after one of its implicit locks had been taken was replayed, though that released its `FOR UPDATE` locks. It now gets 1213.
- After an outage, load shedding could keep a hot row stopped, as the retries of rejected transactions took the processors from its holder.
- Beside a busy neighbour, statements that waited for a lock used up their database's turns, so that the holder could not release it. So did clients that were slow to read their results.
- A database could take its neighbours' share of the processors by working in open transactions. On a saturated node, a session that holds locks now waits for a turn after each 100 ms of work, for at most 10 s.
- In a table with `AUTO_INCREMENT`, an open transaction on a new row could make an update of another row wait.
- `ALTER TABLE` could wait for an idle transaction past `lock_wait_timeout`.
- A long `ALTER TABLE` could fail for a `NOT NULL` or a `CHECK` that another had dropped meanwhile. It now starts again.
- The row locks, read sets and savepoints of open transactions were outside [working memory](../docs/security.md#memory), so idle clients could end a node. A statement that asks for more locks than fit now gets 3170.
- A database that could not be opened, databases that could not archive or checkpoint, and a standby of a larger node could each stop the commits of the other databases on a node.
  A standby whose log does not fit [its budget](../docs/cluster.md#sharing-a-node) now keeps only its cache warm.
- A restore or `AS OF` into a bulk load failed with 3170, and could take a node over its memory. A node's replays now share one budget, and take turns when it is full.
- Large commits that were waiting for memory each held an extra copy of themselves, which could take a node well over `--memory`.
- A restore or `AS OF` took time quadratic in the number of tables that had been emptied or dropped in the log that it replayed.
- A disk cache of 1 MiB or less rewrote its files for ever.
- A malformed geometry could end a node. It now fails with 3037, as does one whose collections are nested over 100 deep.
- These took memory that nothing counted, and could end a node: a second statement in a packet, very wide rows of an `INSERT`, version comments, large stored views, triggers and procedures,
  the document of a `JSON_TABLE`, the old values of a transaction's variables, and a database's cached definitions. What does not fit now fails with 3170.
- A database's triggers could grow until parsing them ended the node. `CREATE TRIGGER` now fails with 3170 if they would not fit in working memory together, which is about 2 MB of text on a node of 256 MiB.
- `JSON_TABLE` refuses a document that is over 100 deep, with 3157.
- `SHOW WARNINGS` has at most 1,024 warnings, of at most 512 bytes each, as in MySQL.
- `REGEXP_REPLACE`, `REGEXP_INSTR` and `REGEXP_SUBSTR` can be killed between matches. Each argument of `GTID_SUBTRACT` is limited to 16 KiB.
- An idle connection kept its last statement, so a pool of connections that had stored images could run a node out of memory.
- Large statements could deadlock for ever between two nodes that forwarded them to each other, as after a move. One that waits for the owner's memory can now be killed.
- The holder of a row lock or a table lock could not send a large statement while others waited for that lock with large statements of their own.
- One account could take all of a node's memory for large statements.
- A client that had not logged in could make a node allocate 16 MiB by sending four bytes, and so fail other clients' statements.
- Idle connections that had not logged in could use up a node's files, so that nobody could connect.
- Unfinished requests to `--http` could use up a node's memory. That port now takes 16 KiB of headers, and closes the oldest of over 256 connections.
- The parameters of a malformed `COM_STMT_EXECUTE`, and the name in a refused `COM_INIT_DB`, stayed in memory uncounted.
- A short statement, variable or lock name kept alive all of the long text that it had been cut from.
- The results of forwarded statements on the client's node, and their syntax trees on the owner, did not count towards `--memory`.
- Concurrent queries that each returned several images could wait for each other's memory, and fail with 3170.
- One scan that missed the cache could run a node of 256 MiB out of memory.
- The memory used to plan a query did not count towards `--memory`.
- Any query of `information_schema` opened every database in turn. It now opens only those that it asks about, in parallel.
- A deadlock between `GET_LOCK` and a row lock ended only by timeout. It is now detected, and gives error 3058.
- A trigger or a procedure runs in the `sql_mode` that it was made in, and a procedure's `SET sql_mode` ends with it. A view, a trigger or a procedure keeps the
  collations that it was made under *(after `varve upgrade`; make older ones again)*. They used to take their caller's, and could store `?` for a `latin1` or `utf8mb3` client:
  restore such values from a time before they were written.
- A note, or a warning of a trigger or of an earlier statement, no longer sets off a `SQLWARNING` handler, and a handler for a number goes before one for a SQLSTATE.
  As in MySQL, a `CALL` leaves only the warnings of its last statement, and a trigger leaves none.
  `SHOW ERRORS` and `SHOW WARNINGS` in a handler show what it was run for. A warning in an `IF`, a loop's condition, a `DEFAULT`, an `OPEN` or a `FETCH` sets off a handler too.
- `BEFORE UPDATE` triggers see the time that `ON UPDATE CURRENT_TIMESTAMP` gives a row, and can overrule it.
- `ZEROFILL` is kept in triggers, in `UPDATE`, and when a column is altered to text or assigned to a `TEXT` or a `BLOB`. As in MySQL, a plain assignment to a `CHAR` or a `VARCHAR` gives the number alone; some earlier builds of 0.2.0 kept the zeros there too, as `CONCAT(column)` does. A routine's variable honours it, and `(M,D)` and `UNSIGNED` too. Text that was stored without its zeros can be repaired with `LPAD`.
  A table that stores or indexes a generated text column that is just a `ZEROFILL` column must be [rebuilt](../docs/upgrading.md#tables-that-store-computed-values).
- A `TEXT` or a `BLOB` that is assigned a `FLOAT` or a `DOUBLE(M,D)` column gets the digits that `SELECT` shows, as in MySQL: `1.50`, and **only six digits of a `FLOAT`**. Assign `column + 0e0` for all of them.
  A table that stores or indexes such a generated column must be [rebuilt](../docs/upgrading.md#tables-that-store-computed-values).
- As in MySQL, a `CHAR` or a `VARCHAR` that is assigned a `FLOAT` gets as many of its digits as a `DOUBLE` as fit: **`0.10000000149011612` for `0.1`**. Assign `CONCAT(column)` for those that are shown. A number that is shortened to fit no longer gets a needless exponent, as in `1e-1`.
  A `TEXT` gets the fixed places of what a derived table with a `LIMIT` or the like has computed, as it does from `DISTINCT`, or a `GROUP BY` that no index can serve. A table that stores or indexes text generated from a floating-point number may need to be [rebuilt](../docs/upgrading.md#tables-that-store-computed-values).
- A number under 0.001 that a string has no room for, such as `1e-10` in a `VARCHAR(4)`, gives 1406 and is no longer stored as `0`. As in MySQL, a write that is not strict warns and cuts its text short, to `1e-1`.
  A floating-point number that is nearly halfway is rounded to the nearer side when it is shortened to fit. It gets the same digits as in MySQL, and so 1406 where there is room for only the first of them and an exponent, as for `3.3e13` in a `VARCHAR(4)`.
- `ADD COLUMN` of a `TEXT` or a `BLOB` whose default is a `ZEROFILL` column gave the old rows no zeros, though new rows had them.
- A parameter that a driver sends as a `DATE`, a `DATETIME` or a `TIME` is one, and no longer a string. One that it sends as JSON is text, and no longer bytes.
- `EXISTS`, and `IN` with a subquery, are a `BIGINT` like other conditions, where drivers took them for booleans. `DATE_ADD` and `ADDTIME` of a string are a `CHAR`.
- A `CALL` that returns rows ends with an OK, as in MySQL, so **Node's mysql2 now gives `[rows, status]`**. A client without `CLIENT_MULTI_RESULTS` gets 1312, before anything runs, from a procedure that may return rows.
- `SET_VAR` is obeyed inside procedures and triggers, existing ones included, and `SHOW CREATE` keeps it. So a routine whose hint sets a value that Varve refuses now fails with 1235.
- A JSON document keeps the sign of `-0.0` *(after `varve upgrade`)*, and `TRUE` in a JSON column no longer becomes 1, even if a subquery gives it. `WEEK` and `YEARWEEK` read a NULL mode as 0.
- `@@timestamp` is the time of the statement, where it was always 1000, and `SET timestamp` gets 1235 for any value but `DEFAULT` or 0, even one that was saved from `@@timestamp`. An unknown `sql_mode` gets 1231. A `SET_VAR` hint no longer outlasts its statement if a trigger sets the same variable.
- After `SET NAMES utf8`, a string with a character of four bytes, such as an emoji, had a `?` in its place when it was compared with a binary column, or hashed.
- `ORD` of `utf8mb3` text that begins with an invalid byte, or with a character of four bytes, gave 63 and not the first byte.
- A `latin1` or `ascii` client was not sent the last character of a value or a name if the one before it became a `?`: `café!` arrived in `ascii` as `caf?`.
- The bytes of text with a character that its set lacks, as `HEX`, `MD5`, `LENGTH` or a `BLOB` see them, could lose the last character too.
- A literal or a placeholder that is joined to a column whose character set lacks one of its characters, as in `CONCAT(latin1_column, 'ż')` or `COALESCE`, gets 1267, as in MySQL.
- Any other text that exceeds its character set, as from a `UNION`, `GROUP_CONCAT` or stored code, keeps its characters, and gets 1267 where its bytes would have had a `?`. So a view, trigger or procedure that lost a character now fails, and so does a strict write of a row for which a generated column or a `CHECK` would lose one. Such characters no longer compare as equal to each other, so `UNION` and `DISTINCT` keep them apart. A query that spells out such an expression no longer uses an index on it, which may have lost a character.
- The JSON that a function returns, and `@v := x`, rank with a column when collations meet, so `CONCAT(latin1_column, doc->'$.a')` is `utf8mb4`, and `doc->'$.a' LIKE name` minds case. That holds in a table's own expressions too, so a table that stores or indexes such a value [must be rebuilt](../docs/upgrading.md#tables-that-store-computed-values). `->>` is not affected.
- A literal that is not UTF-8 had the UTF-8 column beside it compared by bytes, so `name IN ('É', x'FF')` missed `é`. A statement now gets 3854, and stored code and tables compare in the column's collation.
- A paused `ADD COLUMN` starts again if an earlier build computed its default in another way.
- After `ALTER DATABASE` to or from a `utf8mb4_0900` collation, a dump gave the variables of older triggers and procedures the present collation. `SHOW CREATE` now names their own.
- A `JSON` result was sent to a `latin1` or `ascii` client as UTF-8, so a dump in `latin1` garbled its accents. It is now converted, as text is.
- `REPLACE`, `INSERT`, `LPAD` and `RPAD` of a literal took the character set of a `latin1` or other narrow column among their later arguments, so their bytes could have a `?`. They now keep the literal's.
- Bytes that were compared with, joined to or sought in text of `utf16`, `cp1257` or another such set were read as UTF-8. So was a `GROUP_CONCAT` separator after `SET NAMES binary`.
- `GROUP_CONCAT`, `TRIM` and `SUBSTRING_INDEX` of bytes took their `latin1` operands as UTF-8.
- For a `latin1` client, the default of a binary column and a `_binary` string inside `PREPARE` have the bytes that it sent.
- `KILL` stops a long search for a regular expression. A pattern with thousands of groups, which could exhaust a node's memory, is refused.
- The strings in a prepared statement keep the collation that it was prepared under, whatever `SET NAMES` has said since.
- A prepared statement may have 65,535 placeholders. A reset after long data, or a command for an unknown statement (1243), no longer drops the connection. A malformed execution gets 1210.
- Long data for a parameter that does not exist gives the next execution 1210, and no longer drops the connection. Long data for thousands of parameters no longer takes quadratic time.
- `varve import` reads a name in double quotes that ends in a backslash. It used to refuse such a dump, or to divide it wrongly.
- A write that had got 50002 could commit after its session's named lock had passed on and come back. Unless its node confirms that it has stopped the write, the lock's holder is now disconnected.
- A procedure's transaction is run again after a conflict even if it has set `sql_mode`, or called `IS_FREE_LOCK` or `IS_USED_LOCK`.
- The reply to `ALTER TABLE` has a summary.
- As in MySQL, `COALESCE`, `IF`, `CASE`, `UNION`, `MIN`, `MAX` and a scalar subquery of a `TINYINT(1)` give a plain `TINYINT`, which drivers do not take for a boolean. So does a table or a view that is made from such a subquery, or from `LAG`.
- As in MySQL, an empty query gets 1065, a binary time has no fraction if that is zero, and the end of a result's columns tells of more results. A refused `NOWAIT` has MySQL's exact message.
- The reply to a prepared write has its summary and its count of warnings, and PHP no longer cuts a summary short. The zero date in a binary result is sent as MySQL sends it.
- A prepared statement that asks for a cursor gets one. MariaDB's C library used to lose its place in the connection.

Upgrades, corruption and lost objects:

- In a cluster that still had nodes of release 0.1.0, an upgraded node rounded the `FLOAT` and `DOUBLE` results of an older owner to whole numbers. An upgraded owner took an older node's text parameters for bytes,
  and so stored them wrongly in JSON documents, and in columns that are not UTF-8. An older owner stored the bytes of an upgraded node's `latin1` client as UTF-8 in binary columns; such a statement now gets 1235. So does one that passes between the builds while a user variable or a prepared statement holds such bytes.
- A restore that was refused because a name was changing hands could leave out the ID of the database that was just losing the name.
- `varve upgrade` failed with 1049, and had to be run again, if a database was renamed or dropped meanwhile, as at the end of an import.
- `varve upgrade` finalised although a read-only mode kept it from rebuilding a table, whose computed values then could not be read. It now stops first, and says which modes to lift.
- A paused job, or a dropped table whose node had died, kept deleted data for as long as no client used the database. With a short `--idle-after`, a seldom used database was never collected.
- A node whose machine had been frozen went on using its cached accounts and names after its clock had been set, or the store had shown it to be behind.
- `varve check` reported no problem if it could not read a dead node's log: if the last segment was corrupt or given up, the log could not be listed, or the database was changing logs.
- `varve check` could call a healthy log corrupt, if its last segment was given up during the check, or if a listing did not yet show a shared log's newest manifests.
- A store that took over 3.25 s for every request, or for all those of one database, counted as down: no commit was acknowledged, no node could start, and tools could give up. The limit is now 30 s.
- No commit was acknowledged on a store that was slow to confirm writes and to serve reads, but quick to say that a name was taken.
- Commits could stop after the reply to a log write was lost, if the link was too narrow to read that segment back in 15 s.
- A node that had been cut off and replaced could acknowledge a commit that was not in the database, if an operator had meanwhile given its segment up, or had put it back too late.
- A node whose log had been ended could go on sending its last segment for ever if an operator had given that segment up, and the log's other databases then stalled.
- `varve check` passed a corrupt first manifest of the system database, without which no node starts, and an old large value whose object held another. It may now read such a value twice.
- `varve check --deep` took many minutes to report that the collector had overtaken it.
- Views, triggers and procedures of release 0.1.0 that named their own database failed in a branch or a restored copy. `varve upgrade` now stores them without the name.
- A stored procedure that does not parse no longer fails the listings of routines. They pass over it with warning 1457, and `varve check` names it.
- `varve upgrade`, and any `ALTER TABLE` that rewrote a table, changed stored generated values that depend on the writer's time zone, and those that release 0.1.0 had made with `UUID()` or `NOW()`. They are now [kept](../docs/upgrading.md#tables-that-store-computed-values). One that no time zone would give is corrected, or stops the rebuild if that takes its writer's zone.
- An `ALTER TABLE` that rewrote a table failed on a generated value that a lenient write had made to fit, though the statement left that column alone.
- A rebuild that changed a generated column's values could leave rows without their parent, or in breach of a `CHECK`, with no error. It now [fails](../docs/upgrading.md), and changes nothing.
- A table that `varve upgrade` cannot rebuild takes the `UPDATE` that mends it, even if a unique or foreign key involves a generated column. Until the rebuild, checks of such keys read the whole table.
- `SKIP LOCKED` through an index on text in the older format no longer locks every candidate row, which left nothing for other workers.
- A move of its database could end `varve import` with error 1317, where it should have resumed.
- `varve import` reported success, and loaded nothing, if the database was a restore or a branch of an unfinished import of the same files.
- If `varve import --replace` was interrupted as it renamed its staging database, that request could arrive during a later run, and replace the imported database with an empty one.
  It could also put a new, half-loaded import of the same files in place. The request now gives the staging database's ID, from the new `varve.database_id`, which `varve.rename_database` and `varve.replace_database` take as a third argument.
- `varve import --replace` failed with error 50007 if a dropped database that had been imported from the same files was damaged.
- `varve history` could list a dropped database, in the last minutes of its retention, with a single time that a restore refused.
- A paused `ALTER TABLE` that converts a column to `ENUM`, `SET`, `BIT`, `JSON` or a binary type, or a `BIT`, `FLOAT` or `DOUBLE` to a string, starts again after an upgrade, so that all rows are converted in the same way.
- `varve import` drops the staging database that an earlier build's command had left of the same files.
- `varve import` stored a quote between adjacent strings in different quotes, such as `"a"'b'`, and failed on a row that used a name with a quote in it.
- `varve import` ran a `DELETE` of rows that it had loaded, without its cascades, if that named a view or a renamed table. It now refuses the dump.
- A procedure that a trigger from before the upgrade called could use the privileges of whoever fired the trigger, if the definer had the same privileges in any other database.
- `varve upgrade` also mends the views, triggers and procedures of release 0.1.0 in a branch or a restored copy, where they name its source.
- An import stored a name in double quotes as a string if the dump computed its `sql_mode`, and refused such a name if it had a quote in it.
- After an upgrade was finalised, a row that failed its table's rebuild could be neither changed nor deleted, and `AS OF` could not read the generated columns of any earlier time. `varve check` took an index that release 0.1.0 had computed differently for damage.
- A lost segment of a dead node's shared log shut all its members. It now shuts [only those that had commits in it](../docs/shared-log.md#when-a-database-shares). Once the upgrade is finalised, the segments of shared logs have version 3 of their format.
- A corrupt last segment of a dead node's shared log shut all its members. It now shuts only those that had commits in it *(after `varve upgrade`)*, and an operator can [give it up](../docs/corruption.md#the-last-segment-of-a-log).
- A node that was cut off could acknowledge a commit that the database had opened without, if an operator gave up two segments and soon removed a `given up`. A database now waits 2 min 12 s before it opens without several segments.
- A restore shared a corrupt page that it could have rebuilt, if the database had been renamed, moved or reopened since the page was met *(after `varve upgrade`)*, or if another corrupt page was too old to rebuild.
- Once a page had been found corrupt, a restore failed if old log that it needed only to rebuild that page was corrupt too. It now makes a copy that shares the page.
- The deletion of a dead node's last segment lost commits in silence. It is now reported as corruption if the successor knew of that segment, as a standby does. An owner's reports to its standby have a new field for that.
- A tenant that dropped and created its database thousands of times could run a node out of memory, at once or when the collector came to those databases.
- A forwarded statement failed with 50001 or 50002 if it put a number of over 65 digits in a user variable. One with over 30 places was rounded on its way between nodes.
- `CREATE DATABASE`, `DROP DATABASE` or a change of accounts that was delayed between nodes could commit after its session's named lock had passed on.
- A write could commit after its session's named lock had passed on, if its node was cut off from the client's. A commit now confirms the locks that other nodes keep, through a new service between nodes.
- A statement or a transaction on one database could get 50006 while `varve.replace_database`, or two overlapping renames, gave its name to another.
- After a retention period was raised, a name and an old time could lead to the wrong database. Such a restore now needs the database's ID.
- A node that was paused while a retention period was raised could still expire history by the old period. That included the record of who had a name, and a database that was dropped just as the default was raised.
- A drop or a rename that was held up, as by a paused node, was dated from before the delay. The database could then expire at once, and its name could lead a restore to the wrong database. After two minutes such a change now fails with 50001.
- A named database that also had a stray tombstone could be deleted, if its placement changed just as the collector came to it.
- A restore of a dropped database to a time that had not yet come could be empty, if the retention ended while the restore was held up.
- If the store's dates had flapped for days, the thousands of [doubts](../docs/history.md#times-in-doubt) that this left in a manifest slowed every commit until they expired.
- A virtual machine that was frozen dated its commits early for a second or two. Commits now wait from the store's first reply on, or from when the clock is set forward, and go on waiting if it is frozen again.
  A restore or an `AS OF` to a moment in the freeze held the commits before that reply. It now [gets error 1210](../docs/history.md#times-in-doubt), with the nearest times that are exact, and such a commit is acknowledged only once that is on record *(after `varve upgrade`)*.
  From that reply, or once its time of day is set forward, it also answers no read until it has renewed its lease.
- While a segment of a dead owner was corrupt, each attempt to open its database sent more requests than the last.
- A corrupt page of a neighbouring index failed an index build, a rewrite or an import that had already written some of its pages.
- Packs that had been missing for a while could still be reported as corrupt, and put in quarantine, long after they were back.

What tenants share on a node:

- The parsed triggers of many databases, and variables or prepared statements that came from another node, were outside the budget of memory.
- One account could use up a node's `AS OF` moments. A newcomer now takes one from whoever has most, **whose statement gets 1041**.
- `AS OF`, and changes to databases and accounts, ignored `varve_store_timeout`. Inside a transaction or a trigger, a procedure could not read more than four past moments, even in turn.
- Two open imports, or two long builds, stopped every other large job on the node. Jobs now [take turns](../docs/long-jobs.md#what-it-costs).
- A long job ignored `varve_store_timeout`. **In an outage that is longer than that, its statement now gets 50001**, and must be run again to resume the job.
- A rewrite that made narrow rows wide, the large values that a job computed, or an import's chunks could take a node far past `--memory`. **A job or a chunk can now get 3170**,
  and so can a row whose generated columns do not fit in working memory together. A job that gets 3170 is paused, and no longer discarded.
- While other jobs were waiting, an import was interrupted if the store took a minute over one large value.
- `varve import` sends a chunk or `FINISH IMPORT` again after 3170, or through an outage of up to an hour, and does not read its files again for that.
- The administrative procedures, and changes that were sent to another node, ignored `varve_store_timeout`. **A restore or a branch now gets 50001 in an outage that is longer than that.**
- A slow replay gave 1205 to the writers of a row that its transaction had only read. **The replayed transaction now gets 1213 instead.**
- A statement whose database could not be opened, and a change of accounts that committed as an outage began, waited for 30 s whatever `varve_store_timeout` said.
- `SHOW DATABASES`, and any statement that had to read the names or accounts afresh, ignored `varve_store_timeout`, and a change of accounts could wait behind such a read.
- If a file was replaced while `varve import` ran, and the import then had to read it again, the result mixed the two files. The import now fails, and discards its work.
- A view that 0.1.0 made with `||` under `PIPES_AS_CONCAT` was dumped as it was written, and reloaded with `OR` in its place. It is now shown with `CONCAT`.
- `DROP INDEX` on a virtual column of a table that awaited its rebuild could leave rows that break a `CHECK` or `NOT NULL`. It now fails as the rebuild would.
- `=`, `IN` and `LIKE` went by bytes beside a choice such as `IF(n, 'a', x'FF')`, one of whose results is no text in the column's set. They now use the column's collation, as do `CASE` and `NULLIF`, except that such a `LIKE` gets 3854.
- A transaction that could not be replayed lost its row locks on a cache miss, and got 1213. Others now wait for it.
- Idle sessions could keep the working memory from everybody, as long as some small session ended every second or two.
- A transaction that turned pipelining off could still read commits that were not durable. So could a procedure that turned provisional reads off, and on again before it returned.
- The reply to an `ALTER TABLE` that rewrote a table of over 1,000 rows or 4 MiB had no summary.
- An `ALTER TABLE` that converted a column's values reported no rows as affected.
- A division by zero failed a write in every strict `sql_mode`. **One that has none of `ERROR_FOR_DIVISION_BY_ZERO`, `TRADITIONAL` and `NO_ENGINE_SUBSTITUTION`, such as plain `STRICT_TRANS_TABLES`, now stores NULL, as in MySQL.** The default mode still gives 1365.
- A column in `cp1257`, `utf16` or the like was compared by bytes with a literal such as `x'C4'`, so rows that are equal in its collation were missed. So was an `ascii` column in a list or a range that has `x'FF'`. In the other sets, a statement with a bound that is no text, as in `cp1257_column < x'81'`, now gets 3854. A table that stores or indexes such a result [must be rebuilt](../docs/upgrading.md#tables-that-store-computed-values).
  Stored code and tables now order by such a bound in the column's collation. So do `GREATEST` and `LEAST`, and any comparison of what joins such bytes with a column, as in `a BETWEEN b AND CONCAT(b, x'FF')`.
  So does `ORDER BY`. Other text that is joined with them is now in the column's set, so `CONCAT(cp1257_column, 'ä', x'81')` has other bytes than it had. A statement that joins them and searches the result, as with `LIKE` or `LOCATE`, gets 3854.
- If `set_pace` lowered a pace just as a segment was being sent, the database could go on above the new pace for a while.
- A `SET` that turned pipelining off and got 1205 took effect all the same, and made later statements time out. And a pipelined statement could wait for an idle leader for two or three times `innodb_lock_wait_timeout`.
- `CURRENT_USER()` named the client's account in a view, a trigger or a procedure that has its definer's privileges. **It now names the definer, as in MySQL.** So a view that uses it to choose each reader's rows now shows everybody the definer's: before you upgrade, make such a view, or a trigger that records who wrote, use `USER()`. Its host part changes too, as the next line says, so compare only the user name.
- `USER()`, `SESSION_USER()` and `SYSTEM_USER()` gave the account's host, as in `bo@%`. **They now give the client's address, as in MySQL**, or `localhost` for 127.0.0.1 and ::1. Code that compares them with stored names must compare only the part before the last `@`, as in `REGEXP_REPLACE(USER(), '@[^@]*$', '')`. That does not tell apart accounts that differ only in their host.
- An import, or a dump that was loaded before its grants or under another name, made the administrator the definer of other accounts' views and triggers, which lent them its privileges in that database. They now [keep their definers](../docs/security.md#settings), who need their grants, as in MySQL. **Look at the `DEFINER` of those that were loaded earlier.**
- A `CALL` whose only commit was lost in a failover said that nothing was committed, but kept the variables and the `LAST_INSERT_ID()` that it had set. They are now put back, as for other statements.
- In a copy, or after a rename, a trigger could use `AS OF` and the privileges of whoever fired it to read an earlier table that its definer could not.
- When a definer lacked a privilege on a table or a database, error 1142 or 1044 named the client's account. It now names the definer.
- A trigger that wrote through a view failed with 1142 in a branch, in a restored copy and after a rename, even for root. And a dump from `mysqldump` that held such a trigger failed to load, with 1235.
- A view that read no table went on working after its definer had been dropped. It now fails with 1449, as other views do.
- `EXPLAIN` showed a view's tables and conditions to any account that could read the view. It now needs `SHOW VIEW` on the view and `SELECT` on what the view reads, as in MySQL, and otherwise gives 1345.
- An unknown character set in `SET`, `LOAD DATA` or a procedure's parameter gave error 1105, not 1115.
- With hundreds of foreign keys to one table, renaming it or its column took minutes, and so did creating a table with thousands. `KILL` stopped neither, nor a long list in `RENAME TABLE`.
- After a link between nodes was cut, a session could get 3058 or 1213 for a lock that its lost statement had been granted, and `IS_USED_LOCK` could name it as that lock's holder. It now waits until the lock is free.


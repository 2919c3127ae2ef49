# Release 0.3.0

The steps for upgrading are in [the changelog](../CHANGELOG.md).

## Answers that are now MySQL's

- `UUID()` is version 1. `LOCATE` and `INSTR` mind accents and take the collation of the searched string, and `JSON_SEARCH` minds case. As a condition, every JSON value but 0 is true: write `= TRUE`.
- `COALESCE`, `IF` and `UNION` of a `FLOAT` and a small integer give a `FLOAT`. A `TIME` plus days is a `DATETIME`. A row that only a trigger changes keeps its `ON UPDATE` time.
- `LAG` and `LEAD` keep a default's fraction. As a number, `IF` or `CASE` of a time or an `ENUM` is not its text. A cascade leaves unrelated stored columns alone.
- A user variable is no longer rounded to the type that it had when the statement began, as in `@v := GREATEST(@v, price)`. A double in one is cut off where an integer is wanted.
- An unknown function gives 1370 without `EXECUTE`, and fails a trigger only when that fires. A commit under a trigger gives 1422.
- Planar spatial functions and GeoJSON are right. **`ST_GeomFromWKB` gave NULL for polygons with holes and multi-lines: look for such NULLs.**
- [The journal](mysql-as-the-judge.md) has the smaller ones.

## Added and fixed

- [The feed](../docs/feed.md)\*: `varve feed`, `varve log` and `GRANT REPLICATION SLAVE`. MySQL 8.4 can be a replica. With it on, DDL that a replica could not reproduce gets 1235.
- [Moving in](../docs/moving-in.md)\*: `varve import --from` and `varve cutover`. Imports also read files from a store.
- [Search](../docs/search.md)\*: `FULLTEXT`, multi-valued indexes and `MEMBER OF`.
- [Stored functions](../docs/stored-functions.md)\* and [temporary tables](../docs/temporary-tables.md)\*. A procedure's loops take a tenth of the CPU.
- `RETURNING` in `UPDATE` and `DELETE`, `DO`, `GET DIAGNOSTICS`, `ALTER PROCEDURE`, `CHECKSUM TABLE`, `ACCOUNT LOCK`\* and second passwords\*. Any account may call `POINT` and `ST_Distance_Sphere`.
- [`gs://` and `azblob://`](../docs/gcs-and-azure.md), tested on emulators; [a StatefulSet](../docs/kubernetes.md); changing the cluster's secret with no stop.
- [Replicas](../docs/replicas.md)\*: `varve replicas` and `varve_read_from`.
- [Backups](../docs/backups.md)\*: `varve backup`, `varve recover` and `serve --backup-stores`.
- [A host name for each database](../docs/host-names.md), which leads to its owner.
- There is no limit of 100,000 databases, or of 16 MiB for all accounts\*. Tenants outlast an outage of the system database's prefix\*. An idle database opens sooner.
- Dropped tables are freed 25 times as fast. Warming yields to statements, and a flooded database does not silence its new owner.
- An autocommit `LOAD DATA LOCAL` into an empty table may be of any size. Past 128 MiB a duplicate or an orphan fails it (50005).
- `LEFT`, `RIGHT` and `SUBSTRING` fetch only their chunks, and queries fetch large values in parallel. Uploads borrow free memory and stay in the disk cache, which costs CPU and disk writes.
- JSON filters, `LIKE` and `REGEXP` take less CPU. A volatile left side of `IN (subquery)` is evaluated once, and `SQL_CALC_FOUND_ROWS` works with `INTO`.
- Heavy writes no longer make a finished index build begin again. A writer that deadlocks with its last step is replayed, or gets 1213.
- Row locks go to the eldest transaction. A `CALL` that lost conflicts could wait for minutes, and hold up a move.
- Above 1,000 goroutines, `/debug/pprof/goroutine` always groups them. The full dump could cause a failover.
- `varve hot-rows` and `serve --hot-rows`, with the new level `locked`. Guarded updates, and an `INSERT ... SELECT` that copies a counter, seldom wait for the store, and `LAST_INSERT_ID(n + 1)` queues.
- A lookup by key conflicts only over the columns that it read, and most increments need no replay. Long statements yield to short ones.
- `--zone` and `--link-speed`. A slow node is drained. `varve status` has columns for zones and pressure, and says when a row needs a level.
- Failovers and rescues work without etcd, and stopping every node does not stall. A deadlock through the named locks of two databases gives 3058.
- A stopping node refuses new dumps (1053), and gives one that is in its last pass 30 s. An import says where it rounded a `DECIMAL`.
- A freeze is noticed though the store's dates lag. The process list shows the constants of a `CALL` or a packet as `?`. `SHOW GRANTS` doubles a backquote.
- `varve bench --tries`, `--sale`, `--fulltext`, `--workload stock` and `--hot-rows`; `varve verify --hot-rows` and `--busy-reads`.
- `SET ROLE` and default roles\*, `caching_sha2_password` without TLS, and Oracle's `mysql` and `mysqldump` as tested clients.
- Dumps outwait a fault or fail, where they could be torn and exit with 0. `--single-transaction` works with several databases. A proxy must pass on `program_name`. After a move, a listing gets 50001 if the schema has changed.
- S3 credentials are read again and renewed early. Connections are spread over the store's addresses. Temporary redirects are followed. An archived object gives 1105 at once.
- A CSV's separator, encoding and line ends are recognised. Small nodes can import. `--replace` keeps the retention period.
- A replay no longer puts values in other columns after an `ALTER`. `AS OF` no longer rounds up. Commands behind `COMMIT RELEASE` do not run. MediaWiki, mysqld_exporter and pt-online-schema-change work.
- **Dumps left out triggers and procedures that did not parse**, and loading one made with `--force` could run the text of an invalid view. An empty trigger kept a core busy for ever. Heat maps kept deleted keys past the retention period.
- A request for a log gets 1236 without a feed, and bad packets 1835, 1156 or 1043, where the connection was dropped. Error 1317 says if something had committed.
- Release archives have the source.

## Formats and messages

Cluster version 57 adds global variables to the system database, expression version 8 to tables, and log data to the records of a database with a feed. These are fields that 0.2.0 ignores: an account's dates of grants, default roles and second password hash;
a routine's `exactMode`; a store's address in etcd and in claims; zones and usage in etcd; and the spelling of a grant. It takes the level `locked` for `durable`. The link between nodes has messages in place of SQL for row counts and locks, and new ones for named locks, the feed and proofs of one store. None needs a 0.2.0 peer to understand it.
Version 57 also gives each account a row, and adds bundles, digests of shared logs, search indexes (table descriptions of version 6), stored functions, a `TIMESTAMP` in JSON, rows for `backup --all`, and the manifest fields `backups`, `origin`, `late` and `digest`. [The formats](../docs/format.md) describe them.

# Every promise, and its results up to release 0.2.0

The record of the checks up to `0a20bc70`. [The promises](../docs/promises.md) has today's list, with the same numbers, and [later runs](promise-runs.md) have their own page.

This is the list of all that Varve's requirements and documents promised at `9286bba`. No promise is ever dropped from it or weakened.
[promises.md](../docs/promises.md) explains the main ones. The [README](../docs/known-issues.md) says which bugs are still open, and how to avoid them.

Each result names the commit that it is from, so one from an older commit says nothing of fixes since. There are two kinds of result:

- **Under faults.** The checker, which is now [`test/promisecheck`](../test/promisecheck/README.md), starts a simulated store, etcd and three nodes, each as its own process. It loads them while things fail, records every statement and reply,
  destroys all but the bucket, and judges the record. It was written by somebody who wrote none of Varve, and shares no code with `varve verify`.
  "Held" means that it tried to break the promise and could not. That is evidence, not proof.
- **Staged cases.** Each is one situation that has been seen to break the promise. "Fixed" means that the case passes from that commit on, and "broken" that it still failed there.

[The latest runs](#the-runs) are at `11a6570` and `a536c91`, with one more at `c053c89`. They broke 14 and 16, with pipelining, and 59, without etcd. One at `a536c91` also broke 46, by [an error that is now given twice](../docs/errors.md). Only one, at `11a6570`, had wrong dates from the store. It did not meet the case that broke 33 and k at `1e1752e`, which is still open.
Most rows still name `ebabbd5`, though these runs were judged by the same rules. At `784a5cf`, all 40 of the known issues' reproductions in Go or SQL still showed their bugs, as did all 20 in SQL at `c053c89`. The others were not run there, so the staged cases from `11a6570` on rest on the README's known issues, the journal and their tests.

**A promise is broken if either column says so.** Each case that is still broken is a bug, and belongs among the README's known issues, even if it is deliberate, as 14, 16, 60, b and l are.
Only one thing is excused: what a transaction read after its own session had asked for provisional reads, if it then failed. Row d breaks nothing that a client is known to be able to see, so it has no known issue and no reproduction.

## The list

### Durability

| | promise | source | how a client sees it broken | under faults | staged cases |
|---|---|---|---|---|---|
| 1 | An acknowledged commit survives the loss of every machine and etcd. | requirements, [README](../README.md) | Its row is missing at the end. | Held at `ebabbd5`, `784a5cf`, `11a6570` and `a536c91`. The checker could not see the half-committed transactions of 2. | **Broken** at `5b8d5f6`: a node whose store is a copy can be admitted, as in 52, and what it commits is then only in the copy; a node of release 0.1.0 still loses commits, as in 51. Fixed at `db20119`: a procedure that toggles autocommit; a `SET` that fails halfway; a wrong autocommit flag in the greeting; `ANALYZE` and `FLUSH` that do not commit. Fixed at `281ae14`, `4ad635d`, `d871ffd` and `a536c91`: a `COMMIT` succeeds though its transaction's first writes are lost, as in 2. Fixed at `6c6ecbb` and `bdfea48`: an upgrade or a rewrite replaces stored generated values, as in 49. |
| 2 | A transaction is applied whole or not at all, images and multi-megabyte commits included. | requirements | Some of its writes are there. | Held at `ebabbd5`, `784a5cf`, `11a6570` and `a536c91`. The checker never ignores an error that ends a transaction, so it could not see the half-committed ones of drivers that do. | Fixed at `db20119`: `DROP TEMPORARY TABLE` that commits; a replay that leaves out a `CALL`; a handler's `ROLLBACK` that undoes too much; a trigger that commits, or moves a savepoint; a refused implicit commit that drops the transaction. Fixed at `281ae14`: the loss of a transaction is [reported only to a prepare](bugs/a-lost-transaction-was-reported-only-to-a-prepare.md), or to another request whose error Connector/J or the `mariadb` client ignores, so its second half commits alone. That took only a planned stop, or with pipelining no fault at all. Fixed at `4ad635d`: [the same](bugs/a-lost-transaction-was-reported-only-to-a-savepoint.md) through `RELEASE SAVEPOINT`, `SET NAMES` or a query of `information_schema`, as with Spring. Fixed at `d871ffd` and `a536c91`: the same through `RELEASE_LOCK` and `UNLOCK TABLES`. These fixes need the client's own node to have them. A client that ignores the error of another kind of statement, such as a write, `KILL` or `EXPLAIN`, can still commit the rest alone. |
| 3 | Nothing is applied twice: a statement that may have started is never resent. | [cluster](../docs/cluster.md) | A duplicate in the log table. | Held at `ebabbd5`. |  |
| 4 | A cache that is lost, old or corrupt, even while in use, costs only time. | requirements, [promises](../docs/promises.md) | A wrong row or image, or an error. | Held at `ebabbd5`, with a full disk too, and at `5542998` with a disk that was full and at times hung. | Fixed at `d223550`: a tiny disk cache rewrites itself for ever. Fixed at `f0a86be`: a hung disk holds a statement that spills. |
| 5 | Stale listings, cached 404s, late writes, lost replies and throttling lose nothing. | requirements, [architecture](../docs/architecture.md) | Any of 1 to 3, or 50007. | Held at `ebabbd5`, as did 403s and false replies from a proxy, a narrow link, and a node that can only write or only read. | Fixed at `d223550`: a proxy's own page is taken for the store's reply. |
| 6 | The collector deletes nothing that is needed. | requirements, [history](../docs/history.md) | 50007, or `varve check` fails. | Held at `ebabbd5`, with a retention of 3 minutes. |  |
| 7 | Every promise holds in a shared log, and while a database changes logs. | [shared-log](../docs/shared-log.md) | Any rule, in a quiet tenant. | Held at `ebabbd5`, with 60 quiet tenants. | **Broken** at `8e24818`: databases that cannot write, and hold huge commits or are very many, hold up a neighbour's large commits; a last segment that is damaged at both ends shuts all the members of its log. Fixed at `d223550`: databases that cannot archive stop the others; a corrupt last segment of a dead node's shared log shuts all its members. It still does if both of its summaries are lost, or before `varve upgrade`, until an operator [gives it up](../docs/corruption.md#the-last-segment-of-a-log). Fixed at `f0a86be`: a lost segment of a shared log, other than the last, shuts all its members; failed takeovers pile up. |
| 8 | An interrupted `LOAD DATA LOCAL` leaves nothing. | [sessions](../docs/sessions.md) | Some of its rows. | Held at `ebabbd5` under faults, and at `9286bba` for 11 ways of ending it. |  |
| 9 | No object is overwritten. | requirements, [architecture](../docs/architecture.md) | The store's list of names that were written twice. | Held at `ebabbd5`. |  |
| 10 | Corruption in the store is named, and is never a wrong answer. | [corruption](../docs/corruption.md) | A wrong row. | Held at `ebabbd5`, for bits flipped in replies. Of [damage in the bucket](#other-experiments), only a deleted last segment gave wrong rows, which is **broken** at `ebabbd5`. | **Broken** at `8e24818`: the deletion of a dead node's last segment loses its commits in silence, if the successor had not heard of it. A restore that goes round a corrupt page can inherit another, which is named: see 39. Fixed at `d223550`: the deletion of a last segment, if the successor had heard of it; a replaced writer calls collected objects corrupt. Fixed at `c91efcd`: `varve check` reports nothing if the last segment of a dead node's log is corrupt. Fixed at `f0a86be`: packs that are back are still called corrupt; a corrupt index fails another's job. Fixed at `cc72b12`: `varve check` passes a corrupt first manifest, and an old value's object that holds another. |

### Answers and isolation

| | promise | source | how a client sees it broken | under faults | staged cases |
|---|---|---|---|---|---|
| 11 | Committed transactions are strictly serializable, with pipelining too. | requirements, [sessions](../docs/sessions.md) | A cycle of dependencies and real time. | Held at `ebabbd5`, `784a5cf`, `11a6570` and `a536c91`, for counts over ranges, unique keys and cascades too. | Fixed at `2a57b9f`: a waiter sees half the work of a table lock's holder. Fixed at `6eddd48`: write skew through `SKIP LOCKED`; early reads of the catalog are not validated. Fixed at `09ae5bb`, `a0a8037` and `5b8d5f6`: one query of `information_schema` mixes two states of a database that is moved, renamed or dropped meanwhile. Fixed at `8931b4c`: a transaction that has used no rows commits, though its two listings disagree around a drop. |
| 12 | Every read of rows sees all commits acknowledged before its transaction began. | requirements | An old version. | Held at `ebabbd5`, even in transactions that later failed. | **Broken** at `8e24818`: a replaced owner whose machine was frozen with both clocks stopped answers stale reads for the rest of its lease, unless it first hears from the store or has its clock set. |
| 13 | The same for the list of databases. | requirements | `SHOW DATABASES` lacks one. | Held at `ebabbd5`. | Fixed at `6eddd48`: the list of databases is stale after a fault. Fixed at `a0a8037`: a listing leaves out a database that is being renamed. |
| 14 | No read shows what never commits. | requirements | A version that the final log lacks. | Held on the defaults at `ebabbd5` and `784a5cf`. **Broken** at `ebabbd5`, `8e0e492`, `4bbc331`, `e7096a1`, `27e1d5c` and `784a5cf`, as in most runs, for a pipelined transaction that then fails, even if only the operator asked for pipelining, and for one that asks for provisional reads. **Broken** with pipelining in the same way at `11a6570` and `a536c91`. | **Broken** at `8e24818`: pipelining shows a write that never commits; a session inherits provisional reads from `SET GLOBAL`. Fixed at `db20119`: reads of a commit that is then lost; 1062 from a commit that is then lost. |
| 15 | Autocommit, `READ ONLY`, `varve_durable_reads`, and a `COMMIT` or `ROLLBACK` that succeeds, vouch for what was read. | [sessions](../docs/sessions.md) | The same, in one of those. | Held at `ebabbd5`. |  |
| 16 | A transaction's reads repeat, and show no part of another. | requirements | Two reads disagree. | Held on the defaults at `ebabbd5`. **Broken** at `bacadf7`, `8e0e492` and `e7096a1` with pipelining, in a transaction that then failed. [hot-rows.md](../docs/hot-rows.md) still allows that. **Broken** in the same way at `a536c91`. | **Broken** at `5b8d5f6`: on the defaults, a listing can show a newer schema once its transaction's database has moved, and `COMMIT` then fails. **Broken** at `8e24818`: pipelining shows part of another transaction. Fixed at `a0a8037` and `8931b4c`: a listing shows no schema once that database has been dropped. |
| 17 | A replay gives the same replies, or 1213. | [sessions](../docs/sessions.md) | A row that was read back is not what was stored. | Held at `ebabbd5`. | A transaction that a procedure leaves open for its client is not replayed, so any conflict gives it 1213, which is a known issue. Fixed at `db20119`: a wrong `LAST_INSERT_ID()` after a move; a replay that leaves out a `CALL`; a replay that runs another prepared statement; a replay that hides a lost lock; `NOW()` that changes in a procedure's replay. |
| 18 | A predicted counter is never committed wrong. | [hot-rows](../docs/hot-rows.md) | Two transactions log one value. | Held at `ebabbd5`. |  |
| 19 | A failed statement undoes only itself, and a savepoint only what follows it. | [errors](../docs/errors.md) | The transaction's other writes are lost. | Held at `ebabbd5`. | Fixed at `fd40e9d`: a `SET` that turns pipelining off, and gets 1205, takes effect. Fixed at `db20119`: a `SET` that fails halfway; a trigger that commits, or moves a savepoint. |
| 20 | Generated ids are unique, consecutive in one `INSERT`, rising, and stored as reported. | [mysql-differences](../docs/mysql-differences.md) | Another id is stored. | Held at `ebabbd5`. | Fixed at `f0a86be`: ids that were rolled back are given again after a move; `UUID_SHORT()` repeats across nodes; an `INSERT`'s reply lacks `LAST_INSERT_ID(n)`. Fixed at `db20119`: a wrong `LAST_INSERT_ID()` after a move. |
| 21 | A prepared statement means what it means in MySQL. | [mysql-differences](../docs/mysql-differences.md) | After `USE`, it acts on another database. | Held at `ebabbd5`. | Fixed at `d223550`: a prepared statement whose strings follow a later `SET NAMES`. Fixed at `db20119`: a prepared statement that follows `USE`. |
| 22 | A result that is cut short ends with an error. | [errors](../docs/errors.md) | Fewer rows, and no error. | Held at `ebabbd5` under faults, and at `9286bba` for 5 ways of cutting it. | **Broken** at `5b8d5f6`: `mariadb-dump` takes a failed `SHOW TABLES` for an empty list, so with `--skip-lock-tables` it can leave out every table, and with `--single-transaction` the views' definitions or collations, and exit with 0. Fixed at `4ad635d`: on its default flags, it [writes an empty dump](bugs/a-dump-was-empty-and-reported-success.md) in an outage, and reports success. |
| 23 | Other SQL is answered as by MySQL. | [mysql-differences](../docs/mysql-differences.md), [functions](../docs/functions.md), [queries](../docs/queries.md) | A different answer. | Held at `124a2ea`, for 12 kinds of query only: [see below](#other-experiments). | **Broken** at `5b8d5f6`: a strict write stores NULL for a logarithm that does not exist; a row that a join does not select can fail a strict write; an `ALTER TABLE` accepts a virtual value that does not fit; a table's literal forgets its character set; `ascii` beside a binary parameter gets 1267; a listing sets the status flag for a transaction, which PDO trips over; a query of `information_schema` can get 50001 beside a drop or a rename; Connector/J 2.7 also shows codes as negative. The cases below that were broken at `784a5cf` and `81d7999` are still open too, though four are narrower. **Broken** at `9286bba` in some fifty ways, nearly all of which have since been fixed. **Broken** at `784a5cf`: a conflict gives some transactions of a procedure 50002; a division by zero ignores `sql_mode`; a `DECIMAL` is rounded in three places without a note; a constant that is no date is refused only if it is reached; a unique index has a virtual column read offsets in UTC; a floating-point number that is assigned to text can have other digits; a choice between text and invalid bytes gets 3854; some comparisons with a byte that is no character ignore the collation; a member of an `ENUM` or a `SET` keeps a character that its set lacks; some `DELETE`s with a `LIMIT` sort every row, and can get 3170; a `READ` lock holds off no writer, as in j; a named lock has a holder in each database, as in 26. **Broken** at `81d7999`: PyMySQL shows Varve's own codes as negative. The [README](../docs/known-issues.md) describes them. Fixed at `c630a66`: no `ALTER TABLE` counts affected rows. Fixed at `7e83678`: that of a large table has no summary. Fixed by `e7096a1`: text that does not fit a column's character set can become `?` with no error, and a few forms that should work get 1267. Fixed at `43bac4d`: a unique prefix does not count combining accents, but see 51. Fixed at `b5aaeb9`: an `UPDATE` reads a view's outdated column. Fixed at `8ac8795`: a fraction is rounded in an `ENUM`. Fixed at `5ef2c53`: after `SET NAMES utf8`, the bytes of an emoji are lost. Fixed at `a9482c1`: `TRUE` from a subquery is stored in JSON as 1. Fixed at `589e8dd`: long data for a parameter that does not exist drops the connection. Narrowed at `6019e67`: the division by zero. Narrowed at `7f7fe7d`: the notes of a `DECIMAL`. Narrowed at `3208e82`, `1b74213` and `be55c97`: the digits of a floating-point number. Narrowed at `a80f413`, `8759a31`, `1af09a8`, `a1d25df`, `431d6df` and `c053c89`: the bytes that are no character. Fixed at `84cbd99`: a query under `sql_select_limit` runs a row too far. Fixed at `b3964d7`: the status flags deny a transaction that has read a schema. Fixed at `c45f7ed` and `62b70df`: `INTO` before a locking clause gets 1064. |

### Locks

| | promise | source | how a client sees it broken | under faults | staged cases |
|---|---|---|---|---|---|
| 24 | `LOCK TABLES ... WRITE` holds others off, and its holder is disconnected if the database moves. | [sessions](../docs/sessions.md) | A lost update, or two holders. | Held at `ebabbd5`. | Fixed at `2a57b9f`: a waiter sees half the work of a table lock's holder; a deadlock through table locks ends only by a timeout. Fixed at `6eddd48`: a forwarded holder stays connected after a move. Fixed at `4f0317b`: `UNLOCK TABLES` keeps its locks after a transaction is lost. |
| 25 | `LOCK TABLES ... READ` gives one snapshot until `UNLOCK TABLES`. | [sessions](../docs/sessions.md) | The table changes. | Held at `ebabbd5`. | Fixed at `2a57b9f`: `COMMIT` or `ROLLBACK` ends the snapshot of a `READ` lock; the end of another's table lock moves a snapshot. Fixed at `6eddd48`: a `CALL` that discards a snapshot. |
| 26 | A named lock has one holder, who is disconnected on losing it. | [cluster](../docs/cluster.md) | Two holders. | Held at `ebabbd5`, with no current database too. | **Broken** at `784a5cf`: a deadlock through the named locks of two databases ends only by a timeout; sessions with different current databases can hold the same name, which is deliberate. Fixed at `3b9b5ac`: a session that drops the database of its own named lock is disconnected. Fixed at `6eddd48`: a replaced owner grants named locks; a named lock outside the current database is lost or granted twice; a forwarded holder stays connected after a move. Fixed at `d871ffd`: `RELEASE_LOCK` does not run after a transaction is lost. |
| 27 | A named lock guards a read and a write, as in MySQL. | [cluster](../docs/cluster.md) | A lost update. | Held at `ebabbd5`, for a holder that hangs up during its write too. | Fixed at `d223550`: in a one-way partition, a write commits after a lock with no current database has passed on. Fixed at `db20119`: a lock that passes on before its holder's commit is durable. |
| 28 | Hot rows are shed, and locks given up during uploads, only as described. | [sessions](../docs/sessions.md) | 1213 without cause. | Held at `ebabbd5`, as did `FOR UPDATE` as a mutex. | **Broken** at `5b8d5f6`: on a busy row, a replay gets 1213 because a note of rounding comes or goes. **Broken** at `81d7999`: a `SKIP LOCKED` worker gets 1213 if it takes over 5 s and its scan has passed an insert that was under way, or if it goes on to wait for the inserter; a replay blocks the writers of rows that it has only read. **Broken** at `8e24818`: such a writer can get 1205. Fixed at `d223550`: a transaction that cannot be replayed loses its locks on a cache miss; such a transaction never gets a crowded row, or fails beside a busy parent; shedding outlasts an outage. Fixed at `2a57b9f`: a rewrite drops row locks. Fixed at `db20119`: forwarded large statements that deadlock on a row; a replay that hides a lost lock. Fixed at `5a5d6e9`: such a note from a generated column fails increments. |

### Errors

| | promise | source | how a client sees it broken | under faults | staged cases |
|---|---|---|---|---|---|
| 29 | SQLSTATE 40, other than 50002, means that nothing was committed. | [errors](../docs/errors.md) | The transaction is there. | Held at `ebabbd5`. |  |
| 30 | Any other error has undone its statement. | [errors](../docs/errors.md) | `DROP DATABASE` gives 1317, and has dropped. | Held at `ebabbd5`. | **Broken** at `784a5cf`: a `CALL`, as in 60. Fixed at `fd40e9d`: a `SET` that gets 1205, as in 19. Fixed at `d223550`: `KILL QUERY` leaves a change to accounts or names in doubt. Fixed at `f0a86be`: an interrupted `SET autocommit = 1` gives 1317, and has committed. Fixed at `2a57b9f`: a forwarded statement commits after its `KILL` has returned. Fixed at `db20119`: an interrupted `DROP DATABASE` that has dropped; a refused implicit commit that drops the transaction; a `SET` that fails halfway. |
| 31 | After 50002, 1062 on a second try means that the first committed. | [errors](../docs/errors.md) | The row is not there. | Held at `ebabbd5`. | Fixed at `db20119`: 1062 from a commit that is then lost. Fixed at `fefcea9`: the example's retry loop hides an unknown outcome behind a later error. |
| 32 | A statement waits for the store no longer than `varve_store_timeout`. | [errors](../docs/errors.md) | No reply. | Held at `ebabbd5` for reads, writes, `AS OF`, `GET_LOCK`, index builds, large values, `SHOW DATABASES` and changes of accounts. On seed 904, [see below](#the-runs). | Fixed at `5122eb2`: opening a database and finding its owner keep their own limits of 30 s; a change of accounts that has committed waits for up to 33 s. Fixed at `d223550`: `SHOW DATABASES`, and a change of accounts that is under way, ignore the timeout; so do restores, branches and changes that were sent to another node; `AS OF` ignores the timeout; an index build ignores the timeout; queued long readers time out on a sound store. |
| 33 | Faults cause only the documented errors. | [promises](../docs/promises.md) | Another code. | **Broken** at `ebabbd5` and `1e1752e` by wrong dates from the store: an `AS OF` within the retention period got 1210, as in k. The runs at `ebabbd5` met no other undocumented error, and those at `8e0e492`, which had no wrong dates, met none. Fixed at `bf92d43`: `GET_LOCK` got 3058 with no deadlock after a link was cut, at `8e24818`. Fixed at `dbd21d3`: a read of one table got 50006 while its database was being replaced, at `e7096a1` and `b2d6188`. The runs at `27e1d5c` and `784a5cf` met no undocumented error. | **Broken** at `8e24818`: a bystander's long statement is suspended with one that runs two nodes out of uncounted memory. Fixed at `0b256e7`: 50006 while two renames overlap. Fixed at `d223550`: one of several moves at once gives 1105; kills from outside suspend an innocent account; `KILL QUERY` of an index build or a change to accounts gives 50002; a long reader loses its snapshot; a brief 403 from the store gives 1105. |

### One writer, and outages

| | promise | source | how a client sees it broken | under faults | staged cases |
|---|---|---|---|---|---|
| 34 | A replaced owner commits nothing, even if a new process has taken its name. | requirements | A lost commit, or a cycle. | Held at `ebabbd5`, and with a reused name at `9286bba`. |  |
| 35 | No commit is acknowledged in an outage. | requirements | An acknowledgement. | Held at `ebabbd5`. |  |
| 36 | Without its lease, an owner answers no read of rows or schema, nor an error that depends on them. | requirements | An answer. | Held at `ebabbd5` for rows, and at `9286bba` for 38 of 43 kinds of statement. | **Broken** at `8e24818`: a frozen machine, as in 12. Fixed at `6eddd48`: a replaced owner grants named locks; the list of databases is stale after a fault. |

### History

| | promise | source | how a client sees it broken | under faults | staged cases |
|---|---|---|---|---|---|
| 37 | A restore or `AS OF` at a commit's time has it, and one microsecond earlier does not. | [history](../docs/history.md) | A version too many or too few. | Held at `ebabbd5`. |  |
| 38 | With right clocks, commit times are the time of day, and follow the serial order. | [promises](../docs/promises.md) | A time outside its `COMMIT`. | Held at `ebabbd5`. | **Broken** at `8e24818`: a frozen machine dates commits early until it hears from the store; dates from the store that are wrong for over 20 s shift commit times. Fixed at `d223550`: it goes on doing so afterwards. |
| 39 | A restore to T is exact. | requirements | See c and d. | Held at `ebabbd5` by commit times, even while a node's clock or the store's dates were wrong for up to 12 s. There three `AS OF`s were refused: see k. | **Broken** at `8e24818`: a clock that has been up to about a second wrong since its node started shifts a restore; wrong dates from the store shift commit times; a frozen machine dates commits early. Since `44de0cf` and later fixes, a restore that would hold such a commit is refused. It still is not at `8e24818` if the freeze was under 2 s, if the store's replies took about as long as the freeze, if six freezes came in quick succession, or if the node was lost or replaced before it could acknowledge the commit. **Broken** at `784a5cf`: a restore that goes round a corrupt page can inherit an older one, and reads of it get 50007. Fixed at `d223550`: a restore into a bulk load lacks memory. Fixed at `f0a86be`: a step of under a second in a running node's clock shifts a restore; `AS OF` before an upgrade is refused for generated columns. Fixed at `6eddd48`: `AS OF` in a repeated hour. On a commit that an outage delays, see d. |
| 40 | A branch has all that was committed, appears whole, and outlives its source. | [history](../docs/history.md) | A missing commit. | Held at `ebabbd5`. |  |
| 41 | A dropped database can be brought back whole. | [history](../docs/history.md) | A missing commit. | Held at `ebabbd5`. | Fixed at `50b74b2`: `varve history` lists a time that has expired. |
| 42 | A name and a time never lead to another database, and what is deleted leaves the store. | [history](../docs/history.md) |  | Held at `ebabbd5`. The bytes of a dropped database left the store once its retention had ended. Values that are deleted from a live database were not checked, as that takes over an hour. | Fixed at `13b3e31`: a refusal offers only wrong IDs, as in k. Fixed at `d223550`: a paused job keeps deleted data; a dropped column's images stay. They still stay until `varve upgrade`, and while their database is read-only. Fixed at `d223550`: a briefly open database is never collected; a name and an old time lead to another database once the retention period has been raised. Fixed at `6eddd48`: a name that is another database's ID. |

### Recovery and the cluster

| | promise | source | how a client sees it broken | under faults | staged cases |
|---|---|---|---|---|---|
| 43 | Service returns by itself, on every node, after any fault. | requirements, [promises](../docs/promises.md) | No commit in a minute. | Fixed at `e9a3b01`: at `6ff3673`, a node that was restarted during a brief 403 exited, and stayed down. Held in the other runs, up to `784a5cf`. At `e7096a1` and `27e1d5c`, busy databases also committed while every request to the store took 1 to 5 s. | **Broken** at `5b8d5f6`: a node that is started while every member is cut off from the store never serves; while etcd is down, a silent owner is kept, as in 44; after a start on a store whose writes take 4 s, idle nodes count as cut off, so moves and drains can be refused. **Broken** at `784a5cf`: after the store's dates leap ahead, commits stop while they stay ahead, and without end if dated replies cease; a takeover takes over a minute on a store that takes several seconds for every request; no commit is acknowledged while every segment takes over two minutes of retries; commits of 100 KB stall on a link of 8 KB/s. **Broken** at `81d7999`: a bystander is suspended, as in 33; a statement for which an outside program kills nodes, far below `--memory`, is never suspended; behind a very slow proxy, uploads never finish. Fixed at `e9a3b01`: a node that starts during a brief 403 exits. Fixed at `11b72f3`: a store that takes over 3.25 s for every request gets no commits. Fixed at `0cd9305`: with only rare clients, a paused node is never replaced. Fixed at `2a0fe2e`: a stopping node leaves its databases unserved for over a minute. Fixed at `a60ed2e`: a node that cannot dial bears false witness, so that two others duel. Fixed at `79ce666`: a flapping link in a cluster of two without etcd causes needless takeovers. Fixed at `a52f745`: a crashing node hangs while its reporter is paused. Fixed at `d223550`: kills from outside suspend an innocent account; suspension confuses statements that begin alike; an isolated node of two keeps taking over; a takeover on a narrow link never ends; the log stops on a narrow link, though not for the narrowest, above; shedding outlasts an outage. Fixed at `f0a86be`: refused connections cause a duel; a drain without etcd strands databases; an older copy of etcd freezes the nodes' views; a node that cannot tell the time keeps its databases; a lone node waits for its dead self. Fixed at `db20119`: a long lease that prevents reopening; large statements that deadlock after a move; an unparsable trigger that stops all writes. Fixed at `06697ed`: a joining node makes idle members seem cut off from a store whose writes take 2 s. See also 44. |
| 44 | Other nodes serve while one is paused, or cut from the store or from its peers in either direction. | [cluster](../docs/cluster.md) | The same, during the fault. | Held at `ebabbd5`. | **Broken** at `5b8d5f6`: while etcd is down, a silent owner is not replaced if too few other members answer to confirm its silence, nor is a database rescued again if its rescuer loses the store too; a new node does not rescue a cluster that is cut off, as in 43. **Broken** at `d510119`: a node that is starting keeps a drained one from rescuing some databases. Fixed at `d223550`: an owner that can write but not read is kept. Fixed at `f0a86be`: an owner that cannot write is kept; an unreachable owner of the system database stops the cluster; a silent forwarding connection gets no answer. Fixed at `cb13ffd`: a drained node does not replace an owner that has lost the store. Fixed at `d71020d`: nor does any node, for a database that was opened or moved while etcd was down. Fixed at `7884304`: while etcd is down, a witness that has exited keeps a silent owner from being replaced. Fixed at `978023f`: after that fix, a node behind a firewall that rejects takes healthy nodes' databases. |
| 45 | Without etcd, a spare takes over. | [cluster](../docs/cluster.md) | The same. | Held at `ebabbd5`. | Fixed at `f0a86be`: two nodes without etcd never fail over; a drain without etcd strands databases. Fixed at `3a4bc7d`: a spare keeps its clients waiting for a greeting. |
| 46 | In a planned move, a running statement gets its answer, and nothing is left in doubt. | [cluster](../docs/cluster.md) | 50001 or 50002. | **Broken** at `a536c91`, in a move on a slow store: a timeout that a prepare or a `SHOW` had met was repeated at once to the next statement. See [seed 1105](#the-runs). Held at `ebabbd5`, and at `e7096a1`, where timeouts were judged too. On seeds 605 and 908, [see below](#the-runs). | **Broken** at `5b8d5f6`: a query of `information_schema` gets 50001 if a database that it has read moves, and it cannot start over; a client that retries without `ROLLBACK` gets a timeout again at once, as in seed 1105. **Broken** at `784a5cf`: on a store that takes several seconds for every request, a planned stop can end in a takeover. Fixed at `590ea2d`: a stopping node leaves a forwarded request in doubt that it did not run. Fixed at `6c9aa09`: SIGTERM interrupts a forwarded read after 3 s. Fixed at `e91d277`: a lone node accepts statements after SIGTERM, and then interrupts them. Fixed at `0bfd0a8`: SIGTERM of a node that is relaying for two others leaves a write of over 5 s in doubt. Fixed at `d223550`: several moves fail a long read; SIGTERM cuts off statements after 5 or 10 s. One that needs over a minute is still interrupted, with 1317. Fixed at `d223550`: SIGTERM of a node that has relayed for two others leaves their commits in doubt; a planned move fails a statement that needs over 10 s more, and leaves such a `CALL` in doubt. Fixed at `f0a86be`: a planned move that fails statements of a few seconds; SIGTERM cuts off the node's own clients in `COMMIT`. Fixed at `db20119`: a wrong `LAST_INSERT_ID()` after a move. Fixed at `60745aa`: a move leaves DDL in doubt after its implicit commit. Fixed at `387b19a`: a wait for a lock outlasts a move, and gets 1205. Fixed at `37d7a2d`: a listing that could start over gets 50001. For transactions that a move left half committed, see 2. |
| 47 | Variables, settings, prepared statements, the current database, `LAST_INSERT_ID()` and `LAST_COMMIT_TIME()` outlast a change of owner. | [cluster](../docs/cluster.md) | Another value. | Held at `ebabbd5`. | Fixed at `db20119`: `SET TRANSACTION READ ONLY` lost in forwarding. |
| 48 | SIGTERM ends a node within 90 s, and no node ends by itself. | [operations](../docs/operations.md) | A process hangs or ends. | Stops held at `ebabbd5`. Fixed at `e9a3b01`: at `6ff3673`, a node exited as it started, as in 43. No node that was serving ended by itself. The longest stop in any run took 69 s, with a disk that hung. | Fixed at `e9a3b01`: a node that starts during a brief 403 exits. Fixed at `e707684`: a stop idles for 30 s, and holds up other nodes' changes of names and accounts. Fixed at `d223550`: the steps of a stop can add up to over 90 s; a panic on behalf of another node's client ends a node. Fixed at `f0a86be`: a geometry ends a node; a hung disk holds a statement that spills; an unread log stops a node; some functions ignore `KILL`. Fixed at `db20119`: a long password that ends a node. |
| 49 | A change of schema, an index build or a rewrite is whole or absent, and changes no answer. | [long-jobs](../docs/long-jobs.md) | Wrong counts or sums. | Held at `ebabbd5`. | **Broken** at `5b8d5f6`: an `ALTER TABLE` accepts a virtual value that does not fit, as in 23; `varve upgrade` keeps some generated values that a new row would not get, as in 51. Fixed at `f0a86be`: `ALTER TABLE` computes a generated column leniently. Fixed at `db20119`: stale generated values after a column is widened; orphans after a key is converted. Fixed at `6c6ecbb` and `bdfea48`: a rewrite computes stored generated values again, in its own time zone or with a new `UUID()`. Fixed at `f8a253e`: a lenient write keeps a table from being rewritten. Fixed at `5265864`: dropping a stale table's index leaves a row that breaks a `CHECK`. |
| 50 | A CSV import gives all its rows or none. | [import](../docs/import.md) | Some rows. | Held at `ebabbd5`, for dumps with `--replace` too, and without etcd. At `03abe02` one import never ended, as its only node had come back as a spare. | **Broken** at `8e24818`: an earlier build's import that was killed just after its rename leaves its table of progress beside the rows, and is refused if it is run again. Fixed at `5b94872`: a killed import's late rename can take a new import of the same files. Fixed at `9d77598`: such a rename replaces an imported database with an empty one. Fixed at `c37ec4d`: a copy of an unfinished import is taken for a finished one. Fixed at `d54e28f`: a dump is refused if a name in double quotes ends in a backslash. Fixed at `d223550`: quoted names and adjacent strings that load wrongly; a repeated `--replace` discards later writes. Fixed at `db20119`: dumps that load wrongly, or reach another database. Fixed at `13cf962`: a resumed import mixes two dumps. Fixed at `3f45293`: an import deletes rows without cascading. |
| 51 | A cluster rolls forward and back, and old buckets open. | [upgrading](../docs/upgrading.md), [changelog](../CHANGELOG.md) |  | Held at `35271bc`, rolling from and back to the code of `124a2ea`, and at `1974504` and `ebabbd5`, rolling from it. Held at `8e0e492` and `e7096a1`, rolling from `ebabbd5`. A cluster of `2a02aee` rolled forward to `9d36227`, and broke no rule once its last node was replaced. All were finalised under faults. Held at `27e1d5c`, rolling from `e7096a1`. Release 0.1.0 is tested by `make upgrade`. The checker [cannot pass an upgrade from it](#upgrades-from-release-010), as that release's own bugs show while a node of it runs. Held at `a536c91`, rolling from `e7096a1`. | **Broken** at `5b8d5f6`: `varve upgrade` keeps some stored generated values of 0.1.0 that a new row would not get, and stops at others until an operator names the writers' zone; an owner of 0.1.0 still loses the writes around a `CALL` whose procedure runs `ANALYZE`. **Broken** at `8e24818`: stored code of 0.1.0 that names its database fails in a copy whose source was dropped or renamed, or had that code replaced, before the upgrade; an earlier build's import, as in 50. **Broken** at `784a5cf`: until `varve upgrade`, an earlier build's unique prefix does not count combining accents. A known issue that was listed at `bf7e4c7` also makes it **broken**: while nodes of 0.1.0 run, syntax that only the client's node can parse may end a transaction with 50001 or 50002. Fixed at `27e1d5c`: an upgraded node passes `ANALYZE TABLE` to an owner of 0.1.0, which does not commit. Fixed at `26ca866` and `c803078`: bytes are converted on their way between nodes of two builds. Fixed at `d223550`: stored code of 0.1.0 fails in a copy while the source is unchanged; a table that cannot be rebuilt refuses its repair. Fixed at `f0a86be`: two releases compute some generated columns differently; a row that cannot be computed leaves its table unwritable; `varve check` calls an old index damaged; old triggers and views fail in a copy. Fixed at `7780a96` and `545fb9e`: `ANALYZE` is passed on in a transaction that has only read, or is refused without need. Fixed at `6dab6b5`: an upgraded node passes on a read lock that locks nothing. Fixed at `6c6ecbb`, `bdfea48` and `2e2bccf`: an upgrade changes stored generated values, keeps wrong ones, or refuses those of an unlisted zone, apart from the cases above. Fixed at `82b7f42`, `14f3fd8`, `c6a241b` and `0d013f7`: a foreign key does not hold while its tables await their rebuilds. Fixed at `f47b7e7` and `49c4991`: a key that 0.1.0 made on a generated column is not enforced. Fixed at `c26476b`: an upgrade leaves a read-only table unreadable. Fixed at `34407d7`: a dump of an old view turns a concatenation into `OR`. |
| 52 | A node with another store or secret, or a store whose creates are not atomic, is refused. | [cluster](../docs/cluster.md), [stores](../docs/stores.md) |  | Held at `ebabbd5`. The checker does not try a copy of the store. | **Broken** at `5b8d5f6`: a node whose store is a copy of the cluster's is admitted if no member can compare stores with it in time, and databases that move between the two are damaged. Fixed at `540f7c6`: [such a node](bugs/a-node-with-a-copy-of-the-store-joined.md) is admitted beside healthy members. Fixed at `06697ed`: one damaged read, or writes of about 3 s, let it in. |

### Access and limits

| | promise | source | how a client sees it broken | under faults | staged cases |
|---|---|---|---|---|---|
| 53 | `GRANT`, `REVOKE`, `CREATE USER` and `DROP USER` hold on every node when they return. | [sessions](../docs/sessions.md) | A new login gets the old rights. | Held at `ebabbd5`. | **Broken** at `8e24818`: a machine that was frozen with both clocks stopped uses outdated accounts for up to 30 s. **Broken** at `784a5cf`: a trigger that a `REVOKE` has stopped runs again in a copy or after a rename, which is deliberate. Fixed at `ba5250d`: `REVOKE ALL ON *.*` leaves narrower grants. Fixed at `db20119`: `REVOKE` on a name with capitals; a session that becomes another account; `REVOKE` under a wider grant; a revoked privilege that lives on in a view or a trigger. Fixed at `e53dc88`: a repeated `DROP USER` or `REVOKE` says that there is no such account or grant while a node still honours it. |
| 54 | `DROP DATABASE` and a rename hold everywhere when they return, and no acknowledged commit is left behind. | [cluster](../docs/cluster.md) | The name still works. | Held at `ebabbd5`. | **Broken** at `8e24818`: a frozen machine uses outdated names, as in 53. |
| 55 | Nothing commits once a read-only mode has been set. | [operations](../docs/operations.md) | A later commit time. | Held at `ebabbd5`. | No table or row changes, but the removal of an expired job's record [still commits](bugs/the-reaper-commits-in-a-read-only-database.md). Fixed at `d223550`: the removal of a dropped column's values commits. |
| 56 | A tenant reaches no other tenant, and no file. A setting is honoured or refused. | [security](../docs/security.md), [slow-queries](../docs/slow-queries.md) |  | Held at `ebabbd5`, for 22 requests that must be refused, confined or honoured. | **Broken** at `5b8d5f6`: a strict mode does not fail the write of a logarithm that does not exist, or of a virtual value that does not fit, as in 23; a division by zero still fails a write in a mode that allows it, if that has `NO_ENGINE_SUBSTITUTION`. **Broken** at `784a5cf`: a division by zero ignores `sql_mode`, as in 23; whoever loads a dump takes the place of a definer that does not exist, which is deliberate. Fixed at `b757cb9`: `SET timestamp` to a float is accepted and ignored. Fixed at `d223550`: a hint that outlasts its statement; an older trigger's procedure gains privileges from another database; hints that set variables are ignored in stored code. Fixed at `f0a86be`: hints that set variables are ignored in a client's statement. Fixed at `db20119`: stored code that gets round a grant; a grant that reaches further than it says; `AS OF` that gets round a grant; character sets that are neither honoured nor refused. Fixed at `6019e67`: it does so in every other strict mode. Fixed at `e480c7f`: a database outruns a pace that has just been lowered. Fixed at `6dab6b5`: a read lock is accepted and ignored, as in 51. |
| 57 | Limits on memory, time and connections hold, and each database keeps its share. | [security](../docs/security.md), [cluster](../docs/cluster.md) |  | At `ebabbd5`, every node's peak memory fitted a machine of which `--memory` is nine tenths, even at 384 MiB. With `--memory 384MiB`, the peak at `052c88f` was 340 MiB, leaving out the program's own file, which takes nearly 60. Limits on connections held at `124a2ea`, without faults. Shares were not checked. | **Broken** at `81d7999`: a small node exceeds its memory to replay a huge commit, and then refuses statements; databases that cannot write hold up a neighbour's large commits and values; many open transactions at once take their neighbours' processors. Fixed at `fd40e9d` and `62d0a2c`: a pipelined follower can wait for twice `innodb_lock_wait_timeout`. Fixed at `5dbb570` and `12fa701`: a procedure's variables outside the budget. Fixed at `5303466`: the collector opens every dropped database at once. Fixed at `b1b403a`: the tombstones of many names have no bound. Fixed at `d223550`: jobs' computed values and imports' chunks outside the budget; open imports block all other jobs; idle sessions keep working memory; one account takes all past moments; a database that cannot be opened blocks others' commits; a standby takes all memory for commits; waiters for a lock use up their database's turns; row locks outside the budget. Fixed at `f0a86be`: statements and stored code that are parsed outside the budget; old values of variables outside the budget; warnings without limit; some functions ignore `KILL`; cached descriptions without limit; `JSON_TABLE` passes the limit on memory. Fixed at `6eddd48`: forwarded statements and results outside the budget of memory; packets that are kept outside the budget; one tenant that takes all memory for packets. Fixed at `db20119`: idle connections that keep their last statement. |
| 58 | The stated limits on values, keys, transactions, copies and `AS OF` give clear errors. | [mysql-differences](../docs/mysql-differences.md), [history](../docs/history.md) |  | Held at `ebabbd5`, for keys, JSON, `REPEAT`, the range of `AS OF`, and two databases in a transaction. The others were [tried without faults](#other-experiments) at `124a2ea`, where the limit on nesting was broken. | Fixed at `3136883`: `PREPARE` ignores the limit on a statement's size. Fixed at `e8ed2e4`: 200 nested parentheses are refused. Fixed at `d223550`: inside a transaction, a procedure can read only four past moments. |
| 59 | An idle database costs no requests, and metrics, alerts and exit codes are as described. | [operations](../docs/operations.md) |  | Idleness and four exit codes held at `ebabbd5` with etcd. Idleness is **broken** without etcd at `ebabbd5`, `8e0e492`, `e7096a1` and `27e1d5c`. Metrics and five alerts [held](#other-experiments) at `124a2ea`, where a sixth alert was broken. Idleness without etcd is still **broken** at `11a6570` and `a536c91`. | **Broken** at `da3c2e1`: without etcd, a spare keeps an idle node writing. That commit undid the fix of `c3b49e5`, which had kept a spare from taking over. Fixed at `6ce2c62`: the alert on connections is silent while one account is refused. Fixed at `d223550`: `/readyz` passes on a node that alone has lost the store or its peers. |

### Changed on purpose

| | promise | source | how a client sees it broken | under faults | staged cases |
|---|---|---|---|---|---|
| 60 | A `CALL` is atomic like any other statement, unless its procedure runs `COMMIT`. | [sessions](../docs/sessions.md), [mysql-differences](../docs/mysql-differences.md) | A `CALL` that failed has committed some of its statements. | Held at `ebabbd5` inside a transaction. Under autocommit, a `CALL` that failed kept what it had committed, and nothing else. | **Broken** on purpose under autocommit since `c7a437e`: each statement of the procedure now commits by itself, as in MySQL. The [changelog](../CHANGELOG.md) says how to keep a procedure atomic. |

## Where the documents promised less than the requirements

The requirements stand, so each of these is a gap whether or not it is documented.

| | the requirements say | the documents said at `9286bba` | result |
|---|---|---|---|
| a | Transactions are serializable, and a transaction is saved only when `COMMIT` returns. | Reads in a read-write transaction are "provisional", and may show a commit that then fails ([sessions](../docs/sessions.md)). | Reads are now durable by default, and that held at `ebabbd5`. Provisional reads remain for a session that asks for them. **Broken** at `8e24818` for one that inherits them, as in 14. Fixed at `db20119`: reads of a commit that is then lost; 1062 from a commit that is then lost. |
| b | Never exposes part of a transaction. | With pipelining, a follower sees one of its leader's writes without the others, a write that is rolled back, or a predicted value ([hot-rows](../docs/hot-rows.md)). | **Broken** at `8e24818`, but only if pipelining is on for the session, which may have inherited that from its database, its node or `SET GLOBAL`. No transaction that committed or rolled back successfully had seen any of it. |
| c | A restore to T gives exactly the transactions committed at or before T. | T is by the nodes' commit times, which a wrong clock shifts by up to 2 s ([promises](../docs/promises.md), [history](../docs/history.md)). | The documents' own bound held at `9286bba`: the worst shift seen was 1.13 s. They still allow it in some cases. **Broken** at `8e24818`: a clock that has been up to about a second wrong since its node started shifts a restore; wrong dates from the store shift commit times; a frozen machine, as in 39. Fixed at `f0a86be`: a step of under a second in a running node's clock shifts a restore. |
| d | The same. | A commit's time is given when it is appended, before it is durable ([architecture](../docs/architecture.md)). | **Broken** at `9286bba`: in an outage the time may be long before the transaction was saved. At `2a57b9f` a reader waits for such a commit, and so no longer sees what a restore contradicts. The commit's time is still earlier than its being saved, though [no way is known](bugs/a-commit-is-dated-before-it-is-durable.md) for a client to see a contradiction: that time is within the writer's `COMMIT`, and later readers and restores wait for the commit. |
| e | Every read sees all commits acknowledged before it began, and cached reads need a valid lease. | Names and accounts are cached for 30 s with no lease ([cluster](../docs/cluster.md)). | Held for grants, drops, renames and the list of databases at `ebabbd5`. **Broken** by a frozen machine: see 12, 53 and 54. Fixed at `6eddd48`: the list of databases is stale after a fault. |
| f | The same, and one writer. | Named locks "do not survive a failover", and nothing is said of the lease. | Fixed at `d223550`: a write commits after its named lock has passed on. Fixed at `6eddd48`: a replaced owner grants named locks. |
| g | Recovery after any crash. | An innocent statement or account can be suspended, for up to a day ([promises](../docs/promises.md), [security](../docs/security.md)). | **Broken** at `8e24818`: a bystander's long statement is suspended with one that runs two nodes out of uncounted memory. Fixed at `d223550`: kills from outside suspend an innocent account. |
| h | Commits in an outage "stall or fail with an error". | There is a third answer, 50002, outcome unknown. | No gap: only a false acknowledgement is forbidden. At `ebabbd5` every such commit was whole or absent. |
| i | Once a new instance takes over, the old one's commits are refused, never applied. | A commit that reached the store before the takeover may be applied, and its client told 50002. | No gap found at `ebabbd5`: no read on the new owner was later contradicted by such a commit. |
| j | (Nothing on table locks.) | `LOCK TABLES ... READ` is a snapshot, and holds off no writer. | Less than MySQL, and so a known issue under 23, but not less than the requirements. Fixed at `2a57b9f`: `COMMIT` or `ROLLBACK` ends the snapshot of a `READ` lock. |
| k | Restore to any second of the last 14 days. | A time during a change of name is refused until an ID is given, and a copy's history starts when it was made. | **Broken** at `ebabbd5` and `1e1752e` under faults, and at `8e24818` in a staged case: if a database changes owner while the store's dates are ahead, those seconds are refused for good, though each commit's own time works. The ID reached every commit that was tried under faults, at `8e24818`, and every refusal offered it. Fixed at `13b3e31`: for 5 minutes after an interrupted change of name, the refusal can leave out the right ID. At `ebabbd5`, each time before a copy's start was [reached through its source](#other-experiments). |
| l | Local disk may vanish, and the store is all that is needed. | No node starts without etcd. In a cluster of two, a paused node is not replaced while etcd is down. One corrupt segment of a dead node's shared log shuts all its members. | **Broken** at `5b8d5f6`: while etcd is down, a silent owner can be kept for want of witnesses, and a second rescue stalls, as in 44, and still no node starts. **Broken** at `124a2ea`: no node of a cluster starts without etcd. There such a node waited, and was ready a second after an empty etcd started. In a cluster of two with etcd down, a paused owner was replaced in 11 s, and gave no stale answer when it woke. Fixed at `d223550`: a corrupt last segment of a dead node's shared log shuts all its members. It still does if both of its summaries are lost, or before `varve upgrade`, until an operator [gives it up](../docs/corruption.md#the-last-segment-of-a-log). Fixed at `f0a86be`: two nodes without etcd never fail over; a lost segment of a shared log, other than the last, shuts all its members. Fixed at `7884304` and `d71020d`: two other stalls while etcd is down, as in 44. |
| m | 400 databases of 2 to 20 TB, at up to 5,000 commits a second. | These are measurements, "not promises" ([promises](../docs/promises.md)). | Not checked at that size. [Below](#the-runs) are short runs that aimed at that rate. |

## The runs

Each run was on one shared machine of 32 cores, which was often overloaded. So the checker made only some 150 judged commits a second, and its runs are minutes long.
The runs marked "before `d223550`" were made on unmerged forerunners of that commit, each with some of its fixes. The repository does not have those builds.

| commit | seed | shape | minutes | faults | acknowledged commits | broken |
|---|---|---|---|---|---|---|
| `9286bba` | 11-18, 20-26 | all of the shapes below, and a lease of 400 ms | 107 | 455 | 1,082,283 | 13, 14, 16, 27, 33, and two stalls that may have been the checker's own |
| `fac9cbf` | 100 | default | 5 | 20 | 45,485 | 30, 46 |
| `fac9cbf` | 101 | three faults at once | 5 | 40 | 39,610 | 13, 30 |
| `c1ebb5d` | 102 | kills and moves | 0.7 | 4 | 8,111 | 25, 30 |
| `f8ffbe9` | 103 | a hostile store | 4 | 15 | 40,377 | 25, 30 |
| `f8ffbe9` | 104 | 3 minutes of retention, 384 MiB of memory | 4 | 16 | 46,116 | 25, 30 |
| `ad06679` | 106 | no etcd | 4 | 19 | 28,124 | 25 |
| `3503049` | 107 | 60 quiet tenants | 4 | 17 | 50,134 | 13, 25, 26, 27, 36 |
| `3503049` | 108 | mostly planned moves | 4 | 16 | 38,613 | 25, 26, 27, 33 |
| `94b609b` | 109 | three faults at once | 4 | 37 | 31,509 | 25 |
| `2a57b9f` | 110 | mostly planned moves | 4 | 17 | 41,126 | the rule on planned moves, three times: a `CALL` got 50002, but from a conflict, a `KILL QUERY` and a dropped database |
| `2a57b9f` | 111 | default | 5 | 22 | 54,367 | nothing |
| `6b67cdd` | 112 | a hostile store, 3 minutes of retention | 3.5 | 12 | 31,144 | nothing |
| `3ab3b6f` | 113 | default | 3 | 13 | 29,059 | nothing |
| `f0a86be` | 130 | default | 4 | 18 | 40,374 | nothing |
| `f0a86be` | 131 | three faults at once | 4 | 37 | 37,333 | nothing |
| `285fbf5` | 132 | a hostile store | 4 | 14 | 41,770 | nothing |
| `285fbf5` | 133 | 60 quiet tenants, 3 minutes of retention | 4 | 17 | 49,209 | nothing |
| `03abe02` | 134 | 384 MiB of memory | 3 | 14 | 42,940 | 46 |
| `03abe02` | 135 | no etcd | 3 | 18 | 28,435 | 46, 50 |
| before `d223550` | 200 | default | 4 | 16 | 38,901 | nothing |
| before `d223550` | 201 | an outage and moves | 0.8 | 4 | 8,678 | 32 |
| before `d223550` | 202 | faults of proxies, links and relays | 4 | 16 | 57,635 | 32, 46 |
| before `d223550` | 203 | planned moves, SIGTERM and healed relays | 4 | 18 | 69,549 | 28, 46 |
| before `d223550` | 204 | three faults at once | 4 | 35 | 42,289 | 28 |
| before `d223550` | 205 | a hostile store, 3 minutes of retention | 4 | 12 | 43,227 | 28, 32 |
| before `d223550` | 206 | no etcd | 4 | 17 | 32,526 | 28, 32, 59 |
| before `d223550` | 207 | 384 MiB of memory | 4 | 18 | 43,264 | 28 |
| before `d223550` | 208 | 60 quiet tenants | 4 | 17 | 73,076 | 32 |
| before `d223550` | 209 | three faults at once, mostly kills and pauses | 4 | 32 | 43,541 | nothing |
| before `d223550` | 210 | default | 4 | 13 | 54,477 | 28 |
| before `d223550` | 211 | 3 minutes of retention | 4 | 12 | 42,797 | 28, 32 |
| before `d223550` | 212 | planned moves and SIGTERM | 3 | 14 | 52,283 | 28, 46 |
| before `d223550` | 220 | default | 4 | 16 | 50,151 | nothing |
| before `d223550` | 221 | three faults at once, 60 quiet tenants | 4 | 28 | 62,088 | nothing |
| before `d223550` | 222 | planned moves and SIGTERM | 4 | 12 | 68,106 | nothing |
| before `d223550` | 223 | a hostile store, 3 minutes of retention | 4 | 11 | 51,326 | nothing |
| before `d223550` | 224 | no etcd | 4 | 15 | 52,881 | 46, 59 |
| before `d223550` | 225 | 384 MiB of memory | 4 | 14 | 68,647 | 16, with pipelining |
| before `d223550` | 226 | default | 4 | 15 | 59,871 | nothing |
| before `d223550` | 227 | outages, planned moves and SIGTERM | 4 | 13 | 47,321 | 32; 16, with pipelining; and the rule on planned moves, twice: a stopping node refused a statement with 50003 before it began |
| before `d223550` | 228 | three faults at once, 3 minutes of retention | 4 | 31 | 57,896 | nothing |
| before `d223550` | 240 | default | 4 | 17 | 49,840 | nothing |
| `124a2ea` | 400 | default | 4 | 15 | 61,519 | nothing |
| `124a2ea` | 401 | no etcd | 4 | 17 | 31,812 | 59; 16, with pipelining |
| `124a2ea` | 402 | three faults at once | 4 | 28 | 50,814 | nothing |
| `4c11a22` | 404 | 384 MiB of memory | 4 | 17 | 53,167 | nothing, but see below |
| `c9e5aac` | 410 | an upgrade from `2a02aee` | 4 | 19 | 52,321 | 28, 32, 33, 46 and 50, but only while nodes of the older build ran |
| `81e987a` | 403 | a hostile store, 3 minutes of retention | 4 | 11 | 48,847 | nothing |
| `3c9abf7` | 411 | planned moves, SIGTERM and healed relays | 4 | 15 | 66,365 | k |
| `5542998` | 412 | a cache disk that is full, and at times hung | 4 | 11 | 47,861 | nothing |
| `35271bc` | 413 | an upgrade from the code of `124a2ea`, mostly with restarts | 4 | 18 | 109,047 | k, and see below |
| `35271bc` | 405 | 60 quiet tenants | 4 | 13 | 40,339 | nothing |
| `bacadf7` | 408 | no etcd, three faults at once | 4 | 34 | 25,556 | 16, with pipelining, and see below |
| `b84b57e` | 416 | only SIGTERM | 2 | 8 | 38,765 | 46 |
| `d0616f9` | 409 | three faults at once, a hostile store, 3 minutes of retention | 4 | 31 | 38,057 | nothing |
| `d0616f9` | 415 | default | 4 | 17 | 45,731 | nothing |
| `d706680` | 500 | default | 3 | 12 | 40,219 | nothing |
| `d706680` | 501 | three faults at once | 3 | 25 | 32,523 | nothing |
| `590ea2d` | 502 | wrong clocks, among other faults | 3 | 15 | 36,145 | nothing |
| `590ea2d` | 503 | planned moves, SIGTERM and healed relays | 3 | 9 | 52,538 | nothing |
| `0d44923` | 509 | wrong dates from the store, two faults at once | 2 | 11 | 34,431 | nothing |
| `0d44923` | 504 | a hostile store, 3 minutes of retention | 4 | 13 | 44,129 | nothing |
| `6957ccb` | 505 | no etcd, three faults at once | 3 | 25 | 13,726 | 59 |
| `9d36227` | 506 | an upgrade from `2a02aee` | 3 | 15 | 50,449 | 28, 33, 46 and 50, but only while a node of the older build ran |
| `1974504` | 508 | an upgrade from the code of `124a2ea`, mostly with restarts | 2 | 10 | 54,351 | nothing |
| `93b3397` | 507 | 384 MiB of memory | 1.5 | 6 | 26,785 | nothing |
| `6ff3673` | 600 | default | 3 | 11 | 46,965 | 14, with pipelining |
| `6ff3673` | 601 | three faults at once | 3 | 11 | 45,725 | 43 and 48; 14, with pipelining |
| `94f39d2` | 602 | wrong clocks and wrong dates, two faults at once | 3 | 19 | 35,700 | 33 and k; 14, with pipelining |
| `94f39d2` | 603 | planned moves, SIGTERM and healed relays | 3 | 10 | 45,533 | 14, with pipelining |
| `052c88f` | 604 | a hostile store, 3 minutes of retention | 4 | 12 | 47,739 | 14, with pipelining |
| `052c88f` | 605 | no etcd | 2 | 10 | 15,237 | 59; and the rule on planned moves, twice: see below |
| `052c88f` | 606 | 384 MiB of memory | 2 | 9 | 42,491 | 14, with pipelining |
| `8e24818` | 609 | three faults at once | 3 | 22 | 37,871 | 33; 14, with pipelining |
| `cf219a0` | 700 | not recorded | | | 45,515 | a rule on pipelining, which is a known issue |
| `b4e8c1d` | 710 | not recorded | | | 51,466 | nothing |
| `ebabbd5` | 800 | default | 3 | 12 | 42,742 | 14, with pipelining |
| `ebabbd5` | 801 | three faults at once | 3 | 23 | 39,425 | nothing |
| `ebabbd5` | 802 | a hostile store, 3 minutes of retention | 4 | 10 | 49,558 | 14, with pipelining |
| `ebabbd5` | 803 | no etcd | 2 | 9 | 23,726 | 59; 14, with pipelining |
| `ebabbd5` | 804 | 384 MiB of memory | 2 | 8 | 21,086 | nothing |
| `ebabbd5` | 805 | an upgrade from `124a2ea` | 3 | 10 | 55,551 | 32, but only while every node was of the older build; 14, with pipelining |
| `ebabbd5` | 806 | 60 quiet tenants, planned moves, SIGTERM and healed relays | 2 | 6 | 36,662 | 14, with pipelining |
| `ebabbd5` | 807 | wrong clocks, two faults at once | 2 | 11 | 28,858 | nothing |
| `ebabbd5` | 808 | an upgrade from `124a2ea`, mostly with restarts | 2 | 12 | 57,464 | 14, with pipelining |
| `ebabbd5` | 809 | a cache disk that is full, two faults at once | 2 | 15 | 28,723 | 14, with pipelining |
| `ebabbd5` | 811 | the loss of all machines, zombies, bad disks and an older etcd | 2.5 | 14 | 21,865 | 14, with pipelining |
| `ebabbd5` | 812 | wrong dates from the store, two faults at once | 1.5 | 11 | 16,303 | 33 and k |
| `8e0e492` | 830 | three faults at once | 2.5 | 19 | 19,259 | nothing |
| `8e0e492` | 831 | an upgrade from `ebabbd5` | 2.5 | 16 | 33,978 | 14, with pipelining |
| `8e0e492` | 832 | a hostile store, 3 minutes of retention | 3.3 | 12 | 24,275 | 14, with pipelining |
| `8e0e492` | 833 | no etcd | 2 | 10 | 19,234 | 59; 14, with pipelining |
| `8e0e492` | 834 | cut links, 403s, zombies and kills, two faults at once | 2.5 | 16 | 22,939 | 14, with pipelining |
| `8e0e492` | 835 | 384 MiB of memory, 60 quiet tenants, planned moves and a healed relay | 1.7 | 5 | 21,593 | 14 and 16, with pipelining |
| `8e0e492` | 836 | default | 1.5 | 7 | 17,782 | 14, with pipelining |
| `1e1752e` | 850 | wrong clocks, wrong dates, a cache disk that is full, two faults at once | 1.7 | 11 | 25,948 | 33 and k; 14, with pipelining |
| `1e1752e` | 851 | a very slow store, planned moves | 1.3 | 2 | 8,010 | 14, with pipelining |
| `4bbc331` | 852 | a very slow store, kills | 0.5 | 3 | 2,905 | nothing |
| `4bbc331` | 853 | default | 1.2 | 5 | 16,126 | nothing |
| `4bbc331` | 854 | two faults at once | 1.2 | 8 | 23,851 | 14, with pipelining |
| `e7096a1` | 900 | default | 2.5 | 7 | 27,097 | 14, with pipelining |
| `e7096a1` | 901 | three faults at once | 2.5 | 22 | 30,286 | 33; 14, with pipelining |
| `e7096a1` | 902 | planned moves, SIGTERM and healed relays | 2.2 | 10 | 41,565 | nothing |
| `e7096a1` | 903 | a very slow store, with moves and kills | 2.5 | 6 | 10,273 | 14, with pipelining |
| `e7096a1` | 904 | no etcd | 2.2 | 6 | 17,564 | 59; 14, with pipelining; and the rule on the store timeout, once: see below |
| `e7096a1` | 905 | an upgrade from `ebabbd5` | 2.3 | 14 | 37,968 | 14 and 16, with pipelining |
| `e7096a1` | 906 | a hostile store, 3 minutes of retention | 3.2 | 9 | 27,152 | 14, with pipelining |
| `e7096a1` | 907 | 384 MiB of memory, 60 quiet tenants, two faults at once | 1.7 | 8 | 30,497 | 14, with pipelining |
| `e7096a1` | 908 | no etcd, pauses and SIGTERM | 1 | 5 | 15,517 | 59; and the rule on planned moves, three times: see below |
| after `e7096a1` | 910 | an upgrade from `e7096a1`, mostly with restarts | 1.8 | 11 | 50,782 | 14, with pipelining |
| `e7096a1` | 911 | the loss of all machines, a wrong clock, bad disks and an older etcd, two faults at once | 1.2 | 9 | 23,121 | 14, with pipelining |
| `b2d6188` | 920 | a wrong clock, a drain, cut links and a pause, two faults at once | 1.3 | 7 | 24,999 | 14, with pipelining |
| `b2d6188` | 922 | a cache disk that is full, two faults at once | 1.3 | 9 | 21,088 | a wrong 50006: see below |
| `b8846d7` | 924 | wrong dates from the store, two faults at once | 1.2 | 9 | 13,647 | 14, with pipelining |
| `27e1d5c` | 950 | default | 3.3 | 12 | 39,330 | 14, with pipelining |
| `27e1d5c` | 952 | no etcd | 3 | 9 | 18,472 | 59; 14, with pipelining |
| `27e1d5c` | 953 | an upgrade from `e7096a1` | 3.3 | 15 | 55,607 | 14, with pipelining |
| `784a5cf` | 960 | default | 5 | 16 | 80,509 | 14, with pipelining |
| `31f337f` | 963 | default | 1 | 5 | 12,875 | nothing |
| `11a6570` | 1000 | three faults at once | 4 | 28 | 44,063 | 14, with pipelining |
| `11a6570` | 1001 | a hostile store | 4 | 10 | 41,624 | 14, with pipelining |
| `11a6570` | 1002 | 3 minutes of retention, two faults at once | 5 | 25 | 51,016 | 14, with pipelining |
| `11a6570` | 1003 | 384 MiB of memory, 16 MiB of cache, two faults at once | 4 | 22 | 59,838 | 14, with pipelining |
| `11a6570` | 1004 | no etcd | 4 | 15 | 22,525 | 59 |
| `11a6570` | 1005 | a lease of 400 ms, two faults at once | 4 | 19 | 44,609 | 14, with pipelining |
| `11a6570` | 1006 | 60 quiet tenants, two faults at once | 4 | 21 | 55,877 | 14, with pipelining |
| `11a6570` | 1007 | mostly moves and stops, three faults at once | 3 | 25 | 37,298 | 14, with pipelining |
| `11a6570` | 1008 | wrong clocks and wrong dates, with kills, pauses, stops and moves | 4 | 15 | 49,559 | 14, with pipelining |
| `11a6570` | 1010 | a hostile store, 3 minutes of retention, three faults at once | 5 | 31 | 37,861 | 14, with pipelining |
| `11a6570` | 1012 | default | 3 | 11 | 33,199 | 14, with pipelining |
| `a536c91` | 1100 | default | 3 | 11 | 36,074 | 14, with pipelining |
| `a536c91` | 1101 | three faults at once | 3 | 26 | 35,152 | 14, with pipelining |
| `a536c91` | 1102 | a hostile store | 3 | 12 | 41,344 | nothing |
| `a536c91` | 1103 | no etcd | 3 | 11 | 27,938 | 59 |
| `a536c91` | 1104 | planned moves and SIGTERM, at times on a very slow store | 3 | 7 | 40,446 | 14, with pipelining |
| `a536c91` | 1105 | 3 minutes of retention | 3 | 12 | 35,544 | 46: see below; 14 and 16, with pipelining |
| `a536c91` | 1106 | an upgrade from `e7096a1` | 3 | 13 | 55,713 | 14, with pipelining |
| `c053c89` | 1108 | two faults at once | 3 | 17 | 41,499 | 14, with pipelining |

No run in the table lost a commit or applied part of one. Only a row that was guarded by a named lock with no current database, in seeds 107 and 108, showed lost updates or a cycle.
Most runs also showed what promise 14 says of provisional reads, which the table leaves out. Before seed 600 it leaves out the same reads under pipelining too, which the checker then excused.
Seeds 100 and 101 took a `CALL` under autocommit for one transaction, which it no longer is (promise 60), and were judged again statement by statement.

In seeds 102 to 135, the load also had procedures that toggle autocommit or have handlers, implicit commits, failed `SET`s, images stored under `LAST_INSERT_ID()`, prepared statements
across `USE`, retries after 50002, errors, counts and warnings that rest on a commit in flight, grants on names with capitals, imports of dumps, and statements of many megabytes.
That version of the checker was lost. Seed 200 has the load from before it. From seed 201 on it has those things again, apart from warnings, and all that [its README](../test/promisecheck/README.md) lists.
In seeds 201 and 202 a few of the new statements were themselves at fault, and the table leaves out their errors. A run draws only some of the faults, so a result at one commit does not cover them all.
In seed 224 the checker also raised two false alarms. It asked a spare for its status, which it no longer does. And it expected no row from four interrupted `CALL`s, though a `CALL` keeps what it had committed (promise 60):
SIGTERM ended one, and the checker's own `KILL QUERY` the others, since connection ids repeat across nodes without etcd.
The judge now allows for both of those causes, and for a statement that a stopping node refuses before it has begun, as in seed 227.

In seed 404, two rules that were new raised false alarms: one counted the program's own file as memory, and one took an interrupted read for an empty answer. In seed 408 the checker asked for moves, which need etcd, and
counted the refusals. In seed 413 a node could not restart because its port was in use, most likely by one of the other tests on that machine. In that run, three stops took 46 to 65 s, each idle for its last 35 s,
and during one of them changes of names and accounts waited for 30 s. That is within the promised limits, and [its cause](bugs/a-stop-idled-for-thirty-seconds.md) was fixed at `e707684`. In seed 508, two stops took about 45 s, both of the older build.

Seeds 413 and 408, and two runs with seeds 73 and 74 that are not in the table, also broke the rules on commit times, exact restores and read-only modes (37 to 39, and 55).
In each, the virtual machine's time of day had jumped by 18 to 30 s against the monotonic clock, which times the record. That can explain such cases, but the records are gone, so it was not shown that it explains them all.
The checker now notes such jumps. Seeds 505 and 508 have the shapes of 408 and 413. They met no jump and broke none of those rules, so they say nothing of what Varve does in one.

Seeds 600 to 606 and 609 come to 8 runs, 23 minutes, 104 faults and 317,261 acknowledged commits. They found three of the known issues. In seed 601 a node was restarted while the store answered 403, and exited. The checker did not start it again until the end, so that run had few faults.
In seed 602 the store's dates were an hour ahead for some seconds, a database moved meanwhile, and an `AS OF` to that period was later refused.
In seed 609 a forwarded `GET_LOCK` lost its connection, and the same session's next one got 3058, though nobody else used that lock. The cause was inferred from the record, and staged only in the table of locks.
In seed 605 a pause had caused a node to be replaced, and two of its sessions had been told by 50003 to reconnect. They did not, and their next statements got 50003 too, while the successor was stopping.
The judge blamed that stop, since it looks back only 5 s for other faults. That was a false alarm, and seed 908 raised it again.
The judge now lets such a refusal pass only if the run has no etcd, the node said during an unplanned fault that it had lost that database, and it has committed nothing in that database since, and is not itself the one being stopped. Seed 908 passes that rule when it is judged again.

Seeds 800 to 809, 811 and 812 come to 12 runs, 141 faults and 421,963 acknowledged commits, and found nothing that is not a known issue. In seed 812 a node was drained while its dates from the store were wrong, and three reads of that period were refused, as in seed 602.
From seed 802 on, the load also has [unique keys, cascades, counts over ranges, tables that swap names, and clients that hang up during a write](../test/promisecheck/shapes.go). All of those held.
In seed 805 a `CREATE USER` waited for 14 s of an outage before any node had been upgraded. The older build lacks [the fix](bugs/opening-a-database-ignored-the-store-timeout.md) for that.

Seeds 830 to 836 come to 7 runs, 85 faults and 159,060 acknowledged commits, with the machine's load average at about 55 to 95, and found nothing that is not a known issue. They had no wrong clocks, wrong dates or full disks.
In seed 832 service once took 30 s to return. In seed 835 a stop took 49 s, and an `ALTER TABLE` through that node was answered in its 44th second. Both are within the promised limits.

Seeds 850 to 854 come to 5 short runs, 29 faults and 76,840 acknowledged commits, and found nothing that is not a known issue. In seed 850 the three caches shared a disk of 12 MiB, and each node ran out of space.
A node there gave up its databases while its dates from the store were an hour ahead, and one read of those seconds was refused, as in seed 602.
The checker then had no fault for a very slow store, so in seeds 851 and 852 the store's latency was set by hand to 1 to 2 s, for 75 s and 45 s from the first fault. In seed 851 the last of the moves ended only after the store was quick again, and 492 writes were left in doubt.
Of its 469 replies of 50002, 467 came from a timeout, which some sessions set to 1 s, and 2 said that an earlier part of the work had committed. The judge then counted neither kind against promise 46. In seed 852 service returned 22 s and 17 s after the two kills. Neither run tried the still slower store of the known issue on takeovers.

Seeds 900 to 908, 910 and 911 come to 11 runs, 107 faults and 311,822 acknowledged commits, with the machine's load average at about 20 to 100. Seed 910 rolled forward to a build with some of the fixes that followed `e7096a1`.
Seed 909 was to roll forward from release 0.1.0, which lacks a flag that the checker gives, so it did not start.
From seed 901 on, the checker has faults in which every request to the store takes 1 to 5 s, so earlier seeds no longer draw the same faults. Timeouts in planned moves are judged too.
Seed 902 had none. Seed 903 had 380 during a move on a slow store, and each came only after its session's whole timeout.
The runs found one new bug. In seed 901 a read of one table got 50006 while `varve.replace_database` was giving its database's name to another. Two nodes that disagree on a name send a statement back and forth, as if it needed two databases. That was fixed at `dbd21d3`.
In seed 904 a `CREATE USER` with a store timeout of 2 s succeeded after 32.7 s, of which 28 s were in an outage, and the judge took that for a wait for the store. That was a false alarm.
It was in the [wait of up to 33 s](../docs/errors.md) for a lost node's copy of the accounts, which the timeout does not cover. A node had been killed 48 s earlier, and had come back as a spare, which stays off the list of readers and so does not replace its earlier self there.
The logs show the wait twice. The killed node's successor answered its first changes of accounts 33.3 s after it opened the system database, and was stopped before it had struck that node off.
The next owner began the wait anew, and answered 35.2 s after it opened that database, which is 33 s and then one store timeout for refreshing its own cache.
The judge now works out from the faults when that wait must end, and holds the rest of the statement to the old limit. It does so only without etcd, for a change of accounts that began before the outage and succeeded. Seed 904 passed that rule when it was judged again.
`d89c407` has since [fixed the repeated wait](bugs/each-new-owner-waited-for-the-same-lost-node.md): a lost node is struck off as soon as it has been outwaited. `69fa195` then narrowed the rule. The statement must also have ended in the outage, or begun a whole timeout before it, and a new owner may inherit the wait for 45 s and not 60.

In seed 922 the three caches shared a disk of 12 MiB, but only one node logged that it had run out of space. A read there got 50006 while its database was being replaced, as in seed 901. That build lacks [the fix](bugs/a-replaced-database-was-taken-for-two.md).
Seeds 921, 923 and 925 were [upgrades from release 0.1.0](#upgrades-from-release-010), and are not in the table.

Seeds 950, 952 and 953 come to 3 runs, 36 faults and 113,409 acknowledged commits, and found nothing that is not a known issue.
At `784a5cf` there were 3 runs: seed 960, and two of `varve verify`, which are described below. They come to 45 faults and 258,873 acknowledged commits, with the machine's load average at about 13 to 85.
One rule was broken, twice, in seed 960: a transaction in the database that has pipelining on read a write that never committed, and then failed. That is promise 14, and a known issue.

Seeds 1000 to 1008, 1010 and 1012 come to 11 runs, 222 faults and 477,469 acknowledged commits, and found nothing that is not a known issue.
Yet that build could commit half of a transaction, as promise 2 says. That takes a client which ignores an error that has ended its transaction, as some drivers do and the checker does not.

Seeds 1100 to 1106 come to 7 runs, 92 faults and 272,211 acknowledged commits, with the machine's load average at about 10 to 55. They had no wrong clocks, wrong dates or full disks.
In seed 1105, during a move on a slow store, 19 statements got a timeout within 2 ms, among them `BEGIN`, `ROLLBACK` and statements under autocommit. The judge requires a timeout to have run its full length.
Each followed the same error, on the same node and database, to a prepared statement, a `SHOW` or the like that had waited in full. Since `281ae14` a session [gives such an error again](bugs/a-lost-transaction-was-reported-only-to-a-prepare.md), in case a driver has ignored it, and the checker retries without `ROLLBACK`.
That was staged on one node at `c053c89`: `SHOW TABLES` got 50004 in an outage, and `BEGIN` got it at once when the store was back. `BEGIN` succeeded after a `ROLLBACK`, after a `SELECT` in place of the `SHOW`, and at `11a6570`. Nothing is lost by it. The judge was not changed, so other runs may break that rule too.

At `ad06679`, `varve verify --rate 5000 --duration 4m --seed 105` broke no rule, in 805,402 commits and 27 faults, weather aside. With its faults, on that machine, it reached about 3,000 commits a second.
With the same rate and duration, it broke no rule at `c3b49e5` with seed 406, nor at `b84b57e` with `--pipelined` and seed 407. **Neither came near 5,000 commits a second.** The first made 650,465 commits in 274 s of load, or about 2,400 a second,
with 21 faults and the machine's load average at 50 to 80. The second made 259,125 in 292 s, or about 900 a second, with the load average at 100 to 170. So the two rates say nothing of pipelining.

At `c08fdda`, `varve verify --rate 5000 --duration 90s` broke no rule on the defaults with seed 607, nor with `--provisional-reads` and seed 608. The load average was 11 to 20. **Neither reached 5,000 commits a second.**
The first made 192,366 commits in about 95 s of load, or about 2,000 a second, with 12 faults, weather included. The second made 141,806 in about 93 s, or about 1,500 a second, with 8.
Faults stopped nearly all work for about 44 s of the first, and 55 s of the second, so in the remaining time each made roughly 3,700 a second. Their faults differed, so the two rates say nothing of provisional reads.

At `4bbc331`, `varve verify --rate 5000 --duration 45s --seed 855` broke no rule, in 106,068 commits and 10 faults, weather included. **It did not reach 5,000 commits a second.**
It made about 1,200 a second over 92 s of load, with faults in force for about 55 s of them, and the load average at 10 to 25.

`varve verify --pipelined` broke no rule at `27e1d5c`, with seed 951, in 71,140 commits and 27 faults, nor at `784a5cf`, with seed 962, in 53,303 commits and 14 faults. The faults include weather. Unlike the checker, it allows what [hot-rows.md](../docs/hot-rows.md) allows.
At `784a5cf`, `varve verify --rate 5000 --duration 90s --seed 961` broke no rule, in 125,061 commits and 15 faults, weather included. **It did not reach 5,000 commits a second.**
It made about 1,000 a second over some two minutes of load, with faults in force for about 80 s of them, and the load average at 70 to 85.

At `a536c91`, `varve verify --rate 5000 --duration 60s --seed 1107` broke no rule, in 120,749 commits and 5 faults, weather included. **It did not reach 5,000 commits a second.**
It made about 1,200 a second over some 100 s of load, of which 35 s were an outage, with the load average at about 20 to 25.

## Upgrades from release 0.1.0

**The checker cannot pass an upgrade from release 0.1.0.** It needs two flags and the `varve` procedures, which that release lacks, and its load counts on fixes that came later. Seed 921 left out the flags, and stopped in its set-up.
Seeds 923 and 925 left out pipelining too, by hand.

Seed 925 had only kills, stops and pauses. It rolled forward to `b8846d7` and finalised, with 9 faults and 31,691 acknowledged commits, and broke some 40 rules. **It reported 295 lost commits.**
Each was traced through the record and the nodes' logs. The same load and seed then ran twice more, with a record that also names each session: once to `2213dc9`, and once with [the one fix](bugs/an-upgraded-node-passed-on-an-analyze-that-did-not-commit.md) that came of this.
Those runs failed too, with 25,897 and 30,779 acknowledged commits.

| what the judge took for a commit | the client's node | the owner | first run | second | with the fix |
|---|---|---|---|---|---|
| A `CALL` that failed with 1644 under autocommit. 0.1.0 [undoes all of it](bugs/procedure-statements-were-not-autocommitted.md), and the client was told of an error. | either | 0.1.0 | 130 | 112 | 156 |
| A transaction that was to end with `ANALYZE TABLE`, which [0.1.0 leaves open](bugs/wrong-statements-committed-implicitly.md), or a later write that so joined it. | 0.1.0 | 0.1.0 | 151 | 85 | 116 |
| The same, passed on by an upgraded node. That is now refused with 1235. | upgraded | 0.1.0 | 14 | 21 | 0 |
| A write after such a refusal. The load ignores that error, and sends the write in a transaction that is still open. | one build | the other | 0 | 4 | 4 |

The second and third rows are real losses to a client that counts on MySQL's behaviour. The first and last are the checker's mistakes in a mixed cluster. No fault was needed for any of them, and **none was a commit that a node failed to recover**:
after each one, `LAST_COMMIT_TIME()` gave NULL or the time of an earlier commit. No other acknowledged commit was missing in the three runs, and none at all that both an upgraded node and an upgraded owner had served.

Of the other broken rules, these had cases in which the client's node and the owner were both upgraded:

- **Lost updates under `LOCK TABLES`,** and the reads and the overlapping holders that follow from them. In the cases that were followed, a session whose `LOCK TABLES` had met 0.1.0, which ignores it, went on writing after the move, and set the row's version back.
- **Lost updates under a named lock with no current database,** and one cycle, for 2.5 s of the first run. The holders that overlapped had asked for the lock while the last node of 0.1.0 still ran.
  That fits [a bug of that release](bugs/a-named-lock-with-no-database-had-a-holder-on-each-node.md), but the logs do not say which node granted each lock.
- **Restores and `AS OF`** that seemed inexact, or to hold part of a transaction. Each went wrong over a transaction of 0.1.0 that had not committed when the judge thought. Either `DROP TEMPORARY TABLE` had committed it early, or it had been left open.
- The [documented refusals](../docs/upgrading.md) with 1235, until the upgrade was finalised and its tables rebuilt.

Apart from those restores and refusals, no rule was broken by anything that began after the last node of 0.1.0 had stopped, and every panic in the logs was of 0.1.0. The cases in which a node of 0.1.0 took part were not all followed up.
[The upgrade guide](../docs/upgrading.md) says what an operator should do.

In seed 923, while all three nodes were still of 0.1.0, a gateway answered 200 to writes that it had not passed on. Two databases then named archives that were missing, and neither build could open them: they gave 50007 or 50001. The run was stopped after 11 minutes, and not judged.
Both archives were of the first epoch, so 0.1.0 wrote them, and a node of 0.1.0 was the first to miss one. [That release takes any 2xx for a stored object](bugs/any-2xx-counted-as-stored.md), which an upgrade cannot undo.
The bucket was not kept, so the case was made again on one node, behind a proxy that answered 200 to each PUT of an archive for 14 s. Release 0.1.0 believed it, and went on serving. After a kill, the new build
gave the same "object not found", and so did its `varve check`. In the same test the new build sent its PUTs again, lost nothing, and passed `varve check`.

## Other experiments

These were made once, by hand, with real processes, at `124a2ea` unless they name another commit.

- **Answers (23).** 180 queries of 12 kinds, with joins, groups, windows, subqueries and dates, were sent through three nodes while the owner was killed, paused or moved 15 times. All 6,504 answers were the same as MariaDB's.
- **Limits (57, 58).** Each of these gave a clear error: a value, a transaction, a packet, a JSON path, the number of prepared statements, the depth of calls, past moments, copies, and connections to a node and to a database.
  Parentheses were refused at a depth of 200. `PREPARE` took a statement of 17 MiB, which is over the stated limit, but counted it as working memory. Both have since been fixed.
- **Metrics and alerts (59).** The nodes exported every metric in [operations.md](../docs/operations.md#metrics) but the one that needs a hot row, and no other of Varve's own. The counts of commits and failed logins were exact.
  A real Prometheus raised no alert for a sound cluster. It raised the right ones for a dead node, no ready node, a lost etcd, a wrong clock and an outage of the store, and all that were mended cleared.
  It raised none for a node that was refusing connections. The other 15 alerts are tested only on made-up series.
- **Damage in the bucket (10), at `ebabbd5`.** A lone node with 16 databases was killed. In each of 19 copies of its bucket, one object of each database, or one of the shared log, had a bit flipped, or was cut short, emptied, deleted or replaced by another object.
  A new node then read each database by its table, by an index and at two past moments. Every answer was right or an error, except where the last segment of the log had been deleted, which is a known issue.
- **A copy's source (k), at `ebabbd5`.** A database was restored to the fourth of its six commits and dropped, and the node was killed. The copy refused the three earlier times with 1210, and the dropped source gave all six exactly.

## The runs on separate machines

These are the last runs on separate machines, and many bugs have been found and fixed since. [The full list](../docs/promise-list.md#the-runs) has the later runs, which were on one machine.

**With shared logs and long jobs, on separate machines.** Each cluster had three nodes of eight cores, a store with etcd, and a client that ran
`varve verify --server --patience 2m`. They were virtual machines with tunnelled networks, whose speeds differ by up to a factor of two.

| commit | clusters, minutes of load | commits | faults, weather aside | broken |
|---|---|---|---|---|
| `c086910` | 4, 7 | 3.9 million | 107 | documented errors in two clusters. [The rule was wrong](outside-check.md#any-sql-against-a-serial-run). |
| `6afcadb` | 4, 7 | 3.5 million | 102 | nothing |
| **`2cc4fd7`** | 12, 14: 2 h 48 min in all | 34,727,394 | 554 | documented errors, four times in three clusters: a holder of `LOCK TABLES` got 1235 when its database moved, and was not disconnected. [Fixed](outside-check.md#a-lock-that-met-a-move) in `50d2a95`. |
| `50d2a95` | 12, 2.5 | 6,257,340 | 92 | nothing |

No run lost a commit or gave a wrong answer. **The long run was not repeated after the fix**, which rests on its test: the short run was too short to be likely to meet that case.

At `2cc4fd7` every cluster got the same 37 faults, on whichever node they fell, with 11 s between them: power loss; kill -9 with the cache wiped; SIGTERM; pauses; partitions, one-way too;
a disk held to 10 operations a second; a link of 20 Mbit/s; bad packets; clocks set back 40 s and forward an hour; etcd wiped; the store cut off; and twice every node and etcd at once. Two clusters also
had the store's own faults. No process ended by itself, and nobody who was judged was suspended. Of the commits, 708,633 were the application's, whose 3,428,674 replies were
compared, beside 630 index builds, 638 rewrites and 394 imports. There were 1,479 restores, branches and reads `AS OF` of the main and the application's databases.

| clusters at `2cc4fd7` | commits a second of the main database, faults included | longest stall | of one node's clients |
|---|---|---|---|
| six offered 5,000, of which one had no shared log and one a store of 5-20 ms | 4,340 to 4,650 | 12 s | 27 s |
| two offered 5,000, with `--pipelined` | 2,990 and 3,460 | 12 s | 15 s |
| 2,500, with a cache of 32 MiB and `--memory 1GiB` | 2,310 | 12 s | 14 s |
| 1,000, with 200 quiet tenants that made another 1,390 | 920 | 13 s | 14 s |
| 1,500 with `--pipelined` and 40 quiet tenants, and 2,500, both with the store's faults | 470 and 910 | 41 s | 62 s |

The p99 through a fault, in seconds, in the eight clusters with a sound store and no `--pipelined`. A fault lasted 8 to 14 s, and often missed the owner. Only commits that succeeded count.
With `--pipelined`, whose sales crowd a few rows and sometimes stall, the median was 3 to 21 s through every kind.

| | power loss | kill | SIGTERM | pause | isolated | cut from the store | cut from peers | slow disk | full link | bad packets | clock ahead | outage |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| the median cluster's median | 0.6 | 1.5 | 0.6 | 11.7 | 0.9 | 0.5 | 9.6 | 0.6 | 5.0 | 0.6 | 0.6 | 12.3 |
| the worst | 4.0 | 3.4 | 15.1 | 12.4 | 11.4 | 8.1 | 28.0 | 1.2 | 32.5 | 1.1 | 25.3 | 12.7 |

Clients of a node that is paused or cut off wait until the fault ends. **The waits of 15 to 33 s outlast their faults, and are not explained.** They did not recur in a later run on one machine,
with 19 pauses, partitions and narrow links: after each, every node served again within 15 s. The main databases had 23 long stalls:

| stalls | with service possible | why |
|---|---|---|
| 19, after every machine was destroyed | 8 to 11 s | In the one whose logs were read, in a rehearsal, a node tested the store for 1 s, and then took over the system database and the tenant one after the other, for 3 s each. About 2 s was the script's own delay. |
| 1 | 10 s | A takeover ran while all the nodes shared 0.5 MB a second, and took 12 s. |
| 1 | 9.5 s | The owner was cut from the store as an outage began. It gave up the database after 8 s, and the takeover took 4 s. |
| 2, on a store with faults | 8 and 10.5 s | Not explained. During one, a takeover of the system database across a partition took 25 s. |

Corrupt packs and upgrades were tried only on one busy machine, also at `2cc4fd7`. Neither run broke a rule. No run had a disk that stops altogether.

| `varve verify` | commits | faults, weather aside | longest wait for a failover; after a fault |
|---|---|---|---|
| `--rate 300 --duration 7m --seed 201`, which corrupted packs twice | 154,777 | 37 | 3.9 s; 8.2 s |
| `--rate 200 --duration 5m --seed 202 --previous`, with nine kinds of fault | 79,687 | 19, and 13 changes of release | 4.3 s; 3.7 s |

**Before those, with our own planner.** Each cluster had three nodes, a store with etcd, and a client, and ran
`varve verify --server --patience 2m`. Half had eight cores a node and were offered 5,000 commits a second. The others had four, were
offered 2,000, and suffered the store's faults as well. From `778e1b4` on, half of each kind ran with `--pipeline-hot-rows` and `--pipelined`.
A [second client](outside-check.md#a-second-client) ran an application's SQL beside it, and checked every row against a model.

| commit | clusters, minutes | commits: `verify`, second client | faults staged for each | restores, branches, `AS OF` | broken |
|---|---|---|---|---|---|
| `34176c7` | 2, 12 | 3,726,500; 261,285 | 27 | 119 | no rule, but an innocent account was suspended for a moment |
| `778e1b4` | 4, 6 | 2,314,850; 333,752 | 14 | 105 | documented errors in three clusters, and service returns in one of them: root was suspended for building an index. [Fixed](suspension.md#an-innocent-index). |
| `cb6f3be` | 4, 15 | 7,032,152; 710,208 | 36 | 264 | documented errors and service returns in one cluster: root was suspended for reading `AS OF`, and committed nothing for 137 s. Fixed in `03c2b5e`. |
| `2110629` | 2, 4.5 | 1,210,793; 85,532 | 11 | 45 | nothing |
| **`03c2b5e`** | 2, 4.5 | 918,050; 113,306 | 11 | 56 | nothing |

No run lost a commit or gave a wrong answer. The faults were power loss; kill -9, some with the disk wiped; SIGTERM; pauses; partitions;
bad packets; clocks set by 5 s to an hour either way; outages of the store; etcd killed and wiped; and every node and etcd at once.
Restores were judged by the clients' clock too, and `NOW()` was never more than 0.21 s from it. Where nobody was suspended, the longest stall
was 64 s, on a store with faults, and 36 s, in a 35 s outage, on a sound one.

**False suspensions were found three times**, each of a whole account for a day. A kill or a power cut now
suspends nothing. The last two runs were shorter than the 12 minutes that the `AS OF` case took to show, so that fix rests on its test.
None of those runs included an upgrade, a corrupt page, a drifting clock or a disk that hangs. The second client was turned away from a hot row in one
cluster, 6,750 times, and its rows were still right.

**Before the planner, on separate machines**: eight clusters side by side, each of three nodes of eight cores, a store with etcd, and a client.
Each ran `varve verify --server --patience 2m` for 18 minutes. Six were offered 5,000 commits a second, and two 2,000.

| commit | load in all | commits | faults of machines | store outages | restores, branches, `AS OF` | broken |
|---|---|---|---|---|---|---|
| `72b2d74` | 2 h 24 min | 23,762,187 | 344 | 210 | 626 | documented errors, 18 times: [fixed](outside-check.md#history-that-had-not-expired) |
| **`adb4a74`**, with the same seeds and faults | 2 h 24 min | 23,814,749 | 344 | 213 | 651 | nothing |

Every cluster got the same 43 faults, on whichever node they fell: power loss and kill -9, some with the disk wiped or corrupt;
SIGTERM; pauses; partitions, one-way and between just two nodes too; lost, reordered and repeated packets; clocks set back 40 s and
forward an hour; etcd killed and wiped; and twice every node and etcd at once. No process ended by itself. At `adb4a74`:

| clusters | commits a second, faults included | in the median ten seconds | longest stall | of one node's clients |
|---|---|---|---|---|
| four with a sound store, offered 5,000 | 4,280 to 4,500 | 4,860 to 4,960 | 14 s | 28 s |
| four with the store's faults as well | 760 to 1,640 | 700 to 1,410 | 46 s | 116 s |

Seven times a node's clients waited over a minute. Three times it had been restarted in or just before outages of the store, and
waited them out. Four times two outages of 35 s came at most 5 s apart, and only another node's clients committed in between.

**On one machine** of 32 cores, which was busy with other work, at `adb4a74`. None broke a rule.

| `varve verify` | commits | a second, in the median and the best ten | faults, weather aside | longest wait for a failover; after a fault |
|---|---|---|---|---|
| `--rate 5000 --duration 4m --seed 1000706753` | 665,771 | 2,400; 5,090 | 22 | 3.7 s; 9.0 s |
| `--rate 5000 --duration 4m --seed 2351385790 --crowded` | 332,405 | 1,250; 2,550 | 24 | 5.3 s; 3.2 s |
| `--rate 200 --duration 1s --faults long-outage` | 3,214 | | 1 | -; 1.9 s |

None of the runs before the planner had a clock that drifts, or a disk that hangs. They judged restores by the nodes' own commit times, and so
missed that a clock which was under a minute out [spoiled them](clocks.md).
The [journal](outside-check.md) tells of the bugs that earlier runs found.

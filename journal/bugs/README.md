# Bugs that were fixed

One page for each: how it showed, what caused it, how it was fixed, which test shows it, and what the fix cost.
The bugs that are still open are in [the README](../../README.md#known-issues).

- [`'refunded' IN (state, 'all')` was true of every row](a-constant-was-in-every-list-with-an-enum.md)
- [A `CALL` sent several result sets to a client that could read only one](a-call-shifted-the-replies-of-a-simple-client.md)
- [A CALL that only read discarded a consistent snapshot](call-discarded-a-consistent-snapshot.md)
- [A `CALL` that returned rows lacked its closing OK](a-call-lacked-its-closing-ok.md)
- [A clock that was under a second wrong made restores inexact](a-slightly-wrong-clock-shifted-restores.md)
- [A connection with autocommit on acknowledged writes that it never committed](autocommit-on-with-a-transaction-open.md)
- [A corrupt page of another index failed a job that was past its first batch](a-neighbours-corrupt-page-fails-a-resumed-job.md)
- [A counter in a select list numbered the rows before they were sorted](ranks-followed-the-order-of-the-scan.md)
- [A database whose name was another's ID was restored in that one's place](a-name-shadowed-an-id.md)
- [A database whose owner had a long lease could never be opened after a crash](a-long-lease-kept-a-database-closed.md)
- [A database's cached descriptions had no limit](cached-descriptions-had-no-limit.md)
- [A database's triggers could outgrow the node's memory](a-databases-triggers-could-outgrow-the-node.md)
- [A deadlock through LOCK TABLES was never found](a-deadlock-through-a-table-lock-was-never-found.md)
- [A DECIMAL parameter with an exponent became a double](a-decimal-parameter-became-a-double.md)
- [A drain while etcd was down left databases that no node would open](a-drain-without-etcd-left-databases-that-no-node-opened.md)
- [A dump that was cut short was imported if a complete one followed it](a-whole-dump-vouched-for-a-cut-one.md)
- [A duplicate key came from a commit that was then lost](a-duplicate-key-came-from-a-commit-that-was-lost.md)
- [A few bytes of geometry ended the node](a-geometry-ended-the-node.md)
- [A forwarded statement could commit after KILL had returned](a-killed-statement-committed-on-another-node.md)
- [A forwarding connection that alone fell silent left statements unanswered](a-silent-forwarding-connection-left-statements-unanswered.md)
- [A grant on a database called `*` was a grant on everything](a-grant-on-a-quoted-star-covered-everything.md)
- [A handler for a SQLSTATE went before one for the error's number](a-handler-for-a-state-went-before-one-for-a-number.md)
- [A large double in a JSON document was stored as an integer](a-large-double-in-a-document-became-an-integer.md)
- [A latin1 TEXT was measured in UTF-8, so loading a dump cut values short](a-latin1-text-was-cut-short.md)
- [A listing held memory for every large view and procedure that it had read](a-listing-held-every-definition-that-it-had-read.md)
- [A login in another character set was taken for UTF-8](a-login-in-another-character-set-is-taken-for-utf8.md)
- [A login took the widest account that matched, and not the most specific](a-login-took-the-widest-account.md)
- [A named lock passed on before its holder's commit was durable](a-named-lock-passed-on-before-its-holders-commit.md)
- [A named lock with no current database had a holder on each node, and one in a second database was lost in silence](a-named-lock-with-no-database-had-a-holder-on-each-node.md)
- [A new CHECK on a TIMESTAMP was tested on old rows in UTC](a-new-check-was-tested-in-utc.md)
- [A node held the results of forwarded statements outside any budget](a-forwarding-node-held-unread-results-uncounted.md)
- [A node that could not tell the time tried only once to give its databases up](a-node-with-a-disputed-clock-kept-its-databases.md)
- [A node that took no new connections stopped every database of the cluster](a-node-that-took-no-new-connections-stopped-the-cluster.md)
- [A node that was drained while its clock was disputed took databases again once the clock was mended](the-end-of-a-clock-dispute-undid-a-drain.md)
- [A node whose log was not being read served no database that it was given](an-unread-log-stopped-the-node.md)
- [A note, or another statement's warning, set off a `SQLWARNING` handler](a-note-set-off-a-warning-handler.md)
- [A parameter that was sent as a date or a time became a string, and one sent as JSON became bytes](a-date-parameter-became-a-string.md)
- [A planned move left a CALL in doubt, and failed long reads and loads](a-planned-move-left-a-call-in-doubt.md)
- [A planned move made an INSERT store the wrong LAST_INSERT_ID()](statement-started-over-in-a-changed-session.md)
- [A prepared statement ran in whichever database was current when it was executed](a-prepared-statement-followed-use.md)
- [A prepared statement that asked for a cursor got no rows, and left its connection out of step](a-cursor-left-its-connection-out-of-step.md)
- [A procedure ignored READ ONLY and AND CHAIN](procedure-lost-transaction-options.md)
- [A procedure that had waited for a named lock failed with 1213, and kept the lock](a-procedure-read-from-before-its-named-lock.md)
- [A procedure's ROLLBACK undid statements that autocommit should have committed](procedure-statements-were-not-autocommitted.md)
- [A query in a dump did not see the rows that came before it](an-imports-query-missed-earlier-rows.md)
- [A quick restore of etcd from an older copy froze every node's view](a-quick-restore-of-etcd-froze-every-view.md)
- [A RANGE frame over a DOUBLE(M,D) failed with an internal error](a-range-frame-over-fixed-places-panicked.md)
- [A recursive query lost every value of a column that began as a bare NULL](a-recursion-swallowed-values-under-a-null.md)
- [A refused implicit commit dropped the transaction, with an error that said it was open](refused-implicit-commit-dropped-the-transaction.md)
- [A replay committed a transaction without a CALL that had succeeded](replay-used-an-earlier-savepoint.md)
- [A replay executed another prepared statement than the one that had run](replay-executed-a-later-prepared-statement.md)
- [A replay hid the loss of a FOR UPDATE lock](replay-hid-the-loss-of-a-lock.md)
- [A reply rested on a commit that it did not wait for](a-reply-rested-on-a-commit-that-it-did-not-wait-for.md)
- [A restarted node waited up to a minute to avoid a duel with its own dead run](a-restarted-node-backed-off-from-its-own-claims.md)
- [A restore to T held a commit that readers after T had not seen](a-reader-contradicted-a-restore.md)
- [A resumed import ran ALTER, DELETE and RENAME a second time](a-resumed-import-ran-statements-twice.md)
- [A REVOKE under a wider grant could succeed and leave the privilege](revoke-under-a-wider-grant-said-ok.md)
- [A rewrite of a table dropped its FOR UPDATE locks](a-rewrite-dropped-row-locks.md)
- [A role that was granted to a role gave nothing](a-role-granted-to-a-role-gave-nothing.md)
- [A row that failed a table's rebuild left the table unwritable after an upgrade](a-row-that-fails-the-rebuild-cannot-be-put-right.md)
- [A session kept warnings of any size and number](warnings-were-kept-without-limit.md)
- [A session that waited for LOCK TABLES WRITE saw the holder's work half done](a-session-that-waited-for-a-table-lock-saw-half-done-work.md)
- [A session turned into another account of the same name](a-session-became-another-account-of-its-name.md)
- [A SET that failed kept the assignments before the bad one](failed-set-kept-some-assignments.md)
- [A set within a set in a regular expression silently meant something else](sets-within-sets-matched-something-else.md)
- [A short statement kept a core busy after KILL](short-statements-ignored-kill.md)
- [A short statement kept the whole packet that it came in](a-short-statement-kept-its-whole-packet.md)
- [A stranger could have a password of 60,000 bytes hashed, which took gigabytes](a-one-byte-scramble-got-a-long-password-hashed.md)
- [A stranger's idle connections kept real clients from logging in](idle-strangers-used-up-the-nodes-files.md)
- [A tenant's procedure could read files from the machine of whoever called it](a-procedure-reads-its-callers-files.md)
- [A tenant's procedure made root's dump run the tenant's SQL as root](a-dump-runs-a-tenants-sql-as-root.md)
- [A transaction kept the old values of variables uncounted](old-values-of-variables-were-not-counted.md)
- [A transaction read writes that never committed](a-transaction-read-writes-that-never-committed.md)
- [A trigger could commit its client's transaction, and use its savepoints](trigger-reached-the-outer-transaction.md)
- [A variable that a derived table set to 0 was rounded whenever it was read](a-variable-that-began-as-0-lost-its-cents.md)
- [A view acted with its reader's session, and listing its columns ran a part of it](a-view-acts-with-its-readers-session.md)
- [A view or a trigger was checked as one query and stored as another](a-view-is-checked-as-one-query-and-stored-as-another.md)
- [A write that was cut off committed under the next holder of its named lock](a-write-that-was-cut-off-outlived-its-named-lock.md)
- [After an upgrade, `AS OF` could not read a table with generated columns](as-of-cannot-read-from-before-an-upgrade.md)
- [All the writers of an index on text in the older format waited for each other](writers-queued-for-an-older-index-on-text.md)
- [ALTER TABLE computed a generated column leniently in strict mode](alter-table-computed-columns-leniently.md)
- [An account went on using a revoked privilege through its own view or trigger](a-revoked-privilege-lives-on-in-a-view-or-a-trigger.md)
- [An ALTER changed a key under its children](an-alter-changed-a-key-under-its-children.md)
- [An idle connection kept its last statement, so a pool that stored images exhausted the node](idle-connections-kept-their-last-statement.md)
- [An import dropped rows when a table was spelled in two ways](an-import-dropped-rows-of-a-table-spelled-in-two-ways.md)
- [An import gave a dump's rows their AUTO_INCREMENT values out of order](an-import-numbered-rows-out-of-order.md)
- [An import of mydumper's files, or of CSV, renumbered a row whose id was 0](an-import-renumbered-an-id-of-zero.md)
- [An import ran statements against the live database that its dump named](an-import-changed-the-dumps-original-database.md)
- [An import refused every dump that Percona Server's mysqldump had written](an-import-refused-perconas-dumps.md)
- [An import stored a quoted name as a string](an-import-stored-a-quoted-name-as-a-string.md)
- [An import stored wrong values where a dump used its session's state](an-import-lost-the-state-of-the-dumps-session.md)
- [An import with --replace, run again after its rename had committed, dropped what had been written since](an-import-replaced-itself.md)
- [An import's early chunks were held outside every budget of memory](an-imports-early-chunks-escaped-every-budget.md)
- [An increment of a half showed a commit that was not durable](an-increment-of-a-half-showed-a-pending-commit.md)
- [An index on an expression depended on the writer's time zone](an-index-depended-on-the-time-zone.md)
- [An interrupted `DROP DATABASE` claimed to be undone](an-interrupted-drop-database-claimed-to-be-undone.md)
- [An owner kept up to 250 MB of statements for each forwarded session, uncounted](an-owner-kept-statements-for-each-forwarded-session.md)
- [An owner that had been replaced granted named locks, and kept their holders connected](a-replaced-owner-granted-named-locks.md)
- [An owner that the store no longer let write was never replaced](an-owner-that-could-not-write-was-never-replaced.md)
- [An UPDATE from one pass of a repeated hour to the other was dropped](an-update-within-a-repeated-hour-was-dropped.md)
- [An upsert tried unique keys in the order in which they were made](an-upsert-tried-keys-in-another-order.md)
- [Any 2xx reply to a PUT counted as a stored object](any-2xx-counted-as-stored.md)
- [`AS OF` read an hour too early in the hour that is repeated when summer time ends](as-of-in-the-repeated-hour.md)
- [AS OF took a grant to whatever had the name earlier](as-of-takes-a-grant-to-what-had-the-name-earlier.md)
- [AUTO_INCREMENT numbers that were rolled back were given out again after a move](rolled-back-numbers-came-again-after-a-move.md)
- [Before an upgrade was finalised, a unique index could be built on equal values](a-unique-index-was-built-on-equal-values.md)
- [CASE did not take a JSON null for the string 'null'](case-compared-documents.md)
- [COMMIT and ROLLBACK ended LOCK TABLES READ](commit-ended-lock-tables-read.md)
- [Converting a table left its TEXT columns too small](converting-a-table-left-its-text-columns-too-small.md)
- [`DATE_ADD` of a string was described as a `VARCHAR`](a-sum-of-a-string-and-an-interval-was-a-varchar.md)
- [DIV read a string as a double](div-read-a-string-as-a-double.md)
- [DROP TEMPORARY TABLE committed, and ANALYZE, OPTIMIZE and FLUSH did not](wrong-statements-committed-implicitly.md)
- [Each failed takeover left an epoch that every later one sealed again](failed-takeovers-pile-up.md)
- [`EXISTS`, and `IN` or `ANY` with a subquery, were described as `TINYINT(1)`](exists-was-described-as-a-boolean.md)
- [Forwarded reads of images waited for each other, and lost their transactions](forwarded-reads-of-images-waited-for-each-other.md)
- [FOUND_ROWS() left out the rows that OFFSET skipped](found-rows-left-out-the-offset.md)
- [Four bytes from a stranger made the node allocate 16 MiB](a-strangers-header-made-the-node-allocate-16-mib.md)
- [Functions gave NULL for a date whose day or month is zero](parts-of-an-incomplete-date-were-null.md)
- [GREATEST of a DATETIME and a string returned the string as it was written](greatest-returned-a-date-as-it-was-written.md)
- [In a binary result the zero date had a length](the-zero-date-had-a-length.md)
- [In a cluster of two, a paused owner was never replaced while etcd was down](a-cluster-of-two-never-failed-over-without-etcd.md)
- [In a copy, release 0.1.0's views and triggers that named their own database did not work](old-stored-code-fails-in-a-copy.md)
- [JSON_TABLE did not convert values as a column does](json-table-converted-by-other-rules.md)
- [JSON_TABLE parsed its document without asking for memory](json-table-parsed-without-room.md)
- [LAST_INSERT_UUID() always gave an empty string](last-insert-uuid-was-always-empty.md)
- [LOAD DATA cut each value of a latin1 file at its first accent](load-data-cut-values-at-their-first-accent.md)
- [Nodes whose connections were reset took databases from each other without end](nodes-whose-connections-were-reset-duelled-without-end.md)
- [NOW() in a procedure changed in a replay](now-in-a-procedure-changed-in-a-replay.md)
- [On a hung disk, a statement that spilled kept its locks, and the node could neither stop nor start](a-hung-disk-held-a-spilling-statement-for-ever.md)
- [ON UPDATE CASCADE into a column of less precision left orphans](a-cascade-left-orphans.md)
- [`ON UPDATE CURRENT_TIMESTAMP` was applied after the `BEFORE UPDATE` triggers](on-update-overruled-a-trigger.md)
- [One lost segment of a dead node's shared log shut databases that had nothing in it](a-lost-segment-shuts-every-member.md)
- [One tenant could take all the memory for large statements](one-tenant-could-take-all-the-memory-for-packets.md)
- [One trigger could stop every write to its database, for good](one-trigger-stopped-every-write.md)
- [Packs that were back went on being reported as corrupt](packs-stay-corrupt-after-they-return.md)
- [Part of a packet was parsed before the node had room for it](part-of-a-packet-was-parsed-without-room.md)
- [Queries that each returned several images failed with 3170, though each fitted in memory](readers-of-several-images-waited-for-each-other.md)
- [REVOKE succeeded and did nothing if the name had a capital letter](revoke-did-nothing-on-a-name-with-a-capital.md)
- [SET took a character set that Varve lacks, and then sent wrong text or broke the session](set-takes-a-character-set-that-is-lacking.md)
- [SET TRANSACTION READ ONLY was lost when the start of the transaction was forwarded](forwarded-start-lost-read-only.md)
- [SET_VAR and MAX_EXECUTION_TIME hints were dropped without a word](hints-were-dropped.md)
- [`SHOW DATABASES` and `information_schema` missed a database whose creation had been acknowledged](lists-missed-a-new-database.md)
- [SIGTERM cut off the node's own clients in their COMMIT](sigterm-cut-off-clients-in-their-commit.md)
- [`SKIP LOCKED` allowed write skew though no row was locked](skip-locked-allowed-write-skew.md)
- [Stored definitions were parsed outside the memory budget](stored-definitions-were-parsed-outside-the-budget.md)
- [Text that is not Unicode was silently changed in a document](json-changed-text-that-is-not-unicode.md)
- [`TEXT(n)` was given too little room](text-n-was-given-too-little-room.md)
- [The connection of a dropped account got the privileges of the next account of that name](a-dropped-account-became-the-next-of-its-name.md)
- [The end of any table lock moved a consistent snapshot](the-end-of-a-table-lock-moved-a-consistent-snapshot.md)
- [The greeting said that autocommit was on when it was off](the-greeting-said-autocommit-was-on.md)
- [The holder of a lock could not send a large statement while others waited for its lock with theirs](the-holder-of-a-lock-waited-for-memory-that-its-waiters-had.md)
- [The holder of a lock stayed connected after a move, if it was a client of another node](a-forwarded-holder-of-a-lock-outlived-it.md)
- [The names of time zones were case-sensitive](names-of-zones-were-case-sensitive.md)
- [The OK of a prepared write had no summary and no warnings, and any other's summary had a wrong length](an-ok-lacked-its-summary.md)
- [The protocol library kept the contents of packets that were refused](the-protocol-library-kept-refused-packets.md)
- [The reply to an INSERT left out LAST_INSERT_ID(n)](an-insert-did-not-reply-with-last-insert-id.md)
- [The test of a neighbour's share of a narrow link failed now and then](test-of-a-narrow-link-fails-now-and-then.md)
- [The test of a node that cannot tell the time failed on an overloaded machine](test-of-a-disputed-clock-failed-under-load.md)
- [The test of a pin that follows a collection failed now and then](test-of-a-late-pin-fails-now-and-then.md)
- [The test of who is turned away from a hot row failed now and then](test-of-load-shedding-fails-now-and-then.md)
- [The test with Sequelize failed now and then](test-with-sequelize-failed-now-and-then.md)
- [The tests of the cluster starved each other under the race detector](tests-of-the-cluster-starved-each-other.md)
- [The text of a very long decimal literal was wider than its type said](a-long-decimal-was-wider-than-its-type.md)
- [The Unicode collations gave each character exactly one weight](unicode-collations-weighed-one-character-at-a-time.md)
- [Two nodes that forwarded large statements to each other deadlocked for ever](nodes-that-forwarded-large-statements-to-each-other-deadlocked.md)
- [Two releases shared an index on an expression that they compute differently](the-releases-disagreed-on-a-shared-index.md)
- [Two seconds of wrong `Date` headers made later restores lose acknowledged commits](wrong-dates-outvoted-a-right-clock.md)
- [Under autocommit, a procedure could read only four past moments](a-procedure-could-read-only-four-past-moments.md)
- [Unfinished HTTP requests used up a node's memory](unfinished-http-requests-used-up-memory.md)
- [UUID_SHORT() gave the same numbers on different nodes](uuid-short-repeated-across-nodes.md)
- [`varve check` called a sound database of release 0.1.0 damaged](check-calls-an-old-index-damaged.md)
- [Version comments took memory that nothing counted](version-comments-took-uncounted-memory.md)
- [Views, triggers and procedures ran in their caller's `sql_mode` and collations](stored-code-ran-in-its-callers-settings.md)
- [What a transaction read of the catalog before its first rows was not part of it](catalog-reads-were-outside-the-transaction.md)
- [Whether a condition became true or 1 in a document depended on the plan](true-in-json-depended-on-the-plan.md)
- [Widening a column left stale generated values, and an index that disagreed with its table](widening-a-column-left-stale-values.md)
- [WITH ADMIN OPTION was accepted and lost](with-admin-option-was-lost.md)
- [Writing the same large value again counted as a change](the-same-large-value-counted-as-a-change.md)
- [`ZEROFILL` was lost in triggers, in `UPDATE`, in `ALTER TABLE` and in variables](zerofill-was-lost.md)

# Bugs that were fixed

One page for each: how it showed, what caused it, how it was fixed, which test shows it, and what the fix cost.
The bugs that are still open are in [the known issues](../../docs/known-issues.md).


## Suspicions that were ruled out


## Notes on bugs that are still open


## Since release 0.4.0

- [The race detector crashed in virtual time](the-race-detector-crashed-in-virtual-time.md)
- [A new account stopped a busy database](a-new-account-stopped-a-busy-database.md)
- [A starting node gave up each request too soon](a-starting-node-gave-up-each-request-too-soon.md)
- [Adopting a store beside a paused owner lost commits](adoption-beside-a-paused-owner.md)
- [An idle database left a gap in its backup](an-idle-database-left-a-gap-in-its-backup.md)
- [An impostor could ask for a command's password](an-impostor-could-ask-for-the-password.md)
- [An ENUM in a subquery of numbers](enum-in-a-subquery-of-numbers.md)
- [Idle databases took a small node past `--memory`](open-databases-passed-the-memory.md)
- [256 branches took away every restore](branches-took-away-restores.md)
- [A counter showed one number to several open transactions](a-counter-showed-one-number-twice.md)
- [A dropped database stayed in the disk cache](a-dropped-database-stayed-in-the-disk-cache.md)
- [A lone node's open transaction outlasted a freeze](a-lone-nodes-transaction-outlasted-a-freeze.md)
- [A quiet node took its clock's error with it (partly open)](a-quiet-node-took-its-error-with-it.md)
- [A recovery of a cluster to a time left out its idle databases](a-recovery-to-a-time-left-out-idle-databases.md)
- [A slow reference outlasted retention](a-slow-reference-outlasted-retention.md)
- [A store could stop being atomic unnoticed](a-store-stopped-being-atomic.md)
- [A write ran behind a failed function, `CALL` or `SET autocommit`](a-write-ran-behind-a-failed-function-or-call.md)
- [A zone that was cut off attacked healthy nodes when it returned](a-returning-zone-attacked-healthy-nodes.md)
- [Acts that destroy history or grant SUPER were not logged](dangerous-acts-were-not-logged.md)
- [An adopted copy reused the feed's positions](an-adopted-copy-reused-the-feeds-positions.md)
- [An import passed over files of rows](an-import-passed-over-files-of-rows.md)
- [An import stored MySQL's escapes as text](an-import-stored-mysqls-escapes-as-text.md)
- [Certificates went unchecked](certificates-went-unchecked.md)
- [DDL invented values and dropped defaults](ddl-invented-values-and-dropped-defaults.md)
- [Debezium's snapshot could not set its isolation level](debeziums-snapshot-could-not-set-its-isolation-level.md)
- [Machines that booted together lost their witnesses](machines-that-booted-together-lost-their-witnesses.md)
- [Notes outlived their database](notes-outlived-their-database.md)
- [Replies after a pause shifted a corrected clock](replies-after-a-pause-shifted-a-corrected-clock.md)
- [The rare values that differed from MySQL's](rare-values-mended-or-chosen.md)
- [Three statements that applications could not run](three-statements-that-applications-could-not-run.md)

## Since release 0.3.0

- [@@last_insert_id was always 0](last-insert-id-variable-was-always-zero.md)
- [@@timestamp was always 1000](timestamp-variable-was-always-1000.md)
- [@@warning_count and @@error_count were unknown](warning-count-was-unknown.md)
- [`'refunded' IN (state, 'all')` was true of every row](a-constant-was-in-every-list-with-an-enum.md)
- [`ALTER TABLE` waited for an idle transaction with no timeout](alter-waited-with-no-timeout.md)
- [`ANALYZE` was refused for a node that did not own its database](analyze-was-refused-for-a-node-that-did-not-own-its-database.md)
- [`AS OF` read an hour too early in the hour that is repeated when summer time ends](as-of-in-the-repeated-hour.md)
- [`BEGIN` inside a `READ ONLY` transaction allowed writes](begin-inside-read-only-allowed-writes.md)
- [`CREATE USER` was enough to set root's password](create-user-could-set-roots-password.md)
- [`CURRENT_USER()` did not name the definer](current-user-did-not-name-the-definer.md)
- [`DATE_ADD` of a string was described as a `VARCHAR`](a-sum-of-a-string-and-an-interval-was-a-varchar.md)
- [`DROP DEFAULT` left NULL as a default](drop-default-left-null-as-a-default.md)
- [`DROP INDEX` was not logged](drop-index-was-not-logged.md)
- [`EXISTS`, and `IN` or `ANY` with a subquery, were described as `TINYINT(1)`](exists-was-described-as-a-boolean.md)
- [`EXPLAIN` showed a view's definition to any reader](explain-showed-a-views-definition-to-any-reader.md)
- [`FIND_IN_SET` gave another place in a `SET`](find-in-set-gave-another-place-in-a-set.md)
- [`FOR SHARE` in a read-only transaction needed a replay](for-share-in-a-read-only-transaction-needed-a-replay.md)
- [`FOR SHARE` of an unchanged row failed in an old snapshot](for-share-of-an-unchanged-row-failed-in-an-old-snapshot.md)
- [`FOR UPDATE` passed on during an upload](for-update-passed-on-during-an-upload.md)
- [`FORMAT` had other separators than MySQL's](format-had-other-separators.md)
- [`GET DIAGNOSTICS` depends on placement (still open)](get-diagnostics-depends-on-placement.md)
- [`IN` lost matches that a subquery's `DISTINCT` had merged](in-lost-the-duplicates-of-another-collation.md)
- [`information_schema` had two opinions of an accent](information-schema-had-two-opinions-of-an-accent.md)
- [`INTO` before a locking clause was a syntax error](into-before-a-locking-clause-was-a-syntax-error.md)
- [`KILL QUERY` of a waiting move gives a network error](kill-query-of-a-move-gives-a-network-error.md)
- [`LAST_INSERT_ID(NULL)` kept the old value](last-insert-id-of-null-kept-the-old-value.md)
- [`latin1` text met bytes as UTF-8 in three functions](latin1-text-met-bytes-as-utf8.md)
- [`LIKE` took any emoji for another](like-took-any-emoji-for-another.md)
- [`LOCK TABLES` left out the tables that it implies](lock-tables-left-out-tables-that-it-implies.md)
- [`ON UPDATE CURRENT_TIMESTAMP` was applied after the `BEFORE UPDATE` triggers](on-update-overruled-a-trigger.md)
- [`ORD` gave the code of a question mark](ord-gave-a-question-mark.md)
- [`PREPARE` accepted a missing table](prepare-accepted-a-missing-table.md)
- [`PREPARE` ignored the limit on a statement's size](prepare-ignored-the-limit-on-a-statement.md)
- [`rename --replace` could shorten the retention](a-replacement-shortened-the-retention.md)
- [`REPEATABLE-READ` for one transaction was ignored](repeatable-read-for-one-transaction-was-ignored.md)
- [`REPLACE` took the collation of a later argument](replace-took-the-collation-of-a-later-argument.md)
- [`REVOKE ALL ON *.*` left the narrower grants](revoke-all-on-everything-left-narrower-grants.md)
- [`SELECT ... INTO` assigned all its variables at once](select-into-assigned-all-at-once.md)
- [`SHOW DATABASES` and `information_schema` missed a database whose creation had been acknowledged](lists-missed-a-new-database.md)
- [`SKIP LOCKED` allowed write skew though no row was locked](skip-locked-allowed-write-skew.md)
- [`SKIP LOCKED` left out a row that its own transaction had inserted](skip-locked-skipped-an-own-insert.md)
- [`SKIP LOCKED` through an older index on text locked every candidate](skip-locked-took-every-row-of-an-older-index.md)
- [`TEXT(n)` was given too little room](text-n-was-given-too-little-room.md)
- [`TIMEDIFF` of a date and text was NULL](timediff-of-a-date-and-text-was-null.md)
- [`undrop` brought back an earlier tenant's database](undrop-brought-back-an-earlier-tenant.md)
- [`UPPER` and `LOWER` ignored the collation](upper-and-lower-ignored-the-collation.md)
- [`USER()` gave the account's host](user-gave-the-accounts-host.md)
- [`varve check` called a sound database of release 0.1.0 damaged](check-calls-an-old-index-damaged.md)
- [`varve check` computed a column in another `sql_mode`](check-computed-a-column-in-another-sql-mode.md)
- [`varve check` missed a corrupt record of addresses](check-missed-a-corrupt-record-of-addresses.md)
- [`varve check` missed what backups need, and took a name for an ID](check-missed-what-backups-need-and-took-a-name-for-an-id.md)
- [`varve check` passed two kinds of damage](check-passed-two-kinds-of-damage.md)
- [`varve check` took a log that it could not read for an empty one](a-check-took-an-unreadable-log-for-an-empty-one.md)
- [`varve doctor` blamed the store for its own time limit](doctor-blamed-the-store-for-its-own-time-limit.md)
- [`varve doctor` passed a store that spoils large objects](doctor-passed-a-store-that-spoils-large-objects.md)
- [`varve history` hid the past of a recovered database](history-hid-the-past-of-a-recovered-database.md)
- [`varve history` listed a time that had expired](history-listed-a-time-that-had-expired.md)
- [`ZEROFILL` was lost in triggers, in `UPDATE`, in `ALTER TABLE` and in variables](zerofill-was-lost.md)
- [A `#` got a backup past `--backup-stores`](a-hash-got-a-backup-past-backup-stores.md)
- [A `BIT` copied to text was a control character](a-bit-copied-to-text-was-a-control-character.md)
- [A `CALL` sent several result sets to a client that could read only one](a-call-shifted-the-replies-of-a-simple-client.md)
- [A `CALL` that returned rows lacked its closing OK](a-call-lacked-its-closing-ok.md)
- [A `CALL` that returned rows reported none affected](a-call-that-returned-rows-reported-none-affected.md)
- [A `DELETE` of a parent and its child ended a move](a-delete-of-parent-and-child-ended-a-move.md)
- [A `DELETE` with a `LIMIT` sorted a whole table](a-delete-with-a-limit-sorted-a-whole-table.md)
- [A `DOUBLE` with many places showed noise](a-double-with-many-places-showed-noise.md)
- [A `latin1` client's variables were converted between release 0.1.0 and a later build](latin1-variables-were-converted-between-builds.md)
- [A `TEXT` was not given a float as it is shown](a-text-was-not-given-a-float-as-it-is-shown.md)
- [A `VARCHAR` was given the zeros of `ZEROFILL`](a-varchar-was-given-the-zeros-of-zerofill.md)
- [A `VARCHAR` was not given a `FLOAT` as a `DOUBLE`](a-varchar-was-not-given-a-float-as-a-double.md)
- [A `YEAR` was signed in arithmetic](a-year-was-signed-in-arithmetic.md)
- [A backup missed a name that went to another database and came back](a-backup-missed-a-name-that-went-and-came-back.md)
- [A bad value in a routine only warned](a-bad-value-in-a-routine-only-warned.md)
- [A branch that was recovered from a replicated bucket got its source's later commits](a-salvaged-branch-got-its-sources-later-commits.md)
- [A brief 403 or 400 ended statements and jobs](a-brief-rejection-ended-statements-and-jobs.md)
- [A bystander of a shortage was suspended with its cause](a-bystander-of-a-shortage-was-suspended.md)
- [A byte that is no character had text compared by bytes](a-byte-that-is-no-character-had-no-weight.md)
- [A cache miss failed a transaction that could not be replayed](a-cache-miss-failed-a-transaction-that-could-not-be-replayed.md)
- [A CALL that had committed was told that it had changed nothing](evicted-call-was-told-that-it-changed-nothing.md)
- [A CALL that only read discarded a consistent snapshot](call-discarded-a-consistent-snapshot.md)
- [A CALL that was not committed kept its variables](a-call-that-was-not-committed-kept-its-variables.md)
- [A CALL went on in the database that had replaced its own](call-went-on-in-the-database-that-replaced-its-own.md)
- [A CALL whose error was handled lost its earlier writes](a-handled-call-lost-its-writes.md)
- [A CALL's arguments used up SET TRANSACTION](a-calls-arguments-used-up-set-transaction.md)
- [A change of names or accounts could commit after its named lock had passed on](a-change-of-accounts-outlasted-its-named-lock.md)
- [A check did not name the times that an upgrade corrects](a-check-did-not-name-times-that-an-upgrade-corrects.md)
- [A checkpoint or a replay that had once been preempted could wait for ever on a busy node](preempted-work-was-overtaken-for-ever.md)
- [A choice before IN was compared by bytes](a-choice-before-in-was-compared-by-bytes.md)
- [A choice was spelled by its type, and not by its result](a-choice-was-spelled-by-its-type.md)
- [A choice with one result that is no text was compared by bytes](a-choice-with-invalid-bytes-was-compared-by-bytes.md)
- [A client that paused between tries never heard of a missing segment](a-client-that-paused-never-heard-of-a-missing-segment.md)
- [A client that stopped reading its result kept its database's turn](a-slow-reader-kept-its-turn.md)
- [A clock that jumped forgot a shared log](a-jumping-clock-forgot-a-shared-log.md)
- [A clock that was under a second wrong made restores inexact](a-slightly-wrong-clock-shifted-restores.md)
- [A commit has its time before it is durable](a-commit-is-dated-before-it-is-durable.md)
- [A connection with autocommit on acknowledged writes that it never committed](autocommit-on-with-a-transaction-open.md)
- [A consistent snapshot moved once its transaction locked or wrote](a-consistent-snapshot-moved-once-it-locked-or-wrote.md)
- [A consistent snapshot overruled `READ COMMITTED`](a-consistent-snapshot-overruled-read-committed.md)
- [A copied bucket doubts the time since a crash (still open)](a-copied-bucket-doubts-the-time-since-a-crash.md)
- [A copied bucket whose objects had no ETag did not open](a-copied-bucket-with-no-etags-did-not-open.md)
- [A copy deadlocked its source](a-copy-deadlocked-its-source.md)
- [A copy of an unfinished import was taken for a finished one](a-copy-of-an-unfinished-import-was-taken-for-finished.md)
- [A copy of the store at another address was served, and took commits](a-copy-at-another-address-was-served.md)
- [A corrupt last segment of a dead node's shared log shut all its members](a-corrupt-last-segment-shut-every-member.md)
- [A corrupt mark stopped a backup to a directory](a-corrupt-mark-stopped-a-backup.md)
- [A corrupt page made every restore need old log](a-corrupt-page-made-every-restore-need-old-log.md)
- [A corrupt page of another index failed a job that was past its first batch](a-neighbours-corrupt-page-fails-a-resumed-job.md)
- [A counter in a select list numbered the rows before they were sorted](ranks-followed-the-order-of-the-scan.md)
- [A crash counted against its statement only after a restart](a-crash-counted-only-after-a-restart.md)
- [A crash just after a thaw left an acknowledged commit dated early, with no doubt](a-crash-after-a-thaw-lost-the-doubt.md)
- [A crash leaves a past outage in doubt (still open)](a-crash-leaves-a-past-outage-in-doubt.md)
- [A crash that a client could repeat counted against nobody](a-crash-that-a-client-could-repeat-counted-against-nobody.md)
- [A crashed node was never restarted](a-crashed-node-was-never-restarted.md)
- [A crowd of small sessions filled a node, and a neighbour paid](a-crowd-of-small-sessions-made-a-neighbour-pay.md)
- [A CSV file was read by a wrong guess](a-csv-file-was-read-by-a-wrong-guess.md)
- [A CSV import replaced bytes and rounded floats in silence](a-csv-import-replaced-bytes-and-rounded-floats.md)
- [A cutover missed rows that the source had not logged](a-cutover-missed-rows-that-were-not-logged.md)
- [A cutover passed with other expressions, checks and code](a-cutover-passed-with-other-expressions-and-code.md)
- [A cycle of GET_LOCK waits across two nodes was never detected](a-holder-of-a-named-lock-could-wait-on-another-node.md)
- [A damaged read or a slow write let a node with a copy of the store join](a-damaged-read-or-a-slow-write-let-a-copy-join.md)
- [A database that could not be opened blocked the commits of the others on its node](a-database-that-could-not-be-opened-blocked-commits.md)
- [A database that could not upload its large values stopped the uploads of the others](a-database-that-could-not-upload-stopped-the-others.md)
- [A database that was closed soon after each use was never collected](briefly-open-database-was-never-collected.md)
- [A database that was opened or moved while etcd was down stayed with an owner that lost the store](a-database-that-etcd-never-listed-was-not-rescued.md)
- [A database took its neighbour's processors by holding locks or sleeping](holding-a-lock-escaped-the-share-of-processors.md)
- [A database whose name was another's ID was restored in that one's place](a-name-shadowed-an-id.md)
- [A database whose owner had a long lease could never be opened after a crash](a-long-lease-kept-a-database-closed.md)
- [A database whose pace was lowered could keep its savings](a-lowered-pace-could-keep-its-savings.md)
- [A database's cached descriptions had no limit](cached-descriptions-had-no-limit.md)
- [A database's triggers could outgrow the node's memory](a-databases-triggers-could-outgrow-the-node.md)
- [A deadlock through LOCK TABLES was never found](a-deadlock-through-a-table-lock-was-never-found.md)
- [A DECIMAL in a variable was rounded between nodes](a-decimal-variable-was-rounded-between-nodes.md)
- [A DECIMAL parameter with an exponent became a double](a-decimal-parameter-became-a-double.md)
- [A DECIMAL was rounded in silence](a-decimal-was-rounded-in-silence.md)
- [A deep check that the collector had overtaken took many minutes to say so](overtaken-deep-check-took-minutes-to-say-so.md)
- [A disk cache of 1 MiB or less rewrote its files for ever](a-small-disk-cache-rewrote-its-files-for-ever.md)
- [A division by zero failed a write in a mode that allows it](a-chosen-mode-refused-a-division-by-zero.md)
- [A double or a time was rounded wrongly for its column](a-double-or-a-time-was-rounded-wrongly-for-its-column.md)
- [A doubt was nearly twice as wide as its evidence](a-doubt-was-nearly-twice-as-wide-as-its-evidence.md)
- [A drain while etcd was down left databases that no node would open](a-drain-without-etcd-left-databases-that-no-node-opened.md)
- [A drained node did not replace an owner that had lost the store](a-drained-node-did-not-replace-an-owner-without-the-store.md)
- [A dropped database's damage stopped an import](a-dropped-databases-damage-stopped-an-import.md)
- [A dropped database's last commits reached no backup](a-dropped-databases-last-commits-reached-no-backup.md)
- [A dump changed the collation of a routine's variables](a-dump-changed-a-routines-collation.md)
- [A dump garbled an expression's strings in MariaDB](a-dump-garbled-strings-in-mariadb.md)
- [A dump gave MySQL other generated values](a-dump-gave-mysql-other-generated-values.md)
- [A dump lost an `ENUM`'s `CHARACTER SET binary`](a-dump-lost-the-binary-set-of-an-enum.md)
- [A dump of several databases lacked an acknowledged commit](a-dump-of-several-databases-lacked-a-commit.md)
- [A dump of two databases lacked commits after the clock was set back](a-dump-lacked-commits-after-the-clock-was-set-back.md)
- [A dump that was cut short was imported if a complete one followed it](a-whole-dump-vouched-for-a-cut-one.md)
- [A dump was empty, and reported success](a-dump-was-empty-and-reported-success.md)
- [A dump with a hole was imported without its rows](a-dump-with-a-hole-was-imported.md)
- [A dump's listing could still fail unnoticed](a-dumps-listing-failed-unnoticed.md)
- [A duplicate key came from a commit that was then lost](a-duplicate-key-came-from-a-commit-that-was-lost.md)
- [A failed assignment kept the variable's old value](a-failed-assignment-kept-the-old-value.md)
- [A failed dump without comments was imported](a-failed-dump-without-comments-was-imported.md)
- [A failed wait hid a lock's other tables](a-failed-wait-hid-a-locks-other-tables.md)
- [A few bytes of geometry ended the node](a-geometry-ended-the-node.md)
- [A FLOAT ZEROFILL with no width lost its zeros](a-float-with-no-width-lost-its-zeros.md)
- [A FLOAT(7,2) equals 1.1, but is not IN (1.1, 1.1)](not-a-bug-a-float-is-not-in-a-list-that-it-equals.md)
- [A flooded database was slow to move](a-flooded-database-was-slow-to-move.md)
- [A followed `ALTER TABLE` ignored summer time](a-followed-alter-ignored-summer-time.md)
- [A followed `REFERENCES` made a foreign key that MySQL ignores](a-followed-reference-made-a-foreign-key.md)
- [A followed view read the wrong database](a-followed-view-read-the-wrong-database.md)
- [A follower waited again for an idle leader, and a failed `SET` took effect](a-follower-waited-again-for-an-idle-leader.md)
- [A following backup hung on a paused node](a-following-backup-hung-on-a-paused-node.md)
- [A former replica's reader is not held](a-former-replicas-reader-is-not-held.md)
- [A forwarded cursor that could not spill lost its transaction](a-forwarded-cursor-that-could-not-spill-lost-its-transaction.md)
- [A forwarded snapshot forgot `READ ONLY`](a-forwarded-snapshot-forgot-read-only.md)
- [A forwarded statement could commit after KILL had returned](a-killed-statement-committed-on-another-node.md)
- [A forwarding connection that alone fell silent left statements unanswered](a-silent-forwarding-connection-left-statements-unanswered.md)
- [A fraction was rounded in an ENUM](a-fraction-was-rounded-in-an-enum.md)
- [A frozen machine answered stale reads](a-frozen-machine-answered-stale-reads.md)
- [A frozen machine dated a second or two of commits early](a-frozen-machine-dated-commits-early.md)
- [A full link between nodes spoils a stop and a KILL](a-full-link-between-nodes-spoils-a-stop-and-a-kill.md)
- [A function on a replica handled the loss of its database](a-function-on-a-replica-handled-the-loss-of-its-database.md)
- [A generated or altered `DECIMAL` gave no note](a-generated-or-altered-decimal-gave-no-note.md)
- [A global lock with a capital letter could not be released during a roll](a-global-lock-with-a-capital-could-not-be-released-in-a-roll.md)
- [A grant on a database called `*` was a grant on everything](a-grant-on-a-quoted-star-covered-everything.md)
- [A grouped `FLOAT` gave a `TEXT` all its digits](a-grouped-float-gave-a-text-all-its-digits.md)
- [A handler could not note that memory had run out](a-handler-could-not-note-that-memory-had-run-out.md)
- [A handler for a SQLSTATE went before one for the error's number](a-handler-for-a-state-went-before-one-for-a-number.md)
- [A hint outlasted its statement, and left foreign keys unchecked](a-hint-outlasted-its-statement.md)
- [A huge packet took two nodes past their memory](a-huge-packet-took-two-nodes-past-their-memory.md)
- [A job failed for a rule that had been dropped](a-job-failed-for-a-rule-that-had-been-dropped.md)
- [A job that was stopped for memory lost its work](a-job-that-was-stopped-for-memory-lost-its-work.md)
- [A job that widened rows outgrew the node](a-job-that-widened-rows-outgrew-the-node.md)
- [A job timed out on a sound store](a-job-timed-out-on-a-sound-store.md)
- [A joining node made idle members seem cut off from a slow store](a-joining-node-made-idle-members-seem-cut-off.md)
- [A JSON column took numbers and times](a-json-column-took-numbers-and-times.md)
- [A JSON document lost the sign of -0.0](a-document-lost-the-sign-of-zero.md)
- [A JSON null passed a `CHECK` that compared it with numbers](a-json-null-passed-a-check.md)
- [A killed cutover left the import waiting](a-killed-cutover-left-the-import-waiting.md)
- [A killed owner that nobody was watching is never replaced while etcd is down](not-a-bug-a-killed-owner-that-nobody-watched.md)
- [A killed session still offered its named locks for a change of accounts](a-killed-session-still-offered-its-named-locks.md)
- [A lagging `Date` leaves a right clock in doubt (still open)](a-lagging-date-leaves-a-right-clock-in-doubt.md)
- [A large cascade at the source ended a move](a-large-cascade-ended-a-move.md)
- [A large double in a JSON document was stored as an integer](a-large-double-in-a-document-became-an-integer.md)
- [A large value recovered from a dropped column was lost](a-value-recovered-from-a-dropped-column-was-lost.md)
- [A late drop cut the retention short](a-late-drop-cut-the-retention-short.md)
- [A late rename put half an import in place](a-late-rename-put-half-an-import-in-place.md)
- [A late rename replaced an imported database with an empty one](a-late-rename-replaced-an-import-with-nothing.md)
- [A latin1 client's bytes were stored as UTF-8, in a default or through PREPARE](a-latin1-clients-bytes-were-stored-as-utf8.md)
- [A latin1 TEXT was measured in UTF-8, so loading a dump cut values short](a-latin1-text-was-cut-short.md)
- [A leap of the store's dates stopped commits, and left seconds unrestorable for good](a-leap-of-the-dates-stopped-commits.md)
- [A lenient write kept a table from being rewritten](a-lenient-write-kept-a-table-from-being-rewritten.md)
- [A list of rows compared text as numbers](a-list-of-rows-compared-text-as-numbers.md)
- [A listing did not keep to what it had read](a-listing-did-not-keep-to-what-it-had-read.md)
- [A listing failed when another database was dropped](a-listing-failed-when-another-database-was-dropped.md)
- [A listing held memory for every large view and procedure that it had read](a-listing-held-every-definition-that-it-had-read.md)
- [A literal of invalid bytes had text compared by bytes](invalid-bytes-had-text-compared-by-bytes.md)
- [A literal overruled a column's collation through a `UNION` or a CTE](a-literal-overruled-a-column-through-a-union.md)
- [A literal that did not fit a column's character set was accepted](a-literal-that-did-not-fit-a-column-was-accepted.md)
- [A literal that the connection's character set lacked had no bytes](a-literal-that-the-connection-lacked-had-no-bytes.md)
- [A load with a savepoint for each batch got 3170](savepoints-of-a-load-were-overcharged.md)
- [A lock passed on before its holder heard, over a full link](a-lock-passed-on-before-its-holder-heard-over-a-full-link.md)
- [A locking clause after parentheses was ignored](locking-clause-after-parentheses-was-ignored.md)
- [A login as `binary` was ignored](a-login-as-binary-was-ignored.md)
- [A login in another character set was taken for UTF-8](a-login-in-another-character-set-is-taken-for-utf8.md)
- [A login took the widest account that matched, and not the most specific](a-login-took-the-widest-account.md)
- [A lone node went on accepting statements after SIGTERM](a-lone-node-accepted-statements-after-sigterm.md)
- [A long job ignored the store timeout](a-long-job-ignored-the-store-timeout.md)
- [A long lease was cut to a minute](a-long-lease-was-cut-to-a-minute.md)
- [A long reader that began with a plain BEGIN lost its snapshot](a-long-reader-lost-its-snapshot.md)
- [A long UNION in an INSERT took quadratic time to parse](a-long-union-in-an-insert-took-quadratic-time-to-parse.md)
- [A lookup by a unique prefix locked other rows](a-lookup-by-a-unique-prefix-locked-other-rows.md)
- [A loop that commits every few rows got 50002 on a mere conflict](a-loop-that-commits-every-few-rows-was-not-retried.md)
- [A lost transaction was reported only to `RELEASE SAVEPOINT`](a-lost-transaction-was-reported-only-to-a-savepoint.md)
- [A lost transaction was reported only to a prepare, so its second half committed alone](a-lost-transaction-was-reported-only-to-a-prepare.md)
- [A more patient node was taken for dead](a-more-patient-node-was-taken-for-dead.md)
- [A move ended an import with "Query execution was interrupted"](a-move-ended-an-import.md)
- [A move failed at once if its target was briefly silent](a-move-failed-at-once-if-its-target-was-briefly-silent.md)
- [A move waited out any outage](a-move-waited-out-any-outage.md)
- [A moved tenant was recovered from its old cluster](a-moved-tenant-was-recovered-from-its-old-cluster.md)
- [A named lock passed on before its holder's commit was durable](a-named-lock-passed-on-before-its-holders-commit.md)
- [A named lock with no current database had a holder on each node, and one in a second database was lost in silence](a-named-lock-with-no-database-had-a-holder-on-each-node.md)
- [A narrow link cut off every read-back](a-narrow-link-cut-off-every-read-back.md)
- [A national variable ignored its collation](a-national-variable-ignored-its-collation.md)
- [A new CHECK on a TIMESTAMP was tested on old rows in UTC](a-new-check-was-tested-in-utc.md)
- [A new column captured a view's alias](a-new-column-captured-a-views-alias.md)
- [A new column changed a view's meaning](a-new-column-changed-a-views-meaning.md)
- [A new foreign key passed its parent's `READ` lock](a-foreign-key-passed-its-parents-read-lock.md)
- [A new node does not start while every member is cut off from the store](a-new-node-does-not-rescue-a-cut-off-cluster.md)
- [A new password changed the account's plugin](a-new-password-changed-the-plugin.md)
- [A node held the results of forwarded statements outside any budget](a-forwarding-node-held-unread-results-uncounted.md)
- [A node hung in its crash while its reporter was paused](a-paused-reporter-held-up-a-crash.md)
- [A node that could not call the others kept databases that it could not serve](a-node-that-could-not-dial-kept-its-databases.md)
- [A node that could not tell the time tried only once to give its databases up](a-node-with-a-disputed-clock-kept-its-databases.md)
- [A node that had lost the store or its peers passed `/readyz`](a-node-that-could-not-work-was-ready.md)
- [A node that lost etcd as it joined did not notice](a-node-that-lost-etcd-as-it-joined-did-not-notice.md)
- [A node that started during a brief 403 exited](a-node-that-started-in-a-brief-rejection-exited.md)
- [A node that took no new connections stopped every database of the cluster](a-node-that-took-no-new-connections-stopped-the-cluster.md)
- [A node that was drained while its clock was disputed took databases again once the clock was mended](the-end-of-a-clock-dispute-undid-a-drain.md)
- [A node went on without a segment that had been put back](a-node-went-on-without-a-segment-that-was-put-back.md)
- [A node whose log was not being read served no database that it was given](an-unread-log-stopped-the-node.md)
- [A node with a copy of the store joined the cluster](a-node-with-a-copy-of-the-store-joined.md)
- [A node with two entries in etcd vanished from its peers' view](a-node-with-two-entries-vanished.md)
- [A note about rounding failed replays at a crowded row](a-rounding-note-failed-replays.md)
- [A note, or another statement's warning, set off a `SQLWARNING` handler](a-note-set-off-a-warning-handler.md)
- [A number was rounded into its column's range](a-number-was-rounded-into-range.md)
- [A panic in background work counted against a statement that had succeeded](a-background-panic-counted-against-a-statement.md)
- [A panic in one of a statement's goroutines ended the node](a-panic-in-a-statements-helper-ended-the-node.md)
- [A panic on behalf of another node's client ended the node](a-panic-in-a-peers-handler-ended-the-node.md)
- [A parameter of '00' meant the year 0000](a-parameter-of-00-meant-the-year-0000.md)
- [A parameter that was sent as a date or a time became a string, and one sent as JSON became bytes](a-date-parameter-became-a-string.md)
- [A parent lost its children between two rebuilds](a-parent-lost-its-children-between-two-rebuilds.md)
- [A pattern's empty round was left out](a-patterns-empty-round-was-left-out.md)
- [A paused collector expired a dropped database early](a-paused-collector-expired-a-dropped-database-early.md)
- [A paused collector ignored a longer retention period](a-paused-collector-ignored-a-longer-retention.md)
- [A paused job kept an idle database's deleted data for ever](paused-job-kept-an-idle-databases-deleted-data.md)
- [A paused node with a named lock held up every change of names](a-paused-lock-holder-held-up-every-change-of-names.md)
- [A placeholder had the type that it was sent in](a-placeholder-had-the-type-that-it-was-sent-in.md)
- [A placeholder that was no date matched NULL](a-placeholder-that-was-no-date-matched-null.md)
- [A plan was keyed by a mode that had not parsed it](a-plan-was-keyed-by-a-mode-that-had-not-parsed-it.md)
- [A planned move failed statements that needed over 10 s more](a-planned-move-failed-very-long-statements.md)
- [A planned move left a CALL in doubt, and failed long reads and loads](a-planned-move-left-a-call-in-doubt.md)
- [A planned move left DDL in doubt after its implicit commit](a-planned-move-left-an-implicit-commit-in-doubt.md)
- [A planned move made an INSERT store the wrong LAST_INSERT_ID()](statement-started-over-in-a-changed-session.md)
- [A planned stop ended a MySQL replica that was connecting](planned-stop-ended-a-connecting-replica.md)
- [A planted bug in resumed jobs was caught only by chance](a-planted-bug-was-caught-only-by-chance.md)
- [A prepared statement ran in whichever database was current when it was executed](a-prepared-statement-followed-use.md)
- [A prepared statement that asked for a cursor got no rows, and left its connection out of step](a-cursor-left-its-connection-out-of-step.md)
- [A prepared statement's strings followed a later SET NAMES](a-prepared-statement-followed-a-later-set-names.md)
- [A procedure ignored READ ONLY and AND CHAIN](procedure-lost-transaction-options.md)
- [A procedure of no table outlived its definer](a-procedure-of-no-table-outlived-its-definer.md)
- [A procedure that had waited for a named lock failed with 1213, and kept the lock](a-procedure-read-from-before-its-named-lock.md)
- [A procedure that polled a queue through an older index ran out of memory](polls-of-an-older-index-added-up-in-memory.md)
- [A procedure that restored provisional reads lost its durable ones](a-procedure-that-restored-provisional-reads-lost-its-durable-ones.md)
- [A procedure went on without some of its variables](a-procedure-went-on-without-its-variables.md)
- [A procedure's parameter could have no character set](a-parameter-could-have-no-character-set.md)
- [A procedure's ROLLBACK undid statements that autocommit should have committed](procedure-statements-were-not-autocommitted.md)
- [A procedure's transaction that had set sql_mode, or asked about a named lock, was not run again](a-procedures-transaction-that-set-sql-mode-was-not-retried.md)
- [A procedure's transaction that used PREPARE got 50002 on a mere conflict](a-procedures-transaction-that-prepared-was-not-retried.md)
- [A procedure's transaction was not retried after an earlier commit](a-procedures-later-transaction-was-not-retried.md)
- [A procedure's variable lost its large value](a-procedures-variable-lost-its-large-value.md)
- [A procedure's variables were outside the budget of memory](a-procedures-variables-were-outside-the-budget.md)
- [A promoted replica's reader lost its snapshot](a-promoted-replicas-reader-lost-its-snapshot.md)
- [A proxy's empty 404 was believed](a-proxys-empty-404-was-believed.md)
- [A proxy's error pages passed for progress](a-proxys-error-pages-passed-for-progress.md)
- [A proxy's own page counted as the store's answer](a-proxys-page-counted-as-the-stores-answer.md)
- [A query in a dump did not see the rows that came before it](an-imports-query-missed-earlier-rows.md)
- [A query stopped counting its warnings](a-query-stopped-counting-its-warnings.md)
- [A query under `sql_select_limit` ran one row too far](sql-select-limit-ran-a-row-too-far.md)
- [A question mark swallowed the last character of a result](a-question-mark-swallowed-the-last-character.md)
- [A queue of two equal names was out of order](a-queue-of-two-equal-names-was-out-of-order.md)
- [A quick restore of etcd from an older copy froze every node's view](a-quick-restore-of-etcd-froze-every-view.md)
- [A quiet spell ended a thawed machine's hold on commits](a-quiet-spell-ended-the-hold-on-commits.md)
- [A RANGE frame over a DOUBLE(M,D) failed with an internal error](a-range-frame-over-fixed-places-panicked.md)
- [A read after a timeout saw half of a lock holder's work](a-read-after-a-timeout-saw-half-a-lock-holders-work.md)
- [A reader with an old manifest called a segment that had been given up corrupt](a-follower-called-a-given-up-segment-corrupt.md)
- [A rebuild broke constraints](a-rebuild-broke-constraints.md)
- [A rebuild refused the right values of a time zone that it did not try](a-rebuild-refused-values-of-an-unlisted-time-zone.md)
- [A rebuilt child was judged by its parent's old values](a-rebuilt-child-was-judged-by-its-parents-old-values.md)
- [A recent renewal vouched for a segment that had been given up](a-recent-renewal-vouched-for-a-segment-that-was-given-up.md)
- [A recovered unique key took duplicates](a-recovered-unique-key-took-duplicates.md)
- [A recovery had the names and accounts of another time](a-recovery-had-the-names-and-accounts-of-another-time.md)
- [A recovery left out an account, and succeeded](a-recovery-left-out-an-account-and-succeeded.md)
- [A recovery missed the last round, since it believed a cached 404](a-recovery-believed-a-cached-404.md)
- [A recovery of everything trusted names that its rounds lacked](a-recovery-of-everything-trusted-names-that-its-rounds-lacked.md)
- [A recovery under another name opened the masked past](a-recovery-opened-the-masked-past.md)
- [A recovery waited for ever on a corrupt object](a-recovery-waited-for-ever-on-a-corrupt-object.md)
- [A recursion from a placeholder had no room to grow](a-recursion-from-a-placeholder-had-no-room.md)
- [A recursive query lost every value of a column that began as a bare NULL](a-recursion-swallowed-values-under-a-null.md)
- [A refusal named the client in place of the definer](a-refusal-named-the-client-for-its-definer.md)
- [A refused implicit commit dropped the transaction, with an error that said it was open](refused-implicit-commit-dropped-the-transaction.md)
- [A refused pattern shut an old table](a-refused-pattern-shut-an-old-table.md)
- [A relayed feed outlasted a `REVOKE` after a freeze](a-relayed-feed-outlasted-a-revoke-after-a-freeze.md)
- [A release had a flag that makes the clock wrong](a-release-had-a-flag-for-a-wrong-clock.md)
- [A rename ended `varve upgrade` with error 1049](a-rename-ended-an-upgrade.md)
- [A rename under a doubt led to another database](a-rename-under-a-doubt-led-to-another-database.md)
- [A repair hid a new key behind an old value](a-repair-hid-a-new-key-behind-an-old-value.md)
- [A repeated `DROP USER` did not wait](a-repeated-drop-user-did-not-wait.md)
- [A repeated cutover hid later writes at the source](a-repeated-cutover-hid-later-writes.md)
- [A replaced database was taken for two](a-replaced-database-was-taken-for-two.md)
- [A replaced database's last round passed for the name's last holder](a-last-round-passed-for-the-names-last-holder.md)
- [A replaced writer acknowledged a segment that had been given up](a-replaced-writer-acknowledged-a-segment-that-was-given-up.md)
- [A replaced writer acknowledged a segment that had been put back too late](a-replaced-writer-acknowledged-a-segment-that-was-put-back.md)
- [A replaced writer called a collected blob corrupt](a-replaced-writer-called-a-collected-blob-corrupt.md)
- [A replaced writer called collected history corrupt](a-replaced-writer-called-collected-history-corrupt.md)
- [A replaced writer reported its successor's collection as corruption](a-replaced-writer-reported-corruption.md)
- [A replay committed a transaction without a CALL that had succeeded](replay-used-an-earlier-savepoint.md)
- [A replay executed another prepared statement than the one that had run](replay-executed-a-later-prepared-statement.md)
- [A replay finds a row that was skipped (still open)](a-replay-finds-a-row-that-was-skipped.md)
- [A replay gave a temporary table another's number](a-replay-gave-a-temporary-table-anothers-number.md)
- [A replay hid the loss of a FOR UPDATE lock](replay-hid-the-loss-of-a-lock.md)
- [A replay left out statements that mattered](replay-left-statements-out.md)
- [A replay or a checkpoint that is preempted at any moment loses nothing](not-a-bug-replays-and-checkpoints-that-are-preempted.md)
- [A replay ran statements under another `sql_mode` than they were parsed by](a-replay-ran-statements-under-another-sql-mode.md)
- [A replica could not pass on a query that had sent rows](a-replica-could-not-pass-on-a-query-that-had-sent-rows.md)
- [A replica of the feed computed values in another time zone](a-replica-computed-values-in-another-time-zone.md)
- [A replica of the feed converted a column otherwise](a-replica-converted-a-column-otherwise.md)
- [A reply from before a freeze withdrew the doubt](a-late-reply-withdrew-a-doubt.md)
- [A reply rested on a commit that it did not wait for](a-reply-rested-on-a-commit-that-it-did-not-wait-for.md)
- [A reset of the connection forgot SET ROLE](a-reset-forgot-set-role.md)
- [A reset through another node returned before its locks were released](a-reset-returned-before-its-locks-were-released.md)
- [A restarted node could repeat its connection IDs](a-restarted-node-could-repeat-its-connection-ids.md)
- [A restarted node waited up to a minute to avoid a duel with its own dead run](a-restarted-node-backed-off-from-its-own-claims.md)
- [A restore got 50002, though its copy was made](a-restore-was-in-doubt-though-its-copy-was-made.md)
- [A restore of an expiring database was empty](a-restore-of-an-expiring-database-was-empty.md)
- [A restore or `AS OF` into a bulk load failed for lack of memory](a-restore-into-a-bulk-load-lacked-memory.md)
- [A restore to a moment in a machine's freeze held commits that were made after it](a-restore-into-a-freeze-held-later-commits.md)
- [A restore to T held a commit that readers after T had not seen](a-reader-contradicted-a-restore.md)
- [A restore traded one corrupt page for another](a-restore-inherited-an-older-corrupt-page.md)
- [A restore was advised for a page that it could not rebuild](a-restore-was-advised-for-a-page-that-it-could-not-rebuild.md)
- [A restore was wrong in silence, though a node had seen its clock contradicted](a-restore-was-wrong-though-the-clocks-had-differed.md)
- [A resumed `ALTER TABLE` failed on a row that had been deleted](a-resumed-alter-failed-on-a-deleted-row.md)
- [A resumed ADD COLUMN mixed two builds' defaults](a-resumed-add-column-mixed-two-builds-defaults.md)
- [A resumed ALTER TABLE mixed two builds' conversions](a-resumed-alter-mixed-two-builds-conversions.md)
- [A resumed import mixed two dumps](a-resumed-import-mixed-two-dumps.md)
- [A resumed import ran ALTER, DELETE and RENAME a second time](a-resumed-import-ran-statements-twice.md)
- [A retried rejection gives no false answer](not-a-bug-a-retried-rejection-gives-no-false-answer.md)
- [A REVOKE on an escaped name revoked nothing](a-revoke-on-an-escaped-name-revoked-nothing.md)
- [A REVOKE under a wider grant could succeed and leave the privilege](revoke-under-a-wider-grant-said-ok.md)
- [A rewrite behind an idle transaction stalled the table](a-rewrite-behind-an-idle-transaction-stalled-the-table.md)
- [A rewrite gave up at the timeout for row locks](a-rewrite-gave-up-at-the-timeout-for-row-locks.md)
- [A rewrite of a table dropped its FOR UPDATE locks](a-rewrite-dropped-row-locks.md)
- [A rewrite was slow among overlapping locks](a-rewrite-was-slow-among-overlapping-locks.md)
- [A role that was granted to a role gave nothing](a-role-granted-to-a-role-gave-nothing.md)
- [A routine that was moved in took another collation](a-moved-routine-took-another-collation.md)
- [A routine was made with equal members](a-routine-was-made-with-equal-members.md)
- [A routine's variable lost its collation](a-routines-variable-lost-its-collation.md)
- [A row beyond a table's partitions stopped a replica](a-row-beyond-the-partitions-stopped-a-replica.md)
- [A row might enter the range of a `SKIP LOCKED` scan unnoticed](a-row-cannot-enter-a-skip-locked-range-unnoticed.md)
- [A row that a join does not select can fail a strict write](an-unselected-row-fails-a-strict-write.md)
- [A row that failed a table's rebuild left the table unwritable after an upgrade](a-row-that-fails-the-rebuild-cannot-be-put-right.md)
- [A running procedure went on after its grant was revoked](running-procedure-missed-a-revoke.md)
- [A search's relevance counted rows that never committed](relevance-counted-rows-that-never-committed.md)
- [A second character set overrode CONVERT TO](a-second-character-set-overrode-convert-to.md)
- [A second freeze ended the hold on commits](a-second-freeze-ended-the-hold-on-commits.md)
- [A segment that was given up during a check was called corrupt](a-segment-given-up-during-a-check-was-called-corrupt.md)
- [A segment that was put back after it had been given up displaced later commits](a-segment-that-was-put-back-displaced-later-commits.md)
- [A session kept warnings of any size and number](warnings-were-kept-without-limit.md)
- [A session that waited for LOCK TABLES WRITE saw the holder's work half done](a-session-that-waited-for-a-table-lock-saw-half-done-work.md)
- [A session that waited for memory was disconnected instead of getting 3170](a-waiter-for-memory-was-disconnected.md)
- [A session turned into another account of the same name](a-session-became-another-account-of-its-name.md)
- [A session was taken for its own cut connection](a-session-was-taken-for-its-cut-connection.md)
- [A session's variable had a global value](a-sessions-variable-had-a-global-value.md)
- [A SET that failed kept the assignments before the bad one](failed-set-kept-some-assignments.md)
- [A set within a set in a regular expression silently meant something else](sets-within-sets-matched-something-else.md)
- [A short statement kept a core busy after KILL](short-statements-ignored-kill.md)
- [A short statement kept the whole packet that it came in](a-short-statement-kept-its-whole-packet.md)
- [A shortened `DOUBLE` had other digits](a-shortened-double-had-other-digits.md)
- [A silence of the store wore out the doubt about a freeze](a-silent-store-wore-out-a-doubt.md)
- [A sleep of zero crashed the race detector](a-sleep-of-zero-crashed-the-race-detector.md)
- [A slow or an overtaken request counted as an outage](a-slow-or-overtaken-request-counted-as-an-outage.md)
- [A slow read-back stopped commits](a-slow-read-back-stopped-commits.md)
- [A slow replay made the writers of what it had only read time out](a-slow-replay-made-writers-time-out.md)
- [A slow reply hid a freeze from a restore](a-slow-reply-hid-a-freeze.md)
- [A slow upload interrupted an import](a-slow-upload-interrupted-an-import.md)
- [A slow witness slowed a sound owner](a-slow-witness-slowed-a-sound-owner.md)
- [A small step puts all earlier history in doubt (still open)](a-small-step-puts-all-earlier-history-in-doubt.md)
- [A sorted `DELETE` took more rows than in MySQL](a-sorted-delete-took-more-rows-than-mysql.md)
- [A spare keeps an idle node writing (still open)](a-spare-keeps-an-idle-node-writing.md)
- [A spare kept clients waiting](a-spare-kept-clients-waiting.md)
- [A spare on a copy of the store took over, without acknowledged commits](a-spare-on-a-copy-took-over.md)
- [A stale node denied a new password](a-stale-node-denied-a-new-password.md)
- [A standby believes its owner's word that it has won a slot](a-false-win-loses-nothing.md)
- [A standby kept a segment that had been given up](a-standby-kept-a-segment-that-was-given-up.md)
- [A standby kept commits that had been given up, and lost their successors](a-standby-kept-commits-that-had-been-given-up.md)
- [A standby took all of its node's memory for commits](a-standby-took-its-nodes-memory-for-commits.md)
- [A starting node swamped a starved store](a-starting-node-swamped-a-starved-store.md)
- [A statement behind a commit said "not committed"](statement-behind-a-commit-said-not-committed.md)
- [A statement read from before its own named lock](a-statement-read-from-before-its-own-named-lock.md)
- [A statement that crashed a node was let crash the next, and all at once for ever](a-retried-crash-ended-several-nodes.md)
- [A statement that ran through a freeze committed as a dropped account](a-statement-that-ran-through-a-freeze-committed-as-a-dropped-account.md)
- [A step that ran again added to a variable twice](a-step-that-ran-again-added-to-a-variable-twice.md)
- [A stop idled for 30 s, and held up other nodes' changes](a-stop-idled-for-thirty-seconds.md)
- [A stop left writes in doubt that it had never run](a-stop-left-writes-in-doubt-that-it-had-never-run.md)
- [A stopping node gave some forwarded statements only 3 s](a-stopping-node-gave-forwarded-statements-three-seconds.md)
- [A stopping node left its databases unserved for over a minute](a-stopping-node-left-its-databases-unserved-for-over-a-minute.md)
- [A stopping relay gave statements only 5 s](a-stopping-relay-cut-off-long-statements.md)
- [A stranger could have a password of 60,000 bytes hashed, which took gigabytes](a-one-byte-scramble-got-a-long-password-hashed.md)
- [A stranger's idle connections kept real clients from logging in](idle-strangers-used-up-the-nodes-files.md)
- [A stray tombstone could purge a database that was being moved](a-stray-tombstone-could-purge-a-moving-database.md)
- [A strict error was listed twice](a-strict-error-was-listed-twice.md)
- [A strict write of a logarithm that does not exist stores NULL](a-strict-write-of-a-bad-logarithm-stored-null.md)
- [A successor's archive was not used in a recovery](a-successors-archive-was-not-used-in-a-recovery.md)
- [A suspension ended before the crashed node was back](a-suspension-ended-before-its-node-was-back.md)
- [A swapped database was taken for two](a-swapped-database-was-taken-for-two.md)
- [A table compared JSON in another collation than a query did](a-table-compared-json-in-another-collation-than-a-query.md)
- [A table that could not be rebuilt refused the `UPDATE` that would mend it](a-stale-table-refused-its-repair.md)
- [A table's literal forgets its character set](a-tables-literal-forgot-its-character-set.md)
- [A temporary table could not return to the previous release](a-temporary-table-could-not-return-to-the-previous-release.md)
- [A temporary table discarded a consistent snapshot](a-temporary-table-discarded-a-consistent-snapshot.md)
- [A tenant can get root suspended through root's listings](not-a-bug-roots-listings-get-root-suspended.md)
- [A tenant could leave tombstones without limit](a-tenant-could-leave-tombstones-without-limit.md)
- [A tenant's procedure could read files from the machine of whoever called it](a-procedure-reads-its-callers-files.md)
- [A tenant's procedure made root's dump run the tenant's SQL as root](a-dump-runs-a-tenants-sql-as-root.md)
- [A test crashed a commit that had not been sent](a-test-crashed-a-commit-that-had-not-been-sent.md)
- [A test lost its connection before it had it](a-test-lost-its-connection-before-it-had-it.md)
- [A test of the heap counted the compressors' buffers](a-heap-test-counted-the-compressors-buffers.md)
- [A thawed machine dated commits early although its clock had been set right](a-thawed-machine-ignored-its-corrected-clock.md)
- [A thawed node trusted its cached accounts after it had seen signs of the freeze](a-thawed-node-trusted-its-cached-accounts.md)
- [A thawed owner trusted its lease after it had seen signs of the freeze](a-thawed-owner-trusted-its-lease.md)
- [A time that was rounded to an integer had a second 60](a-time-as-an-integer-had-a-second-60.md)
- [A tiny number was stored in a narrow string as zero](a-tiny-number-was-stored-in-a-narrow-string-as-zero.md)
- [A transaction kept the old values of variables uncounted](old-values-of-variables-were-not-counted.md)
- [A transaction read writes that never committed](a-transaction-read-writes-that-never-committed.md)
- [A transaction that a procedure left open was not replayed](a-transaction-that-a-procedure-left-open-was-not-replayed.md)
- [A transaction that could not be replayed lost a crowded row](a-transaction-that-could-not-be-replayed-lost-a-crowded-row.md)
- [A transaction that had filled memory could not be rolled back](a-full-transaction-could-not-be-rolled-back.md)
- [A transaction's level was lost, and some settings did nothing](levels-and-settings-were-not-obeyed.md)
- [A trickle of small releases protected those who kept the working memory](a-trickle-of-releases-protected-a-hoarder.md)
- [A trigger could commit its client's transaction, and use its savepoints](trigger-reached-the-outer-transaction.md)
- [A trigger may change a table that its statement reads](not-a-bug-a-trigger-changes-a-table-that-is-read.md)
- [A trigger that wrote through a view worked in neither a dump nor a copy](a-trigger-that-wrote-through-a-view-could-not-be-copied.md)
- [A trigger's foreign_key_checks = 0 outlasted it](triggers-switches-outlasted-it.md)
- [A trimmed slot of a shared log was called lost](a-trimmed-slot-of-a-shared-log-was-called-lost.md)
- [A unique index on a prefix did not count combining accents](a-unique-prefix-did-not-count-accents.md)
- [A unique index on a prefix was trusted to find one row](a-unique-prefix-was-trusted-to-find-one-row.md)
- [A unique multi-valued index took a number and its text](a-unique-multi-valued-index-took-a-number-and-its-text.md)
- [A variable could not be declared BINARY](a-variable-could-not-be-declared-binary.md)
- [A variable that a derived table set to 0 was rounded whenever it was read](a-variable-that-began-as-0-lost-its-cents.md)
- [A variable's name kept its whole statement in memory](a-variables-name-kept-its-whole-statement.md)
- [A very slow prefix counted as down](a-very-slow-prefix-counted-as-down.md)
- [A very slow store counted as down](a-very-slow-store-counted-as-down.md)
- [A very slow store spoiled a planned stop](a-very-slow-store-spoiled-a-planned-stop.md)
- [A view acted with its reader's session, and listing its columns ran a part of it](a-view-acts-with-its-readers-session.md)
- [A view hid that its writer had been replaced](a-view-hid-that-its-writer-was-replaced.md)
- [A view of no table outlived its definer](a-view-of-no-table-outlived-its-definer.md)
- [A view or a routine that was read before any table could change within the transaction](definition-read-before-rows-was-not-repeatable.md)
- [A view or a trigger was checked as one query and stored as another](a-view-is-checked-as-one-query-and-stored-as-another.md)
- [A view that had been written out was ambiguous after a rollback](a-view-written-out-was-ambiguous-after-a-rollback.md)
- [A wait for a lock outlasted its database](a-lock-wait-outlasted-its-database.md)
- [A warning quoted bytes that were not text](a-warning-quoted-bytes-that-were-not-text.md)
- [A wide DECIMAL in a variable looked like the loss of a node](a-wide-decimal-in-a-variable-lost-the-link.md)
- [A witness that could dial nobody confirmed any suspicion](a-witness-that-heard-nobody-confirmed-any-suspicion.md)
- [A witness that is frozen with its node vouches for a lapsed lease](a-witness-frozen-with-its-node-vouches-wrongly.md)
- [A woken older node kept new ones from starting](a-woken-older-node-kept-new-ones-from-starting.md)
- [A worker's long job held up a producer's `COMMIT`, and then failed it](a-long-job-failed-a-producers-commit.md)
- [A write behind a failed `USE` went to the wrong database](a-write-behind-a-failed-use-went-to-the-wrong-database.md)
- [A write committed after its named lock had passed on](a-write-committed-after-its-named-lock-had-passed-on.md)
- [A write committed, and then failed in its cursor](write-committed-though-its-cursor-failed.md)
- [A write that was cut off committed under the next holder of its named lock](a-write-that-was-cut-off-outlived-its-named-lock.md)
- [A writer went on sending a segment that had been given up](a-writer-resent-a-segment-that-was-given-up.md)
- [After 50002, a session showed what had not committed](session-showed-a-commit-of-unknown-outcome.md)
- [After `SET NAMES utf8`, an emoji's bytes became a question mark](set-names-utf8-lost-an-emojis-bytes.md)
- [After a replay, a huge writer blocked the writers of what it had only read](a-huge-writer-kept-its-reads-locked-after-a-replay.md)
- [After a replay, plain reads blocked writers](plain-reads-blocked-writers-after-a-replay.md)
- [After a rollback, an index on `JSON_TYPE` missed new rows](a-rollback-missed-rows-indexed-by-a-json-type.md)
- [After a short outage, load shedding kept a hot row stopped](shedding-outlasted-an-outage.md)
- [After a wait for a lock, a statement read a state from before the wait](lock-holder-missed-the-last-holders-writes.md)
- [After an upgrade, `AS OF` could not read a table with generated columns](as-of-cannot-read-from-before-an-upgrade.md)
- [After the retention was raised, a name led to the wrong database](a-name-led-to-the-wrong-database-after-retention-was-raised.md)
- [All the writers of an index on text in the older format waited for each other](writers-queued-for-an-older-index-on-text.md)
- [ALTER TABLE affected no rows](alter-table-affected-no-rows.md)
- [ALTER TABLE changed bits and floats that became strings](alter-changed-bits-and-floats-that-became-strings.md)
- [ALTER TABLE computed a generated column leniently in strict mode](alter-table-computed-columns-leniently.md)
- [ALTER TABLE made a number another member of an ENUM](alter-made-a-number-another-member-of-an-enum.md)
- [ALTER USER did not know the session's own account](alter-user-did-not-know-the-sessions-account.md)
- [ALTER USER without IDENTIFIED removed the password](alter-user-without-identified-removed-the-password.md)
- [An `ALTER TABLE` that converts rows kept the generated values of another zone](a-converting-alter-kept-values-of-another-zone.md)
- [An `ascii` column beside a binary parameter was refused](ascii-beside-a-binary-parameter-was-refused.md)
- [An `UPDATE` of another column changed a stored value of another zone](an-update-recomputed-values-of-another-zone.md)
- [An abandoned write committed under a later grant of a named lock](an-abandoned-write-committed-under-a-later-lock.md)
- [An account went on using a revoked privilege through its own view or trigger](a-revoked-privilege-lives-on-in-a-view-or-a-trigger.md)
- [An added `TEXT` column lost the zeros of its default](an-added-text-column-lost-the-zeros-of-its-default.md)
- [An ALTER changed a key under its children](an-alter-changed-a-key-under-its-children.md)
- [An ALTER replaced tokens that were read through a virtual column](an-alter-replaced-tokens-read-through-a-virtual-column.md)
- [An earlier build's staging database was left behind](an-earlier-builds-staging-database-was-left-behind.md)
- [An error in a condition that only one plan evaluates](not-a-bug-an-error-in-a-condition-that-is-skipped.md)
- [An error of under 200 ms shifts a restore (still open)](an-error-of-under-200-ms-shifts-a-restore.md)
- [An expired database with a copy gathered manifests](an-expired-database-with-a-copy-gathered-manifests.md)
- [An idle connection kept its last statement, so a pool that stored images exhausted the node](idle-connections-kept-their-last-statement.md)
- [An idle node stays marked as cut off from a store that is only slow](an-idle-node-stays-cut-off-from-a-slow-store.md)
- [An impatient writer left a procedure in doubt](an-impatient-writer-left-a-procedure-in-doubt.md)
- [An import called a built-in function in place of a stored one](an-import-called-a-built-in-function-in-place-of-a-stored-one.md)
- [An import deleted rows without cascading](an-import-deleted-without-cascading.md)
- [An import dropped rows when a table was spelled in two ways](an-import-dropped-rows-of-a-table-spelled-in-two-ways.md)
- [An import gave a dump's rows their AUTO_INCREMENT values out of order](an-import-numbered-rows-out-of-order.md)
- [An import kept a damaged download, or mixed two versions of an object](an-import-kept-a-damaged-download.md)
- [An import loaded what an object had just replaced](an-import-loaded-what-an-object-had-replaced.md)
- [An import made root the definer of a tenant's views and triggers](an-import-made-root-the-definer.md)
- [An import misread a name in double quotes that ends in a backslash](an-import-misread-a-name-that-ends-in-a-backslash.md)
- [An import of mydumper's files, or of CSV, renumbered a row whose id was 0](an-import-renumbered-an-id-of-zero.md)
- [An import put a quote between adjacent strings](an-import-put-a-quote-between-adjacent-strings.md)
- [An import ran statements against the live database that its dump named](an-import-changed-the-dumps-original-database.md)
- [An import refused every dump that Percona Server's mysqldump had written](an-import-refused-perconas-dumps.md)
- [An import stored a quoted name as a string](an-import-stored-a-quoted-name-as-a-string.md)
- [An import stored wrong values where a dump used its session's state](an-import-lost-the-state-of-the-dumps-session.md)
- [An import trusted one listing of mydumper's directory](an-import-trusted-the-listing-of-a-directory.md)
- [An import waited for ever to log in again](an-import-waited-for-ever-to-log-in-again.md)
- [An import with --replace, killed as it ended and run again, dropped what had been written since](a-finished-import-was-repeated-over-later-writes.md)
- [An import with --replace, run again after its rename had committed, dropped what had been written since](an-import-replaced-itself.md)
- [An import's early chunks were held outside every budget of memory](an-imports-early-chunks-escaped-every-budget.md)
- [An imported trigger was held to grants on the staging name](an-imported-trigger-was-held-to-the-staging-name.md)
- [An increment of a half showed a commit that was not durable](an-increment-of-a-half-showed-a-pending-commit.md)
- [An index changed a virtual column's values](an-index-changed-a-virtual-columns-values.md)
- [An index changed the date of a document's number](an-index-changed-the-date-of-a-documents-number.md)
- [An index kept a lost character that a query did not lose](an-index-kept-a-lost-character-that-a-query-did-not-lose.md)
- [An index kept latin1 values that had since been corrected](an-index-kept-latin1-values-that-were-since-corrected.md)
- [An index on a quotient changed the answers of queries that spelled it out](an-index-on-a-quotient-rounded-it.md)
- [An index on a sum of the widest `DECIMAL`s made queries see the sum cut down](an-index-on-the-widest-decimal-cut-a-sum-down.md)
- [An index on an expression depended on the writer's time zone](an-index-depended-on-the-time-zone.md)
- [An inherited action on a generated column left orphans, and stopped the rebuild](an-inherited-action-on-a-generated-column-left-orphans.md)
- [An inherited foreign key on a virtual column was not enforced](an-inherited-key-on-a-virtual-column-was-not-enforced.md)
- [An interrupted `DROP DATABASE` claimed to be undone](an-interrupted-drop-database-claimed-to-be-undone.md)
- [An interrupted `ROLLBACK` claimed to have done nothing](an-interrupted-rollback-claimed-to-have-done-nothing.md)
- [An interrupted restore tells its client to retry](an-interrupted-restore-says-to-retry.md)
- [An interruption did not stop an abandoned commit](an-interruption-did-not-stop-an-abandoned-commit.md)
- [An old backup gave a name rows that it never had](an-old-backup-gave-a-name-rows-that-it-never-had.md)
- [An old index on a `TIME` from text was trusted](an-old-index-on-a-time-from-text-was-trusted.md)
- [An old renewal vouched for a segment that had been given up](an-old-renewal-vouched-for-a-segment-that-was-given-up.md)
- [An old unique index missed a duplicate](an-old-unique-index-missed-a-duplicate.md)
- [An old view was dumped with `||`, and reloaded with `OR`](an-old-view-was-dumped-with-pipes.md)
- [An older node lost a session's variables](an-older-node-lost-a-sessions-variables.md)
- [An open transaction on one row made an update of another row time out](update-waited-for-another-rows-transaction.md)
- [An outage of the credentials' issuer ended a node for good](an-outage-of-the-credentials-issuer-ended-a-node-for-good.md)
- [An outage set an import back](an-outage-set-an-import-back.md)
- [An outage stops a lone node at once, and nothing said so](an-outage-stops-a-lone-node-at-once.md)
- [An owner kept up to 250 MB of statements for each forwarded session, uncounted](an-owner-kept-statements-for-each-forwarded-session.md)
- [An owner that could write to the store but not read from it was never replaced](an-owner-that-could-not-read-was-never-replaced.md)
- [An owner that had been replaced granted named locks, and kept their holders connected](a-replaced-owner-granted-named-locks.md)
- [An owner that the store no longer let write was never replaced](an-owner-that-could-not-write-was-never-replaced.md)
- [An unconfirmed read stays in a variable, or a replay uses old numbers](not-a-bug-an-unconfirmed-read-in-a-variable.md)
- [An undone drop of a temporary table did not reach the owner](an-undone-drop-of-a-temporary-table-did-not-reach-the-owner.md)
- [An unknown character set gave 1105](an-unknown-character-set-gave-1105.md)
- [An unknown sql_mode had no error code](an-unknown-sql-mode-had-no-error-code.md)
- [An unnamed index got another name than in MySQL](an-unnamed-index-got-another-name-than-in-mysql.md)
- [An UPDATE from one pass of a repeated hour to the other was dropped](an-update-within-a-repeated-hour-was-dropped.md)
- [An UPDATE read a view's outdated column](an-update-read-a-views-outdated-column.md)
- [An upgrade changed stored generated values](an-upgrade-changed-stored-generated-values.md)
- [An upgrade did not see an older spare](an-upgrade-did-not-see-an-older-spare.md)
- [An upgrade kept values that new rows did not match](an-upgrade-kept-values-that-new-rows-did-not-match.md)
- [An upgrade left a read-only table unreadable](an-upgrade-left-a-read-only-table-unreadable.md)
- [An upgrade listed an expression that works](an-upgrade-listed-an-expression-that-works.md)
- [An upgrade stopped the replicas of a feed](an-upgrade-stopped-the-replicas-of-a-feed.md)
- [An upgraded node passed on a read lock that locked nothing](an-upgraded-node-passed-on-a-read-lock-that-locked-nothing.md)
- [An upgraded node passed on an ANALYZE that did not commit](an-upgraded-node-passed-on-an-analyze-that-did-not-commit.md)
- [An upgraded node rounded the floats of an owner that ran release 0.1.0](upgraded-node-rounded-floats-of-an-older-owner.md)
- [An upgraded owner took the text parameters from release 0.1.0 for bytes](text-parameters-of-an-older-node-were-bytes.md)
- [An upload never got through a slow proxy](an-upload-never-got-through-a-slow-proxy.md)
- [An upsert tried unique keys in the order in which they were made](an-upsert-tried-keys-in-another-order.md)
- [Any 2xx reply to a PUT counted as a stored object](any-2xx-counted-as-stored.md)
- [AS OF ignored the store timeout](as-of-ignored-the-store-timeout.md)
- [AS OF took a grant to whatever had the name earlier](as-of-takes-a-grant-to-what-had-the-name-earlier.md)
- [AUTO_INCREMENT numbers that were rolled back were given out again after a move](rolled-back-numbers-came-again-after-a-move.md)
- [Backups failed after their directory was moved](backups-failed-after-their-directory-was-moved.md)
- [Before an upgrade was finalised, a unique index could be built on equal values](a-unique-index-was-built-on-equal-values.md)
- [Beside a busy neighbour, waiters for a lock used up their database's turns](lock-waiters-used-up-turns.md)
- [Bytes did not name the members of a latin1 ENUM](bytes-did-not-name-the-members-of-a-latin1-enum.md)
- [Bytes that were valid UTF-8 were masked as a number](bytes-that-were-valid-utf8-were-masked-as-a-number.md)
- [Bytes were converted on their way between release 0.1.0 and a later build](bytes-were-converted-between-builds.md)
- [Bytes were read as UTF-8 beside text in `utf16`](bytes-were-read-as-utf8-beside-utf16.md)
- [Cached triggers and schemas escaped the memory limit](cached-schemas-escaped-the-memory-limit.md)
- [CASE did not take a JSON null for the string 'null'](case-compared-documents.md)
- [Changes of names and accounts ignored the store timeout](changes-of-names-ignored-the-store-timeout.md)
- [COALESCE, CASE or UNION of a TINYINT(1) was described as a boolean](a-choice-of-tinyints-was-described-as-a-boolean.md)
- [Code of release 0.1.0 failed in a copy whose source had lost its name](older-code-failed-in-a-copy-whose-source-had-lost-its-name.md)
- [Commands chose at random between two nodes of one name](two-nodes-of-one-name-were-confused.md)
- [Commands hung on a silent server or store](commands-hung-on-a-silent-server-or-store.md)
- [COMMIT AND CHAIN let a read-only session write, and kept its table locks](commit-and-chain-kept-table-locks-and-lost-read-only.md)
- [COMMIT and ROLLBACK ended LOCK TABLES READ](commit-ended-lock-tables-read.md)
- [Commits that had overtaken their manifest were not reported as lost](commits-behind-a-late-manifest-were-not-reported.md)
- [Commits that waited for room took a node well over `--memory`](waiting-commits-took-a-node-over-its-memory.md)
- [Computed text that did not fit a column became a question mark](computed-text-that-did-not-fit-became-a-question-mark.md)
- [Computed values and small chunks outgrew the node](computed-values-and-small-chunks-outgrew-the-node.md)
- [CONVERT TO accepted a character set that lacks a member](convert-to-accepted-a-set-that-lacks-a-member.md)
- [CONVERT TO took another clause's collation](convert-to-took-another-clauses-collation.md)
- [Converting a table left a default that did not fit](converting-a-table-left-a-default-that-did-not-fit.md)
- [Converting a table left its TEXT columns too small](converting-a-table-left-its-text-columns-too-small.md)
- [Converting a table to binary changed its defaults and members](converting-a-table-to-binary-changed-defaults-and-members.md)
- [Databases of many names left tombstones without limit](many-names-left-tombstones-without-limit.md)
- [Databases without a name stayed open](databases-without-a-name-stayed-open.md)
- [DDL had another meaning on a replica](ddl-had-another-meaning-on-a-replica.md)
- [Deeply nested operands were planned for seconds, despite KILL](deep-operands-were-planned-for-seconds-despite-kill.md)
- [DELETE with a LIMIT lost what its function had written](delete-with-limit-lost-a-functions-writes.md)
- [Describing a table lost a replica's transaction](describing-a-table-lost-a-replicas-transaction.md)
- [DIV read a string as a double](div-read-a-string-as-a-double.md)
- [Django refused the version that Varve reported](django-refused-the-reported-version.md)
- [DROP TEMPORARY TABLE committed, and ANALYZE, OPTIMIZE and FLUSH did not](wrong-statements-committed-implicitly.md)
- [Dropped databases were opened again, and stayed open](dropped-databases-stayed-open.md)
- [Dropping a stale table's index left a row that broke its `CHECK`](dropping-a-stale-index-broke-a-check.md)
- [Dropping the database of its own named lock disconnected a session](dropping-a-locks-database-disconnected-the-session.md)
- [Each failed takeover left an epoch that every later one sealed again](failed-takeovers-pile-up.md)
- [Each new owner waited for the same lost node](each-new-owner-waited-for-the-same-lost-node.md)
- [Ended doubts slowed every commit](ended-doubts-slowed-every-commit.md)
- [etcd's TLS settings were ignored](etcds-tls-settings-were-ignored.md)
- [Every node failed /readyz at once](every-node-failed-readyz-at-once.md)
- [Every placeholder was described as bytes](every-placeholder-was-described-as-bytes.md)
- [Excuses that MySQL had not seen](excuses-that-mysql-had-not-seen.md)
- [EXPLAIN of a statement with a hint failed in a procedure](explain-with-a-hint-failed-in-a-procedure.md)
- [Failed rounds kept for ever the corrupt object that failed them](failed-rounds-kept-a-corrupt-object-for-ever.md)
- [Fetches from cursors ignored the memory limit](fetches-from-cursors-ignored-the-memory-limit.md)
- [Followed DDL had another result than at the source](followed-ddl-had-another-result.md)
- [FOR SHARE in a function locked nothing](for-share-in-a-function-locked-nothing.md)
- [Forwarded reads of images waited for each other, and lost their transactions](forwarded-reads-of-images-waited-for-each-other.md)
- [FOUND_ROWS() left out the rows that OFFSET skipped](found-rows-left-out-the-offset.md)
- [Four bytes from a stranger made the node allocate 16 MiB](a-strangers-header-made-the-node-allocate-16-mib.md)
- [Four replies differed from MySQL's in ways that drivers notice](small-differences-in-replies.md)
- [Four suspicions that other fixes had already settled](not-a-bug-suspicions-that-other-fixes-had-settled.md)
- [Functions gave NULL for a date whose day or month is zero](parts-of-an-incomplete-date-were-null.md)
- [Generated calls of JSON functions differed from MySQL](generated-calls-of-json-functions-differed.md)
- [Grants outlived their routine](grants-outlived-their-routine.md)
- [GREATEST of a DATETIME and a string returned the string as it was written](greatest-returned-a-date-as-it-was-written.md)
- [Held replies undid a doubt about temporary tables](held-replies-undid-a-doubt-about-temporary-tables.md)
- [Idle transactions could end a node with their row locks](row-locks-were-not-counted.md)
- [In a binary result the zero date had a length](the-zero-date-had-a-length.md)
- [In a cluster of two, a flapping link cost takeovers in every outage](a-flapping-link-cost-takeovers-in-every-outage.md)
- [In a cluster of two, a node that had lost etcd and its peer caused a failover every five minutes](an-isolated-node-of-two-kept-taking-over.md)
- [In a cluster of two, a paused owner was never replaced while etcd was down](a-cluster-of-two-never-failed-over-without-etcd.md)
- [In a copy, a trigger reached further into the past than its definer could](a-trigger-in-a-copy-reached-further-into-the-past.md)
- [In a copy, release 0.1.0's views and triggers that named their own database did not work](old-stored-code-fails-in-a-copy.md)
- [Inside a transaction, a procedure kept every past moment that it had read](a-procedure-in-a-transaction-kept-its-past-moments.md)
- [IS_USED_LOCK took the session's word for it](is-used-lock-took-the-sessions-word.md)
- [JSON reached a latin1 client as UTF-8](json-reached-a-latin1-client-as-utf8.md)
- [JSON_TABLE did not convert values as a column does](json-table-converted-by-other-rules.md)
- [JSON_TABLE parsed its document without asking for memory](json-table-parsed-without-room.md)
- [KILL QUERY left index builds, changes to accounts and administrative procedures in doubt](kill-query-left-a-change-in-doubt.md)
- [Kills for memory, below every limit that a node can read, suspended nothing](kills-for-memory-suspended-nothing.md)
- [Kills from outside got an innocent statement or account suspended](kills-from-outside-suspended-the-innocent.md)
- [LAST_INSERT_UUID() always gave an empty string](last-insert-uuid-was-always-empty.md)
- [latin1 text and bytes met as UTF-8](latin1-and-bytes-met-as-utf8.md)
- [LOAD DATA cut each value of a latin1 file at its first accent](load-data-cut-values-at-their-first-accent.md)
- [LOAD DATA gave other rows than MySQL](load-data-gave-other-rows-than-mysql.md)
- [LOAD DATA lost the rows of a file without lines](load-data-lost-the-rows-of-a-file-without-lines.md)
- [LOAD DATA never committed while a parent row kept changing](load-data-lost-to-a-busy-parent.md)
- [LOAD DATA took a last terminator for a field](load-data-took-a-last-terminator-for-a-field.md)
- [Long data could drop the connection, or take quadratic time](long-data-dropped-the-connection-or-took-quadratic-time.md)
- [Long readers timed out while they queued to rebuild their snapshots](queued-long-readers-timed-out.md)
- [Losing a zone stalled the statements of the other](losing-a-zone-stalled-the-others-statements.md)
- [Many foreign keys kept a statement running despite `KILL`](many-foreign-keys-kept-a-statement-running-despite-kill.md)
- [Many small variables were outside the budget](many-small-variables-were-outside-the-budget.md)
- [MariaDB's followed `MODIFY` kept the column's old check](a-followed-modify-kept-a-check.md)
- [MariaDB's JSON functions changed their meaning in silence](mariadbs-json-functions-changed-their-meaning.md)
- [Moving in changed the literals of definitions](moving-in-changed-the-literals-of-definitions.md)
- [mydumper got a garbled default](mydumper-got-a-garbled-default.md)
- [Named locks differed by case](named-locks-differed-by-case.md)
- [Naming only a plugin removed the password](naming-only-a-plugin-removed-the-password.md)
- [New syntax reached an earlier build](new-syntax-reached-an-earlier-build.md)
- [No commit was acknowledged while only retries won](no-commit-was-acknowledged-while-only-retries-won.md)
- [No node started on a very slow store](no-node-started-on-a-very-slow-store.md)
- [No restore could reach the commits in a doubt](a-doubt-put-commits-out-of-reach.md)
- [Nodes whose connections were reset took databases from each other without end](nodes-whose-connections-were-reset-duelled-without-end.md)
- [Not a bug: `SHOW CREATE TABLE` can change within a transaction that uses no tables](not-a-bug-show-create-table-can-change-in-a-transaction.md)
- [Nothing checked that the feed had every changed row](nothing-checked-that-the-feed-had-every-row.md)
- [NOW() in a procedure changed in a replay](now-in-a-procedure-changed-in-a-replay.md)
- [Numbers near their bounds were not MySQL's](numbers-near-their-bounds-were-not-mysqls.md)
- [Odd parameters of a prepared statement were misread](odd-parameters-were-misread.md)
- [On a busy machine, a node could finish crashing before its witnesses knew](a-busy-reporter-let-a-crash-go-unreported.md)
- [On a hung disk, a statement that spilled kept its locks, and the node could neither stop nor start](a-hung-disk-held-a-spilling-statement-for-ever.md)
- [On a narrow link a takeover never ended, and the log stopped](a-moving-transfer-timed-out.md)
- [ON UPDATE CASCADE into a column of less precision left orphans](a-cascade-left-orphans.md)
- [One account could take all of a node's past moments](one-account-took-all-past-moments.md)
- [One corrupt database stopped the upgrade of all](a-corrupt-database-stopped-an-upgrade.md)
- [One corrupt manifest or archive hid the sound databases](a-corrupt-manifest-or-archive-hid-other-databases.md)
- [One corrupt object stopped every database's backup, or every recovery](one-corrupt-object-stopped-every-backup-or-recovery.md)
- [One cut-off member of etcd kept nodes out of it](one-cut-off-etcd-member-kept-nodes-out.md)
- [One database's long statements hold up the moves of others](long-statements-hold-up-other-databases-moves.md)
- [One lost segment of a dead node's shared log shut databases that had nothing in it](a-lost-segment-shuts-every-member.md)
- [One of two concurrent moves of a database fails with "database is closed"](concurrent-moves-fail-with-database-is-closed.md)
- [One procedure that did not parse failed the listings of routines](one-procedure-failed-the-listings-of-routines.md)
- [One round under a clock that was ahead spoiled a backup](a-clock-that-was-set-spoiled-a-backup.md)
- [One search for a regular expression ignored KILL, and could take gigabytes](one-search-ignored-kill.md)
- [One server of the store with a wrong clock held up commits, and multiplied manifests](one-wrong-server-held-up-commits.md)
- [One session's short store timeout stopped other nodes' statements](a-short-store-timeout-retired-other-nodes-copies.md)
- [One setting ended a recovery](one-setting-ended-a-recovery.md)
- [One tenant could take all the memory for large statements](one-tenant-could-take-all-the-memory-for-packets.md)
- [One trickling connection held up a large value](one-trickling-connection-held-up-a-large-value.md)
- [One trickling connection held up the log](one-trickling-connection-held-up-the-log.md)
- [One trigger could stop every write to its database, for good](one-trigger-stopped-every-write.md)
- [One wild date put grants a day ahead](one-wild-date-put-grants-a-day-ahead.md)
- [Open databases are in no budget](open-databases-are-in-no-budget.md)
- [Open: a deadlock through the named locks of two databases is not detected](open-a-deadlock-across-two-databases-is-not-detected.md)
- [Open: a ruined last segment shuts its neighbours](open-a-ruined-last-segment-shuts-its-neighbours.md)
- [Open: a small node exceeds `--memory` when it replays a huge commit](open-a-small-node-replays-a-huge-commit.md)
- [Open: wins that take minutes acknowledge nothing](open-wins-that-take-minutes-acknowledge-nothing.md)
- [Opening a database, and a committed change of accounts, ignored the store timeout](opening-a-database-ignored-the-store-timeout.md)
- [Packs that were back went on being reported as corrupt](packs-stay-corrupt-after-they-return.md)
- [Part of a packet was parsed before the node had room for it](part-of-a-packet-was-parsed-without-room.md)
- [Prepares behind a loss let half a transaction commit](prepares-behind-a-loss-let-half-a-transaction-commit.md)
- [Procedures ignored the store timeout](procedures-ignored-the-store-timeout.md)
- [Queries that each returned several images failed with 3170, though each fitted in memory](readers-of-several-images-waited-for-each-other.md)
- [Rare clients never saw a paused peer replaced](rare-clients-never-saw-a-paused-peer-replaced.md)
- [READ COMMITTED missed an acknowledged commit for a second](read-committed-missed-an-overlapping-commit.md)
- [Reads of the system database ignored the store timeout](reads-of-the-system-database-ignored-the-store-timeout.md)
- [Reads stayed provisional after pipelining was turned off](reads-stayed-provisional-after-pipelining-was-turned-off.md)
- [Regular expressions had Go's meaning, and not ICU's](regular-expressions-had-gos-meaning.md)
- [Release 0.1.0's stored code failed in a copy that was made before the upgrade](old-stored-code-fails-in-an-earlier-copy.md)
- [Reopening a database forgot its corrupt pages](reopening-forgot-a-corrupt-page.md)
- [REPLACE deleted a row with another prefix](replace-deleted-a-row-with-another-prefix.md)
- [REPLACE took the character set of its replacement](replace-took-the-character-set-of-its-replacement.md)
- [Replay was quadratic in the number of cleared ranges](replay-was-quadratic-in-cleared-ranges.md)
- [REQUIRE of an empty name required nothing](require-of-an-empty-name-required-nothing.md)
- [RESIGNAL lost the error that was handled](resignal-lost-the-handled-error.md)
- [REVOKE ALL PRIVILEGES was a syntax error](revoke-all-privileges-was-a-syntax-error.md)
- [REVOKE succeeded and did nothing if the name had a capital letter](revoke-did-nothing-on-a-name-with-a-capital.md)
- [Rolled-up keys, `JSON_REMOVE`, `NULLIF` and two oddities differed from MySQL](rolled-up-keys-and-four-small-answers.md)
- [ROUND of a double has no fixed places](not-a-bug-the-type-of-round.md)
- [ROW_COUNT() missed a statement on the client's node](row-count-missed-a-statement-at-home.md)
- [ROW_COUNT() outlived a failed statement](row-count-outlived-a-failed-statement.md)
- [Rows with equal `TIMESTAMP`s came out of order in a repeated hour](one-timestamp-was-taken-for-one-run-of-an-index.md)
- [Running out of memory below `--memory` counted against nobody](a-death-below-the-memory-flag-counted-against-nobody.md)
- [SET timestamp = 1e3 was accepted and ignored](set-timestamp-to-a-float-was-ignored.md)
- [SET took a character set that Varve lacks, and then sent wrong text or broke the session](set-takes-a-character-set-that-is-lacking.md)
- [SET TRANSACTION outlasted an empty transaction](set-transaction-outlasted-an-empty-transaction.md)
- [SET TRANSACTION READ ONLY was lost when the start of the transaction was forwarded](forwarded-start-lost-read-only.md)
- [SET_VAR and MAX_EXECUTION_TIME hints were dropped without a word](hints-were-dropped.md)
- [SET_VAR was ignored inside a procedure or a trigger](hints-in-routines-were-ignored.md)
- [Several databases that could not checkpoint stopped the large commits of the others](several-stalled-databases-stopped-large-commits.md)
- [Several planned moves failed a long read](several-moves-failed-a-long-read.md)
- [SHOW WARNINGS missed a statement that was never sent](show-warnings-missed-a-statement-that-was-never-sent.md)
- [SHOW WARNINGS missed an error on the client's node](show-warnings-missed-an-error-at-home.md)
- [SIGTERM cut off the node's own clients in their COMMIT](sigterm-cut-off-clients-in-their-commit.md)
- [SIGTERM cuts off long statements, and leaves them in doubt](sigterm-cuts-off-long-statements.md)
- [SIGTERM no longer cuts off the file of a LOAD DATA LOCAL](sigterm-does-not-cut-off-a-clients-file.md)
- [SIGTERM of a node that had relayed for two others left their commits in doubt](sigterm-of-a-relay-left-commits-in-doubt.md)
- [Silent peers let a thawed node's open transaction go on](silent-peers-let-a-thawed-transaction-go-on.md)
- [Small gaps in strictness and syntax](small-gaps-in-strictness-and-syntax.md)
- [Some averages, doubles and dates were converted otherwise than in MySQL](averages-and-dates-were-converted-otherwise.md)
- [Some DDL restarted a whole import](some-ddl-restarted-a-whole-import.md)
- [Some listed differences gave other values in silence](listed-differences-were-silent.md)
- [Some of MariaDB's DDL blocked a cutover](mariadbs-spellings-blocked-a-cutover.md)
- [Some rare writes still differ from MySQL](rare-writes-still-differ-from-mysql.md)
- [Some roundings gave no note](some-roundings-gave-no-note.md)
- [Spatial functions took unbounded time and memory](spatial-functions-took-unbounded-time-and-memory.md)
- [Stalled databases held up a neighbour's large writes](stalled-databases-held-up-a-neighbours-large-writes.md)
- [Stalled readers of a feed hung a neighbour](stalled-readers-of-a-feed-hung-a-neighbour.md)
- [Statements behind a BEGIN that had failed were committed alone](statements-behind-a-failed-begin-autocommitted.md)
- [Statements passed a `READ` lock](statements-passed-a-read-lock.md)
- [Statements waited 150 s on a node that was both overloaded and short of processors](procedures-and-reads-starve-on-a-starved-and-overloaded-node.md)
- [Stored bytes rise by 0.9% a retention with two million images](not-a-bug-stored-bytes-rise-slowly-at-peak.md)
- [Stored definitions were parsed outside the memory budget](stored-definitions-were-parsed-outside-the-budget.md)
- [Suspension confused statements that began alike, and logged their values](suspension-confused-statements-and-logged-their-values.md)
- [Taking an UNSIGNED amount showed a commit that was then lost](unsigned-amount-showed-a-lost-commit.md)
- [Testers' leads on conversions were real](testers-leads-on-conversions-were-real.md)
- [Text became another `TIME` on a replica](text-became-another-time-on-a-replica.md)
- [Text in cp1257 or utf16 was compared by bytes with a literal that is not UTF-8](text-in-other-sets-was-compared-by-bytes.md)
- [Text that exceeded its character set lost characters](text-that-exceeded-its-character-set-lost-characters.md)
- [Text that is not Unicode was silently changed in a document](json-changed-text-that-is-not-unicode.md)
- [Text that was joined with a byte that is no character lost its collation](joined-bytes-lost-their-collation.md)
- [The `LIMIT` of a `DELETE` counted rows that its own cascade had deleted](a-limit-counted-rows-that-a-cascade-had-deleted.md)
- [The alert on connections was silent for an application of one account](the-alert-on-connections-was-silent.md)
- [The check of a backup hung on a silent store](the-check-of-a-backup-hung-on-a-silent-store.md)
- [The collector opened every dropped database at once](the-collector-opened-every-dropped-database-at-once.md)
- [The collector took shared logs one at a time](the-collector-took-shared-logs-one-at-a-time.md)
- [The computed columns of `CREATE TABLE ... SELECT` had no default](selected-expressions-had-no-default.md)
- [The connection of a dropped account got the privileges of the next account of that name](a-dropped-account-became-the-next-of-its-name.md)
- [The deletion of a log's last segment lost commits in silence](a-deleted-last-segment-went-unnoticed.md)
- [The end of a day was stored as another date than in MySQL](the-end-of-a-day-was-stored-as-another-date.md)
- [The end of any table lock moved a consistent snapshot](the-end-of-a-table-lock-moved-a-consistent-snapshot.md)
- [The example's retry loop hid an unknown outcome](the-example-hid-an-unknown-outcome.md)
- [The feed refused to widen a `DOUBLE`](the-feed-refused-a-wider-double.md)
- [The greeting named another collation than the server's](the-greeting-named-another-collation.md)
- [The greeting said that autocommit was on when it was off](the-greeting-said-autocommit-was-on.md)
- [The holder of a lock could not send a large statement while others waited for its lock with theirs](the-holder-of-a-lock-waited-for-memory-that-its-waiters-had.md)
- [The holder of a lock stayed connected after a move, if it was a client of another node](a-forwarded-holder-of-a-lock-outlived-it.md)
- [The holder of a named lock could no longer read a database on another node](a-holder-of-a-named-lock-could-not-read-on-another-node.md)
- [The holder of a named lock could no longer write to a database on another node](a-holder-of-a-named-lock-could-not-write-on-another-node.md)
- [The judge did not know a stop's time limit](the-judge-did-not-know-a-stops-time-limit.md)
- [The judge took a `ROLLBACK`'s report of a loss for a timeout](the-judge-took-a-rollbacks-report-for-a-timeout.md)
- [The largest prepared statements were refused, and some commands on them dropped the connection](parameters-of-prepared-statements-were-mishandled.md)
- [The names of time zones were case-sensitive](names-of-zones-were-case-sensitive.md)
- [The OK of a prepared write had no summary and no warnings, and any other's summary had a wrong length](an-ok-lacked-its-summary.md)
- [The parsed triggers of many databases were outside the budget](parsed-triggers-of-many-databases-were-uncounted.md)
- [The procedure of an older trigger ran with privileges that its definer had lost](an-older-triggers-procedure-borrowed-privileges.md)
- [The progress of stripping was stored before an upgrade was finalised](stripping-had-no-cluster-version.md)
- [The protocol library kept the contents of packets that were refused](the-protocol-library-kept-refused-packets.md)
- [The reaper commits in a read-only database](the-reaper-commits-in-a-read-only-database.md)
- [The refusal of an ambiguous time named the wrong databases](an-ambiguous-time-named-the-wrong-databases.md)
- [The removal of a dropped column's values failed transactions that had no rival](stripping-failed-transactions.md)
- [The removal of a dropped column's values went on in a read-only database](stripping-committed-in-a-read-only-database.md)
- [The reply to an INSERT left out LAST_INSERT_ID(n)](an-insert-did-not-reply-with-last-insert-id.md)
- [The rewrite of a large table had no summary](a-large-alter-table-had-no-summary.md)
- [The simulation of history read the future](simulation-of-history-read-the-future.md)
- [The status flags denied a transaction that had only read a schema](the-status-denied-a-transaction-that-had-read-a-schema.md)
- [The test of a neighbour's share of a narrow link failed now and then](test-of-a-narrow-link-fails-now-and-then.md)
- [The test of a node that cannot tell the time failed on an overloaded machine](test-of-a-disputed-clock-failed-under-load.md)
- [The test of a pin that follows a collection failed now and then](test-of-a-late-pin-fails-now-and-then.md)
- [The test of contention failed now and then](test-of-contention-fails-now-and-then.md)
- [The test of the status page failed after a step without commits](status-page-test-failed-after-a-quiet-step.md)
- [The test of who is turned away from a hot row failed now and then](test-of-load-shedding-fails-now-and-then.md)
- [The test with Sequelize failed now and then](test-with-sequelize-failed-now-and-then.md)
- [The tests of the cluster starved each other under the race detector](tests-of-the-cluster-starved-each-other.md)
- [The text of a very long decimal literal was wider than its type said](a-long-decimal-was-wider-than-its-type.md)
- [The Unicode collations gave each character exactly one weight](unicode-collations-weighed-one-character-at-a-time.md)
- [The values of a dropped column stayed in the store](dropped-columns-values-stayed-in-the-store.md)
- [The watchdog called its guess the largest user of memory](the-watchdog-called-its-guess-the-largest-user.md)
- [Three scenarios took a slow statement for a waiting one](three-scenarios-took-a-slow-statement-for-a-waiting-one.md)
- [Three things ignored the client's character set](three-things-ignored-the-clients-character-set.md)
- [Tools could not reach a very slow store](tools-could-not-reach-a-very-slow-store.md)
- [TRUE in a JSON column became 1](true-in-a-json-column-became-1.md)
- [Two databases that could not archive stopped the checkpoints, and then the commits, of the others](databases-that-could-not-archive-stopped-the-others.md)
- [Two hundred nested parentheses were refused](two-hundred-parentheses-were-refused.md)
- [Two locking clauses were accepted, and locked nothing](two-locking-clauses-locked-nothing.md)
- [Two nodes that forwarded large statements to each other deadlocked for ever](nodes-that-forwarded-large-statements-to-each-other-deadlocked.md)
- [Two open imports stopped every other long job on the node](open-imports-stopped-every-other-job.md)
- [Two releases shared an index on an expression that they compute differently](the-releases-disagreed-on-a-shared-index.md)
- [Two scenarios of pipelining failed if they were held for a second](two-scenarios-failed-if-held-for-a-second.md)
- [Two seconds of wrong `Date` headers made later restores lose acknowledged commits](wrong-dates-outvoted-a-right-clock.md)
- [Two test processes were given one port](two-test-processes-were-given-one-port.md)
- [Two tests raced the storing of a withdrawal](two-tests-raced-the-storing-of-a-withdrawal.md)
- [Under autocommit, a procedure could read only four past moments](a-procedure-could-read-only-four-past-moments.md)
- [Unfinished HTTP requests used up a node's memory](unfinished-http-requests-used-up-memory.md)
- [UPDATE on everything let an account grant itself all privileges](update-on-everything-let-an-account-grant-itself-all.md)
- [Updates of a row with no key stopped a replica](updates-of-a-keyless-row-stopped-a-replica.md)
- [UUID_SHORT() gave the same numbers on different nodes](uuid-short-repeated-across-nodes.md)
- [Values that still differ from MySQL's in silence](values-that-a-last-tester-found-to-differ.md)
- [Variables and prepared statements from another node were not charged](forwarded-variables-were-not-charged.md)
- [Version comments took memory that nothing counted](version-comments-took-uncounted-memory.md)
- [Views, triggers and procedures ran in their caller's `sql_mode` and collations](stored-code-ran-in-its-callers-settings.md)
- [WEEK and YEARWEEK were NULL if their mode was](week-with-a-null-mode-was-null.md)
- [What a transaction read of the catalog before its first rows was not part of it](catalog-reads-were-outside-the-transaction.md)
- [When the store throttled nearly every write, a sound owner was now and then replaced](a-lucky-write-replaced-a-sound-owner.md)
- [Whether a condition became true or 1 in a document depended on the plan](true-in-json-depended-on-the-plan.md)
- [While etcd was down, a dead witness kept a silent owner from being replaced](a-dead-witness-blocked-a-failover-without-etcd.md)
- [Widening a column left stale generated values, and an index that disagreed with its table](widening-a-column-left-stale-values.md)
- [WITH ADMIN OPTION was accepted and lost](with-admin-option-was-lost.md)
- [WITH CONSISTENT SNAPSHOT took no snapshot without a current database](snapshot-of-no-database-was-taken-late.md)
- [Witnesses made a lone node's feed 95 times slower](witnesses-made-a-lone-nodes-feed-slow.md)
- [Workers on a nearly empty queue got 1213 from `SKIP LOCKED`](skip-locked-workers-got-conflicts.md)
- [Writing the same large value again counted as a change](the-same-large-value-counted-as-a-change.md)
- [Wrong dates that outlast an owner leave a doubt (still open)](wrong-dates-that-outlast-an-owner-leave-a-doubt.md)

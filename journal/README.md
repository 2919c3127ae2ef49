# The journal

One page for each decision that shaped Varve: the problem, the options with their numbers, and the wrong guesses.
[Ten lessons](lessons.md) is the summary. A page records what was known when it was written. [The architecture](../docs/architecture.md) says how things are now.
Older pages use [the names that things had then](layout.md#old-names).

| | |
|---|---|
| the goal | [the main job and its target](main-job.md), [in three zones, and where its time goes](three-zones.md), [the baseline](baseline.md), [scale](scale.md), [terabytes on a small disk](terabytes.md), [throughput](throughput.md), [the tail](tail.md), [bulk loads](bulk-loads.md), [direct plans](direct-plans.md), [measurements up to 0.2.0](measurements-to-0.2.0.md), [the cost of a point statement](point-statements.md), [the engine's share](engine-cpu.md), [the cost of forwarding](cost-of-forwarding.md), [many cores](many-cores.md), [each target, met or missed](targets.md) |
| the store | [eventual consistency](eventual-consistency.md), [the store client](store-client.md), [raced reads](raced-reads.md), [a full link](full-link.md), [the simulated store](simulated-store.md), [stores as they really behave](stores-as-they-really-behave.md), [GCS and Azure](gcs-and-azure.md), [how stores date their replies](how-stores-date-replies.md) |
| committing | [the log](log.md), [its pace](log-pace.md), [the pace as a budget](pace-as-a-budget.md), [the shared log](shared-log.md), [fencing and the lease](fencing.md), [concurrency control](concurrency-control.md), [admission](admission.md), [one ticket for every queue](one-ticket.md), [load shedding](load-shedding.md), [statement replay](statement-replay.md), [pipelined hot rows](pipelined-hot-rows.md), [predicted writes](predicted-writes.md), [the bound on a hot row](hot-row-bound.md), [held replies and guards](held-replies-and-guards.md), [increments](increments.md), [dating commits ahead](dating-commits-ahead.md), [raced commits](raced-commits.md), [busy databases in one log](busy-databases-in-one-log.md), [digests of a dead log](log-digests.md), [queues at store-bound rows](queues-at-store-bound-rows.md), [a pace that is spent](a-stated-budget.md), [a shorter lead](a-shorter-lead.md), [writers of several kinds](writers-of-several-kinds.md), [no wait for a witness under a lock](no-wait-for-a-witness-under-a-lock.md), [the quick log](quick-log.md), [its stores](log-stores.md) |
| pages | [delta pages](delta-pages.md), [page and pack sizes](page-and-pack-sizes.md), [corrupt pages](corruption.md), [large values](large-values.md), [the caches](cache.md), [caching rows and filters](scattered-rows.md), [warming a cold cache](warm-up.md), [one budget for the cache](cache-budget.md), [bundles](bundles.md), [upkeep at terabytes](upkeep.md) |
| history | [the ledger](ledger.md), [retention](retention.md), [the collector at peak](steady-state.md), [a check that resumes](checking.md), [replaying a gap](replay.md), [pins](pins.md), [long readers](long-readers.md), [names](names.md), [wrong clocks](clocks.md), [what a node cannot know](what-a-node-cannot-know.md), [who may read the past](dated-grants.md), [the feed](feed.md), [moving in](moving-in.md), [backups](backups.md), [idle databases in a backup](idle-databases-in-a-backup.md), [a backup policy](a-backup-policy.md), [peers as clocks](peers-as-clocks.md) |
| the cluster | [placement](placement.md), [routing](routing.md), [trunks](trunks.md), [failover](failover.md), [on a bad day](rough-takeovers.md), [who may take a database](failover-decisions.md), [revocation](revocation.md), [suspension](suspension.md), [noisy neighbours](noisy-neighbours.md), [watching a node](watching-a-node.md), [statistics of statements](statement-statistics.md), [upgrades and read-only modes](upgrades.md), [computed values across releases](computed-values-across-releases.md), [copies of the store](copies-of-the-store.md), [global variables](global-variables.md), [overload](overload.md), [placement by capacity](placement-by-capacity.md), [losing a zone](losing-a-zone.md), [service without etcd](without-etcd.md), [replicas](replicas.md), [rows of the system database](rows-of-the-system-database.md), [its fallback lease](fallback-lease.md), [idle databases](idle-databases.md), [the secret, and Kubernetes](running-it.md), [a spare as a witness](a-spare-as-a-witness.md) |
| SQL | [the SQL layer](sql-layer.md), [a planner of our own](planner.md), [the optimiser](optimiser.md), [scalar expressions](expressions.md), [the differences that had been accepted](accepted-differences.md), [running plans](executor.md), [rows and keys](row-format.md), [trailing spaces](trailing-spaces.md), [time zones](time-zones.md), [JSON and quotients](documents-and-quotients.md), [definitions](ddl.md), [changing the schema](online-ddl.md), [long jobs](long-jobs.md), [importing](importing.md), [procedures](procedures.md), [LOCK TABLES](table-locks.md), [writes and triggers](writes.md), [LOAD DATA](load-data.md), [real clients](real-clients.md), [describing a schema](describing-a-schema.md), [spatial functions](spatial.md), [rounding in imports](rounding-in-imports.md), [asking for a number](asking-for-a-number.md), [a large `LOAD DATA`](large-load-data.md), [a parser of our own](parser.md), [search indexes](search-indexes.md), [stored functions](stored-functions.md), [temporary tables](temporary-tables.md), [the slowest statements](slow-statements.md), [partial dates](partial-dates.md), [MariaDB's collations](mariadbs-collations.md), [the rules of a table's expressions](rules-of-a-tables-expressions.md), [unboxed values](unboxed-values.md), [in expressions](unboxed-expressions.md), [in tables and operators](unboxed-tables.md), [run-ahead](run-ahead.md), [stored statistics](stored-statistics.md), [fetching a small database whole](small-databases.md) |
| a connection | [the session's state](session-state.md), [owning the protocol](owning-the-protocol.md), [logins](logins.md), [staff privileges](staff-privileges.md), [definers](definers.md), [accepted settings](accepted-settings.md), [dumps](dumps.md), [who shares a named lock](named-lock-scope.md), [salted passwords](salted-passwords.md), [the two ends of a statement](statement-path.md) |
| the code | [its layout and words](layout.md), [reading the documents without it](reading-the-documents.md), [a short manual](short-manual.md), [every change in 0.2.0](release-0.2.0.md) [and 0.3.0](release-0.3.0.md) |
| testing | [model checking](model-checking.md), [the simulation](simulation.md), [differential testing](differential-testing.md), [fuzzing the planner](fuzzing-the-planner.md), [sweeping the functions](sweep.md), [other people's tests](other-peoples-tests.md), [checking the promises from outside](outside-check.md), [attacks](attacks.md), [a hostile review of jobs and locks](review-of-jobs.md), [logins, accounts and settings](accounts.md), [MySQL as the judge](mysql-as-the-judge.md), [CI](ci.md), [eight lost commits](eight-lost-commits.md), the promises' runs [up to 0.2.0](promises-in-0.2.0.md) and [since](promise-runs.md), [MediaWiki and other programs](other-peoples-programs.md), for 0.5.0 [its promises](promise-runs-0.5.0.md) and [its fixes](breaking-the-fixes-0.5.0.md) |

[`bugs/`](bugs/README.md) has a page for each bug that was fixed. `patches/` keeps code that was measured and not chosen.

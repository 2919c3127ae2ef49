# A hostile review of jobs, imports and table locks

Long jobs, the row cache, mirrors, long readers, table locks and predicted writes all arrived within an hour. Someone who had
written none of them then looked for ways to make each lose data, answer wrongly or stop a database. Every fault below was
first shown by a test that failed, and that test is kept.

## What was found

| fault | cause | cure |
|---|---|---|
| A resumed import kept a clipped value. | The server took a chunk, and only then did the client look for warnings. | The server refuses the chunk, under `varve_refuse_warnings`. |
| A resumed import loaded a small table twice. | An earlier COMMIT was still under way when the table was found empty. | The transaction that loads it checks that it is empty. |
| A CSV import reported success, and had imported nothing. | After a lost FINISH it took another client's row for its own. | START gives the ID that the table will have. |
| An UPDATE in a dump ran twice. | Statements are run again on resuming. | Those that change rows are refused, and so are triggers that precede their table's rows. |
| One column had times of two zones. | A file's SETs stayed on the connections that had served it, and reached no others. | They hold to the end of the input. |
| `SET autocommit = 0, time_zone = ...` was dropped whole. | One pattern matched both. | It is refused. |
| `--replace` put an empty file in place of a database. | A failed mysqldump may stop between two statements. | A dump must have content, and mysqldump's last comment if it has the first. |
| A table took no writes for as long as other tenants' jobs ran. | A rewrite closed the table, and then waited for the node to have room. | It waits first. |
| A rewrite stored typed JSON before the upgrade was finalised. | Jobs encode rows by a path of their own, which lacked that step. | It has it. |
| A job or an import failed at its last step, beside a corrupt page of another index. | A graft does not go around such a page, and cannot share a checkpoint with the clear that does. | The job clears its empty ranges, makes a checkpoint, and tries once more. |
| A row changed under LOCK TABLES WRITE. | A session that was killed during its COMMIT had stopped using the table, though its commit was not yet durable. | LOCK TABLES waits for the log. |
| UNLOCK TABLES left a table locked. | The session had followed a statement to another node, and UNLOCK TABLES went there too. | A holder may not leave. |
| CREATE TRIGGER went past a table lock. | It never opens its table. | It asks for the lock itself. |

Most of the import's faults have one cause. "All progress is on the server" was true of chunks, but the client also *inferred* progress, from a table's having rows
and from a chunk's having been counted. Each inference was right unless a reply had been lost. The tests cut one connection at one statement, which
the earlier ones, which replaced the whole node, never happened to do.

## Where nothing was found

We guessed that the faults would be in catching up, at the switch, or in the counts of large values, and began there. That was wrong.

- `TestRandomJobsKeepATableEqualToItsTwin` alters a table in 28 ways from two sessions, under writers, crashes and cancellations, and compares it
  with a twin, now and AS OF earlier times. 60 seeds passed. It does not run the collector; [the job's own simulation](long-jobs.md) does.
- The SQL scripts were run once with every build done as a job, and once more with every job sorted. One answer differed, rightly: a job does not wait for a row lock.
- `TestPredictedWrites` passed 1,500 seeds, with 32,501 predictions. It catches a planted bug, in which a wrong prediction is not withdrawn, within 20.
- The row cache, filters, mirrors, long readers, uncounted references in delta pages and CALL's result sets were only read.

## Left open

- One tenant can hold both of a node's places for jobs, for as long as it keeps two imports open. Others' large index builds then wait, though their writers do not.
- A corrupt page in the way of a job's second or later batch of pages still fails the job.
- A paused job's hold on history ends only when SQL next uses its database.
- A resumed import ran ALTER TABLE again. That has [since been fixed](bugs/a-resumed-import-ran-statements-twice.md).
- A cycle of waits through a table lock and a row lock ends only by a timeout.
- CALL sends several result sets even to a client that has not said that it can read them.

# Long jobs: sort, write pages, catch up, switch

## The problem
[Schema changes](online-ddl.md) went through ordinary transactions. An index took 7,000 to 18,000 rows a second once it outgrew the cache,
because each random key read a leaf. By projection to 2 TB that is one to three days, begun again at every move, and a change of type
blocked writers for 35 hours. A node has 200 GB of disk that may vanish, so the usual sort in temporary files will not do.

## The protocol
1. Make a checkpoint, and hold it in the manifest.
2. Scan it, and write sorted runs. Each run is committed together with the key that the scan has reached.
3. Merge runs, 64 at a time, until 64 are left.
4. Merge those into leaves. A checkpoint grafts every 4 GB of them into the tree.
5. Catch up from the archives, and then from the memtables.
6. Stop the table's writers, do a last round, and commit the new description.

Only the choices marked as measured were built in more than one way. The rest were weighed on paper.

## Where the runs go
- **Local disk** is too small, and loses the work with the node.
- **Pages under a scratch range of the tree** would need no second reader. But every run would be a checkpoint that history
  may never thin, one a minute for hours.
- **Blobs, named by ordinary rows.** Chosen. The ledger, the sweep, branches and `varve check` already know them, so progress needed no
  new storage code, and any prefix of the log is a state to resume from. A block's row also lists the blobs that its entries refer to. Without that, an image
  that an import had uploaded would be garbage until its leaf arrived.

The price is that runs are kept for the retention, like all that the log mentions. For an index of 200 GB that is two copies, or about $5.

Reading one block ahead in each run is the textbook way, and fails on a rewrite. Its runs do not overlap, so only one is being read, at
a megabyte a round trip. The rows give each block's first key, so blocks are fetched in the order in which they will be wanted, 32 at a time.

## How pages enter
A graft is spliced in at the leaves, by the same descent as any change, and the checkpoint builds the levels above it. Grafting whole subtrees
would save a hundredth of the work, and needs trees of unequal heights to be joined. The grafted pages are their own record of progress: the
job resumes after the last key that its range has.

The log cannot replay them. So a checkpoint records the last one that ingested, and thinning keeps those. Two more places replay log, and we
nearly missed both. A restore that avoids a corrupt pack starts from an earlier checkpoint on purpose. `varve check` reads
the log after a manifest that may be stale, and would have reported a sound index as empty.

## Catching up
| way | against it |
|---|---|
| Writers maintain the new index, as before | The range must be unwritten until the pages are in. For a rewrite, a writer cannot tell a stale entry from a duplicate. |
| Writers also log old values, as InnoDB's row log does | No hold and no cold reads, but up to three times the log for the main job, for hours. |
| Compare two checkpoints' trees | Delta pages make equal subtrees look different, and the last seconds still need the log. |
| **Read the log, and keep a shadow of each row that was touched** | Chosen. Writers pay nothing. The job reads each changed row's old version once, and that may be cold. |

A slice of the log is applied in two passes: first the keys that rows lose, then those that they gain. The targets then hold one moment's keys, so a
key that is taken is a true duplicate, with no need to ask whose it is. That is what lets the primary key change. A shadow lists the keys that a row has
now, and is written with them, so either pass can be repeated. One more thing had to be stored: where a half-applied slice ends. A successor that cut a
shorter one mixed two moments, and saw a false duplicate. The simulation takes 167 seeds to find that when it is planted.

A row must give the same keys each time. Numbering rows does not, nor does an indexed `UUID()`, so those rewrites still make writers wait.

## The switch
Locking the table would wait behind any open transaction, with everyone else behind that. Instead the job closes the guard that each writer reads.
Open writers fail validation and are replayed, and new ones wait on a lock that **a timer releases after 500 ms**, whatever the job is doing. A writer
that gets through opens the guard, and the statement commits only if it is still closed. So the bound does not rest on the job being quick, and safety does not rest
on the lock. The job's commits do not wait for the store, so its rounds shrink to milliseconds unless a unique key is cold.

Two traps were found by reading. A replayed writer locks the read that failed it, which is the guard, and the statement needs that lock: so writers peek
first. And a statement that is replayed keeps its locks, which could have held writers for the whole of its next attempt: so a job begins by releasing them.

## Who resumes
A job could finish by itself on the next owner, as CockroachDB's do. But its client has been told 50002, and would find the table changed hours
later, by a statement that may be what killed the node. So the job is paused, and the same statement takes it up, as with SQL Server's resumable
indexes. After a move the session runs the statement again by itself. The job was at first tied to the stamp of its table's entry. That
also changes when a foreign key comes to refer to the table, as happens all through a dump, so it is now tied to a digest of the description.

## Small tables
A sorted job takes about fourteen trips to the store before it has done anything. So below 100,000 rows and 32 MB the baseline is a snapshot in memory, and its
rows are added by the code that catches up: three trips, as before. A cluster that is not yet finalised does that at any size, so the old backfill could be deleted.

## Yielding
The first version gave each stage a quarter of the cores. But the stages overlap: 10 to 13 threads were runnable on 8 cores, and commits queued
behind them. Now all stages take turns from one share. A worker also times how long the scheduler takes to give its processor back, and if that is long it rests
four times as long. This needs no knowledge of the main job, and on an idle node it costs nothing that we could measure. Grafts were cut into smaller pieces at the same time, so the
gain is not shared out between the three.

## Measurements
The steps of `scripts/bench-jobs`, by hand, on three pairs of 8-core virtual machines: a node on one, and on the other the client and a store at 50-200 ms a request.
Each cell has a figure for each pair. The first pair was slower even without a job. Imported rows are 118 bytes of CSV, with two secondary indexes, one unique and random.

| idle node, thousands of rows a second | target | before yielding | now |
|---|---|---|---|
| import of 5 million rows | 200 | 319, 355, 330 | not run |
| import of 20 million | 200 | 366, 400, 378 | 372, 392, 374 |
| CREATE INDEX on a random integer, 20 million | 400 | 1,147, 1,248, 1,136 | 1,135, 1,251, 1,050 |
| INT to DECIMAL, 5 million | | 324, 303, 292 | not run |

Beside 5,000 sales a second, for 20 s, a job was run again and again on their table of 3 million photos. The books balanced each time.

| | the old backfill | before yielding | now |
|---|---|---|---|
| p99 alone, ms | | 184, 171, 182 | 214, 163, 165 |
| p99 beside an index of the titles | 642, 347, 254 | 537, 209, 305; again 695, 220, 231 | 375, 178, 181 |
| that index, thousands of rows a second | 68 to 71 | 250 to 338 | 227 to 332 |
| p99 beside a rewrite | | 526, 256, 311 | 421, 184, 188 |
| the longest sale beside a rewrite | | 1,484, 423, 716 | 1,003, 408, 682 |
| that rewrite, thousands of rows a second | | | 170, 209, 202 |

So the targets of 1.25 times the p99, and of no wait over a second, are met on two pairs and **missed on the first**, at 1.75 times and 1,003 ms. We suspect its
host, but did not show that. The target of 400,000 rows a second is met on an idle node, and not by this smaller index of text beside the main job.

## How it was tested
2,000 seeds of [the simulation](../docs/testing.md#the-simulation-of-a-long-job) pass, and it or a directed test catches each of 13 planted bugs. It found
nothing in the real code. Two planted bugs got past it at first, and both times the tests were too kind. A run's rows all fitted in one commit, so no crash left half a
run. And on virtual time nothing can happen between a job's last free round and its pause, so a test now holds the job there with a lock.

## Left open
- Nothing was run beyond the sizes above. Merges of more than one level are tested only with tiny runs.
- A rewrite that keeps its primary key sorts rows that are in order already. At 2 TB it would write them four times, where once would do.
- A rewritten table is cold. The job knows which rows were written meanwhile, but not which were read.
- A job does not slow writers that outrun it. Placement does not know of jobs, though a move now costs only minutes.
- ADD FOREIGN KEY is still checked in the statement's transaction, with writers held off.

## An index that never ended
Under `varve verify --rate 7000`, `CREATE INDEX` on under 200,000 rows had twice [had no reply in 55 s](promise-runs.md#the-rate). We guessed that the job was starved, or that writers outran it.
Timing each step showed neither: on 40,000 rows, loading took under 0.9 s, catching up at most 2 s, and the pause at most 0.7 s. But **a job that had finished was thrown away**, and its statement began again. That befell two builds of five.

Closing the guard replays every open writer, and a replayed writer locks what it reads. So each try left more writers holding the locks that the next one needed.

| cause | change |
|---|---|
| The statement lost a deadlock as it wrote the table's entry. A replayed writer holds that while it waits for the guard. It waits through a child, so the rule that spares parents spared the writer. | Once its job has caught up, the statement loses no deadlock to a writer. |
| A writer opened the guard while the statement was queueing for its lock. | That costs one more round of catching up, and not the job. |
| That wait had no limit, and every writer queued behind it. This fits the 5 s without commits, which we did not see again. | It has the 200 ms that it was meant to have, doubling with the pause. |

Locking the entry before the guard would only reverse the deadlock, since a replayed writer keeps its lock on the guard.
The statement's wait for the entry is still unbounded, so an idle client that holds it after a replay can stall the table's writers.

With the three changes together, under the same load, three builds of three ended without a second job, in 2.3 to 4.4 s. The largest had 57,000 rows, so no sorted job was timed.

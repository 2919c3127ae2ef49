# Temporary tables

Sakila did not load for want of them, and reporting procedures commonly use one. A temporary table must be private, outlive a move of its
database, stay out of the feed, end with its session, and never lose rows in silence.

## Where the rows live

Only the last was built. The others were ruled out by reading the code, and have no measurements.

| option | for | against |
|---|---|---|
| An ordinary table under a secret name | Savepoints, replays and moves work already. Any size. | Each statement waits about 100 ms, or can be lost at a failover. The rows are in the log, in copies and in backups for 14 days. A reaper must know which sessions live. Read-only transactions cannot write. `CREATE` must outlast a rollback, so it needs a commit of its own. |
| The owner's memory, fetched when the session leaves | One copy. | A failover loses the rows, so it needs a state "lost" and a new message. A stopping node must wait for idle sessions. |
| **The session's state, as a variable is** | Retries put variables back, and replies carry them. Privacy and cleaning up need no code. The rows outlive the owner. | Bounded by memory, and held on two nodes if the client's is not the owner. |

A review of the design had recommended the first as cheapest. It expected a table in memory to be "a second database in one transaction".
It is, but one with no commit to coordinate, as nothing can conflict with it or make it fail.

## How little is new

A transaction's writes were already a copy-on-write B-tree with free savepoints. `txn.Private` is such a tree with no snapshot under it.
Each table is alone in a `storage.Database` over one, with its own catalog. So indexes, checks, generated columns and every `ALTER TABLE` run
the code for ordinary tables. One tree for each table, and not one for the session, is what lets a rollback undo rows and leave definitions.

The committed versions are one immutable value in a hidden variable. A commit in the middle of a `CALL` assigns that in a way that a retry
undoes, or a procedure that starts over would add its rows twice. A client's commit does not, or a `TRUNCATE` that starts over after a move
would take back the transaction that it had committed first.

A reply carries the keys that commits have touched since the last. A version that does not descend from the one last sent goes whole.
With 300,000 rows in a table, a forwarded `INSERT` took 1 to 2 ms, and the first statement after a move 1.1 s.

A stamp of the session's tables in the plan's key would have made a procedure that drops and makes its table plan everything anew on each call.
Instead each plan lists its names and what they meant, and only a session with temporary tables looks at the list.

## What went wrong

- `DROP TABLE temporary, ordinary` went to the feed as typed, so a replica would drop the table that the first had hidden. Found by reading.
- Sessions first kept their own plans. An idle one would have kept a closed database's memory alive.
- A read-only transaction must let a write begin, to see which tables it has. That let `FOR UPDATE` on an ordinary table pass, with no lock.
  The script that MySQL had judged caught it.
- Every write panicked at first, on asking whether the table's database was moving in. A test now runs the SQL scripts with their tables made temporary.
- A privilege is waived only if its name meant nothing else in the statement. Or a temporary `t` would open `t AS OF`, and `t` under an invoker's view.

## Measurements

[The script](temporary-tables.py) took turns between one node and MySQL 8.4, on a machine with a load of 30. These are three rounds, in milliseconds.
The first three lines are mostly the client's time.

| | Varve | MySQL |
|---|---|---|
| make, fill with 20 rows, join, drop; 500 times | 543, 573, 573 | 513, 475, 517 |
| 5,000 single inserts | 645, 656, 637 | 602, 599, 583 |
| 5,000 reads by key | 715, 602, 690 | 706, 515, 688 |
| 20,000 inserts in a procedure | 901, 251, 409 | 191, 106, 182 |
| copy 1,000,000 rows | 3700, 2803, 3180 | 3406, 3285, 2875 |
| index them | 1626, 2769, 1684 | 5295, 5334, 4395 |
| scan them | 610, 685, 404 | 253, 267, 145 |
| join a tenth | 92, 67, 40 | 224, 178, 158 |
| update a tenth | 861, 636, 768 | 769, 528, 752 |

Two gaps remain. The scan is no slower than that of an ordinary table (359 to 393 ms against 363 to 376): it compares and decodes text, and the
tree is 7% of its profile. In the procedure, the tree is 15% and the commit of a version 13%. The rest is what any statement of a procedure costs.

A session with no temporary table tests a few more pointers for nil. `BenchmarkStatement` allocates as before: 21, 29 and 24 times for a select, an update and an insert.
The medians of eight alternating runs were 6.2, 11.0 and 9.2 µs before, and 6.8, 10.4 and 10.0 after. Runs of one build differed by up to 70%, so that settles nothing about time.

In one run, twelve sessions wrote their tables through one node, by statements, by transactions on a hot row and by procedures, through eight moves,
a killed owner and a paused one. Each compared its table, by both indexes, with its own sum after every step. 4,206 steps succeeded and 36 failed, and no sum was wrong.

## Left out

Rows do not spill to disk. With a cache of its own for each session, the tree could; the move between nodes would then need a stream.

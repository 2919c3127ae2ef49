# Dumps that are whole, and of one moment

## The problem

In an outage or a move, `mysqldump` and `mariadb-dump` could write an empty or torn dump, and exit with 0. And `--single-transaction` with
`--all-databases` or `--databases a b`, the usual nightly backup, got 50006 at the second database.

We put a proxy between `mysqldump` 8.4 and a real MySQL, and at each statement in turn either answered with an error or cut the connection.

| statement | an error | a cut connection |
|---|---|---|
| `SELECT` of rows, `SAVEPOINT`, `USE`, `SHOW CREATE TABLE`, `SHOW FIELDS` | noticed | noticed |
| `show tables`, `SHOW CREATE DATABASE`, `SHOW CREATE TRIGGER`, most `SET character_set_results` | torn, exit 0 | noticed by a later statement |
| the last pass, over the views: `show tables`, `SET`, the query of `information_schema.views` | torn, exit 0 | **torn, exit 0** |

So the earlier cure, to disconnect after a failed `show tables`, could never be complete. At the end of a dump a server has no way to report a failure. It has to answer, and rightly.

## What was built

A client is a dump tool if its login's `program_name` says so. Its own node then does two things.

1. **It repeats a statement that uses no rows** until the fault is over. There is no list of statements: it is the same class that may run in a lost transaction.
2. **It keeps the time of the snapshot.** The owner reads that under the commit mutex, as it takes the snapshot. Once the snapshot is lost, those statements read the schema as of that time.
   At a `USE` of another database, the snapshot is given up, and the transaction becomes `txnmode.Past`: each statement reads as of that time, on whichever node owns its database.

| option | why not |
|---|---|
| No time limit for any client's listings and `SET`s | `varve_store_timeout` would no longer bound an application's wait. |
| Know the tool by its statements | Each tool and release spells them differently. The old test of `show tables` remains only for a proxy that drops the name. |
| A new snapshot at each `USE` | The dump could have a later commit of `b` without an earlier one of `a`, hours apart. |
| Snapshots of every database at the start | The tool names them only later, and there may be 100,000. |
| Read the first database `AS OF` too | Simpler, and it would survive every move. But a dump of one database would then rest on clocks, and replay the log. |
| Go on reading the first database's *rows* after a loss | A new owner whose clock is behind can date a commit before the moment. The tools notice errors of rows, so those still fail. |
| Let every client's snapshot cross databases | That read is only as exact as the clocks. Applications keep strict serializability, and 50006. |

Any other client's listing, after a move, is answered if the schema's stamp is that of its snapshot, and otherwise fails.

## Measurements

Three nodes, both tools. One dump for each statement of each tool was paused before that statement. Then the rows and a view were changed (in the runs with a snapshot), the fault came, and all went on.
A dump counts as whole if it equals one made before the change or after it. The figures are whole / error / **torn with exit 0**.

| flags | fault | before | after |
|---|---|---|---|
| `--single-transaction a` | move | 32 / 95 / **20** | 52 / 95 / 0 |
| | outage | 2 / 139 / **6** | 24 / 123 / 0 |
| | owner killed | not run | 52 / 95 / 0 |
| `--skip-lock-tables a` | move | 131 / 0 / 0 | 131 / 0 / 0 |
| | outage | 2 / 98 / **31** | 127 / 4 / 0 |
| | owner killed | not run | 131 / 0 / 0 |
| default locks | move | 32 / 107 / 0 | 28 / 111 / 0 |
| | outage | 0 / 139 / 0 | 24 / 115 / 0 |
| | owner killed | not run | 28 / 111 / 0 |
| `--single-transaction --all-databases` | move | 50006 | 176 / 145 / 0 |
| | outage | 50006 | 144 / 177 / 0 |
| | owner killed | 50006 | 158 / 163 / 0 |

The two parts were not measured apart. With `--skip-lock-tables` there is no snapshot, so that gain is the repetition's alone.

## Wrong guesses

- **We fixed `information_schema`, and took `SHOW` for fixed too.** Our tests passed, and the sweep still had 20 torn dumps. After a move, `SHOW` got a stand-in of the transaction's own database, as it would of any other, and met no error. The check is now where stand-ins are made.
- **We hid the database `mysql`**, whose tables cannot be loaded. Oracle's tool then dumped nothing at all, and exited with 0: it holds the other databases back until it has met that one. It had always done so for an account that cannot see `mysql`, which now gets 1044.
  When we listed it, empty, MariaDB's tool failed for want of `general_log`. So it is listed to one and not to the other, by the login's `_client_name`.

## A planned stop of the tool's own node

SIGTERM refused the next statement of every client, wherever a dump was. Now a stopping node refuses new dumps, fails a running one at its next `SELECT` of rows, which the tools do notice, and otherwise serves it for up to 30 s.
To let every dump run on would only have moved the cut to the end of that time, and held up each stop during a backup.

On a lone node, we sent SIGTERM half a second before each packet of the tool in turn, with `--single-transaction`. The figures are whole / error / **torn with exit 0**.

| tool | before | after |
|---|---|---|
| `mariadb-dump` | 3 / 45 / **5** | 31 / 22 / 0 |
| `mysqldump` 8.4 | 3 / 52 / **5** | 37 / 23 / 0 |

A node must stop within 90 s, so a tool that is still in its last pass after the 30 s, as behind a blocked pipe, is cut off as by a death.

## What is left

If the node that the tool is connected to dies during the last pass, the tool exits with 0 and lacks views. It does so with MySQL too, and no server can answer then.
A dump that outlasts the retention period, or whose moment is in doubt, is disconnected at its next database.

A node of release 0.2.0 keeps the old fault, whether it is the client's node, the owner or the next owner. With one, a move and a change of a view during the last pass tore 6, 20 and 6 of 147 dumps.
A dump of several databases then fails with an error. A tool that is not recognised is as one on such a client's node.

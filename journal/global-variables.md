# SET GLOBAL

## The problem

`SET GLOBAL` changed the SQL library's variables in the process that ran it. That was not even the client's node, if the session's database was elsewhere. After `SET GLOBAL time_zone`,
`NOW()` was stored two hours apart through two nodes, in one table. A restart lost the value, and `SET PERSIST` was refused, so a cluster could not be given a zone or an `sql_mode`.

## Options

| option | why not |
|---|---|
| Refuse it, and add flags | Scripts and frameworks send it. Flags can differ between nodes too. |
| Send it to every node | A node that is down, or starts later, misses it. |
| A field of the cluster's settings, beside `read_only` | Those are compared whole, as the condition of every change of names or accounts. A map there would make unrelated changes collide. |
| **A key for each variable in the system database** | Chosen. The statement returns when every node's copy has been invalidated, as for a `REVOKE`. |

A node adopts the values when it brings its accounts up to date, which it does before each login and statement. If nothing has changed, that compares two pointers.

Forwarding needed no change. A forwarded session starts from the stock values and is told how it differs from those, so it never reads the owner's globals.

## What follows from storing them

- `= DEFAULT` deletes the key. Storing the stock value would hide a node's flag for ever, and a later release's default.
- A bad value would now outlast a restart on every node, so it gets the checks of a session's value. `time_zone` had none. A stored value that a later build refuses is logged and passed over, since a node that stopped could not be told to remove it.
- `varve_durable_reads` and `varve_pipeline_hot_rows` are refused. They would show uncommitted or undurable writes to clients that asked for nothing.
- `gtid_purged`, which MySQL's dumps set, is accepted and not kept.
- Before `varve upgrade` the statement is refused. An owner of 0.2.0 would drop the new field and report success.

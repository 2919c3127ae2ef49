# Rows and deltas for the system database

## The problem
Release 0.2.0 sent the whole system database to every node at every change, and stored all accounts as one value. On ten nodes, one `REVOKE` among 48,000 accounts
took 2.3 s and sent 220 MB. Sixteen at once made 0.2 a second, since each compare-and-swap failed the others. More accounts were refused, and so were names beyond 100,000.

The names were rows already. The cost was in five other places, and each had to go:

| what grew with the fleet | now |
|---|---|
| The owner scanned and sent everything. | Each change logs the keys that it writes, in its own transaction. A node gets the present rows of the keys after its version. |
| Each node rebuilt its maps, and several lookups scanned them. | Copy-on-write B-trees, with a second index each. |
| Each node decoded every account, and each statement encoded them all. | A row for each account, decoded when it is used. Four small indexes answer what used to visit every account. |
| `CREATE DATABASE` and every statement on accounts depended on the version of all accounts. | A statement sends the spans that it read, with their digests. The owner checks those. |
| Each change opened a connection to each node. | One notice at a time to a node. The changes that are made meanwhile share the next. |

These were built together, so what each gains by itself was not measured, with one exception. Before the migration, a cluster of new nodes has the trees and the shared notices, but the old form of accounts.
A `REVOKE` among 48,000 then took 2.4 s, and 0.1 s after it. So for a lone change the whole gain is from the rows and their deltas.

## Every node still has every row
The plan was for nodes to fetch only what they use. They decode only that, but hold every row.

| | every row, by deltas (built) | on demand (not built) |
|---|---|---|
| memory for 200,000 tenants | 180 MB on each node, of which 150 are accounts | those in use |
| a node's start | 4.0 s, against 1.6 s at 400 | flat |
| a first login on a node, or a definer | memory | a call to the owner, and perhaps a page from the store |
| the system database's owner dies | no tenant notices | those wait for the failover, and so do the sessions that move to its successors |
| logins with invented names | memory | a stranger's load on one owner |

The last two rows decided it: the death of one node would reach tenants that had nothing on it, and [an outage of one prefix](fallback-lease.md) would stop them.
It also needed an error and a context on every lookup of a name or an account. At some millions of tenants the balance turns. 400 nodes that start at once at 200,000 would take
about 60 GB from one owner (computed). They read in pages of 2 MiB and keep their progress, so that costs time and not memory.

## Choices
- **The log is in the database**, and not in the owner's memory, or every failover under load would have every node copy everything. It has keys only, so old password hashes do not linger in it.
  An owner of release 0.2.0 ignores it and leaves a gap, and a gap means a full copy. So it needs no gate.
- **Pages need no common snapshot.** The log from the first page's version names whatever the pages missed.
- **Digests of spans, and not versions of rows.** `DROP ROLE` must conflict with a grant of that role to an account that it never saw, and `CREATE DATABASE Shop` with a first grant on `shop`.
  That second check reads the two spans *around* its own spelling. Otherwise 200,000 grants on one common database would all conflict, and each would scan the rest.
- **The header is locked last.** Every change takes that lock, so it must not be held while a page is fetched.
- **The migration is the transaction that finalises.** The old cap bounds it, so it needs no steps to resume. The old form is translated at the edge: split into rows when it is read, and joined when it is written.
  That makes a change slower than in 0.2.0 until `varve upgrade`: 2.4 s against 1.6 s at 48,000 accounts.

## Figures
Three real nodes, the simulated store at 50-200 ms, etcd and the clients shared four cores of a loaded machine. Every database, account and grant was made by its own SQL statement. The databases were empty.
One run. Times are medians of 30, one at a time.

| | 400 tenants | 200,000 |
|---|---|---|
| `CREATE DATABASE` | 222 ms | 206 ms |
| `CREATE USER` | 80 ms | 89 ms |
| `REVOKE` | 83 ms | 90 ms |
| `DROP DATABASE` | 180 ms | 180 ms |
| a login and a query | under 1 ms | under 1 ms |
| all three nodes killed and started | | 9.5 s |
| `SHOW DATABASES`; a scan of `mysql.user`; `varve status` | 0.01; 0.02; 1.1 s | 0.6; 4.4; 4.9 s |

On the way, 1,500 clients made 1,245 databases, 1,293 accounts and 1,275 grants a second, with no error.
48,000 accounts that release 0.2.0 had stored were migrated in 5.7 s, and their names, hashes and `SELECT` grants were the same before, during and after.

## What still grows
- The listings in the table's last row. After them, one node's memory stood at 3.7 GB of its 4 GiB.
- An account is one record, so a grant to one that has thousands costs in proportion to those. So does a login whose user has thousands of hosts.
- `DROP ROLE` rewrites each member, in one transaction of at most 128 MiB.

## A wrong guess
The rows were expected to be all of a node's growth. A profile showed another 65 MB in the store's client, which kept a kilobyte for every database that it had ever created or looked at. It now forgets those.

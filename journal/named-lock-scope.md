# Who shares a name of GET_LOCK

## The problem

A name belonged to the current database. So a migration tool with no current database and an application with one could both hold `migrate`, as could
root in two databases. In MySQL a name is the server's. But 400 tenants that run one framework use the same names, and must not block or see each other.

The rule that gives both is that two sessions exclude each other if their accounts share a database. It is not transitive: root meets both of two tenants who do not meet.

## Options

Only the last two were built. [Earlier attempts](table-locks.md#one-name-for-all-databases-tried) looked for a key.

| way | why not |
|---|---|
| One key for each connected group of accounts | Root joins all tenants into one group. |
| A tenant's key at its database, and a second key for wider accounts | Root in one database and the tenant of another still both hold the name. |
| A key in every database that the account can use | Exact, but root would open and lease 400 databases, and be disconnected whenever one moved or was dropped. A database that does not exist yet has no owner. |
| Ask every node | A node that is cut off from its peers, but not from the store, stops every lock. |
| One arbiter that compares scopes | Exact, and blind to moves and drops. Every tenant's lock is two messages to one node. |
| **The arbiter, with delegations** | Chosen. |

## The design

A lock stays at its home, with its watch, its pins and its routing, so all that was known of failovers still holds, and a node of 0.2.0 excludes whom it did.
Before it takes the lock, a session gets a **claim** from the owner of the system database. The claim ends when the lock is neither held nor pinned. It is a lease of 5 s, and
a commit checks it against the clock, with no message. A new arbiter grants nothing during the grace period that it already had, in which the nodes state their claims again.

While no other claim touches a database, its owner gets a **delegation** of all its names, and grants them to accounts that can use only that database.
When a wider account asks, the arbiter recalls the delegation, and the owner states its claims as it would to a new arbiter. The same table serves the arbiter, a delegation and a lone node.

## What each part costs

`SELECT GET_LOCK(..), RELEASE_LOCK(..)` with a new name each time, from PyMySQL at the database's owner, in a cluster of three with the arbiter on another node.
Medians of 1,000 in microseconds, in three alternating runs on a loaded machine.

| account | 0.2.0 | now |
|---|---|---|
| a tenant, under a delegation | 190, 154, 135 | 206, 143, 149 |
| root, through the arbiter | 167, 131, 149 | 867, 818, 842 |
| root, with no current database | 457, 370, 333 | 469, 395, 361 |

So the arbiter alone adds 0.7 ms, and a delegation takes all of that back. Tenants go through the arbiter while an account with global privileges holds any lock, and for 10 s after a recall.

Four clients with three different homes incremented a counter under one name, in separate statements, through two moves, three pauses of 9 s and a kill. None of 248 values was written twice.
A tenant's holder kept its lock through the move, the pause and the kill of the arbiter.
Later a tenant wrote under a delegated lock while root, at another home, recalled it, through 16 faults with real processes: kills of either node or both, a stop, pauses, held connections, moves, and a store of 2.5 to 5 s.
No write that was sent after root's grant succeeded.

The price is a new dependence. If the system database has no working owner for 5 s, every holder is disconnected. After it moves or fails over, claims that are not delegated wait up to 5.5 s.
A longer lease would trade the first for more of the second.

## Deadlocks

The arbiter sees every wait for a name, so it finds a cycle of those at once, on any nodes. For rows and tables, it tells a waiter that has some which connections are waited for.
The waiter says, in its next poll, which of those wait for it in its database. A cycle that lasts three polls of 100 ms fails one `GET_LOCK` with 3058. Row locks pay nothing.

## Wrong guesses

- Handing back a delegation first took a claim for stated if its lease reached far enough. In virtual time a renewal of the delegation fell in the same instant, and a name had two holders. It now goes by the arbiter's answer.
- The scope was first that of the active roles, with the account's name to join sessions that differ by `SET ROLE`. A delegation knows no accounts, so the scope counts every granted role.
- The reproduction of the deadlock used one name in both databases, as root. Under the new rule that is an ordinary local deadlock, so it needed two names to test anything.

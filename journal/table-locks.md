# LOCK TABLES

## The problem

`LOCK TABLES t WRITE` gave a warning and held off nobody, and the documents said so. But two clients that each lock a table,
read a counter, write it and unlock, all in autocommit, then lose an update with no error. A line in the documents does not
make that answer right. It came up when every row of "Accepted, but different" was read again with that question in mind.

## Options

None of these was timed; they were chosen on what they would break.

| way | why not |
|---|---|
| Refuse it | Every file from mysqldump has it. |
| Make all up to `UNLOCK TABLES` one transaction | A dump's table would have to fit the 128 MiB of a transaction, and a hang-up would undo statements that had been acknowledged. |
| Write the table's description, so that earlier transactions fail validation | Costs a commit, empties the plan cache, and aborts transactions that MySQL would wait for. |
| **Metadata locks in the owner's memory**, as in MySQL | Chosen. |

A transaction notes each table that it opens, under one mutex of its database. The note is made where storage opens a
table, not from the plan, so triggers, cascades and DDL need nothing of their own.

## What we had not expected

- **Waiting is not enough for a reader.** An autocommit SELECT takes its snapshot while it is planned, before it reaches the lock.
  After the wait it would show the holder's work half done. So it starts again if any lock was released since its snapshot.
- **A lock cannot outlive its node**, and a holder that goes on without it is the original bug again. Its session is
  disconnected, as the holder of a named lock is. The price is that a planned move now ends a dump that is being loaded.

With only `READ LOCAL` locks the session still gets a snapshot, and does not stop writers. It cannot write, so it cannot tell, and
a default mysqldump of 2 TB would otherwise stop the database for hours.

## A real READ lock, tried and then kept

Others can tell, though: a tool that locks on one connection and reads on several gets an inconsistent copy. So a plain `READ` was sent the way of a `WRITE` lock, and `READ LOCAL`,
which is what mysqldump says, kept its snapshot. A writer then waited, and got 1205. At first it was not kept.

- It breaks the promise that a `READ` lock lets others write. The scenarios of `locks.txt` that rely on that stalled until their writers timed out. No lock can keep both that promise and MySQL's.
- An account with only `SELECT` could stop every write to a table, and a lock on a view still held off nobody. So statements that work now would have to be refused, for want of `LOCK TABLES` or for naming a view.
- The bug would remain for `READ LOCAL`, which InnoDB treats as `READ`.

We called that a choice between two behaviours. That was wrong: the promise was ours alone, and whoever writes `READ` expects MySQL's lock. Each objection had an answer.

- The promise now names `READ LOCAL`. The scenarios that relied on it say so, and are otherwise unchanged.
- `READ` needs `LOCK TABLES`, as in MySQL. `READ LOCAL` still needs only `SELECT`.
- A lock on a view also claims every name in the view's `FROM` clauses, through further views. The names come from the syntax tree and not from a plan, since a plan
  may have pruned a table. A common table expression's name is claimed too, which at worst locks a table of that name needlessly.

`READ LOCAL` still differs from InnoDB's. The dump tools send it, and read on the connection that locked.

## One name for all databases, tried

Every name of `GET_LOCK` was made global, as it is for a session with no current database. All such locks then live with the owner of the system database, so a statement that
uses one and also a table on another node needs two nodes. Statements that had worked got 50006, and five of the cluster's tests of named locks failed.
And any tenant could then hold a name such as `migration` against all the others. MySQL's one set of names and the privacy of each tenant's exclude each other, so it was not kept.

## Two keys for each name, not built

Two sessions should exclude each other if they have the same database or the same account. Only different accounts in different databases are tenants. That relation is not transitive,
so no single key gives it: a lock needs (database, name) at the database's owner and (account, name) at the system database's. On one node that is a few lines. In a cluster:

- `GET_LOCK` would hold locks on two nodes, where a statement runs on one. The second needs a lease that one node holds at another, with its own wait, watch and release.
- Each commit under any named lock would pin the second key, at three round trips, as those under a global lock do.
- A move of the system database would disconnect every holder in the cluster, and waits for the second key would be outside every search for deadlocks.

A single key, the one database on which the account has privileges, is cheap. But it parts that account from root when neither has a current database, and a `GRANT` would
change the key under a holder. It trades one pair of holders for another. Neither was built or timed. [An arbiter that compares accounts](named-lock-scope.md) ended the bug.

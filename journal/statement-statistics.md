# Statistics of statements, and an operator's other wants

## The problem
[The status page](watching-a-node.md) said that commits were slow, and never which statement was at fault or who held the lock.
`SHOW PROCESSLIST` covers one node and one instant. Tenants need the answer too, and must learn nothing of each other. The budget was 3% of the main job's CPU.

## Where a statement is counted
- **On the client's node.** That has the latency which the client saw. But rows, trips and lock waits arise on the owner, so every forwarded
  reply would have to carry them, in a new format.
- **On the node that runs it.** Chosen. Nothing is added to forwarding, and a reader merges the nodes' histograms, so a database that has moved
  still has one row for each shape. The hop is left out of the times.
- **In a table of the database.** Not built. It would outlast a node, but every idle database would pay for commits.

## Whose statement it is
The obvious key, the session's current database, is what `performance_schema` uses. It leaks: root, in `shop`, runs `GRANT ... ON rival.*`, and
the tenant of `shop` reads the shape. So a statement belongs to the database on which it had a transaction. If it had none or two, or was refused another
database, it belongs to nobody. The key is the ID, since a dropped database's name can go to another tenant. `TestATenantLearnsNothingOfAnother` plays the attacker,
with a view, a procedure and a trigger that root is made to run.

Shapes come from the statement's own lexer. The planner's templates were at hand, but keep the constants that name columns or choose an order, and so leak.
Suspension has a shape of its own, which works on raw bytes because it must run before a dangerous text is lexed.

## Bounds
A shape takes at most 8 KiB: its text, and histograms for the current 10 s, the 10 s before, and the rest. A call updates only the first.
The histogram of commit waits starts at 1 ms, and most statements take 50 µs, so this one is log-linear, eight buckets to a doubling, and stores only the range in use.

One LRU list for the node would let a tenant whose statements all differ wipe out everybody's statistics. Eviction takes from the database with the most shapes, an eighth
at a time, and folds them into one row, so that totals stay right. The slow log is limited by database for the same reason: a tenant can set `long_query_time` to 0.

## What it costs
**1.9%, 2.3% and 2.0% of the node's CPU**, in three profiles of 18 s of `scripts/bench` at 5,000 commits and 5,000 reads a second, with the page polled every 2 s.
That is every sample under a function that was added, of which serving the page is about 0.1. It leaves out whatever they cost others in cache misses or garbage.
The machine was overloaded, at a load average of up to 95, so the runs made 4,456 to 5,101 commits a second at 663 to 716 µs each, and their hottest row fell behind.
Three earlier profiles gave about 2.4%. Since then a `BEGIN` that does nothing is not counted, and a statement reads the clock once less.

We first compared CPU a commit between the commits before and after, on a separate 32-core machine, six runs of 15 s each, alternately, with the page polled.
Before: 1,659, 1,579, 1,359, 1,454, 1,645 and 1,816 µs. After: 1,489, 1,715, 1,395, 1,505, 1,488 and 2,519. The medians are 1,612 and 1,497, which shows only that
this method cannot see 3%: the host was short of cores, and in all but one run the hottest row fell behind, before and after alike.

Nearly all of the cost is cache misses on the entry and on the map that finds it. Counting one call in ten of a hot shape would remove most of that, and make
`CALLS` an estimate. It is not built, but is the next step if statements become much cheaper.

`SHOW STATUS` is counted by each session and summed when asked. The library's global counters, which every query wrote to, are no longer used.

## Hot rows and lock waits
Load shedding already names rows whose queues stand, but only from 16 waiters up. So each wait that ends is now counted against its key, in a map of 128 that
drops its lighter half when it is full. Nothing is counted for a lock that is granted at once. Waiters are linked in a list, since
finding them among a bulk load's 65,536 locks would hold the table's mutex for too long.

## Size
| way | why not |
|---|---|
| list the database's prefix | 20 TB is millions of objects, at 1,000 to a request |
| keep totals in the manifest | exact and free to read, but a change of format, and a full scan to start each existing database off |
| the byte counts in the tree's root | they know nothing of compression or of history |
| **add up the ledger**, 4,096 accounts from each end of each table, and scale by the tree's count of the rest | chosen |

Any node can do that without opening the database. It came within 5% of `varve check` for a database and its branch, and within 3% on 40,960 accounts of
random sizes. It has not been tried on a large real database, whose oldest and newest objects may be unlike the rest.

## A dead node
etcd drops a member three seconds after it dies. Remembering it in each node's memory would forget it at a restart, and nodes would disagree. The system database
would remember for good, but a node would need a commit in order to start, and could not be removed in an outage. So etcd has a second key, with no lease. A wiped etcd forgets the dead, which is acceptable for advice.
A node that stops in good order removes its key, or every scale-down would leave a warning. At first `varve.nodes()` listed the dead too. Two fault tests that
use it to see membership then waited for ever, so it lists members, as before, and only the status has the roster.

## The page in an outage
It used to fail with every other login, 30 s in, so that a revoked administrator could not get in. That administrator can already read `/metrics`, which has nearly the same figures.
So a login that cannot be confirmed is now checked against the last accounts that the node read, and gets the page without statements, keys or profiles.

## Error codes in PyMySQL
It unpacks a code as a signed 16-bit number, so 50001 is -15535. Only a code under 32,768 would cure that. Ours are documented, and applications retry by them. Sending other codes to a client that calls itself
PyMySQL would break those that mask the number as `docs/errors.md` tells them to, and would hide the commit whose outcome is unknown from them. Left as it is.

## Wrong guesses
- *Statistics of finished statements are enough.* The first picture said "All is well" over a transaction that had blocked three others for eight seconds, and a statement that
  never ends was in no list. Hence the warning, and `VARVE_RUNNING_STATEMENTS`.
- *A list can be collapsed as it is read.* That turned `(1, 'a', now())` into `(?, now())`. It is now done only for a list that is already long.
- *A database's data is its checkpoint.* Every new database showed 0 bytes for a minute. Log that no checkpoint has yet now counts as data.
- *A branch's ledger accounts for its own history.* It inherits its source's, and a new branch showed all of that as its own.

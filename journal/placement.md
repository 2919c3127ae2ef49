# Placement

Four hundred tenants, most of them idle most of the time, have to be spread over up to 400 nodes,
with an etcd that may be down or wiped. Every figure here is from one shared 32-core machine, whose
load average was between 20 and 150 at the time.

The weights and the rule for moves have since been [replaced](placement-by-capacity.md).

## No coordinator
A leader that assigns databases was the obvious design, and was rejected without being built. It is
one more thing to fail over, and its election waits for an etcd lease, whose shortest is 2 s. After a
takeover's 2.8 s there is no room for that in 5 s. Instead every node computes the same pure function
of its copy of the directory, and whoever finds itself named takes the database. A compare-and-swap
settles a tie if etcd is there, and the store does if it is not.

A hash alone would need no directory, but cannot express a move, a standby or a load. A directory of
all databases would make etcd hold the idle ones too. So the hash places, and the directory records
only what is open. The hash is of the node's name and not of its process, so a database that was
closed returns to the disk that has its pages.

The directory can be wrong or empty, and then the store is the authority: the last claim names a node,
and that node is asked. This costs a cold open three more round trips. With them one took 0.65 to 0.87 s.

## Not flapping
The first version had one threshold, 1.25 times the mean load, both for passing a node over and for
moving a database off it. With 400 Zipf databases whose loads then wandered by 15%, it kept moving them:

| 40 nodes, mean load 4,847 | busiest as placed | after moves | moves | moves in 10 later rounds of noise |
|---|---|---|---|---|
| move above 1.25 | 8,481 | 6,228 | 14 | 8 |
| move above 1.45 | 8,481 | 6,991 | 4 | 1 |

We took the second, at the price of a worse balance. At 400 nodes it made 27 moves in two rounds, and
then none. These come from `placement_test.go`, with one seed.

A database must also have been still for five minutes, which for long kept any test from seeing running nodes rebalance.
Placement's times are now multiples of one unit, which a test shrinks a hundredfold: of nine equal databases on one node
of three, five move, once each, and no commit is lost or in doubt. Writing it showed that one survey was enough for a move,
so that the backlog after a stall could cause one; now four in a row must agree. And a target that had warmed for long
took the database even from where an operator had since put it.

One run in real time, on a busy machine and before those two changes: ten databases with a Zipf skew, 1,000 sales a second,
all on one node of three. After five minutes the busiest moved, at the cost of 11 retries, and in the next twelve nothing did.
All 1,024,226 sales balanced. It ended at 679, 349 and 0 a second: the slack of 200 leaves a small cluster uneven.

## What 400 nodes cost
Loads are written only when they have changed by a quarter, so a steady cluster sends etcd nothing
but lease renewals. `BenchmarkManyNodes` runs 400 directories and etcd in one process (load average 130):

| | time | processor time, of all together |
|---|---|---|
| all join at once | 1.6 s | 6.1 s |
| all assign a database at once, until all see all | 1.3 s | 7.2 s |
| at rest | | 0.2 cores |
| one change, until the last node sees it | 20 ms; 39 ms in another run | |

Choosing among 400 nodes takes 50 µs, and looking for a move among 4,000 databases 0.5 ms. Those are
directories and not whole nodes. Not measured at that size: pulses, and changes of names or accounts,
each of which has every active node read the whole system database again.

On three real nodes, 400 databases came out as 135, 141 and 125 with the system database, and 50,056
sales with a Zipf skew all balanced. The waits of that run (p50 3.3 s at 2,000 a second) say only that
the load average was 150. Scaling from 2 to 16 machines was not run.

## Idle databases
One node created 10,000 databases with a table and a row each in 26 s, on a store with no latency,
and closed each after 5 idle seconds. With 3,311 open it had 26,932 goroutines and 3.1 GB resident.
With all closed it had 41 goroutines, and after a collection 200 MB of heap in use, against 37 MB at the
start. It sent the store 8 requests in 130 s, in all. The janitor's looks at each closed database,
56 in a retention, did not fall in that time.

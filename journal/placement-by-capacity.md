# Placement by capacity

[The first placement](placement.md) knew only transactions a second, and a node gave away one database a minute. On 0.2.0, the first of ten nodes
back after an outage took all 401 databases, and would have needed six hours to shed them. Two new nodes beside four were empty after eight minutes.
A node that ran for 50 ms in every 550 kept its 77 databases. A third of the standbys were in their owner's zone.

Runs with processes were on four cores of a loaded machine, once each, with a store of 50-200 ms. Every acknowledged insert was checked, and none was lost.
Simulations are those of `balancer_test.go`, with one seed.

## Two decisions, made in two ways
**Where does a database with no owner go?** Every node must give the same answer, or a request is passed back and forth. We considered a greedy packing
of all the orphans, which each node would compute. But during the loss of a zone no two nodes have found the same peers dead, and one difference changes
every later choice. "The emptiest node" is stable, but piles everything on it. So it is still a rendezvous hash, now weighted by each node's size times its free share, in eighths.
Nodes that are 25, 50 and 75% full get a half, a third and a sixth. No weight is zero, so capacity never leaves a database without an owner.
Weights alone still gave a full node up to 1.5% of new databases, and 13% if its cache was full, where 0.2.0 gave none. So a node above 90% now draws only if no other has room.
While etcd is away only sizes count, since views that froze one event apart would disagree until it came back.

**What should move?** Nothing waits for that answer, so it can have a coordinator. We considered letting each quiet node pull, or each busy one push. A move may warm for half an hour,
unseen by others, so each node would need to publish its intentions, or many would choose the same partner. Instead the fit node with the least ID plans for all, and counts its own moves under way.
That needs no election: two planners cost a needless move. One rule does for five resources. We first meant to balance each node's fullest resource, but any cache fills in time, and would hide the rest.
So resources are ranked, and a move for one may not unsettle an earlier one.

## Measuring a database's CPU
Go has no processor time for a goroutine, and admission reads no clock until the node is saturated. So the process's time is divided by an estimate from the statement statistics, which costs a statement nothing.
The estimate is scaled up at most four times, or a quiet database would be blamed for its node's forwarding. A database of few, costly expressions is therefore undercounted, and a long statement counts only when it ends.
That bound [made an overloaded node look empty](losing-a-zone.md#an-overloaded-node-attracted-databases), so it now rises as the node runs out of idle time.

The demand has its own key in etcd, which outlasts the assignment. It could not go in the assignment: 0.2.0 decodes and encodes that for its compare-and-swap, and would never again win one.
Nor can the builds share a hash. Keeping the old one for mixed clusters would be a second rule. Instead a new node never names an old one while a new one is as fit, so no redirect can cycle.
The price is that a new node's databases go only to other new nodes until the upgrade ends. Four nodes rolled forward and back under load, with four kills: the worst gap was 3.5 s.

## Evening out
| | before | after | when |
|---|---|---|---|
| processes: ten nodes return over 30 s, 401 databases | 401 on one | 39 to 45 | 75 s after the last |
| the same, but the first has four times the memory | 401 on one | 129, and 30 or 31 | 60 s |
| processes: two nodes join four, 24 databases | 0 to 1,179 reads/s | 418 to 428; no statement failed | 76 s |
| simulated: 400 nodes become 500, 4,000 uneven databases | 1.42 times the mean | 1.11, in 553 moves | within 120 s |
| simulated: 400 nodes return, 400 databases | 400 on one | one each | within 90 s |

Then every demand was drawn again, within 15%, each minute for twelve minutes. Equal databases did not move. Of uneven ones, 14 of 400 and 17 of 4,000 did, none twice.
We had guessed under 1%; a node that is just below the threshold crosses it, and sheds small databases because its large ones are resting.
One wrong turn: evening out the count of open databases took the many small ones from a node, and left it at half the mean CPU.

Those moves never died down: 11 of 400 databases moved in the next ten minutes, where the first placement's test had allowed 4. A wider threshold would give up the evenness after a node joins.
So an excess under 30% must now last for five minutes, except within ten minutes of a change of nodes. That meets the old bound, and the 17 of 4,000 became 5.

## What an even load is not worth
A move disconnects the holders of locks, and ends snapshots. The planner knew only of running statements, so a minute after a node joined it could end a migration's `GET_LOCK`, an import's `LOCK TABLES`, or a dump between two tables.
To count those as holds would have made every drain wait half an hour for a leader's lock. Instead they **anchor** a database against the planner alone, until 30 s after a report last saw one, since an import has gaps between its locks.
The target asks the owner once more just before the move. A lock that is taken in the moment after that is still lost, and a slow node is emptied regardless.

Anchoring on every read-only transaction would fix a busy database for good, and a list of their ages would cost each a mutex. So they are counted in two eras, which each report swaps once the older is empty. A dump counts at once.

## Room for a lost zone
A busy database fails over to its standby, so the standbys are the plan for a failure, and can be packed at leisure. Three zones at 60%, ten databases a node, the largest a third of a node.
An even spread would leave each survivor at 90%. The fullest, simulated:

| standbys are chosen | 12 nodes | 39 | 399 |
|---|---|---|---|
| by the weighted hash, in another zone | 127% | 159% | 197% |
| and the owner avoids nodes that the loss of its zone would crowd | 134% | 142% | 175% |
| and the planner hands standbys on | 97% | 97% | 107% |

The second step does little alone, since later moves undo it. It halves the third's work, from 2,185 standbys warmed again to 1,100. Letting the planner wait for 95% in place of 80% saved under a third of those, and left 112%.
The last 7% would need exchanges of two standbys, which are not built.

## Slow nodes
A node naps for 20 ms at a time, and from how late it wakes computes what a request would have waited. That is bad at 25 ms and ten times its peers' median, unless it got half of its processors, which is overload and the planner's business.
Seconds are counted by the node itself, so one long pause is one bad second. Eight in ten make it slow, and a healthy planner moves its databases.

That missed a slow path to the store: with 0.45-1.8 s added to each answer, a node flickered as `no store` and kept 32 of 35 databases. Publishing latencies would not do, as an idle peer's are stale
and a busy node would blame itself for a slow store. So after a slow write it times a listing, and has three peers do the same.

| with processes | found slow | empty |
|---|---|---|
| one of six runs 9% of the time, with 81 databases | 8 s | 15 s, but for the one that an operator had put there; work again 55 s after it was well |
| all six do, for 25 s | never | |
| one of four has a slow path, with 23 databases | 15 s | 21 s |
| the store is ten times slower for all, for 25 s | never | |

Not detected: a slow disk, and processors that run slowly without ever keeping the process waiting. Nothing here has run on separate machines, or with large caches to warm.

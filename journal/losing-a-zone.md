# Losing a zone at peak

A third of the nodes are lost, killed or silent, at 60% of the cluster's ceiling. Do commits pause for at most 5 s at the median and 10 s at worst,
is every acknowledged one kept, and is p99 back in 30 s with a hot set of 10 GB?

With nodes as processes, killing a zone gave a gap of 3.4 s. But there the survivors inherit the dead nodes' cores, and no link goes silent. Only separate machines can answer.

**The target is missed.** None of 5,776,465 acknowledged commits was lost. With 0.2 GB of data the pauses are within the target, and with 10 GB they are not. In no run was p99 back in 30 s.
[A later run](#again-with-warming-that-takes-turns), on larger nodes, met the target for pauses with 10 GB, and p99 was back in 42 to 48 s.

## The rig
Two clusters ran side by side, one for each size of data. Each had six nodes of 2 cores and 8 GiB, two to a zone, with `--memory 6GiB` and a disk cache.
A machine of 4 cores ran etcd and the simulated store, at 50-200 ms, and one of 8 ran the clients. The build was 754d4bcb.

[The load](losing-a-zone.go) has 60 tenants, from 8.6% of the traffic and data down to 0.5%. A sale reads any row of 1 KB, updates a counter and inserts an order, in five round trips.
Its 4,000 connections go to any node, so five in six are forwarded. Arrivals are random, a wait counts from when the sale was due, and no attempt begins after 10 s.
The audit looks for every acknowledged order, and checks that the counters add up to the orders. They always did.

The ceiling is the rate with every connection busy, for 12 to 25 s: about 11,300 a second with 0.2 GB, 7,600 with 10 GB, and 10,900 for release 0.2.0 with 0.2 GB.
A zone was killed with SIGKILL, or cut off from everything, and came back 41 or 42 s later.

**These were poor machines.** They were virtual, on AMD EPYC. The network's tunnels and the host's agent took about a quarter of each node, and the host stole up to 20% of a busy one.
It stole 38 to 49% of one node of the 10 GB cluster, `c0`, in every sample. So the rates say little about real servers.

## Every run
A tenant's pause is its longest time without a commit that began within 40 s of the loss. The median and worst are of the lost zone's tenants. [A script](losing-a-zone.py) computes them.
Rows of one group were consecutive, 105 or 130 s apart. **Only the two in bold began in good health**, as the p99 before shows. The rest are losses in a cluster that was already behind.

| build, data, sales/s | loss | tenants hit | pause: median, worst s | other tenants' worst s | p99 before, s | at 30-40 s: done/s | p50, p99 s |
|---|---|---|---|---|---|---|---|
| new, 0.2 GB, 6,800 (60%) | **killed** | 18 | 3.7, 7.8 | 1.9 | 0.43 | 7,082 | 0.26, 9.1 |
| | silent | 23 | 4.5, 6.0 | 2.1 | 1.3 | 5,966 | 0.42, 12.6 |
| | killed | 30 | 4.1, 5.6 | 2.0 | 11.8 | 6,262 | 0.26, 11.8 |
| 0.2.0, 0.2 GB, 6,520 (60%) | **killed** | 19 | 4.6, 5.4 | 0.8 | 0.32 | 6,582 | 0.32, 6.7 |
| | silent | 33 | 5.0, 5.6 | under 0.7 | 9.7 | 7,189 | 0.40, 5.2 |
| new, 10 GB, 4,560 (60%) | killed | 20 | 7.3, 14.3 | 22.3 | 3.2 | 2,226 | 10.3, 16.4 |
| | silent | 18 | 13.3, 97.7 | 74.5 | 20.1 | 2,092 | 10.1, 17.6 |
| | killed, with `c0` | 18 | 9.1, 52.3 | 17.9 | 16.2 | 1,973 | 10.4, 14.2 |
| new, 10 GB, 2,280 (30%) | killed | 28 | 16.3, 48.9 | 43.8 | 5.2 | 1,660 | 3.8, 20.0 |
| | silent, with `c0` | 21 | 9.5, 39.2 | 15.9 | 13.2 | 2,116 | 0.29, 10.9 |

We had meant to lose a zone three times in each way. We stopped after three in all, since neither cluster recovered between losses, and spent the time on the control and on 30%.

**The new build did no better than 0.2.0.** In the first kill its median pause was shorter, but its worst was longer, and it gave up 1,006 sales to none.
Its gain came afterwards: returned nodes had their share within 40 s, while those of 0.2.0 were nearly idle after 80 s.

## Why
These are readings of logs and stack dumps. None has been confirmed by changing the code.

1. **Warming seems to starve statements.** At 30%, a sound node opened ten databases within 3.1 s, and warmed 3.3 GB for them in the next 9.5 s. Statements that needed neither the store nor a lock took 8 to 10 s,
   and ended when the warming did, even in databases that it had owned before. The ten paused for 14 to 19 s. In [the queue for processors](overload.md), whatever is not in the queue goes first, and warming is not in it.
   So this may be new since 0.2.0, which we did not run with 10 GB. The first thing to try is to make warming take turns.
2. **A starved node looks empty.** [Pressure](placement-by-capacity.md) is the process's CPU time over its cores. `c0` was 98% busy, made 56 commits a second for 21 databases, and showed `4% cpu`.
   In the four minutes after the first loss the planner moved 11 databases to it, and 21 away. It was found slow only six and a half minutes after that loss. Pressure should count the time that the machine has left.
3. **Few tenants had a standby,** which takes 100 transactions a second, whatever the size of the cache: 3 of the 28 at 30%. That may be why less load gave a longer pause.
4. **60% of the ceiling is not 60% of the processors.** We had guessed that survivors would be 90% busy. But the nodes were 69 to 86% busy before the first loss, stolen time included, and up to 99% after one.
   So a backlog hardly drains. The shares were fair after the first kill (20 to 26% of the traffic each), and less so after the silence (19 to 31%).

## Not measured
Dedicated machines, more than six nodes, clients that connect to the owner, the loss of a member of etcd, and the promise checker's clients beside the load.
No case was repeated from good health, and no silent loss began in it. The 10 GB cluster was never healthy at 60%, so these runs cannot say what the target needs in machines or dollars.

## Again, with warming that takes turns
The question for a second run on the same rig: now that warming [takes turns](warm-up.md#warming-starved-statements), and [more tenants have standbys](cache-budget.md#who-gets-a-standby),
is the target met with 10 GB, killed and silent? If not, is it the replay of logs, or placement? Processes cannot say, for the reasons above.

The load, the data and the store were as above, but that we emptied the filling's log to save disk. None of 6,475,951 acknowledged commits was lost, and the books always balanced. One load, during a botched restart, was not audited.

### The same nodes of 2 cores
The build was caf45c84, and its ceiling 7,400 a second. Every tenant now had a standby. **The cluster was still never healthy**, even at 30%, so we lost no zone silently.

| sales/s | loss | tenants hit | pause: median, worst s | other tenants' worst s | p99 before, s | at 30-40 s: done/s | p50, p99 s |
|---|---|---|---|---|---|---|---|
| 4,560 (61%) | killed | 23 | 5.1, 23.2 | 36.4 | 11.1 | 2,292 | 10.2, 13.8 |
| 2,280 (31%) | killed | 26 | 4.7, 8.4 | 15.1 | 11.3 | 2,050 | 0.50, 10.9 |

### An overloaded node attracted databases
`b1` was 3% idle, with 1,500 statements queued, and showed `11% cpu`, where the others showed 22 to 25%. Nine of the planner's 17 moves went to it.
We had blamed stolen time, but that was the lesser half. The bound on [scaling the estimates](placement-by-capacity.md#measuring-a-databases-cpu) always held, so pressure was simply commits done, times 0.5 to 0.7 ms.
The more time a node spent on refusals, logins and misses, the fewer it did, and the emptier it looked.

| | verdict |
|---|---|
| Use the machine's idle time, from `/proc/stat` | Every node on a busy host would look full, even beside work of low priority. Not built. |
| Call a node full while its statements queue | It jumps from 22% to 100%, so it would give away two thirds of its databases, and then be given others. Not built. |
| **Sample how many processors have work, and divide the bound by the share that have none** | Chosen. It is continuous, counts time that the host withholds, and costs 20 reads of the runtime's counters a second. |

With that, a node whose host stole half its time showed 68 to 95%, and was given no more. At 2,280 a second p99 came down to 0.4-0.7 s, but only after 100 s, and by then the host stole less.
The caches were colder than in the run before, so **we have no clean measure of this change by itself**, only that pressure now ranks the nodes rightly at the top. It is noisy in the middle: nodes that were 59 to 77% busy showed 33 to 84%.

### Nodes of 4 cores
On 2 cores the tunnels and the host left a node 0.9 of one. So we moved the data to six nodes of 4 cores, with `--memory 10GiB`, which left about two. They ran the new pressure. The ceiling was 16,400 a second.
**Each loss began in good health.** There was one of each kind, 120 to 140 s apart.

| sales/s | loss | tenants hit | pause: median, worst s | other tenants' worst s | p99 before, s | p99 is back after | given up |
|---|---|---|---|---|---|---|---|
| 10,200 (62%) | killed | 27 | 4.1, 5.1 | 1.7 | 0.25 | 44 to 48 s | 1,241 |
| | silent | 24 | 4.0, 4.5 | 1.2 | 0.23 | 42 s | 2,189 |
| 5,100 (31%) | killed | 33 | 3.9, 4.3 | 0.7 | 0.20 | 26 s | 0 |
| | silent | 37 | 4.0, 4.2 | 1.5 | 0.20 | 15 s, with spikes of 1 to 1.6 s until 36 | 2,039 |

**The pauses meet the target, and p99 does not.** Replay was a wrong guess: from 15 to 23 s after the first kill, two survivors spent under 1% of their time on replay, following and warming together.
It is arithmetic. Four nodes did 11,000 to 12,200 a second, so the backlog of the pause and of the slow seconds after it drained at 1,000 to 2,000. Only cheaper commits or more slack will shorten that.
After a silence, sales are given up because the load waits 10 s on a connection to a silent node.

We did not run the old pressure on these nodes. The 10 GB, though dense, had 6 GB of bundles, since partly filled caches look scattered.

## Again, with a member of etcd in the zone
A review listed the pause of 98 s as a bug. It came from a cluster that was already overloaded, before warming took turns, and the runs just above are its remeasurement on machines.
We repeated the loss with processes: six nodes and three members of etcd in three zones, 36 small tenants with one client each, and a store at 50-200 ms. The lost zone had etcd's leader and the system database.
Its 12 tenants paused for 3.2 to 3.9 s when it was killed, and 4.2 to 4.9 s when it was paused. No other waited over 0.3 s. That is one run of each, at light load, so it says nothing of overload.

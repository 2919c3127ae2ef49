# One ticket and one budget for every queue

## The problem
Each queue had its own order and its own timeout, and nothing bounded their sum. With 3,000 clients fighting over 60 rows on an idle node, a read of another table took 50 s, because
[one gate](admission.md) held the whole database. A `CALL` that started over was the youngest again, and lost the next deadlock too. A statement that followed a move had every timeout again.
An overloaded node served its newest transactions first, and went on refusing for 7 s after a flood. The promise checker's flooded run [often hung](bugs/procedures-and-reads-starve-on-a-starved-and-overloaded-node.md).

## The design
Package `base/ticket` has a transaction's age, and a request's budget of time in queues. A session shows both to every queue through one `Bearer`.

| question | answer | why |
|---|---|---|
| Does the ticket name its tenant? | No. | Each queue knows that already, and divides by it in its own way: by database, or by user and then database. |
| How does it travel? | As an age. | A time of birth would make every client of a node with a fast clock the youngest. |
| What is the budget? | `innodb_lock_wait_timeout`. | It needs no new setting, and tools that lower it want to fail fast. |
| And for a procedure that commits? | Each commit earns a second back. The next transaction is as old as the budget that stays spent. | A fixed budget would fail a batch of a million short waits. With a new ticket for each transaction, a `CALL` of eight took 69 s in the convoy. With the old ticket, two loops could keep a row to themselves. |
| Is the oldest always first for the processors? | For its first 32 turns. | After that a few long transactions would take every turn. |
| Is the wait for room in the memtable charged? | No. | It is a wait for the store, which `varve_store_timeout` bounds. Its queue is first come, first served, and nobody loses a place in it. |
| May the oldest lose a deadlock? | Only if the server can replay it unseen, with the same ticket. | A replay holds locks that its client never asked for, in an order that is nobody else's fault. |

The queue for large packets comes before a request is known, and keeps its own limit.

### Gates by rows
Each tangle or failed replay marks its rows in a table of hashes, and joins them under one gate, as in union-find. A transaction meets the gate when it first uses a marked row.

| option | verdict |
|---|---|
| One gate, but only for those whose first lock is contended | An earlier trial. Other rows went free, but the flood still waited 48 s, and two crowds would share a queue. |
| A gate for each table | Package `txn` knows no tables, and the other rows of the table would wait. |
| **A gate for each connected set of troubled rows** | Chosen. It costs nothing until there is trouble, and then a hash for each row. |

It is slower to take hold than a gate on everything, since each row must first be marked. These are commits a second in the sixth second of `TestSurveyRushes`, with one seed, on virtual time.

| rows | 1,000 clients: one gate | gates by rows | 3,000: one gate | gates by rows |
|---|---|---|---|---|
| 3 of 500 | 7,995 | 8,812 | 20,536 | 18,311 |
| the same, dawdling | 2,206 | 2,793 | 2,599 | 2,477 |
| 4 of 50 | 2,252 | 2,207 | 2,190 | 2,114 |
| 10 of 5,000 | 7,206 | 6,747 | 7,465 | **6,187** |
| 10 reads, then 3 of 200 | 1,523 | 1,399 | 1,416 | 1,451 |
| 20 reads, then 1 of 200 | 1,282 | 1,286 | 1,148 | 1,144 |

So a crowd loses up to a sixth, and one that spreads over thousands of rows takes two or three seconds longer to recover.

Two changes were needed to get that far. Each was measured by itself, with 1,000 clients.

| change | without it | with it |
|---|---|---|
| One whose reads went stale at the gate gives its permit back, and its failure is no trouble | "10 reads, then 3 of 200": 215 in the second second | 1,434 |
| A wait by one that has passed the gate marks its row too | "10 of 5,000": 3,797 in the fourth second | 6,091 |

### An orderly convoy closed a gate
A gate first closed whenever its rows had over twice as much trouble as commits. But sales that lock a photo and then one hot account tangle too, behind a client that pauses. In `TestSurveyPipelining`,
one round had 128 units of trouble and 18 commits of those rows, while the database had 174. A new gate's first round had no commits at all, since its rows had only just been marked.
So 10,559 sales were held back, or 680 with pipelining, though none deadlocked.

Now the whole database must have had as bad a round, which was the rule of the one gate, or else the rows must be in disorder. That takes 64 failures in a round, or three deadlocks at most 10 s apart.
The pipelined sales had 26 failures in one round, so a few would not do. The database's ratio alone leaves a crowd beside healthy traffic without a gate, as `TestACrowdIsGatedBesideHealthyTraffic` shows.
Without pipelining, the survey went from 3,523 sales a second with a median of 1,050 ms, in one run, to 4,843-4,918 and 99-105 ms, in twelve.

### A jammed gate
A permit lapses after 100 to 200 ms, so that an idle client keeps nobody out. But then a gate lets in at least ten a second. On a starved node the rows served fewer, so the convoy formed behind the gate,
where nothing bounded it. We had not foreseen that: the flooded check showed 740 transactions in the rows' queues, and 143 at the gate. A gate now admits only one a second while its rows have as many blocked as it has permits.

| 500 clients lock two of 30 rows, and think for a second | waiting for rows | served in 50 s |
|---|---|---|
| permits only lapse | 494 | 106 |
| jammed at 2 blocked or more | 15-21 | 105-107 |
| **at 8 or more** | 12-13 | 123-162 |
| at 16 or more | 20-28 | 151-155 |

### How long a queue may be
A gate's queue may take 5 s to drain, and one row's three quarters of the request's budget. Neither refuses anybody while it has 150 waiters or fewer.
We first gave a row 5 s too. That refused clients behind a long holder, whose row's rate had been measured during the stall, and a pool of 200 that only loops on one slow row. MySQL's users expect both to wait.
A refusal near the budget harms nobody, as it takes the place of a timeout. Clients at a gate are deadlocking anyway.

### The door
Refusing the oldest and serving the newest kept waits short, but broke the rule. Plain first come, first served had [a median of 1.5 s](overload.md#what-each-part-gains-by-itself), since all wait behind those who are yet to be refused.
So an overloaded node now decides as a transaction arrives. It keeps as many as it has lately begun in 50 ms. The rest go to a list of their own, and are told at the old pace, or 7.5 times faster once none has joined it for 400 ms.
With 75 ms, reports of 20 ms had a p99 of 106 ms on virtual time, where the test allows 100.

The first door lowered goodput to 1,864 a second at five times a ceiling of 4,009. Clients come in bursts, as their commits become durable together. Most of each burst was turned away, the processors idled, and
the lulls passed for the end of the flood, which doubled the refusals. Now one that was turned away in the last 150 ms is taken back when the queue runs dry, and none is refused sooner.
On virtual time, with bursts of 120 and room for 5,000, the node served 2,450 without that, 3,900 with the first half, and over 4,750 with both.

### Moves
A move waited for the running `CALL`s, and then gave those that had begun meanwhile 10 s. Under a flood that never sufficed, and one move ran for over 150 s. It now goes on refusing new ones while the backlog drains.
Also, the end of every transaction woke every waiter for a table lock, and each then queued for a turn on the processors. Now only a release wakes them, and each queues once.

| the flooded check, on four cores of a machine with a load of 50 to 100; one run each | the move of the crowded database |
|---|---|
| tickets, budgets and gates | over 150 s |
| with the oldest first for the processors, the two changes above | 85 to 147 s |
| with jammed gates too | 20 to 24 s |

That last run passed, and so did two of later builds. Their slowest moves took 17 s, and 62 s with a benchmark on two of the same cores. We have not repeated the hour that failed.

## Results
All are from a shared machine with a load of 50 to 130, on four cores, so they are rough. Each is one run.

**The convoy.** 3,000 clients lock two of 60 rows, 50 ms apart, for 70 s.

| | before | after |
|---|---|---|
| a sale of other rows: p50; p99 | 50 s; 50 s | 100 ms; 198 ms |
| the crowd's commits a second | 44 | 120 |
| their p99 | 53 s | 10 s |
| the crowd's errors | 2,109 timeouts, 248 deadlocks | 31,669 refusals and deadlocks |
| a `CALL` of eight transactions on those rows: p50; p99 | 1.8 s; 51 s | 17 s; 18 s |

We did not time the other rows without the crowd in the same run. On virtual time they wait for nothing at all. In this run procedures had no turns of their own at the gate, which made the `CALL`'s median worse. They now get every other permit again, as before. We have not measured that.

**Overload.** `scripts/bench-overload -timeout 60s -offer 1,2,5,0.5 -settle 2s -duration 5s`, with the node on one core. "After" lacks the rule that none is refused within 150 ms.

| offered | before: done, % of 3,802 | p99, ms | after: done, % of 4,326 | p99, ms |
|---|---|---|---|---|
| the ceiling | 69 | 1,213 | 90 | **840** |
| 2 times | 69 | 508 | **78** | 332 |
| 5 times | 75 | 593 | **66** | 288 |
| half, 2 to 7 s after the flood | all | 8,462 | all | 179 |

The targets were 90%, 400 ms, and no refusal 2 s after the flood. Those in bold miss, and refusals went on for over 2 s. At the ceiling, the slow ones are those who queued in the second before the shedding began.
A quiet tenant's sales had a p99 of 162 to 188 ms in the floods, and its lookups 27 to 47 ms, both much as before. We have not traced where the rest of the goodput goes. The clients shared three starved cores.

**The main job.** With `TOGETHER=1 scripts/bench-cpu`, a simple sale took 286, 290 and 280 µs before, and 317, 286 and 276 after. The skewed mix, beside other work, took 1,094, 917, 1,052, 1,003 and 1,280 before, and 1,160, 977, 1,064, 993 and 1,203 after.
At 1,500 a second on the defaults, 10.1% were turned away before and 10.2% after, and the p99 of the cooler sales was 229 and 232 ms.

## Not built
- **A refusal before parsing.** Only a parsed statement is known to be one that may be refused. A prepare is never refused, and a flood of them queues with the open transactions.
- **A fixed bound on open transactions.** On a saturated node they go before new ones, which bounds those that want a processor. Those that wait for rows are bounded by gates, and those that wait for the store only by connections.
- **One policy for all shedding.** [The rules for a hot row](load-shedding.md) stay. They free a shared pool within a second, which a bound near the budget cannot do.

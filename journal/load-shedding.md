# Load shedding: a hot row must not take the pool

[A later page](hot-row-bound.md) extends this to rows that wait for the store.

## The problem
A sale that says `FOR UPDATE` and goes on for four round trips of 1 ms lets its row take 235 sales a second. Offered 470, the
queue grows by 235 a second, and each waiter holds a connection. When the application's pool is empty, everything waits for it,
though the node is idle. [Replay cannot help](concurrency-control.md#a-hot-counter-read-from-far-away), as the client has seen
the row, and [admission](admission.md) rightly ignores a queue that has no tangles. Nor can any order of service: the connections
are the client's, and the only way to give one back is to answer it. So the choice is between queueing and an error.

## The evidence that we ask for
An error where MySQL would have waited is a harm too. The pool is out of sight, so each test stands in for a part of it.

| test | what it spares |
|---|---|
| Three windows in a row, of 200 ms and 16 turns each, with arrivals at least 7/8 of turns, and no fall in length overall | a long holder or a migration (no turns); a burst or a backlog (few arrivals) |
| At least 16 waiters, and 250 ms of waiting | a closed loop that makes a short queue |
| A third of the database's connections wait for locks, or the queue has lasted 5 s | a passing overload, with connections to spare |
| One arrival in eight comes back to the row after an irregular number of its connection's transactions | a loop on one row; workers that claim a job and then finish it; a pool that does nothing else |
| Afterwards, at least one in 256 of the connections that were turned away goes on to other work | clients that retry in place, for whom an error frees nothing |

From CoDel comes the idea of judging a queue by whether it drains, in time and not in length. Its control law does not carry over.
It drops a little and expects the sender to slow down, whereas an application's users keep coming. So the queue is simply bounded,
at 100 ms of work, an eighth of the connections at most, and never under eight. Arrivals beyond that are refused, so each has the
same chance, and nobody who has waited loses their place.

## Queueing against shedding
Virtual time, eight cores, a store of 50-200 ms: `go test ./internal/txn -run SurveyOverloads -v -survey SEED`. Each run is 20 s from
the start of the overload, so the time to notice it counts. Each figure is the worst of three seeds. Unless a row says otherwise,
there are 470 hot sales and 4,500 others a second, 1 ms away, on a pool of 2,000. Waits of seconds are lower bounds.

| clients that are turned away | others' p99 in ms: queue | shed | hot row's commits/s: queue | shed | errors/s |
|---|---|---|---|---|---|
| do not retry | 7,299 | **156** | 234 | 235 | 236 |
| back off, four tries | 7,389 | **161** | 234 | 236 | 1,161 |
| retry at once, four tries | 7,325 | **156** | 234 | 236 | 1,155 |
| back off for ever | 7,347 | **161** | 234 | 236 | 4,074 |
| retry at once for ever, through the pool | 7,304 | 292 | 234 | 234 | 17,277 |
| retry at once for ever, on the same connection | 7,366 | 7,296 | 234 | 234 | 212 |

| other cases, with no retry | queue | shed | queue | shed | errors/s |
|---|---|---|---|---|---|
| a plain read, and then the update | 7,326 | **160** | 234 | 235 | 236 |
| a pool of 800 | 9,943 | **158** | 234 | 236 | 236 |
| same machine: 3,300 hot and 3,000 others | 10,715 | **154** | 1,602 | 1,655 | 1,634 |
| the same, on a pool of 1,000 | 11,028 | **238** | 1,600 | 1,650 | 1,642 |
| a tenth too much | 159 | 160 | 236 | 235 | 25 |
| ten times too much | 18,821 | 742 | 236 | 234 | 2,152 |
| a pool of 50, 5 ms away: 100 hot and 100 others | 11,343 | 736 | 49 | 49 | 53 |
| a pool of 300 among 5,000 idle connections, 500 others | 10,651 | 2,381 | 236 | 236 | 238 |
| 300 workers on the row with irregular jobs, 500 others | 196 | 195 | 236 | 235 | 212 |

Thirteen cases in which a user expects to wait got no error in any seed. They are `expectedWaits`, and run as tests.

Real processes, on a 32-core machine of their own, three runs each in turn:
`scripts/bench --workload flooded-row --duration 20s --warmup 3s`. It offers 400 sales a second to a row that takes about 110.
These runs were made before the test of 250 ms was added.

| | queue | shed |
|---|---|---|
| other transactions, p99 in ms | 18,104, 18,072, 18,006 | **165, 163, 169** |
| reads, p99 in ms | 17,400, 17,023, 17,383 | 1.7, 2.0, 1.8 |
| commits/s in all | 2,257, 2,288, 2,315 | 5,109, 5,147, 5,133 |
| sales of the row that commit, p99 in ms | 31,457, 30,999, 31,293 | 284, 281, 284 |

Shedding is the default. Queueing needs no patch, as it is `--queue-hot-rows`.

## Which error
This was settled by argument. **1205** is what MySQL gives at the end of a long queue, but it fails only the statement. The transaction
would keep its other locks, and its `ROLLBACK` would hold the connection for another 100 ms, waiting for its reads to be durable. To end
the transaction with 1205 would let a client that repeats only the statement commit half of one. **50001** has the right advice, but no
framework knows it. **1213** is known everywhere to have ended the transaction, and to be worth another try. Its fault is that some try
again at once, which the table shows to be harmless if the tries are bounded. The message asks for a pause.

## What failed, and wrong guesses
- **Errors with no pace.** Clients that retried at once for ever made 58,000 to 66,000 attempts a second, took the processors, and cut the
  row from 236 commits a second to 65-70. A row now gives at most 20,000 errors a second, and the row keeps its rate. On one or two cores
  [that was still too many](bugs/shedding-outlasted-an-outage.md).
- **Counting a freed connection only when its next commit was durable.** In a storm of retries the bad news then came first, and in one seed
  of three shedding was judged futile and stopped: 3,011 ms in place of 292.
- **Comparing a queue with its peak**, to tell that it drains. A queue that has the whole pool wanders below its peak, so a pool of 50 was
  never rescued (11,192 ms), and one of 1,000 only late (4,638 ms).
- **Shedding from a wait of 100 ms.** The survey said that a closed loop would lose nothing by it: 1,108 commits/s against 1,114. With real
  processes, 300 workers on one row, sharing their pool with 5,000 reads a second (`--workload one-row --rate 0 --connections 300`), fell
  from 1,177-1,386 to 961-1,018, and their p99 rose from under 400 ms to 1,600. The reads' p99 fell only from about 100 ms to 1-35. We did not find
  where the throughput went. The test of 250 ms is meant to spare that case, at the price of any pool too small to hold such a queue.
  In one run with it, on a busy machine, nobody was turned away.

## Limits
- A closed loop that mixes one row with other work at random looks exactly like an exhausted pool. If its queue is long enough it is shed,
  and may lose throughput as above. It should opt out.
- Noticing takes 600 ms or 48 turns, and up to 5 s if most connections are idle. A pool that fills sooner starves for that long, once.
  That is the 742, 736 and 2,381 ms above.
- Those already queued are served first, so for their few seconds every newcomer is refused.
- Clients that never give up have a backlog that grows without bound, and nothing in the server can cure that.
- Many sessions behind one holder that does not move can still take a pool. So can a queue for a range, or for a row that keeps changing.
- Clients that open a connection for each request have no past to judge by, and are never shed.

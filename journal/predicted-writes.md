# Predicted writes

## The problem
[Pipelining](pipelined-hot-rows.md) met its target at 1 ms, and we took the one round trip that was left for inherent. Then we ran it on separate
machines, three times, each on a new set. The code was the same, and the networks were not.

| a read's p50, which is about a round trip | the mix's p99, pipelined |
|---|---|
| 3 ms | 188, 196 ms |
| 5 ms | 1,288 ms |
| 7 ms and more | 8 to 12 s |

The hottest row is offered 195 sales a second, so it falls behind when a round trip reaches 5 ms. That is a slow network or a busy client, and neither is rare.

## The design
Most rows that are that hot are counters. So the server learns, for each of the hottest rows, how the transactions that lock it change it. If the row has a queue,
its holder retires the lock straight after the read, with the value that it is expected to write.

It took 150 lines, and no change to the lock table or to the proof. A follower's read is an assumption about bytes, which is checked before it commits, so it never
mattered where those bytes came from. And a leader that has offered a value which it has yet to write is just what a replayed leader is.

| choice | why |
|---|---|
| Learn from the stored rows, not from the SQL | `SET sold = ?` hides the arithmetic in the client. The difference of two rows shows it, whatever the statements. |
| Only integers that change by a constant | The stored row says which fields are numbers, so no schema is needed. |
| Only with two waiting | A row that keeps up then never shows anybody a guess. |
| Trusted after 50 hits; a miss costs 50 | A miss can send back a whole chain of 15. |
| Forgotten at a change of schema | The counter may have gained an index. |

A row with an `updated_at` is not predicted. One could guess the other columns, and let [replay](statement-replay.md) hide the difference from followers that did not read
the timestamp. But every write would then oust the whole chain behind it, and we did not try.

## On virtual time
`go test ./internal/txn -run SurveyPrediction -v -survey 1`: 5,000 sales a second, of which the hottest row gets 325. Each cell is one run: p99 in ms, and client retries.

| | pipelined | and predicted |
|---|---|---|
| 1 ms away | 149, 0 | 158, 0 |
| 2 ms | 156, 0 | 154, 0 |
| 4 ms | **2,165**, 0.01% | 176, 0 |
| 6 ms | **3,784**, 0 | 189, 0 |
| 4 ms; 0.5% roll back, and some statements come late | **2,405**, 0.11% | 187, 0.19% |
| 4 ms; a fifth update one account | **2,240**, 0 | 174, 0 |
| 4 ms; 0.2% upload an image | **2,159**, 0.08% | 181, 0.12% |
| 4 ms; 1% lock the row and buy nothing | **2,232**, 0.01% | 168, 0.08% |
| 2 ms; 1% do | 156, 0 | 156, 0.04% |
| 2 ms; 10% do, so nothing is predicted | 155, 0 | 150, 0 |
| 2 ms; 5% roll back | 159, 1.37% | 151, 1.48% |
| 1 ms; 5% miss the cache | 173, 1.39% | 167, 1.54% |
| one row, 2,500 a second, 1 ms | **901 a second** | 2,529 a second; 164, 0 |

Our own mix is just the kind that this suits, so [its figures](../docs/performance.md#the-mix) flatter it. A row that cannot be predicted has the limit that it had.

## What the first test found
Sellers that numbered their orders by the counter got error 1062, not 1213, after a miss. A follower's failed statement was answered before anybody had checked what it had read.
That was possible after a leader's rollback too, only rarer. It broke no promise, since the `ROLLBACK` would have failed, but a client takes a duplicate key for a fact.
Such an error now waits for the leader.

## Without the setting
From 1 ms away and with defaults the mix has a p99 of 13 to 15 s. We looked for a cure that keeps `FOR UPDATE` a mutex, and believe that there is none.
The lock must be held from its reply until the `COMMIT` arrives. That is five of the client's round trips, whatever the server does, so the row takes at most 200 a second
at exactly 1 ms, and is offered 195.

| idea | why not |
|---|---|
| Send the next reply before its statement arrives, to overlap the trips | A wrong guess is a false reply, to a statement that we have not seen. |
| Serve the newest waiter first | The excess is under 1% of all transactions, so starving it would mend the p99 of a short run, and nothing else. |
| Shed sooner | It [already spares](load-shedding.md) the other rows. Those turned away come back, and the row is no quicker. |
| Pipeline by default | It would silently break applications that act under the lock. |

What is left is to say so: `varve status` names the row, and suggests the setting.

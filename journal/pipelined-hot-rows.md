# Pipelined hot rows

## The problem
A sale locks a popular row with `FOR UPDATE`, uses the value, and goes on for four more round trips. From 1 ms away the row
then takes some 200 commits a second, and the hottest row of the main job is offered more. Its queue grows until it has every
connection. [Replay](statement-replay.md) cannot help, since the client has seen the value, and so nor can
[optimism](concurrency-control.md). Only one of those round trips is inherent: the one from the read to the write.

## The design
A holder retires its lock when the statement that wrote the row ends, and the next transaction follows it, as in Bamboo
(Guo et al., SIGMOD 2021). [The manual](../docs/hot-rows.md) says what users see. It is off by default, because a follower sees a
write that may never commit, and `FOR UPDATE` stops being a mutex for work outside the database.

In Bamboo the lock table's lists of dependencies are what make this safe. Here no answer may depend on the lock table, so
there are three layers, and only the first must be right:

| | |
|---|---|
| `txn/follow.go` | What a follower reads is an *assumption*. Before it commits, rolls back or confirms, it moves to the newest snapshot, reads the key again and compares the bytes. From then on that is an ordinary read. |
| `txn/pipeline.go` | Which rows are handed on, and when they are taken back. |
| `lock/chain.go` | The order of commits, deadlocks, and eviction. |

We first meant to compare the bytes under the commit mutex. That would read a page under it, and need a second path for
transactions that write nothing. Turning the assumption into a read just before does neither, and the mutex then validates that read like any other.

Set aside by argument:

- **Validate by the leader's identity.** A leader is often replayed, for a conflict on some other row, and then writes the same
  bytes again. By value its followers need not notice. In the survey with a hot account, 15% of commits are replayed and 0.1% retried.
- **Show a follower all its leader's writes.** It would never see a state that did not exist, but scans, indexes and large values
  would all need overlays from other transactions. A row whose key and index entries are unchanged needs none.
- **Lay assumptions over scans.** The scanned range would need a hole in the read set. A scan that covers the row waits for the leader instead.

## On virtual time
`go test ./internal/txn -run SurveyPipelining -v -survey SEED`, in the setting of the [first survey](concurrency-control.md#four-schedules).
Each cell is the worst of three seeds: commits/s, p99 in ms of sales that did not themselves stall, and client retries. Unless a row
says otherwise, 5,000 sales a second come from 1 ms away and lock a photo first. Differences in p99 under 20 ms are noise.

| | off | on |
|---|---|---|
| 0.4 ms away | 4946, 165, 0 | 4927, 160, 0 |
| 1 ms away | 4895, **2299**, 0 | 5019, 158, 0 |
| 2 ms away | 4726, **4694**, 0 | 4965, 172, 0 |
| 0.5% roll back, and 0.2% of statements come up to 100 ms late | 4846, **2629**, 0 | 5022, 178, 0.09% |
| the same, and a fifth update one account | 4866, **2945**, 0 | 5018, 178, 0.11% |
| 5% roll back | 4838, **2354**, 0 | 4965, 158, 0.84% |
| 1% upload an image | 4855, **3247**, 0 | 4962, 160, 0.38% |
| 5% miss the cache | 4293, **5241**, 0 | 4995, 175, 1.5% |
| two hot rows in either order, 2,000/s | 1764, **4654**, 4.3% | 1971, 167, 0.06% |
| a plain read, then the update | 4832, **2318**, 0.06% | 4962, 160, 0.08% |
| the update, then a read | 4862, **2304**, 0.05% | 4964, 158, 0 |
| one row, half each way, 3,000/s, 0.1 ms away | **1667**, 3644, 0.11% | 2996, 162, 0 |
| the same, 1,200/s, 1 ms away | **239**, 6447, 4.4% | 1199, 186, 0 |
| one row that nobody reads, 3,000/s, 0.4 ms away | 2962, 159, 0 | 3001, 157, 0 |

## Options tried
One seed each, with one thing changed. "Now" is the worst of the three above.

| option | workload | with it | now | |
|---|---|---|---|---|
| chains of 4 | one row, 1 ms | **831/s** | 1199/s | A chain must cover a transaction's length. |
| chains of 8, or of 64 | the same | 1208/s, 1222/s | | Retries did not differ either. We took 16, for longer transactions. |
| never evict | 1% images; 5% misses | p99 252; **4278** | 160; 175 | It does retry nobody. |
| evict at a queue of 16, not 4 | the same | p99 184; 236 | | It saves a fifth to a half of the retries. |
| let a stalled leader gain followers | 5% misses | p99 229, 2.4% retried | 175, 1.5% | They are evicted with it. |
| hand on rows that nobody reads | a hot account | p99 206 | 178 | A small loss, and half the replays. They stay with optimism, where a rollback harms nobody else. |
| go on handing on a row that is written twice | all do so, 3,000/s | 0.48% retried | 0.06% | |
| a follower yields only once there is a cycle | a hot account | 0.30% retried | 0.11% | |
| plain readers of a pipelined row do not wait for it | half only browse | 1.3% retried | 0.64% | We feared that they would drain the chain. No workload showed it. |
| plain readers always follow | the same | 0.20% retried | 0.64% | Refused: a report would come to depend on others' commits. |

Predicting a transaction's write, so as to hold the row for no round trip at all, [came later](predicted-writes.md).

## On real CPUs
`scripts/bench --duration 8s --warmup 2s --session 'SET varve_pipeline_hot_rows=1'`, with clients, node and store on one 32-core
machine of their own, and 5,000 reads a second beside the commits. Three runs each; the books balanced in all.

| | commits/s | p50, ms | p99, ms | retried |
|---|---|---|---|---|
| the mix, `--distance 1ms` | 5011, 5005, 4963 | 111, 110, 112 | 180, 165, 167 | 0.12%, 0.07%, 0.10% |
| `--workload one-row --images 0 --rate 3000` | 2989, 2990, 3025 | 99, 100, 99 | 163, 156, 162 | 0 |
| the same at `--rate 1200 --distance 1ms` | 1190, 1203, 1197 | 116, 119, 122 | 187, 188, 193 | 0 |

The aim for the first row was a p99 of 175, which one run missed. On a shared machine with a load average of 60 to 100, where
a round trip took 2.9 ms, the same mix had a p99 of 5.6 s: pipelining raises a row's limit, but a row can still be offered more.

With the setting off, `BenchmarkSale` with 300 clients gave 65,000-90,000 commits/s before and 69,000-87,000 after, and
with 3,000 clients 51,000-69,000 and 53,000-69,000. It makes the same number of allocations, of about 2% more bytes.

## Wrong guesses
- "Abort a slow leader, not its followers" cannot be had: they have seen its write. What helps is to give a stalled leader no
  new followers, and to evict it early, so that few go with it.
- A row that is found through a unique index could never have passed, since the queue forms at the index entry. That lock is now retired along with the row's.
- A follower that rolled back ousted those behind it, though it had passed on only what it inherited. A text scenario showed it.
  The oracle cannot: a needless conflict is no wrong answer.
- A review found four more faults outside the proof. Any queue evicted a slow leader, even one of sessions that had the setting off.
  A leader that could not be replayed was evicted on every try. A follower's `COMMIT` that timed out gave error 1205, which invites
  the client to send it again. And `SET ... = DEFAULT` did not turn pipelining off. The figures above are from before those fixes.

## Limits
- A transaction that may not follow waits for the whole chain, and those behind it wait too. That includes a foreign key's
  check of the hot row by a transaction that has not locked it.
- A lock is handed on only after a write or its prediction, or when its holder starts to commit or roll back.
- A holder that waits for the store between its `FOR UPDATE` and its write still holds up the queue.
- A leader whose session's last replay failed is never evicted, and can hold up a row for as long as any lock could.
- A plain read that follows keeps its place for only 10-100 ms, unless it goes on to write. If the row changes again before that
  transaction's next statement, it is replayed, even if it writes nothing.

# A transaction read writes that never committed

After `BEGIN`, a `SELECT` could return a value from a commit that was only in the owner's memory. If the owner then died, the reader's `COMMIT`
failed, but its client had seen the value. An outside check met dozens of such rows in every run.

**Cause.** Locks are released before a commit is durable, and a reply inside a transaction checked only the lease. That was the design, and it was
documented, but it made a dead node cost a right answer.

**Fix.** A reply waits for the commits that it shows, unless the session has set `varve_durable_reads = 0` or the transaction is pipelined.
The default is a third value, `AUTO`, because `ON` also keeps a session out of pipelining. Cluster version `DurableReads` covers that value.

Waiting for the whole snapshot, as `varve_durable_reads = 1` used to, makes every statement in a busy database as slow as a commit. Waiting for every
key that was read still holds a counter to one increment for each write to the store. So each commit notes which columns it changed, each read
notes which it uses, and the reply waits for the last commit in which the two meet (`txn/shown.go`). `write/exposure.go` says which columns a write
can reveal. Comparing with the durable value would have needed no notes, but misses a value that was changed and changed back.

If the wait fails, the statement's variables and warnings are put back, since they would show the same data.

A comparison of replies with and without a pending commit then found [what this had missed](a-reply-rested-on-a-commit-that-it-did-not-wait-for.md).

**Tests.** `TestAReplyWaitsForJustTheCommitsThatItShows` and `TestACommitThatNeverBecomesDurableIsNeverShown`. `varve verify` now holds even the failed
transactions of default sessions to the rule "reads are durable"; `--provisional-reads` runs its earlier workload.

**Cost.** A row that each transaction reads and then changes takes about ten commits a second, because the reader waits with the row locked.
[The main benchmark](../../docs/performance.md#durable-reads) has such rows. In three runs each, offered 5,000 commits a second:

| | commits/s | p99 ms |
|---|---|---|
| before | rate held | 163, 160, 162 |
| now, on the defaults | 3,431, 3,442, 3,492 | 11,641, 11,543, 12,075 |
| now, with `varve_durable_reads = 0` | rate held | 162, 164, 157 |
| now, pipelined | rate held | 160, 170, 155 |
| the simple sale, which only increments: before | rate held | 168, 163, 160 |
| the same, now, on the defaults | rate held | 159, 164, 160 |

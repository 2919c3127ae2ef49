# Workers on a nearly empty queue got 1213 from `SKIP LOCKED`

Since [`SKIP LOCKED` began to protect its gaps](skip-locked-allowed-write-skew.md), a gap with an insert under way could only be validated. The insert usually committed first, and the worker got 1213 after doing its job.

Skipping the new row, as InnoDB does, would not be serializable. So the two are put in the other order. A scan that has claimed a row takes the gap from the insert, whose lock is an implicit one,
and the insert waits at its commit for the worker, as if it had come a moment later. Validation is as it was. New scans may overtake a waiting insert for only a second, or overlapping workers would keep it out for ever.

These are single runs of 15 s on a store of 50-200 ms, with 8 workers, jobs of 150 ms, and 6 producers that hold each insert uncommitted for up to 200 ms and wait for it before the next.
The shares are of the transactions that found a job.

| the queue | `LIMIT` | 1213s before | after | jobs done before | after |
|---|---|---|---|---|---|
| by primary key | 1 | 0 | 0 | 263 | 194 |
| by primary key | 10 | 22% | 0 | 198 | 159 |
| by an index on the state | 1 | 1% | 1% | 270 | 198 |
| by an index on the state | 10 | 11% | 0 | 188 | 158 |
| by priority | 1 | 19% | 0 | 207 | 157 |
| by priority | 10 | 22% | 0 | 200 | 154 |
| by priority, and workers enqueue too | 1 | 43% | 2% | 208 | 164 |
| by priority, and workers enqueue too | 10 | 17% | 0 | 200 | 159 |

The cost is the producers'. Their longest insert took 2.2 s, where it had taken 0.6 s, so they made about a quarter fewer jobs. Autocommit producers lost about a twentieth at most.
A `COMMIT` could then wait for a worker, until [a later fix let scans skip such rows](a-long-job-failed-a-producers-commit.md).

At first a commit did not look at its locks again once it had waited for them. Scans took them in that moment often enough to leave up to 7% of conflicts, so it now looks just before its append.

The loser of a deadlock was replayed if one of its locks had been taken, even if the replay released a `FOR UPDATE` lock. That would have become common, so such a client now gets 1213.

The tests are in `txn/testdata/locking`, and `TestOverlappingWorkersPostponeAnInsertOnlyForAWhile`.

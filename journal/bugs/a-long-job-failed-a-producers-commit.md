# A worker's long job held up a producer's `COMMIT`, and then failed it

A producer had inserted job 1 and not yet committed when a worker claimed job 2 with `SKIP LOCKED`. The producer's `COMMIT` waited for the whole job, and got 50001 at the lock timeout. In MariaDB it does not wait, even at `REPEATABLE READ`.

- **Found by:** who found it was not recorded.
- **Cause.** The scan validated the absence of job 1, so the worker had to commit first, and the [insert was postponed](skip-locked-workers-got-conflicts.md). If the worker then wanted one of the producer's locks, they deadlocked.
- **A first fix** let the commit go ahead after five seconds. The worker then got 1213.
- **Fix.** A row that another transaction is inserting is a locked row, and the client has asked to skip those. So a scan leaves out of its read set each single key that another has locked for writing as it passes,
  and locks the gaps around them. Any other new row is still a conflict. A scan that ends with nothing claimed validates those keys too, so [two transactions cannot each find no row and add one](skip-locked-allowed-write-skew.md).
  No commit is postponed any more. A scan still goes ahead of an insert that is waiting for its lock, for a second.
- **Test.** `TestAProducerAndAWorkerWithALongJobBothCommitAtOnce`, `txn/testdata/locking`, and a scenario in `locks.txt`. The oracle of `TestRandomTransactionsThatSkipLockedRowsMissNoOthers` excuses a new row
  only if another open transaction had its lock by the end of that step, and the scan gave some row.
- **Cost.** The exception that `SKIP LOCKED` makes to serializability is wider, and is now InnoDB's. Without that, no order exists for a worker that misses a job and then changes what its producer read.
- **Wrong guesses.** We took it that both could commit only if the worker were ordered before a producer that had committed earlier, which a restore would contradict.

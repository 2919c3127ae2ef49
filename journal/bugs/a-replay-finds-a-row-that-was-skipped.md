# A replay found a row that `SKIP LOCKED` had skipped

An independent tester found this. A worker's `SKIP LOCKED` passed a job that was being inserted. The producer committed, and also changed a row that the worker had read. The worker then got 1213, where MySQL commits. Neither change does that alone.

- **Cause.** The replay's scan found the skipped row, and returned it in place of the one that was claimed. For inserts, the bug came with the fix for [a producer's failed commit](a-long-job-failed-a-producers-commit.md). A job that another worker gave back had always done the same.
- **Fix.** Each statement of an open transaction keeps the keys that it left out of the read set, and its replay leaves them out again, as many times. Later statements see those rows. A scan that claimed nothing has validated the inserts that it passed, so its replay skips none of them.
- **Test.** Four scenarios in `sql/wire/testdata/locks.txt`.
- **Cost.** A map entry for each skipped key, up to 4,096 for a statement. Beyond that, a replay can still give 1213.
- **Wrong guesses.** One set of keys for the transaction would have hidden a row from the later statement that took it.

A review also found that the oracle of `TestRandomTransactionsThatSkipLockedRowsMissNoOthers` excused any key that another had asked to lock. It now excuses a key only if that request had been granted when the step ended.
We first had it forget the keys of a deadlock's loser too. But a restart keeps its locks or takes them again, even at a plain read, so those keys are rightly skipped. Promise 11 now states the exemption, which had been only in the page on sessions.

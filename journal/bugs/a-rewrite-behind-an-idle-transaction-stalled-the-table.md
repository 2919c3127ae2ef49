# A rewrite behind an idle transaction stalled the table

A session updated one row and stayed idle. `ALTER TABLE ... MODIFY` then never ended, and writers of other rows waited for spans that doubled towards 512 s. **Found by** an independent tester.

- **Cause.** A rewrite [locks all the old keys](a-rewrite-dropped-row-locks.md), and later writers queue behind that request. It gave up after half a second, but queued again at once, and for ever longer.
- **Fix.** After one try, it takes away the locks that no client asked for. Their transactions are replayed, or get 1213, as when an index is added.
  A lock that was asked for must hold, so the rewrite waits for its owner at the back of the queue, where it holds up nobody, for up to `lock_wait_timeout`. Only then does it try again.
  So pauses grow only while one long transaction follows another, where they must if the rewrite is ever to end.
- **Rejected.** A cap on the pause would starve the rewrite among long transactions that overlap. Polling would hide the wait from the detection of deadlocks, and from the operator.
- **Tests.** `sql/storage/jobwait_test.go`.
- **Cost.** A writer that stays open for over half a second at the end of a rewrite is replayed, where it used to be waited for.

# A slow replay made the writers of what it had only read time out

A transaction had read a row, in a statement of 5 s. While it was replayed, a writer of that row with a lock timeout of 1 s got 1205.

**Cause.** A replay locks the reads that failed, and [those locks become soft](plain-reads-blocked-writers-after-a-replay.md) only when it has ended.

**Fix.** A writer that has waited for half of its lock timeout takes such locks. The other half is for any writers ahead of it in the queue. Validation still guards the read.
The transaction that lost the lock is not replayed again, since each replay would hold the writers up for as long and then fail in the same way.

**Test.** `TestASlowReplayMakesNoWriterTimeOut` in `session`.

**Cost.** A transaction whose replay takes over half of some writer's timeout, which is 25 s by default, gets 1213 where it used to commit at the writer's expense.

**Still open.** The writer still waits, which is a known issue. With no lock at all, a transaction that has read a busy row could never finish a replay. And the outline that
[a huge transaction](a-huge-writer-kept-its-reads-locked-after-a-replay.md) locks is not taken, or a long `INSERT ... SELECT` could never commit, so a writer can still get 1205 during that replay.

**Tried, and not kept.** A writer was let take such locks after half a second at most. Beside a writer that changed the row five times a second, a transaction that read it and then ran for a second
committed in none of ten tries, where it had committed in all ten. That turns a wait into an error that no retry cures.

Some wait is needed. A transaction that writes takes its place in the serial order at its commit, so a row that it read must not change from its last read until then. If writers come more often than that, they wait or it fails.
A procedure that has committed did once give way, and got 50002 for it, which is worse than the writer's 1205. MySQL 8.4 also gives 1205 to the writer of a row that an open `INSERT ... SELECT` has read.
The wait could be shorter if a replay ran only the statements whose reads had changed. That was not built.

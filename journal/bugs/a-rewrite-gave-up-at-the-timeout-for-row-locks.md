# A rewrite gave up at the timeout for row locks

Behind `FOR UPDATE`, an `ALTER TABLE` got 1205 at its last step after 50 s, whatever `lock_wait_timeout` was. It also went on waiting after its table had been dropped or renamed.
**Found by** a tester of [the fix that caused both](a-rewrite-behind-an-idle-transaction-stalled-the-table.md).

- **Cause.** One long wait had replaced many short tries. It had the timeout of a row lock, and nothing looked at the table meanwhile.
- **Fix.** The wait has `lock_wait_timeout`, and is watched like the job's other long steps.
- **Tests.** `TestARewriteWaitsLongerThanForARowLock` and `TestARewriteStopsWaitingForALockWhenItsTableGoes`, in `sql/storage`.
- **Cost.** None known.

# A rewrite was slow among overlapping locks

Beside workers that each held a row `FOR UPDATE` for 4 s, a rewrite took 31 to 52 s, against 4 to 16 s in 0.3.0.
**Found by** a tester of [the fix that caused it](a-rewrite-behind-an-idle-transaction-stalled-the-table.md).

- **Cause.** The pause grew only after nine tries, and each try now cost a whole transaction's length.
- **Fix.** Each long wait doubles the next pause. One idle transaction still costs the writers one pause.
- **Left as it is.** `lock_wait_timeout` bounds each wait, not their sum. A bound on the sum would always refuse a tool that sets a short timeout beside such workers.
- **Test.** `TestARewriteEndsAmongLongLocksThatOverlap` now has a limit.
- **Cost.** Among long transactions, other writers meet the longer pauses sooner.

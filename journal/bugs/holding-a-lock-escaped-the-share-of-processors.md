# A database took its neighbour's processors by holding locks or sleeping

On two cores, 150 connections ran long reads in one database. A neighbour's point read took 9 ms at the median. It took 0.9 to 1.7 s if each of them had a transaction open or held a named lock.

- **Cause.** A session that held locks never waited for a turn, and a statement that had given up its turn in `SLEEP` ran on without one.
- **Fix.** While its database has a limit, such a session may run for 100 ms between turns. Then it queues, but is never refused. A statement queues again after `SLEEP`. The neighbour's median is now 5 to 9 ms.
- **Tests.** `TestHoldingLocksExcusesOnlyBriefWorkFromWaitingForATurn`, `TestAStatementWaitsForATurnAgainAfterSleeping`.
- **Cost.** In the greediest database of a saturated node, a transaction that has done long work keeps its locks while it queues, for up to 10 s each time.
- **Still open.** Nothing stops a statement once it runs, so long statements that start together within their allowances still slow the neighbour until they end. The README's known issues have that.

No small cure for that was found. To queue every statement of an open transaction would make the holders of locks wait behind those who want their locks. The cure is for the executor's loops to give up their turn, which was not tried.

[A queue](../overload.md) whose turns are not counted, and whose statements yield, has since replaced this fix and its tests.

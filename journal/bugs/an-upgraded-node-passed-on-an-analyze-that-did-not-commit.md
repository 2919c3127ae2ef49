# An upgraded node passed on an ANALYZE that did not commit

In a rolling upgrade from release 0.1.0, a client of an upgraded node ended a transaction with `ANALYZE TABLE`, was told OK, and lost the transaction. It also lost its next writes,
which it took for autocommitted. The promise checker showed it with seed 925, in 14 of the [295 lost commits](../../docs/promise-list.md#upgrades-from-release-010) of that run.

**Cause.** The database's owner was still of 0.1.0, in which [that statement does not commit](wrong-statements-committed-implicitly.md). An upgraded owner refused the statement
from an older node, but an upgraded node sent it to an older owner.

**Fix.** In a transaction that is open on the owner, `ANALYZE`, `OPTIMIZE` and `FLUSH` get 1235 instead of going to an owner that lacks the cluster version `MaintenanceCommits`. The transaction stays open.

**Test.** `TestMaintenanceIsRefusedIfTwoBuildsWouldDisagreeOnItsCommit`.

**Cost.** An application that runs such a statement in the middle of a transaction gets 1235 during an upgrade in both directions, where it got it in one. No format or message changes.

**Wrong guess.** The losses looked like a failure to recover commits after a fault. None of them had ever been committed, as `LAST_COMMIT_TIME()` showed each time.

**Wrong at first.** The fix spared a transaction that had only read. A tester who was attacking it found that this one too stayed open, so the next write joined it and was lost when the client left.

**Left.** The same tester lost rows by `CALL` of a procedure that runs `ANALYZE`, on an owner of 0.1.0. Only that owner sees the statement, which may even be text that the procedure prepares,
so no change to this build can find it. [The guide to upgrading](../../docs/upgrading.md) says so.

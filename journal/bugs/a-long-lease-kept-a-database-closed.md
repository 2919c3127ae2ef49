# A database whose owner had a long lease could never be opened after a crash

A node with `--lease 10m` was killed. Other nodes tried 36 takeovers in six hours, and none served its databases.

**Cause.** An opening was abandoned after 10 minutes. It ends with a wait for the old owner's lease, plus a tenth, and that wait starts
from zero in each attempt, since no node trusts another's clock.

**Fix.** The limit stops when only that wait is left (`db.WithOpenLimit`). The wait has a bound of its own, `manifest.MaxLease`, and covers
the leases of shared logs too. Nothing stored changes, so a store that is already in this state opens. Lowering `MaxLease` would have made its manifests unreadable.

**Tests.** `TestADatabaseOpensAfterTheLongestLease`. `TestAnOpeningThatIsStuckEnds` shows that the limit still holds for the rest.

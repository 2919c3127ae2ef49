# An owner that had been replaced granted named locks, and kept their holders connected

A node was cut off, but kept its clients. Long after another node had granted a lock, the old one still told its own holder that it had it.

**Cause.** The lock functions did not confirm the lease, and a holder was disconnected only once its database had closed. An idle owner lets its lease lapse, so it never met the fence.

**Fix.** Every answer about a lock needs the lease. While a lock is held the lease is renewed, and the holder is killed once it has lapsed for `db.Grace`, 5 s. A successor that
fences an owner grants no lock for that long, plus a tenth. `LOCK TABLES ... WRITE` follows the same rule.

**Test.** `TestALocksHolderIsDisconnectedBeforeASuccessorGrantsIt`, and `TestALockOutlastsIdlenessAndAShortOutage` for the other side.

**Cost.** An idle database with a held lock writes a segment about once a second. A longer outage of the store disconnects holders, and the first locks after a failover wait 5.5 s.
With no grace period, one request that took a second would have ended a migration.

**Handovers.** At first only a failover began a grace period. So a lock still had two holders if the successor handed the database on within it, or if a planned move
came while the holder's node was out of reach. A closing owner now waits up to a second for every holder's node to answer the hang-up. If one does not, or if the owner's own grace period
has not ended, its release leaves `unfinished` at 1, which makes the next owner wait as after a failover. The field is not new, and earlier builds only clear it.
The tests are `TestAHandoverDoesNotCutAGracePeriodShort` and `TestAHandoverLeavesAGracePeriodIfAHolderIsOutOfReach`. Each such move begins the 5.5 s again.

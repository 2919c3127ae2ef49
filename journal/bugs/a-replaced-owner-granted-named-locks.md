# An owner that had been replaced granted named locks, and kept their holders connected

A node was cut off, but kept its clients. Long after another node had granted a lock, the old one still told its own holder that it had it.

**Cause.** The lock functions did not confirm the lease, and a holder was disconnected only once its database had closed. An idle owner lets its lease lapse, so it never met the fence.

**Fix.** Every answer about a lock needs the lease. While a lock is held the lease is renewed, and the holder is killed once it has lapsed for `db.Grace`, 5 s. A successor that
fences an owner grants no lock for that long, plus a tenth. `LOCK TABLES ... WRITE` follows the same rule.

**Test.** `TestALocksHolderIsDisconnectedBeforeASuccessorGrantsIt`, and `TestALockOutlastsIdlenessAndAShortOutage` for the other side.

**Cost.** An idle database with a held lock writes a segment about once a second. A longer outage of the store disconnects holders, and the first locks after a failover wait 5.5 s.
With no grace period, one request that took a second would have ended a migration.

**Left open.** The wait is not stored. If a successor hands the database over within those 5.5 s, the next owner does not wait out the rest.

# IS_USED_LOCK took the session's word for it

An independent tester got 1 from `IS_USED_LOCK(name) = CONNECTION_ID()` in two sessions at once. The lock had been taken with no current database, and its home had moved over [a full link](a-lock-passed-on-before-its-holder-heard-over-a-full-link.md). Release 0.3.0 did the same.

**Cause.** On a node that was not the lock's home, the function looked in the list that travels with the session, and confirmed only the current database's lease.

**Fix.** It pins the locks at their home, as a commit does.

**Test.** `TestIsUsedLockAsksTheLocksHome`.

**Cost.** Two round trips between nodes, for a session that asks after its own lock from elsewhere.

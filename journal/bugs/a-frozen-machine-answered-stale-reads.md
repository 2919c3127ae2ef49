# A frozen machine answered stale reads

A virtual machine was frozen with both clocks stopped, and replaced. After the thaw it answered stale reads for up to 2 s, admitted dropped accounts for up to 30 s, and told a client that it still had a lock.
We had listed that as an assumption. A review showed that our argument proved only a cost.

**Cause.** The node timed its own lease.

**Our wrong guess** was that a peer's word proves nothing unless every takeover has first told that peer. A peer need only tell the time.

**Fix, and cost.** [A witness times the lease](../a-lease-timed-by-a-witness.md).

**Tests.** `TestALoneNodeThatWasFrozenAnswersNothingStale` and `TestClusterOutlastsAFrozenOwnerWithNothingStale` freeze real processes. Without the fix, 17 of their 18 probes were stale. `TestRandomFreezesLeaveNoLapsedLeaseInForce` tries the witnesses' faults.

# A restore to a moment in a machine's freeze held commits that were made after it

A machine was frozen for 10 s with both of its clocks stopped, and took a commit before the store's first reply. That commit was [dated 10 s early](a-frozen-machine-dated-commits-early.md),
so a restore or an `AS OF` to the middle of the freeze held it.

- **Fix.** The clock remembers the last time that a reply bore out. When later replies are far ahead, the owner records a *doubt* in its manifest, from that time until it or its successor is sure of the time again.
  A restore to a time in that period is refused with 1210 if it would hold a commit that is dated in the period. If the dates come back, the doubt is withdrawn. Copies inherit the doubt about their last commit.
- **Why it is safe.** A doubt changes no commit, no commit time and nothing that the collector keeps. The worst that a wrong one does is to refuse a restore, and the error gives the exact times on either side.
- **Cost.** The cluster version `Doubts`, for a field of the manifest. With right clocks there is no request and no wait. Dates that are ahead for over 300 ms cost two manifests for each database that was committing.
  If the owner changes before they come back, as it does after 20 s, that period stays refused though no machine was frozen. The times of its commits [are still accepted](a-doubt-put-commits-out-of-reach.md).
- **Tests.** `TestNoRestoreToAFreezeHasACommitThatCameAfterIt`, and the others in `engine/db/doubt_test.go`.

**Why the time is not corrected.** A frozen node and a node whose store has jumped ahead get the same replies. The first should date the commit by the store, and the second by its own clock.
Only a time that both clocks have passed before the acknowledgement is right for both. The commit would have to wait for as long as the freeze lasted, and so would every read of it.

**What remained,** until [the first way below was kept after all](a-restore-was-wrong-though-the-clocks-had-differed.md). The commit is durable before the node can know. [Its acknowledgement waits for the doubt](a-crash-after-a-thaw-lost-the-doubt.md), but if the node dies or is replaced between the segment and the manifest,
about a second, its successor recovers the commit with the early time and no doubt. The objects then hold the same bytes as if a node with a right clock had made and acknowledged the commit before the freeze, and died.
There a restore to the commit's time must hold it. Only the time at which the store says that it received the segment tells the two apart.

| way | result |
|---|---|
| The successor doubts any segment that the store received over 2 s after its commits' times | Counted in the simulation, with right clocks and no freeze. It would have refused exact restores after 46 of about 1,270 takeovers that recovered commits. Not kept. |
| The successor dates such a segment's commits anew, and a commit that took over 2 s is acknowledged only after a manifest has confirmed its time | The successor's half was built, and cured the case. But the store's time of receipt is not part of the object. A segment that was [put back](../../docs/corruption.md#cures) an hour after a crash got that hour as its time, and a restore to the time of an acknowledged commit then lacked it, with right clocks. The owner's half cannot help, as that commit was quick. Not kept. |

**Wrong guess.** At first any leap of the clock beyond its allowance for drift was a doubt. In four of 1,000 seeds a slow oscillator and the error of the dates together exceeded that. The allowance now has a second more.

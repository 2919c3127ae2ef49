# A crash leaves a past outage in doubt (partly open)

An independent tester found this. Writes to the store were out for 3 s, 29 quick commits followed, and the node was killed. Every clock was right, yet the times of the outage got 1210, for good. A pause of the process did the same. Another tester showed that a failover is enough, with no crash.

- **Cause.** `landedLate` doubts any late segment among the last 10 s, which are not yet archived. The bug came with the [rule for doubts](../clocks.md).
- **Fix.** The owner archives as soon as a prompt segment follows a late one. It does so once a minute at most, since a store that is slow may be throttling.
- **Test.** `TestACrashSoonAfterAnOutageLeavesNoDoubt`.
- **Cost.** A database writes up to one more archive and manifest a minute, and only after a segment has taken over a second.
- **Rejected.** The successor could let a prompt segment vouch for earlier ones. But a thawed machine whose clock has just been set leaves the same segments.
- **Still open.** The doubt stays if no commit follows the late one, or if the log was slow twice in a minute. `TestKnownBugALateSegmentBeforeACrashLeavesNoDoubt` shows the first.

# A crash leaves a past outage in doubt (still open)

An independent tester found this. Writes to the store were out for 3 s, 29 quick commits followed, and the node was killed. Every clock was right, yet the times of the outage got 1210, for good. A pause of the process did the same.

- **Cause.** `landedLate` doubts any late segment among the last 10 s, which are not yet archived, although later ones of the same epoch landed on time. The bug came with the [rule for doubts](../clocks.md).
- **Fix.** None has been tried. The owner could archive at once when a prompt reply follows a late segment.
- **Test.** `TestKnownBugALateSegmentBeforeACrashLeavesNoDoubt` of `doubts_have_limits_test.go`, in `test/knownbugs`.

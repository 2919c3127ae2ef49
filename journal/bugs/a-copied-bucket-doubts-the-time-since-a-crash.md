# A copied bucket doubts the time since a crash (still open)

An independent tester found this. A node was killed, and its bucket was then copied and adopted. Every clock was right, yet the times from about 10 s before the crash until the copy got 1210, for good.

- **Cause.** `landedLate` takes a segment's `Last-Modified` for the time at which it landed, and a copy renews that. The bug came with the [rule for doubts](../clocks.md).
- **Fix.** None was built. A takeover could ignore the stamps of segments from before the last adoption. But those stamps are the only sign of a freeze just before the crash, so that would trade a refusal for a wrong restore.
- **Test.** `TestKnownBugACopyOfACrashedNodesBucketLeavesNoDoubt` of `doubts_miss_their_period_test.go`, in `test/knownbugs`.

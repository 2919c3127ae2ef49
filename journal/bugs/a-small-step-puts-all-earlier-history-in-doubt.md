# A small step puts all earlier history in doubt (still open)

An independent tester found this. Beside a store of 250 ms, and without NTP, the clock was set 150 ms ahead for 3 s. A busy database then refused (1210) its whole history on that node, for good.

- **Cause.** `accuse` begins a doubt at the last reply that ruled out so large an error. No reply of so slow a store rules out 100 ms, so the doubt reaches back to the node's start. The bug came with the [rule for doubts](../clocks.md).
- **Fix.** None was built. The doubt could begin at the step, which the node sees against its monotonic clock. But the step may have mended an error that was there before, and restores to that earlier time would then be wrong in silence.
- **Test.** `TestKnownBugASmallStepLeavesEarlierHistoryOutOfDoubt` of `doubts_miss_their_period_test.go`, in `test/knownbugs`.

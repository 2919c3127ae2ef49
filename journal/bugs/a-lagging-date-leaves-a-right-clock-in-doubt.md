# A lagging `Date` leaves a right clock in doubt (still open)

An independent tester found this. The store renewed its `Date` once a second, and the nodes had right clocks but no report from NTP. A busy database refused all 48 times that `AS OF` asked for. Dumps of two databases failed too, but a dump now [passes small doubts](../clocks.md).

- **Cause.** `hearLocked` lets the dates lag by a second only if NTP says that the clock is synchronised. The bug came with the rule for doubts.
- **Fix.** None was built. A `Date` that is renewed 900 ms into each second is what a node sees when its own clock is 900 ms ahead, and that must be refused.
- **Test.** `TestKnownBugALaggingDateLeavesNoDoubt` of `doubts_have_limits_test.go`, in `test/knownbugs`.

# A lagging `Date` leaves a right clock in doubt (partly open)

An independent tester found this. The store renewed its `Date` once a second, and the nodes had right clocks but no report from NTP. A busy database refused all 48 times that `AS OF` asked for. Dumps of two databases failed too, but a dump now [passes small doubts](../clocks.md).

- **Cause.** `hearLocked` lets the dates lag by a second only if NTP says that the clock is synchronised. The bug came with the rule for doubts.
- **Fix.** The dates may lag if they [show by going back that they are stale](../how-stores-date-replies.md), or if [a peer on another machine agrees](../peers-as-clocks.md) with the clock. `varve doctor` fails on any other such store.
- **Still open** for a node with no such peer. A `Date` that is renewed 900 ms into each second is what a node sees when its own clock is 900 ms ahead, and that must be refused.
- **Test.** `TestKnownBugALaggingDateLeavesNoDoubt` of `doubts_have_limits_test.go`, in `test/knownbugs`.

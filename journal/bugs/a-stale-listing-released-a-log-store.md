# A stale listing released a log store too soon

`make promisecheck-quick-log` emptied one log store while listings were 5 to 10 s stale, and waited until `varve log-stores` said that no former store was needed. It then emptied a second.
A log of the first set of stores was still open, and with two markers gone nobody could end it. No commit was lost, and every database opened, but one that had depended on that log would have stayed shut.

- **Cause.** The command found open logs by a listing, so the listing decided. We infer that it hid a log of the last seconds, since the run's bucket was not kept.
- **Fix.** A change of the log stores records which it leaves, and when. They count as needed until a listing can no longer lack a log from before the change, which is 32 s.
- **A mistake in the fix.** At first every choice began the wait again, even one that changed nothing. `varve verify` repeats its choice, and so waited for ever.
- **Checkers.** Each fault of a log store now takes that much longer, so both runs with log stores last 150 s in place of 90.
- **Test.** `TestAStoreIsNeededForAsLongAsListingsMayHideItsLogs`.

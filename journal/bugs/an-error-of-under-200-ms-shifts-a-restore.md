# An error of under 200 ms shifts a restore (still open)

An independent tester found this. After a freeze of 170 ms, beside a store of 1 ms, `AS OF` returned a row that was inserted 160 ms after its time. The promises excuse only 100 ms and a round trip.

- **Cause.** `SoundClock` stops asking for dates once `borneOut` has ruled out an error of over 200 ms. That can be just before the tick that would show a smaller one.
- **Fix.** None was built. Going on until `Tolerance` is ruled out would still miss 150 ms, since requests are 50 ms apart. They would have to be aimed at the tick, allowing for the round trip.
- **Test.** `TestKnownBugARestoreSeesAnErrorOfUnderTwiceTheTolerance` of `doubts_miss_their_period_test.go`, in `test/knownbugs`.

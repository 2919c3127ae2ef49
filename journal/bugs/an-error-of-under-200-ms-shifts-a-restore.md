# An error of under 200 ms shifted a restore

An independent tester found this. After a freeze of 170 ms, beside a store of 1 ms, `AS OF` returned a row that was inserted 160 ms after its time. The promises excuse only 100 ms and a round trip.

- **Cause.** `SoundClock` asked every 50 ms, and stopped once an error of over 200 ms was ruled out. That can be just before the tick that would show a smaller one.
- **Fix.** It aims one request to arrive 105 ms before the next whole second, and one to set out 105 ms after it (`clock/sounding.go`). The 5 ms are for late timers. On Azure the requests are writes, since only those get an exact date.
- **Test.** `TestARestoreSeesAnErrorJustOverTheTolerance`, with a freeze of 115 ms at 34 phases of the second.
- **Wrong guess.** Three tries before the tick, and one after, seemed enough. But a try shows nothing if it is slower than the one before, and the allowance for drift ate the margin after the tick. Stressing the tests found both, and `TestASoundingShowsEveryErrorThatItShouldAndNoOther` now tries 1,500 soundings.
- **Cost.** On a store of 50-200 ms, in virtual time, a sounding takes 2.7 requests, and 0.87 s at the median. The slowest of 100 took 1.4 s, or 1.9 s on Azure.

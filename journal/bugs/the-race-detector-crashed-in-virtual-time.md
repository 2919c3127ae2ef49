# The race detector crashed in virtual time

CI's step `race-rest` failed in two runs of about seven. No test had failed. The second time, package `txn` had ended with `ThreadSanitizer: CHECK failed: tsan_rtl.cpp:346`. The first time's output was not kept, so we only infer that it was the same.

- **Cause.** It is [a bug in Go 1.26](https://github.com/golang/go/issues/78156). A goroutine that reads the channel of an expired timer runs the timer itself. In a `synctest` bubble all timers share one context of the detector, which two threads may then use at once.
  Eight goroutines in a bubble that each read `time.After(0)` 50,000 times crashed in six runs of six.
- **Fix.** `scripts/with-race` builds with two lines of the runtime changed, so that such a timer uses its processor's context, as it does outside a bubble. The same program then passed six runs of six.
- **A wider correction** gave every channel's timer that context. The shared one orders a bubble's timers, so the detector then saw more: it found one race, in a test's own counter. The narrower one keeps Go's order for all other timers.
- **Not taken.** One processor for each test, which would try fewer interleavings. Avoiding expired timers, since any timer may expire just before a `select`.
- **Wrong guesses.** That some test was at fault. Running each of 1,316 tests by itself, up to 60 times, showed nothing. We then blamed [a real bug](a-new-account-stopped-a-busy-database.md) that had just been found.

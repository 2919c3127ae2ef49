# A sleep of zero crashed the race detector

- **Found by** CI, once.
- **How it showed.** The tests of `tenant/lifecycle` died of SIGSEGV inside Go's runtime, under `-race`.
- **Cause**, from the stack alone. `clock.Sleep` selected on a timer that was already due, inside a `synctest` bubble, and the runtime crashed as it ran that timer.
- **Fix.** A sleep of zero makes no timer. Other timers that are already due could still meet it.
- **Test.** None: it was not reproduced.

# A crashed node was never restarted

- **Found by** an independent tester.
- **How it showed.** A node that crashed exited with 2. `deploy/varve.service` takes that for a wrong command line, and does not restart it.
- **Cause.** 2 is also Go's status for a panic or a fatal error.
- **Fix.** `varve serve` sets the traceback level `crash`, so a crash ends in SIGABRT. Changing the unit would not have reached those already installed, and 2 is a documented status.
- **Test.** `TestACrashDoesNotLookLikeAWrongCommandLine`. No real systemd was run.
- **Cost.** A crash now prints every goroutine's stack, which takes longer on a busy node. Core dumps are turned off, unless `GOTRACEBACK=crash` is set.

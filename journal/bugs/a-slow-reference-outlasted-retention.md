# A slow reference outlasted retention

`make verify` (seed 423375763) and `make verify-provisional` (seed 113045048) reported "a restore kept failing: nothing has been committed within retention".
The message is the checker's own, and no restore had been sent. The clients took 86 s and 244 s to finish after the last fault, and a run keeps a minute of history.

- **Cause.** The clients were waiting for the reference server, which is a node with no peer. Stack dumps showed its statements in `ConfirmLease`, waiting for a renewal.
  Since [stores' dates are read by their habits](../how-stores-date-replies.md), S3 as a witness is good to 2 s. That is the whole default lease, so the witness can vouch only for a
  lease that began after the question. Each read so waits for a write to the log, and the reference's shared log took about 8 a second. A replay of 259 commits and 99 readers took 56 s.
- **Fix.** The reference has `--trust-clock`. It suffers no faults and has no successor. The nodes under test are as before.
  A run of 35 s with no faults ended its load at 163 s before and at 50 s after, and 0.4.0's at 54 s. Each was one run on a busy machine.
- **The checker.** The last restore relied on the load's commits being within retention, which no promise says. It now follows one more commit. That reliance was also, by accident, a limit of 58 s on
  the application's last statements. The limit is now a rule of its own: the cluster must finish them within `--patience`, and the alarm names the statement. Only the reference's time is left out.
- **Tests.** `TestTheLastRestoreIsReadWhenTheLoadHasLeftRetention` and `TestAFairErrorIsABreachLongAfterTheLoadHasEnded`.
- **Not fixed.** Any node that has no peer, on S3 or Azure, pays the same write for its reads at the default lease. Its answers are right.
  With a store of 50 ms, a read in a transaction took 86 ms, and 55 ms with `--lease 4s`. A cure would ask for the time by a request that
  succeeds, and keep a precision for each reading in place of the worst so far. That changes how leases are timed, so it needs the simulations.
- **Wrong guesses.** Pins, and doubts about commit times. A `DROP DATABASE` that took 27 s was the documented wait for a killed node's cache.

# A slow reference outlasted retention

`make verify` (seed 423375763) and `make verify-provisional` (seed 113045048) reported "a restore kept failing: nothing has been committed within retention".
The message is the checker's own, and no restore had been sent. The clients took 86 s and 244 s to finish after the last fault, and a run keeps a minute of history.

- **Cause.** The clients were waiting for the reference server, which is a node with no peer. Stack dumps showed its statements in `ConfirmLease`, waiting for a renewal.
  Since [stores' dates are read by their habits](../how-stores-date-replies.md), S3 as a witness is good to 2 s. That is the whole default lease, so the witness can vouch only for a
  lease that began after the question. Each read so waits for a write to the log, and the reference's shared log took about 8 a second. A replay of 259 commits and 99 readers took 56 s.
- **First fix, undone.** The reference was given `--trust-clock`, which hid the cost from the checker and left it for users. With a store of 50 ms, a read in a transaction took 86 ms, and 55 ms with `--lease 4s`.
- **Fix.** Each reading has its own precision, where the witness had kept the worst so far. Only the later of two readings needs a good one, since the earlier is used as a lower bound.
  On S3 the question is a read of one byte of the system database's first manifest, whose reply is dated to a second. A listing would do too, at twelve times the price.
- **The checker.** The last restore relied on the load's commits being within retention, which no promise says. It now follows one more commit. That reliance was also, by accident, a limit of 58 s on
  the application's last statements. The limit is now a rule of its own: the cluster must finish them within `--patience`, which is 60 s.
  At first only the application had that rule, which was looser than before. The main workload and the quiet tenants now have it too.
- **Tests.** `TestTheLastRestoreIsReadWhenTheLoadHasLeftRetention`, `TestAFairErrorIsABreachLongAfterTheLoadHasEnded`, `TestClientsMustFinishSoonAfterTheLoad` and `TestALoneNodeReadsUnderOneLease`.
- **Not fixed.** Azure dates every read only to 2 s, so nothing but a write can show there that a lease of 2 s still runs.
- **Wrong guesses.** Pins, and doubts about commit times. A `DROP DATABASE` that took 27 s was the documented wait for a killed node's cache.

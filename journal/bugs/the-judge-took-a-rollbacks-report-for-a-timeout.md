# The judge took a `ROLLBACK`'s report of a loss for a timeout

- **Found by** CI, in one run of `make promisecheck`.
- **How it showed.** In a planned move, a prepare got 50004, and the `ROLLBACK` after it got the same error at once. That broke "a planned move makes nothing time out".
- **Cause.** The record explains both. The move was `slow-move`, in which each request to the store takes 1 to 5 s, and the session allowed the store one second. The prepare waited 1,001 ms for the lease, as it may.
  The transaction had read a pipelined row, so a `ROLLBACK` that succeeded would have vouched for a provisional read. Drivers hide the errors of prepares, so [the `ROLLBACK` repeats the loss](a-lost-transaction-was-reported-only-to-a-prepare.md), as the manual says. The judge lacked that case.
- **Fix.** The judge accepts a failed `ROLLBACK` only if the same session's command just before it lost a transaction with the very same error, was a prepare or a command such as `SHOW`, and reads may have been provisional. The loss itself is judged as before.
- **Test.** `TestARollbackMayOnlyRetellALossThatTheApplicationMayHaveMissed` has three such records, and eight near misses that must break a rule. The record from CI now passes.
- **Cost.** None. Varve is unchanged.
- **Wrong guesses.** We suspected held replies and witnesses. The client sent nothing ahead, and the store was too slow for the lease with or without a witness.

# Each failed takeover left an epoch that every later one sealed again

While a dead node's shared log had a corrupt segment, each attempt to open a member cost 64 more requests than the last.

- **Cause.** A claim adds an epoch. The ends of the sealed epochs were recorded only if every log could be ended, and one failure cancelled the other sealings.
- **Fix.** Each log is sealed whatever becomes of the others, and the ends that were found are recorded before the corruption is reported. The model has always ended each log by itself. A manifest that already lists many epochs loses them in the next attempt.
- **Left as it was.** A node does not back off. An attempt takes seconds, and costs the same each time, and waiting would delay the recovery.
- **Test.** `TestFailedTakeoversLeaveNoEpochsToSealAgain`.

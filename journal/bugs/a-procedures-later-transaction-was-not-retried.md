# A procedure's transaction was not retried after an earlier commit

A procedure that commits in batches got 50002, part done, as soon as one of its later transactions met a conflict. In MySQL that transaction would nearly always have waited and succeeded.

**Cause.** The only retry was of the whole `CALL`, which is impossible once it has committed.

**Fix.** At the beginning of such a transaction the interpreter notes its place, its variables, its cursors and its results, and the session notes its own variables and warnings. After a conflict both go back there,
and the transaction restarts with more locks, as any other does. Nothing has to come out the same, since the client sees no result until the `CALL` ends.

**A second fix.** A review found that one point, for one transaction, was too few. A transaction got 50002 if it had a consistent snapshot, had taken and released a named lock, or had outlasted the procedure or handler that began it.
Now each running body keeps a point, marked between transactions too, and a point holds until something irreversible happens. One function records that, and drops them all. The release of a named lock drops only the points
since its grant. A conflict passes outward to the first body that still has one. Work that must queue again for a named lock does so in a new transaction, with no row locks, so it brings nobody into a deadlock.

**Test.** `TestAProceduresTransactionIsRetriedAfterAnEarlierCommit` and `TestAProcedureNeverGoesBackPastACommit` in `session`, and scenarios in `replay.txt`.

**Cost.** A procedure copies its variables after each of its commits.

**What still gets 50002.** The code cannot be 1213, which promises that nothing was committed, and on which clients repeat the whole `CALL`. No fix was built for these two:

- A transaction that has released a named lock from before the last commit. To run it again would read without that lock. To put off the release until the transaction ends would make deadlocks that the application does not have.
- One that has outlasted a routine which committed and then began it. That needs the interpreter to enter a routine that has returned, with its privileges and settings.

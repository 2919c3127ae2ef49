# A consistent snapshot moved once its transaction locked or wrote

- **Found by** an independent tester, beside MySQL 8.4.
- **How it showed.** After `START TRANSACTION WITH CONSISTENT SNAPSHOT` and a `FOR SHARE`, a write or even a failed write of another table, plain reads showed later commits. They were newer than the feed's position that the transaction had been given. It was still serializable.
- **Cause.** A transaction that may write must be at the newest state, so it moved there if nothing that it had read had changed. Nothing remembered the snapshot.
- **Fix.** It still moves, and locks and writes the newest rows, as in MySQL. But it keeps the snapshot's number, through replays too. A statement other than a write gets 1213 if a later commit has changed what it read without a lock. Only a named lock, or a table's lock where no replay is possible, still gives the snapshot up.
- **Tests.** Three scenarios in `locks.txt`, and `TestASnapshotOfNoDatabaseShowsNoLaterCommitOnceItHasWritten`. `TestAQueryThatWaitsForALockReadsWhatItsLastHolderWrote` had expected the later value in one such case, and now requires 1213.
- **Cost.** That error, where MySQL shows the old row. It also comes for a scan over a row that both transactions have changed, and once the keys of the commits since the snapshot have been forgotten.
- **Wrong guesses.** Staying on the snapshot would have failed every write of a row that had changed since, which succeeds in MySQL and in the last release.

# A statement read from before its own named lock

- **Found by** an independent tester, after three fixes that each broke something else.
- **How it showed.** A procedure's `SELECT n INTO x FROM t WHERE GET_LOCK(...)` gave the row from before the wait, and so lost the last holder's update. Other queries got a needless 1213, or saw the locks of their own first run.
- **Cause.** Nothing recorded a statement's own reads, so the test was whether its whole transaction was out of date. That was too often true to fail on, so it was ignored wherever the statement could not run again. And a grant counted as irreversible, with a growing list of exceptions.
- **Fix.** Two rules. At a grant, the statement has a conflict if a commit under that lock has changed what it has itself read. And a grant can be undone, so whatever runs again after a conflict does so after `GET_LOCK` too. The locks of the undone run stay held until a function could tell. The release of an older lock is irreversible. Work that would have to queue again for its locks runs again only for having read too early: under load, waiting with the rows of its first run gave bystanders 3058. So a procedure's transaction that takes a lock is now retried, and no longer gets 50002.
- **Test.** `TestAQueryThatWaitsForALockReadsWhatItsLastHolderWrote` crosses kinds of lock, places in stored code, kinds of transaction, levels, earlier statements and nodes. Also `lastholder.txt`.
- **Cost.** A query that calls a function or a lock, or is in a procedure's open transaction, records up to 64 reads. A statement that has read too early and cannot run again gets 1213.
- **Wrong guesses.** Releasing the locks before running again is simpler, but sends the statement to the back of the queue and into the same conflict. An independent tester found four faults in the first version. Counting every commit starved queries on a busy table, so each commit now notes its locks. Keeping the locks through a wait for another inverted their order. A handler that releases a lock was skipped for a replay that then failed. And the scheduler was no longer told that such a transaction cannot be replayed.

# After a wait for a lock, a statement read a state from before the wait

An independent tester found that a function which waits in `GET_LOCK` and returns `MAX(no) + 1` gave two clients the same number. A read-only transaction that had waited for `LOCK TABLES` saw half of a transfer.

Both waits ended with `Txn.Refresh`. That passes over read-only transactions, which have no read set, and over the auxiliary transaction in which a routine was found. It is also silent when the snapshot cannot move.

Both now end in `txnManager.seeLastHolder`, for all of the session's transactions. A read-only one keeps a record of up to 64 spans that it has read, and moves on if none has changed.
If a snapshot cannot move, a later read that misses a commit from before the grant gets 1213, by the check that `READ COMMITTED` has. That check had overlooked auxiliary transactions too.
One case stays as in MySQL: a reader whose snapshot is from before a `LOCK TABLES`, and cannot move, keeps it, and sees none of the holder's work.

A second tester found what the first version had missed:

- `SELECT ... WHERE GET_LOCK(...)` got 1213 and kept locks that it had never reported, or returned the row that it had read before its wait. The wrong guess was that a statement cannot run again once it has a named lock.
  One that has only taken locks now does, and keeps them meanwhile. Those of its undone runs are released when it ends. A `CALL` is still not run again.
- A read that was repeated after its wait for `LOCK TABLES` had timed out kept the snapshot of its first try. It now starts afresh, as does any first use of a table.

A third found that a query which also asks `IS_FREE_LOCK` saw the locks of its undone run. It now gets 1213.
Two cases stay open: a query that cannot run again still returns the row from before its wait, and an earlier statement's read can fail a query needlessly. Both need a record of each statement's own reads, which there is not.

The record costs an allocation for each read, up to that bound, in read-only transactions of several statements and in queries that call stored functions. Other queries only set a flag.
Test: `sql/wire/testdata/lastholder.txt`.

## What it costs a consistent snapshot

An independent tester noticed that `GET_LOCK` moves a transaction that began `WITH CONSISTENT SNAPSHOT` to the present, even if the lock was free. MySQL and release 0.3.0 keep the snapshot.
That is this rule at work: a free lock may have had a holder since the snapshot, whose writes the next must see. If an earlier read has changed, the transaction gets 1213, so it never shows two states. We kept it, and the manual now says so.

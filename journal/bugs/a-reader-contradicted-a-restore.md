# A restore to T held a commit that readers after T had not seen

A `DELETE` was sent as the store went out. Readers still saw the rows, and the `DELETE` returned 16 s later. A restore to a moment at which the rows had been seen had none.

A commit gets its time when it is appended, but a read-only transaction read the last durable state. The time cannot be given later, since it is part of what is stored.

A read-only transaction now takes the newest snapshot, as others do. Each read waits for the commits that are not yet durable and that changed a column which it uses, or added or removed a row where it looks.
A first snapshot also waits for a commit that has its time but is still being put in the memtable.
The tests are `txn` TestNoReaderSeesTheStateBeforeACommitThatHasItsTime and TestAReaderWaitsForADeletionThatHasItsTime. The first reproduction required the reader to get the old rows, so it can no longer be staged.
It then compared them with a restore. The test allows no answer at all from the changed key while the commit is on its way, which leaves a restore nothing to contradict.

At first two reads were left out. A cached plan that reads no rows, such as that of `SELECT * FROM t WHERE FALSE`, showed a table whose creation never became durable, since the schema's version was read with `Peek`.
And `TABLE_ROWS` counted such rows. `Peek` now waits as `Get` does, so statements wait for a change of schema that is on its way to the store, and a read-only transaction estimates the durable state.
The tests are `sql/session` TestACachedPlanDoesNotShowATableThatNeverBecomesDurable and TestAnEstimateLeavesOutRowsThatAreNotDurable.

**The cost.** A read of a value that is being committed waits for the rest of that commit's trip to the store. On a row that changes all the time, that is nearly every read of the changing column.
In an outage such a read waits, and fails with 50004 after `varve_store_timeout`. Other cached reads go on under the lease with no wait, which the first test checks.

In [the main benchmark](../../docs/performance.md#durable-reads), whose reads favour the rows that it writes most, the p99 of reads rose from about 2 ms to 122-135 ms, and their p50 from 0.6 to 0.8 ms.

# A counter showed one number to several open transactions

`BEGIN; UPDATE counter SET n = n + 1; SELECT n; INSERT ...; COMMIT` is the usual way to number invoices. With eight clients, 8 of 152 numbers were shown twice, and each repeat ended in 1213.
What committed was right, but the number may already have gone to a payment service. InnoDB holds the row from the `UPDATE` on.

A write did not always hold its lock. It skipped the queue of a crowded row, or its lock was taken while it waited for a page or an upload, even after the number had been shown.

| option | why not |
|---|---|
| Learn, for each row, that its writers read it back | The first few are still shown one number. A row with both kinds of writer would make its blind increments queue. |
| Lock whenever a write uses the column that it changes | A counter that is indexed, or has a trigger, counts as used. It would fall from thousands of commits a second to ten. |
| End the skipping at any later query | An increment followed by a query of another table would queue. |
| Lock when a value leaves for the client | Chosen. |

`txn/claims.go` lists the keys that a transaction's writes have asked to lock. A query that meets one makes that lock explicit before it reads, so no stall gives it away afterwards. If the row has changed meanwhile, the transaction is replayed
with the lock held, before it has been shown anything. A statement that writes does the same when it yields a row, sets a variable or an insert ID, or writes a temporary table.
A value may be a copy, as in `INSERT ... SELECT n`, so rows whose changed columns have been used are locked too. Such a query can now be shed, or its queue would take the whole pool.

A count of rows is not covered. `UPDATE ... WHERE stock > 0` on a crowded row may tell several open transactions that they have the last unit, and all but one then get 1213.
Covering it means either queueing every guarded update, or escrow.

Two things went wrong on the way. A `SELECT` of a function that writes is a writing statement, so its own reads locked nothing. And a procedure's `SET @done = 1` locked the counter of the step before it.

Tests: `sql/session` TestACrowdedCounterShowsEachNumberToOneTransaction has 21 ways to read the number, each of which failed before. TestACrowdThatIsNotShownItsCounterStillSkipsTheQueue has nine that must not queue. The last three scripts of `txn/testdata/locking` are for stalls.

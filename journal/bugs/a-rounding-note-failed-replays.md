# A note about rounding failed replays at a crowded row

- **Found by:** who found it was not recorded.
- **How it showed.** Two dozen clients each incremented one row, and then stored a quotient of it in a `DECIMAL`. Within ten transactions, 22 of them had got 1213 at `COMMIT`.
- **Cause.** They skipped the row's queue, and counted on a replay. Whether the quotient needs rounding depends on the row, and the reply has the count of notes.
- **Fix.** A transaction that has skipped a queue is replayed, with its locks, before the reply to a write whose note could depend on what it read. The types in the plan decide that.
- **Test.** `TestARoundingNoteFailsNoTransactionAtACrowdedRow`.
- **Cost.** Such a transaction holds the row through its client's round trips, as in MySQL, unless `sql_notes` is off.
- **Rejected.** Leaving the note out of the comparison would let a transaction commit a rounded value after its client had been told that nothing was rounded.
- **Still open.** An `INSERT ... SELECT` of a row that another transaction then changes can still get 1213 for its note. Once the reply has gone, either that writer waits or this transaction fails. MySQL makes the writer wait,
  and `FOR SHARE` does so here. Taking that lock unasked was not built. Nor are the notes of generated columns and of subqueries in `VALUES` foreseen.

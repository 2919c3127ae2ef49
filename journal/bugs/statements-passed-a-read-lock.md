# Statements passed a `READ` lock

- **Found by** an independent tester, and a review.
- **How it showed.** `FOR UPDATE`, `DROP DATABASE`, and changes to a locked view or its functions did not wait for another session's `LOCK TABLES ... READ`. A dump tool's `READ LOCAL` held off nobody.
- **Cause.** Only a write to a table counted as a use for writing. Dumps were exempt on purpose.
- **Fix.** `FOR UPDATE` is such a use, and so is storing a view or a routine, by whatever statement. A lock claims the routines that it reaches. `DROP DATABASE` asks the owner whether there is a lock, and waits there if so. Dumps lock like any other client.
- **Test.** `readlocks.txt`, and `TestADumpToolsReadLocalHoldsWritersOff`.
- **Cost.** A dump without `--single-transaction` holds writers off, as in MySQL. Like any holder it is disconnected if the store is out for 5 s, which it used to outwait. A drop costs a round trip to the owner, or 5 s if that is silent.
- **Wrong guesses.** Opening the database to look would have made one that cannot be opened impossible to drop.

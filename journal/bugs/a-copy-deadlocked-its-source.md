# A copy deadlocked its source

- **Found by** an independent tester.
- **How it showed.** While a table was copied again, the next `ALTER TABLE` of a migration blocked it at the source until the importer was killed.
- **Cause.** One connection held the table's metadata lock. The DDL queued behind it, and the importer's readers behind the DDL. The first copy could do the same.
- **Fix.** Another connection keeps reading each table, with a timeout of a second. If that expires twice, while the lock's holder can read, the snapshot is given up. A copy that begins by itself uses `LOCK TABLES`, or else waits until no long query runs.
- **Test.** `TestMovingInHoldsUpNoMigrationAtTheSource`, `TestMovingInKeepsItsSnapshotThroughAnothersFlush` and `TestMovingInFlushesNoTableBesideALongQuery`.
- **Cost.** DDL or `LOCK TABLES ... WRITE` during a copy stalls its table for over two seconds, and restarts the copy.
- **Wrong at first.** Any wait was taken for DDL, so two imports restarted each other by their `FLUSH TABLES`. And beside a long query, the second copy's flush stopped the source.
- **Not chosen.** If each reader took the locks there would be no deadlock, but the table would stall for the whole copy.

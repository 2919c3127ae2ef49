# A copy deadlocked its source

- **Found by** an independent tester.
- **How it showed.** While a table was copied again, the next `ALTER TABLE` of a migration blocked it at the source until the importer was killed.
- **Cause.** One connection held the table's metadata lock. The DDL queued behind it, and the importer's readers behind the DDL. The first copy could do the same.
- **Fix.** The first copy's readers take the locks at once. During a later copy, another connection keeps reading each table, with a timeout of a second. If that expires twice, while the lock's holder can read, the snapshot is given up. Beside a long query, that copy uses `LOCK TABLES`, or else waits.
- **Test.** `TestMovingInHoldsUpNoMigrationAtTheSource`, `TestMovingInNeitherRestartsNorDeadlocksItsFirstCopyBesideALock`, `TestMovingInKeepsItsSnapshotThroughAnothersFlush` and `TestMovingInFlushesNoTableBesideALongQuery`.
- **Cost.** DDL or `LOCK TABLES ... WRITE` during a later copy stalls its table for over two seconds, and restarts the copy.
- **Wrong at first.** Any wait was taken for DDL, so two imports restarted each other by their `FLUSH TABLES`. And beside a long query, the second copy's flush stopped the source. A first copy that gave way never ended beside a periodic `LOCK TABLES`, and steady writers starved ours.
- **Not chosen.** To hold DDL off during a later copy too would stall a table in the middle of a migration.

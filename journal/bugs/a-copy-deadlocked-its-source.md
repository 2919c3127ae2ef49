# A copy deadlocked its source

- **Found by** an independent tester.
- **How it showed.** While a table was copied again, the next `ALTER TABLE` of a migration blocked it at the source until the importer was killed.
- **Cause.** One connection held the table's metadata lock. The DDL queued behind it, and the importer's readers behind the DDL. The first copy could do the same.
- **Fix.** Another connection keeps reading each table, with a timeout of a second. If that expires, the snapshot is given up, and taken anew.
- **Test.** `TestMovingInHoldsUpNoMigrationAtTheSource`.
- **Cost.** DDL or `LOCK TABLES ... WRITE` during a copy stalls its table for over a second, and restarts the copy.
- **Not chosen.** If each reader took the locks there would be no deadlock, but the table would stall for the whole copy.

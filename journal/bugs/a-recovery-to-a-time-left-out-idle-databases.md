# A recovery of a cluster to a time left out its idle databases

`varve recover --all --to TIME` named every database that had closed before that time as outside its periods.

- **Cause.** A following backup skips a closed database, and nothing recorded that it had stayed closed.
- **Fix.** [A mark in the system database](../idle-databases-in-a-backup.md), which the next owner must remove before it commits.
- **Test.** `TestAClosedDatabaseIsRecoveredToAnyTimeBeforeItIsOpenedAgain`.

# One corrupt object stopped every database's backup, or every recovery

- **Found by** an independent tester. Release 0.3.0 had neither fault.
- **How it showed.** After a flipped bit in one tenant's backup, `recover --all` gave nothing. After one in an old archive of the system database, `backup --all` copied nothing.
- **Cause.** Each command had gained a first step that reads more, and any error of that step ended it.
- **Fix.** A recovery names the damaged tenant, and gives the rest. A backup names the object, goes on with the databases, and has the status 1. It stores samples of the names and accounts, as 0.3.0 did.
- **Tests.** `TestOneTenantsCorruptBackupKeepsNoOtherFromBeingRecovered` and `TestACorruptArchiveOfTheSystemDatabaseHoldsUpNoOtherBackup`.
- **Our own regression.** At first no sample was stored if the backup had older accounts. A second tester found that a recovery then took those for the last run's: it left out a new database and revived a dropped account, with status 0.
  The sample is now always stored, and a recovery prefers it. Test: `TestARecoveryHasTheNamesOfARunThatMetCorruption`.
- **Cost.** Times have only samples until the object is put back, or expires. A corrupt mark of a `file://` directory still stops every run, with an error that names it.

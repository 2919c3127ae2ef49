# One corrupt object stopped every database's backup, or every recovery

- **Found by** an independent tester. Release 0.3.0 had neither fault.
- **How it showed.** After a flipped bit in one tenant's backup, `recover --all` gave nothing. After one in an old archive of the system database, `backup --all` copied nothing.
- **Cause.** Each command had gained a first step that reads more, and any error of that step ended it.
- **Fix.** A recovery names the damaged tenant, and gives the rest. A backup names the object, goes on with the databases, and has the status 1. If it has no accounts yet, it stores samples of them, as 0.3.0 did.
- **Tests.** `TestOneTenantsCorruptBackupKeepsNoOtherFromBeingRecovered` and `TestACorruptArchiveOfTheSystemDatabaseHoldsUpNoOtherBackup`.
- **Cost.** A backup that already has the history of the accounts keeps its last ones until the object is put back, or expires. Every run says so.

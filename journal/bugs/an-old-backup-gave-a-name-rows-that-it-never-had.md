# An old backup gave a name rows that it never had

- **Found by** an independent tester, with a random model of backups made by 0.3.0.
- **How it showed.** From a backup made before `varve upgrade`, `recover --all` gave a name the rows that its database got after a rename, or before it. `recover shop --to T` gave a database that had lost the name before T. The status was 0, and the name's users could read those rows.
- **Cause.** The same cases had been fixed only for backups that hold the system database. An older backup has the evidence too: each round records the database's name, and each name lists its holders. Neither was compared with the roster.
- **Fix.** Without a history of names, a database counts as the holder only if its rounds have that name, and no later holder had been entered. Otherwise it is named, and the status is 1. So is a database that only the later of two rosters has: it was taken to have had that name since its creation, but may have been renamed or undropped.
- **A second tester** found that a replaced database was preferred to a successor that had since been renamed. That now asks for an ID: `TestABackupOfRelease030GivesNoReplacedDatabaseWhoseSuccessorWasRenamed`.
- **Tests.** `TestTheLastRosterOfRelease030IsCheckedAgainstEachRound` and `TestABackupOfRelease030GivesANameNoDatabaseThatHadLostIt`.
- **Cost.** A few more reads for each database that is recovered from such a backup.

**What remains.** For a time before a name's first round, its first holder is given, though another database that was never backed up may have had the name then. Refusing that would refuse every recovery to a time before an old backup began.
A database that was dropped and undropped is given for the times in between, since its rounds on both sides have the name. The rosters could tell. That has not been tried.

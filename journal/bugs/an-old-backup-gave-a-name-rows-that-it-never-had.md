# An old backup gave a name rows that it never had

- **Found by** an independent tester, with a random model of backups made by 0.3.0.
- **How it showed.** From a backup made before `varve upgrade`, `recover --all` gave a name the rows that its database got after a rename, or before it. `recover shop --to T` gave a database that had lost the name before T. The status was 0, and the name's users could read those rows.
- **Cause.** The same cases had been fixed only for backups that hold the system database. An older backup has the evidence too: each round records the database's name, and each name lists its holders. Neither was compared with the roster.
- **Fix.** Without a history of names, a database counts as the holder only if its rounds have that name, and no later holder had been entered. Otherwise it is named, and the status is 1. So is a database that only the later of two rosters has: it was taken to have had that name since its creation, but may have been renamed or undropped.
- **A second tester** found that a replaced database was preferred to a successor that had since been renamed. That now asks for an ID: `TestABackupOfRelease030GivesNoReplacedDatabaseWhoseSuccessorWasRenamed`.
- **Tests.** `TestTheLastRosterOfRelease030IsCheckedAgainstEachRound` and `TestABackupOfRelease030GivesANameNoDatabaseThatHadLostIt`.
- **Cost.** A few more reads for each database that is recovered from such a backup.

**The guesses have since been deleted.** They still gave a name's first holder for times before its first round, and a database for times when it lay dropped. The last roster was trusted for all later times.
Samples cannot show what happened between them. So a time in such a backup now needs an ID, which the refusal lists, and `recover --all --to` gives what the samples agree on, says so, and has the status 1.
A recovery without `--to` works as before. Tests: `TestABackupOfRelease030NeedsAnIDForATime` and `TestTheLastRosterOfRelease030IsNotTrustedForLaterTimes`.

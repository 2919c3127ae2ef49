# A recovery of everything trusted names that its rounds lacked

An independent tester attacked [the history of names](a-recovery-had-the-names-and-accounts-of-another-time.md), and found eight faults. All but the last ended with status 0.

| fault | fix | test |
|---|---|---|
| A run died after the names, so `shop` got the state that its new holder had as `staging`. | A name gets only a state that it has had. The database keeps the name of its last round. | TestNoNameGetsAStateThatItNeverHad |
| A replacement that was later backed up alone was ignored. | It is named. It is not used, since the accounts are older. | TestARecoveryOfEverythingNamesALaterHolderThatWasBackedUpAlone |
| A tenant that was renamed, dropped and erased by hand was copied again. | Its former names are looked at too, by every round of a dropped database. | TestATenantThatWasErasedFromABackupIsNotCopiedAgain |
| A backup of 0.3.0 gave each database its last settings, whatever the time. | The rounds around the time decide, or the doubt is named. | TestABackupOfRelease030HasTheSettingsOfTheRoundsAroundATime |
| A repeated recovery never said what the interrupted one had lost. | It searches the replica again for a database that exists. | TestARepeatedRecoveryRepeatsWhatIsLost |
| After a rename, `backup shop` copied an earlier tenant of that name. | A free name stands only for its last holder, except in `undrop`. | TestANameWhoseHolderWasRenamedLeadsToNoEarlierTenant |
| The command of 0.3.0 ignored what a new node said was lacking. | The node refuses, unless the caller says that it will report that. | TestACallerThatWouldNotSayWhatIsLackingGetsNoAccounts |
| The last round of a corrupt database that had been replaced failed every run. | It is printed, and fails only a recovery that needs it. | TestADroppedDatabaseThatIsCorruptFailsNoBackup |

A later tester found a sibling of the second: a database that was renamed and then backed up alone gave its old name its later rows. It is now left out, and named (TestANameGetsNoRowsFromAfterItsDatabaseWasRenamed).

The model missed the first two because it recovered only after a whole run. The wrong guess was that a database which has any backup has a usable one.

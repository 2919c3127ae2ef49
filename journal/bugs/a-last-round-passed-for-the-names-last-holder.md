# A replaced database's last round passed for the name's last holder

- **Found by** an independent tester.
- **How it showed.** Before `varve upgrade`, a database was replaced and its name backed up. Release 0.3.0 then recovered the replaced one, with status 0. So did this release, after a replacement had been undone. On `file://`, a write to a renamed database had the name refused.
- **Cause.** Our own regression. Until the upgrade a backup has no history of names, and the holder whose periods end last is taken to have the name. A last round comes after its successor's, and claimed the time up to then.
- **Fix.** Before the upgrade, a last round's period ends when the name was lost. A database that was only renamed gets no second one. All four of the tester's scripts then gave the right database, or a refusal.
- **Tests.** `TestBeforeAnUpgradeALastRoundEndsBeforeItsSuccessors` and `TestABackupOfRelease030KnowsThatANameHasGoneBack`.
- **Cost.** A name that has gone back to an earlier holder needs an ID until the upgrade.
- **Wrong guess.** We first put the last round off until the upgrade. That left the replaced database's last commits out of the backup, and an older test failed.

# A dropped database's last commits reached no backup

An independent tester committed a row and dropped its database between two runs of `varve backup --all`. Both succeeded, and the row could not be recovered.

Only a run that followed remembered which databases it had seen. Each run now asks the cluster which have been dropped, or have lost the name, since the backup began, and gives those a last round. That copies whole a branch that was made and dropped between runs.

Two more things were needed. The collector purged a dropped database in spite of its pin, so it now waits while the pin lacks a commit. And a tenant whose backup has been deleted by hand must not be copied again: it is known by having been entered under its name, with no first round under way.

Tests: `tenant/lifecycle` TestRecoveriesMatchAModel, TestADroppedDatabaseAwaitsItsLastRoundBeyondItsRetention and TestATenantThatWasErasedFromABackupIsNotCopiedAgain.

## A last round that gave a name to the wrong database

An independent tester replaced a database twice between two runs, before `varve upgrade`. The middle one had been backed up under another name. `varve recover` then gave it, and not its successor, with status 0.

- **Cause.** Before the upgrade, a backup knows only the order in which databases were entered under a name. The last round entered the replaced database after its successor. Only databases that had no backup at all were kept from that.
- **Fix.** Until the upgrade, no round enters a dropped database under a name that has passed to another. A run reports it, and the first run after the upgrade makes the round.
- **Test.** `TestABackupOfRelease030EntersNoDatabaseAfterItsSuccessor`.

The same tester lost the region while a replacement's first round was under way. `varve recover` gave the replaced database with status 0, because its last round had ended after the successor was entered, and so looked like proof that it still had the name.
Before the upgrade, only a later commit under that name now counts as proof. So a database that gets its name back from one that was never copied is reported as outdated until it commits again.
The test is `TestABackupOfRelease030NamesASuccessorWhoseFirstRoundWasCutShort`.

## A name that goes back

That tester's random model also gave a name back to its first holder, which then committed nothing. Before the upgrade, a recovery gave the interim holder, since that was entered last.

- **Fix.** If the first holder was backed up under another name meanwhile, the name is refused. The test is `TestABackupOfRelease030GivesNoInterimHolderOfANameThatHasGoneBack`.
- **The other cases** were caused by [the last round itself](a-last-round-passed-for-the-names-last-holder.md).

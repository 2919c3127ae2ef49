# A dropped database's last commits reached no backup

An independent tester committed a row and dropped its database between two runs of `varve backup --all`. Both succeeded, and the row could not be recovered.

Only a run that followed remembered which databases it had seen. Each run now asks the cluster which have been dropped, or have lost the name, since the backup began, and gives those a last round. That copies whole a branch that was made and dropped between runs.

Two more things were needed. The collector purged a dropped database in spite of its pin, so it now waits while the pin lacks a commit. And a tenant whose backup has been deleted by hand must not be copied again: it is known by having been entered under its name, with no first round under way.

Tests: `tenant/lifecycle` TestRecoveriesMatchAModel, TestADroppedDatabaseAwaitsItsLastRoundBeyondItsRetention and TestATenantThatWasErasedFromABackupIsNotCopiedAgain.

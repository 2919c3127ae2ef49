# A recovery waited for ever on a corrupt object

An independent tester corrupted a large value that only a backup's history needed. `varve recover` stayed at "100% copied", and only the node's log named the object.

The owner retries for ever, as it should, but its progress carried no error. `recovery_progress` now fails with whatever ended the last try, an outage of the backup's store included, so the command names it and ends. The copy finishes by itself once the object is back.

Test: `tenant/lifecycle` TestARecoveryThatCannotFinishItsCopySaysWhy.

# A duplicate key came from a commit that was then lost

The recipe for a commit in doubt is to run it again, and to take error 1062 for proof that it was made. In an outage the second attempt got 1062 from the
first one's row, which was only in memory. The owner then failed, and the order was in no database.

**Cause.** Inside a transaction, an error that rested on data was sent as soon as the lease had been checked.

**Fix.** Whatever the settings, an error waits for every commit that changed a key which its transaction has read (`Txn.ConfirmReads`). That covers foreign
keys, checks, `SIGNAL` and unknown tables too. An error about durable rows does not wait.

**Tests.** `TestACommitThatNeverBecomesDurableIsNeverShown`, and the errors in `TestAReplyWaitsForJustTheCommitsThatItShows`.

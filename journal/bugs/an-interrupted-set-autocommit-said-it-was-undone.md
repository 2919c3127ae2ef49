# An interrupted `SET autocommit = 1` said that it was undone, and had committed

`KILL QUERY`, sent while `SET autocommit = 1` waited for its commit to be durable, gave error 1317. That tells a client that its transaction is still open, so one that
rolled back and tried again applied its work twice. A check of the promises under load found it, three times in 40 seconds.

It came with the change that made the assignment itself commit. The commit then lay inside the statement, after which the session looks for an interruption.

A client's `SET` that has committed, or has set a global variable, is now past interrupting, as `DROP DATABASE` is. `TestAnInterruptedCommitDoesNotClaimToBeUndone` shows it.

# A panic in one of a statement's goroutines ended the node

A review found this by reading. Only the session's own goroutine, and a few others, recovered from a panic, each in its own way. A job's workers, a listing's
lookups, previews, read-ahead and the reads of packs, blobs and archives did not, so one tenant's bug ended the node for all. The opposite was wrong too:
a session caught a panic from the middle of a commit or of the lock table, and the node went on serving what that had half changed.

Package `contain` is now the one way to run such work, and returns a panic as an error, 1815 to a client. It does not catch one that arose in the log, the locks
or the budgets, or that cut short a commit or a function named `...Locked`. That ends the process, at once, and another node takes over.
`TestTidy` lists every function of the statements' packages that starts a goroutine otherwise, and refuses a new one.

We first meant to raise a worker's panic again in its waiter. But a job cleans up after an error, and not after a panic.
The store's client was at first left out, since all tenants share its scheduler. But its hedges and raced reads run the store's driver on goroutines of their own, for one statement.
Every call of the driver is now contained, and its panic fails the request without a retry: `TestAPanicInTheBucketFailsOnlyItsRequest`. A panic in the scheduler on those goroutines still ends the process, as it should.

Tests: `TestAPanicInAnyPartOfAPipelineFailsOnlyTheJob` and `TestAPanicInSharedStateEndsTheProcess`. No input that panics there is known, so they plant one. A statement pays one more call.

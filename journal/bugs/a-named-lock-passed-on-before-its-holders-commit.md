# A named lock passed on before its holder's commit was durable

Two clients each took a named lock, read a counter and wrote it back. The first one's session ended during its `UPDATE`. The second got the lock at once,
read the old value, and both writes committed.

**Cause.** A session frees its locks even while its commit is in doubt, and an autocommit read sees only durable commits.

**Fix.** A `GET_LOCK` that succeeds first waits until all earlier commits to the current database are durable, as `LOCK TABLES` already did (`Database.AwaitCommits`).

**Test.** `TestANamedLockIsGrantedOnceItsLastHoldersCommitIsDurable`.

**Cost.** In a busy database, `GET_LOCK` takes about as long as a commit.

# COMMIT and ROLLBACK ended LOCK TABLES READ

After either, or after `SET autocommit = 1`, the locked table changed under the session, which could even write it.

**Cause.** READ locks are a read-only transaction, which those statements ended like any other.

**Fix.** They now end only its savepoints. As in MySQL, the locks last until `UNLOCK TABLES`, the next `LOCK TABLES`, or a statement that begins a transaction.
An error of class 40 still ends them, since their snapshot is then gone, and the client is told. It is then disconnected, as one that retried only the statement would read newer rows
(`TestTheLossOfAReadLockDisconnectsItsHolder`).

**Test.** "LOCK TABLES READ outlasts the end of a transaction", in `sql/wire/testdata/locks.txt`.

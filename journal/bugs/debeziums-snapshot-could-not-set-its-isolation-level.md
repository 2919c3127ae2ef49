# Debezium's snapshot could not set its isolation level

- **Found by** replaying the statements in Debezium's source against Varve and MySQL 8.4.
- **How it showed.** `SET TRANSACTION ISOLATION LEVEL` after `FLUSH TABLES WITH READ LOCK` got 1568, which Debezium does not catch.
- **Cause.** Varve stands in for that lock with a transaction on one snapshot, which the client does not know of. Characteristics cannot change inside a transaction.
- **Fix.** Until the client begins a transaction of its own, the statement does nothing. That transaction adopts the snapshot, which satisfies every level.
- **Test.** `TestAnIsolationLevelMayBeChosenUnderAReadLock`.

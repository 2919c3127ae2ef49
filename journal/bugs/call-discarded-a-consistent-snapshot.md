# A CALL that only read discarded a consistent snapshot

After `START TRANSACTION WITH CONSISTENT SNAPSHOT`, a reporting procedure saw later commits, or got 1213.

Such a transaction is upgraded by a replay at its first write, and any `CALL` counted as one. Now the procedure runs on the snapshot. If it reaches a write, a locking read or
anything that cannot be run again, the transaction is upgraded and the `CALL` starts over.

The tests are in `internal/sql/wire/testdata/boundaries.txt`.

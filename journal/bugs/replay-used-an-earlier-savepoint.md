# A replay committed a transaction without a CALL that had succeeded

A `CALL` set a savepoint and timed out, so it was left out of the replay log. In a replay the client's `ROLLBACK TO` found an earlier savepoint of that name, and undid more.

Putting the old savepoints back would be wrong too, since in MySQL the new one stays. It stays here, at the start of the failed statement, and a transaction in which
an unlogged statement has left a savepoint is not replayed. The cost is a 1213 if it then conflicts.

The tests are in `internal/sql/wire/testdata/replay.txt` and `internal/sql/wire/testdata/boundaries.txt`.

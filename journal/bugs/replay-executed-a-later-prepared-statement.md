# A replay executed another prepared statement than the one that had run

A procedure's `EXECUTE s` looked the name up again in a replay, and found what the client had prepared since.

`PREPARE` is in no replay log, so a `CALL` that executes a prepared statement now ends its transaction's log, as one that prepares did already. A replay in which a procedure
takes a new path to a commit, a prepared statement or a named lock fails with 1213, which no handler can swallow.

The tests are in `internal/sql/wire/testdata/replay.txt`.

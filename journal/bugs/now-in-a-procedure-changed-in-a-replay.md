# NOW() in a procedure changed in a replay

An order was stored as paid before it was created, because the `CALL` that created it was replayed and read the clock again.

The time of each step of a procedure is now kept with the request. That takes 8 bytes a step, and a `CALL` of over 131,072 steps ends its transaction's replay log.

The test is in `internal/sql/wire/testdata/replay.txt`.

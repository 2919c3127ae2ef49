# A procedure that had waited for a named lock failed with 1213

Inside a transaction, a procedure took a named lock, read a counter and wrote it back. A caller that had to wait got 1213.

**Cause.** A transaction's snapshot moves forward between a client's statements, but the whole `CALL` is one. So it read from before the wait, and `GET_LOCK` forbids a replay.

**Fix.** The grant of a named lock moves the snapshot forward too, if all that has been read is still true.

**Test.** "a procedure that waited for a named lock reads what the last holder wrote", in `sql/wire/testdata/locks.txt`.

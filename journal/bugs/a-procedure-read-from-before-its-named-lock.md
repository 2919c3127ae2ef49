# A procedure that had waited for a named lock failed with 1213, and kept the lock

Inside a transaction, a procedure took a named lock, read a counter and wrote it back. A caller that had to wait got 1213. Its handler, which would have released the lock, did not run, and nor did it after a true deadlock.

**Cause.** A transaction's snapshot moves forward between a client's statements, but the whole `CALL` is one. So it read from before the wait, and `GET_LOCK` forbids a replay. No handler saw an error that ends the transaction, in case a replay was to follow.

**Fix.** The grant of a named lock moves the snapshot forward too, if all that has been read is still true. A procedure that loses a conflict while its session has a named lock, and cannot be replayed,
is rolled back and then runs its handler. Unlike in MySQL, the `CALL` fails even if the handler does not raise the error again.

**Test.** "a procedure that waited for a named lock reads what the last holder wrote" and "a procedure that loses a deadlock runs the handler", in `sql/wire/testdata/locks.txt`.

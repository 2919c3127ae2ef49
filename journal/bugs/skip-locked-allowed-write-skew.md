# `SKIP LOCKED` allowed write skew though no row was locked

Two transactions each ran `SELECT ... FOR UPDATE SKIP LOCKED`, found nothing, inserted a matching row and committed. Such a scan put only the keys that it returned in the read set, and no gaps.

It now records all that it passes, less the rows that it really skipped. A locked key that does not exist is recorded too. The tests are in `txn/testdata/locking`.

With validation alone, a worker would get 1213 at `COMMIT`, after doing its job, whenever a row had been added where it had looked. So each gap also gets a shared lock, if that is free.
The cost is InnoDB's at `REPEATABLE READ`: an insert into a scanned gap waits for the worker's transaction. Workers do not wait for each other's scans.

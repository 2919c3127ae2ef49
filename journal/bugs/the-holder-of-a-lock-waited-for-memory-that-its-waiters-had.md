# The holder of a lock could not send a large statement while others waited for its lock with theirs

Twelve clients each updated one row with a value of 1 MB, inserted an image and committed. Through a node that did not own the database, none committed
in 70 s. Those who waited for the row had all the memory for packets. The holder of `LOCK TABLES` waited in the same way, even on one node.

A transaction gave way during such a wait only if it was on its client's node, and nothing covered table locks or named locks. Two things changed:

- A session that holds locks, and finds no room, may use a reserve that takes one message. There is one for transactions, and one for table locks and named locks.
- The owner treats both of a forwarded statement's waits as it does a local one. The client's node tells it of the first, which needs the cluster version `MemoryWaits`.

A reserve alone would not do: a waiter that has begun a transaction takes it as readily as the holder does.

The cost is up to two more messages in each of a node's two budgets, and a round trip whenever a forwarded transaction waits for memory. A cycle that passes through
a reserve and a lock that cannot be given up, such as a row under `varve_keep_locks_during_uploads`, is still ended only by a timeout.
The tests are `TestTheHolderOfALockIsNotStarvedOfMemory` and `TestEachKindOfLockHasAReserveForOneMessage`.

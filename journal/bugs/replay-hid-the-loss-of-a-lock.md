# A replay hid the loss of a FOR UPDATE lock

A transaction that had been replayed once lost a deadlock, gave up its locks, and was replayed again. Another client had its row meanwhile, and both committed.

A deadlock was reported only before the first restart, as later ones may be over locks that the replay itself took. It is now reported whenever the client has been told that it
holds a lock, unless it has turned pipelining on. The cost is a 1213 for such a deadlock, which used to be retried unseen.

The test is `TestReplayedTransactionIsToldWhenADeadlockTakesItsLock`.

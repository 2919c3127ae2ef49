# Beside a busy neighbour, waiters for a lock used up their database's turns

Eight sessions waited in `GET_LOCK` while another database kept the processors busy. The holder's `RELEASE_LOCK` then got 50001 after 10 s, again and again, and so did a plain read.

Only a wait for the store gave up a statement's turn. So the waiters made their database look greedy, and then filled the limit that it was given.
Waits for named locks, for rows and for admission now give the turn up too, and so does `SLEEP`. A session that holds a named lock or a table lock no longer waits for a turn, as one in a transaction never did.

The tests are `TestAStatementThatWaitsGivesUpItsTurn` and `TestTheHolderOfANamedLockDoesNotWaitForATurn`.

At first that let a session [escape its database's limit](holding-a-lock-escaped-the-share-of-processors.md) by holding a named lock.

[A queue](../overload.md) whose turns are not counted, and whose statements yield, has since replaced this fix and its tests.

# A connection with autocommit on acknowledged writes that it never committed

After a procedure said `SET autocommit = 0; ...; SET autocommit = 1`, a transaction stayed open, and every later write was lost at the disconnect.

The session committed only if the variable had gone from off to on across a whole statement that succeeded, while a procedure opened transactions by its value at that moment.
Now the assignment itself commits, and a procedure's statements pass through the same `boundaries.enlist` as a client's. After every statement the session asserts that
a transaction is open only if it is explicit or autocommit is off.

The tests are the first scenarios of `internal/sql/wire/testdata/boundaries.txt`.

During an upgrade, a node of an earlier build could hand over a session in that state, and the assertion then ended its connection. Such a transaction has not
used a database, so it is now closed on arrival. The test is `TestASessionThatArrivesOpenUnderAutocommitIsClosed`.

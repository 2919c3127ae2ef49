# Statements behind a BEGIN that had failed were committed alone

An independent tester sent `BEGIN`, a debit, a credit and `COMMIT` in one write, during an outage of the store. The first two got 50004, and the credit was committed alone.
`SET autocommit = 0` did the same when its owner died. The session remembered only the loss of a transaction that was open before the failed statement.

Now every failed command passes through `Session.NoteFailure`, which asks what the text that did not run would have left open. That covers the rest of a packet, text that did not parse, `AND CHAIN`, `EXECUTE` and `CALL`, with any error.

| the client | what it gets |
|---|---|
| repeats the opener, or rolls a `BEGIN` back | It goes on, as the manual always said. |
| had sent statements behind a `BEGIN` | They fail unrun, through `COMMIT` or `ROLLBACK`. |
| goes on in any other way | The first statement that would commit alone is refused, and the connection is closed. |
| has read an error of its own making, or a `CALL`'s | It goes on, as with MySQL. |

A failed `CALL` counts unless its procedure's text shows that it leaves nothing open, so that one duplicate key does not end a pipelined batch. The owner says so with an optional flag, which 0.3.0 ignores and never sets.

Wrong guesses: to stay lost until `ROLLBACK` would poison pools, since drivers send none after a failed `BEGIN`. To close at once would break clients that retry as documented.
The first version also disconnected a client that had read the error of its own misspelled `SET`, which a scenario showed to differ from MySQL.

It costs one comparison for each statement. Tests: `sql/wire` TestNothingCommitsBehindAnOpenerThatHasFailed, TestNothingCommitsBehindAChainThatHasFailed and TestAClientGoesOnAfterAnOpenerThatHasFailed.

# A client that stopped reading its result kept its database's turn

While a database was limited to a few statements at once, as many slow readers made its other statements fail with 50001.

- **Cause.** A statement counted as running while it waited to send rows.
- **Fix.** It gives up its turn once a send has taken 100 ms, and queues again afterwards. Giving it up for every send would let any long result escape the limit.
- **Test.** `TestAClientThatStopsReadingLosesItsTurn`.

[A queue](../overload.md) whose turns are not counted, and whose statements yield, has since replaced this fix and its tests.

# A replay left out statements that mattered

An independent tester found three transactions that committed after a replay, though they should have got 1213.

- `SELECT @refused` was not logged, since it used no table and no variable had been set so far. On newer data an earlier `CALL` did set it. Two transactions committed a write skew.
- A `CALL` failed on `NOWAIT` after its handler had rolled back to a savepoint and released it. With no write or savepoint left it seemed to have done nothing, and the replay committed the undone row.
- A `SIGNAL` with the number 1205 was taken for a timeout, which says nothing of the data. It was neither replayed nor confirmed.

The log was kept by guesses of what had no effect. Now `retrier.isHarmless` lists the only statements that are left out, each with its proof. Any other is logged or, if a replay could not repeat it, ends replays for the transaction.
A routine's own error is known by where it came from, and not by its number.

The same guess was in two more places. `PREPARE ... FROM @text` now ends replays whatever has been set so far. And the statements that read a schema before a transaction had a database were kept in a list of their own, which lacked those between them. They are now in the log itself.

The cost: a transaction that has asked for `SYSDATE()` or `SHOW STATUS`, or whose `CALL` has timed out, gets 1213 after a conflict, and a replay repeats a `SLEEP`.

Tests: the last scenarios of `sql/wire/testdata/replay.txt`, and `sql/session` TestGeneratedTransactionsAreReplayedExactly. That puts a conflict before each statement of generated transactions, and compares all replies and leavings with a run that has no rival.

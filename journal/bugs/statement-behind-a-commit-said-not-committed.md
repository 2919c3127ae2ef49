# A statement behind a commit said "not committed"

An independent tester saw Django pay twice. Its `atomic()` ends with `COMMIT` and `SET autocommit = 1`. A stopping node, or the loss of the owner, failed the `SET` with a code that says to retry, and the application took that for the transaction's.
Node's driver did the same with a packet of an `INSERT` and a `SELECT`.

A statement now **trails** a commit if it follows one in the same packet, or outside a transaction and without using rows. A stopping node runs up to 100 such, and then answers 1053. If a fault fails one, it gets 50002.
A `SET` of constants runs on the client's node and needs no accounts, so no fault can leave autocommit off behind Django's back.

To change the error of every statement that uses no rows was rejected: before a transaction, "safe to retry" is true and useful.

It saves such a `SET` its trip to the owner. Tests: `sql/session` TestNothingThatTrailsACommitSaysThatItIsSafeToRetry, and `sql/wire` TestAStoppingNodeRunsWhatTrailsACommit.

## A regression: `GET_LOCK` was in doubt

CI's promise check found a `GET_LOCK` that got 50002 in a planned move. It used no rows and followed its session's last commit, so it passed for part of that call. But taking a lock begins new work.
It now gets 50001 again, and a `RELEASE_LOCK` still 50002. `TestNothingThatTrailsACommitSaysThatItIsSafeToRetry` has both.

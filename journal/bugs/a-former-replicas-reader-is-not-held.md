# A former replica's reader is not held

This is open. An independent tester kept a transaction on a replica, with a retention of 10 s, and drained its node. Its read of a deleted large value got 50001. Two moves, to that node and away, did the same. No row was wrong.

**Cause.** A closed standby's readers count only while that node is the owner. Nothing tells another owner of them.

No fix has been tried. [The known issues](../../docs/known-issues.md) have the test.

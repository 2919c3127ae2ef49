# READ COMMITTED missed an acknowledged commit for a second

A review found that a statement under `READ COMMITTED` could miss a commit that had been acknowledged before it began, if that had overlapped an earlier statement of its transaction.
The exception had been made on purpose, and the manual weakened to match. Its reasoning was that nothing which the client did can have led to such a commit. But the client can have heard of it.

The exception is gone, and the promise is whole again. The cost is what it had saved: a page that counts a busy table and then lists it was measured, at the time, to get 1213 about once in nine tries.

Test: `sql/session` TestReadCommittedMissesNoCommitThatOverlappedAReply, which replaces the test that asked for the stale answer.

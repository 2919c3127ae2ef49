# A leap of the store's dates stopped commits, and left seconds unrestorable for good

Independent testers and reviews found both. After the dates leapt over 2 s ahead, commits waited and got 50001, or waited without end if dated replies ceased.
If the database moved meanwhile, the doubt stayed although its former owner saw the dates come back.

- **Cause.** A frozen machine sees the same leap, and the node would not date commits early. And only an owner can write a manifest.
- **Fix.** Commits go on under [a doubt](../clocks.md#exact-or-refused). A former owner withdraws its doubt by a note in the store. A grant, and the end of a drop, are dated by the latest time that any witness tells.
- **Tests.** `TestCommitsGoOnAfterTheStoresDatesLeapAhead`, `TestAWithdrawnDoubtReachesALaterOwnerAndItsCopies` and `TestAGrantIsNotDatedEarlyByAClockThatIsInDoubt`. `TestWrongDates` now excuses no refusal.
- **Cost.** After a real freeze of under a minute, `NOW()` and commit times are early until the clock is set. The node used to stand down after 20 s. [A peer now cures that](../peers-as-clocks.md), and [nothing can on a node that has none](../what-a-node-cannot-know.md#one-clock-or-two).
- **What remains.** A leap of over a minute still stops commits. A commit that is dated a month early would expire the history before it, and a drop would be purged at once.

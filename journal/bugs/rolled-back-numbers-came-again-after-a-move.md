# AUTO_INCREMENT numbers that were rolled back were given out again after a move

Inserts that were rolled back got 1 and 2 before a planned move, and 1 and 2 after it.

- **Cause.** A counter's mark is written in the transaction that uses the number, and so is rolled back with it.
- **Fix.** Before a database closes cleanly, each counter that is ahead of its marks commits one. After a crash such numbers can still recur.
- **Test.** `TestNumbersThatWereRolledBackAreNotGivenAgainAfterACleanClose`.
- **A second fault.** The counters were saved one after another, so on a slow store only the first few were saved in time. They now go side by side: see `TestManyCountersAreSavedBeforeACleanClose`.
- **Cost.** A move or a close may take a few more trips to the store. It gives up on the counters after 2 s in all.

# UUID_SHORT() gave the same numbers on different nodes

Nodes that started in the same second counted from the same number.

- **Cause.** MySQL's layout relies on each server having its own `server_id`, and every node has 1.
- **Fix.** A value is a count of milliseconds that never repeats within a process, and a tag of 22 bits that the process draws at random. A replayed statement is given the same values again.
- **Tests.** `TestProcessesThatStartTogetherGiveDifferentShortUUIDs`, and a scenario in `sql/wire/testdata/edges.txt`.
- **A second fix.** A review noted that one pair of processes in four million drew the same tag. A process now has the store reserve its tag, for ever, which costs its first value one PUT. The node's number would not do: a process counts ahead of its clock, and its successor gets the same number. The tests are `TestAProcessUsesOnlyATagThatItHasReserved` and `TestTheStoreReservesTheTagOfAShortUUID`.
- **What remains.** Tags of another store, or of release 0.3.0, are not reserved.

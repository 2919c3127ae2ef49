# UUID_SHORT() gave the same numbers on different nodes

Nodes that started in the same second counted from the same number.

- **Cause.** MySQL's layout relies on each server having its own `server_id`, and every node has 1.
- **Fix.** A value is a count of milliseconds that never repeats within a process, and a tag of 22 bits that the process draws at random. A replayed statement is given the same values again.
- **Tests.** `TestProcessesThatStartTogetherGiveDifferentShortUUIDs`, and a scenario in `sql/wire/testdata/edges.txt`.
- **What remains.** One pair of processes in four million draws the same tag, and those two can repeat a value if their counts overlap. To rule that out, nodes would need numbers from the system database.

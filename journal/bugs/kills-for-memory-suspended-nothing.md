# Kills for memory, below every limit that a node can read, suspended nothing

A review found that a program which kills large processes could end every node, one after another, for one retried statement. Each death looked like any `kill -9`.

Such a killer can strike only while a process is growing larger than it has ever been. So a death within 2 s of a new peak now counts against a suspect
that holds an eighth of the process's memory, and at least 64 MiB. Two in a row suspend its shape for 30 s.

The cost: two kills by hand, each at just such a moment of the same retried statement, do the same. No node can tell those apart.
Test: `TestKillsCountOnlyAgainstAStatementThatWasSwellingItsNode`.

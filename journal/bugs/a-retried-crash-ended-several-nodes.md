# A statement that crashed a node was let crash the next, and all at once for ever

A review found this in the documents. A suspension needed two deaths, even when a crash report had named the statement. And deaths were known only to living nodes,
so a client that sent its statement to every node at once wiped the record each time.

The first crash now suspends the shape for 30 s. Each node saves the deaths in its `--cache-dir`, where its reporter also writes the crash, and reads them before it serves.
We chose the disk over the store because the reporter has no credentials. So nodes that all die at once and all lose their disks still forget.

The cost: a crash that merely happened in a statement holds that shape off for 30 s. Tests: `TestSlowAStatementThatCrashesANodeIsRefusedByTheNext` and `TestASuspensionAndItsReleaseOutlastEveryNode`.

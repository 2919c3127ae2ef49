# On a hung disk, a statement that spilled kept its locks, and the node could neither stop nor start

Spill files were read and written on the statement's goroutine, and their directory was listed during the start, with no limit.

Each call now runs on a goroutine of its own, and the statement fails with 1041 after 15 s. Until that call returns, other calls fail at once. `KILL`
still waits for those 15 s. The cost is a goroutine for each block, and a copy of each block that is read.

Test: `TestAHungDiskFailsEveryCallUntilItAnswers`.

# On a busy machine, a node could finish crashing before its witnesses knew

`TestOnlyItsOwnCrashCountsAgainstAStatement` failed once in CI, under the race detector at a load of 130.

The reporter holds a crash up for at most 3 s, in case no witness answers. But it derived its key meanwhile, which is slow by design. So a node that crashed
soon after its start, on starved cores, spent that limit before any witness had been called.

The reporter now derives the key before it reads the report. Such an early crash takes that much longer. The test is unchanged.

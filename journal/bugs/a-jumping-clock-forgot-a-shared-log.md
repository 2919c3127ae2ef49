# A clock that jumped forgot a shared log

`make seasons` failed once in CI at seed 67 with shared logs: a segment outlived its database. The seed failed in 1 of 60 repeats, and 2 of 200, so I printed every request for that log.

- **Cause.** A collected log stays in the index for half the retention period, in case its frozen writer wakes and sends one more segment. That age was taken from the time of day. On a store that tells no time,
  the collector's clock jumped ahead, and the log left the index after 20 minutes instead of two hours. The writer woke 28 minutes later, and nothing ever listed its segment. No commit was lost, but rows of a dropped database stayed in the store.
- **Options.** The writer could sweep when it wakes, but it may die first. An undated store could keep every log in the index, which then grows for ever. The collector of packs keeps a belief about the time in each manifest, but a collected log writes no more manifests.
- **Fix.** Where nothing vouches for the clock, a log must also have been watched for that long on the monotonic clock. A node that restarts more often than that keeps such entries, which cost a few reads of a local store in each pass.
- **Test.** `lifecycle` TestAClockThatJumpsTakesNoLogOutOfTheIndexEarly. The simulation is unchanged.

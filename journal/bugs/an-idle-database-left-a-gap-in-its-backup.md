# An idle database left a gap in its backup

**The failure.** A database was backed up, closed, and stayed idle for longer than its own retention. The backup kept more history than the database did. After the database's next round, a recovery to a time in the idle weeks was refused, though it had worked before that round.

**The cause.** The backup's pin lapses after three days, and the collector then moves the database's horizon past the last round. The next round covered only the times from that horizon on. An [idle mark](../idle-databases-in-a-backup.md) extends only a backup's last period, so it no longer helped.

**The fix.** A round that finds the horizon beyond the last round looks at the first commit that the backup lacks. If that came after the horizon, the last edition holds all the times in between, and its period is extended over them.

We found it by reading, while designing [the policy](../a-backup-policy.md). The test is `TestADatabaseThatIsIdleForLongerThanItsRetentionLeavesNoGap`.

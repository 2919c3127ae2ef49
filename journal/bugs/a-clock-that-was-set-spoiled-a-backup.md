# One round under a clock that was ahead spoiled a backup

An independent tester set the clock of a node on a `file://` store ahead for one round. At three weeks, the backup expired all its history.
At an hour, it claimed to hold the next hour, so a dropped database got no last round, and a recovery lacked an acknowledged commit.

- **Cause.** A round's end, and the expiry that is counted from it, came from a clock that nothing had checked.
- **Fix.** Where the store tells no time, a round disregards a step forward until that has lasted for a day. Expiry is counted from that time too, and not from the last commit's.
- **Test.** `TestACutClaimsNoTimeThatOnlyAClockWhichWasSetAheadHasReached`.
- **Cost.** For a day after a right step, times after the last commit, and within the step of the present, are refused.

The same tester found that a recovery ignored a doubt about commits that were dated late, since it had its own copy of the rule. It now shares [the one rule](a-restore-was-wrong-though-the-clocks-had-differed.md).

## A process that starts with its clock ahead

It sees no step, so both harms remained.

- **Fix.** Expiry is counted from no later than the collector's stored belief, plus the time that the owner has seen go by. Whether a dropped database needs a last round is decided by its commits, and not by the time that the backup claims. A round takes back an earlier one's claim to the future.
- **Tests.** `TestRetentionIsNotCountedFromAClockThatStartsAhead`, and `wrongclock_test.go` in `lifecycle`.
- **Cost.** After a long stop, a backup of a `file://` store keeps more than its retention until the collector has caught up.

## The claim to times that are yet to come

Until the next round, such a backup claimed the future, so a recovery could lack commits.

- **Fix.** If the database's store tells no time and the backup's does, a round claims nothing beyond that store's time.
- **Test.** `TestARoundClaimsNoTimeThatIsYetToComeByTheClockOfTheBackupsStore`.
- **Built, and failed.** [Capping the claim by the collector's belief](../patches/cap-a-cut-by-the-collectors-belief.patch) needs no second clock. But after a stop of 30 minutes with a right clock, the backup of an idle database ended 25 minutes ago (`TestARoundAfterALongStopClaimsThePresent`). Every restart would make recoveries to recent times fail.
- **What remains** is a backup from one `file://` store to another. [A clock that is a day ahead looks just like a stop of a day](../what-a-node-cannot-know.md#one-clock-or-two).

# One round under a clock that was ahead spoiled a backup

An independent tester set the clock of a node on a `file://` store ahead for one round. At three weeks, the backup expired all its history.
At an hour, it claimed to hold the next hour, so a dropped database got no last round, and a recovery lacked an acknowledged commit.

- **Cause.** A round's end, and the expiry that is counted from it, came from a clock that nothing had checked.
- **Fix.** Where the store tells no time, a round disregards a step forward until that has lasted for a day. Expiry is counted from that time too, and not from the last commit's.
- **Test.** `TestACutClaimsNoTimeThatOnlyAClockWhichWasSetAheadHasReached`.
- **Cost.** For a day after a right step, times after the last commit, and within the step of the present, are refused.
- **What remains.** A process that starts with its clock ahead sees no step. The collector's stored belief could bound that, but was not tried.

The same tester found that a recovery ignored a doubt about commits that were dated late, since it had its own copy of the rule. It now shares [the one rule](a-restore-was-wrong-though-the-clocks-had-differed.md).

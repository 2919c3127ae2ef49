# A move waited out any outage

An independent tester called `varve.move` while the store was out, with `varve_store_timeout` at 3 s. It had not answered after 150 s. Release 0.3.0 did the same.

**Cause.** The target waited for its standby to open, with no limit.

**Fix.** The request carries the session's timeout. The target gives the move up, and says why, if its reads have stalled for about that long.

**Test.** `TestAMoveGivesUpInAnOutage`.

**Cost.** An operator must repeat such a move.

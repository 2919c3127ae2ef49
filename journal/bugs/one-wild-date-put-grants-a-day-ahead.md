# One wild date put grants a day ahead

An independent tester found this. The store's dates were half a second ahead, and one reply was dated a day ahead. A later `GRANT` was dated a day ahead too, so its account got 1142 for `AS OF` long after every clock was right.

- **Cause.** A grant is dated by the latest time that any witness of the open doubt has given. Alone, the wild date would have been withdrawn by the next reply. The lesser doubt kept it, and grew to a day as well.
- **Fix.** Dates that are over a minute away are kept apart. They are forgotten if the next date leaps back, and join the doubt if the dates only creep back, as when a daemon mends the clock.
- **Tests.** `TestWildDatesThatLeapBackDoNotWidenAnOpenDoubt`, and `TestWildDatesThatCreepBackStillWidenTheDoubt` for what must not change.
- **Rejected.** A cap of a minute would date a grant early after a longer freeze, which opens what was masked meanwhile. For the same reason, a grant that is made before the next reply is still dated by the wild one.

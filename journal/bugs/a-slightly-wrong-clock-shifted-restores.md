# A clock that was under a second wrong made restores inexact

With the owner's clock set 0.9 s ahead or behind, a restore missed by that much. The machine's time was accepted up to a second outside what the store's dates allow, on either side.

- **A clock that is set** by 250 ms or more is disregarded for as long as the dates bear out the time that it kept before, which the monotonic clock carries on. Commit times then stay exact.
- **A clock that is behind** is accepted only to 100 ms, since a `Date` is never early. So a store whose clock is over 100 ms ahead when a node starts is now followed.

The tests are `engine/db` TestASmallStepOfTheClockShiftsNoCommit, and `base/clock` TestHowFarOutABusyNodeIsIfItsClockWasNeverRight.

**Why some error must remain** in commit times, though [restores are now refused](a-restore-was-wrong-though-the-clocks-had-differed.md). A clock that starts wrong, or drifts, can be judged only by the dates. A date is written at an unknown moment of a round trip, so no number of them gives the time more closely than that.
Some servers also renew the header only once a second. A right clock before such a server sees the same replies as a clock that is up to a second ahead before a prompt one, and a right clock must be used as it is.
One reply, which is all that an idle node has, is good only to a second.

| measured on virtual time, with round trips of up to 200 ms | worst error |
|---|---|
| a right clock that is set by 0.3 or 0.9 s, either way | 0 |
| a busy node whose clock was never right, 300 seeds | 0.31 s behind, 1.23 s ahead |
| any node, with steps, idle spells and drift of up to 4.5%, 300 seeds | 1.80 s |

**Other evidence, considered again.** None of this was used then. [The last now is](../clocks.md#ntp-as-a-third-witness).

- **The ticks of the dates.** The estimate already brackets them, since it intersects the bounds from every reply. That is why a busy node is at most 0.31 s behind. The second of tolerance ahead is not for want of resolution.
  A server that renews its header once a second, 0.9 s after each true second, ticks exactly when a prompt server does for a clock that is 0.9 s ahead. To follow the ticks would make right clocks wrong before such a server.
  That was tried, by cutting the tolerance ahead to 100 ms. The restore with a clock 0.9 s ahead then had its commit, but a right clock before such a server was put 1.02 s behind (`TestABusyNodeBearsALaggingDate`).
  The two nodes see the same replies, so any rule is wrong for one of them by at least half of the difference, and a rule that refuses stops both.
- **The other nodes' clocks.** They would outvote one wrong node, or [a wrong store](wrong-dates-outvoted-a-right-clock.md), where there are three nodes with independent clocks. But nodes usually share a source of time, so they are wrong together,
  and a vote would then overrule a right store and lose the bound of 2 s. A node that serves alone has no peers. So a vote can only move the error to other cases.
- **The kernel's word that NTP is in step.** It vouches for agreement with a server that may itself be wrong, and a guest whose time comes from its hypervisor may be right without it.

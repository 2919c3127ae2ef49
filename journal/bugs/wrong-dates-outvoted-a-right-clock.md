# Two seconds of wrong `Date` headers made later restores lose acknowledged commits

Three replies from a server that was 30 s ahead outvoted a machine whose clock was right. Commit times cannot go back, so commits were stamped up to 30 s late, and a restore to just after one lacked it.

The clock now remembers the machine's time as of when the store last bore it out, and carries that forward on the monotonic clock.

- If the store's time leaves it faster than drift can explain, the store has jumped. The node keeps its own time for as long as that lasts, and warns. After a jump ahead, commits wait: see below. Beyond a minute it stands down, as before.
- After an idle spell, drift can explain the move: 5% of fifteen minutes is 45 s. If the move is over 2 s, commits wait until the dates come back, or have kept to the new time for 20 s.
  So a machine whose clock really drifted that far while it was idle makes its first commit wait 20 s, once.

The test is `engine/db` TestWrongDatesDoNotOutvoteAClockThatHasKeptStep.

**What remains,** unless [NTP keeps the clock](../clocks.md#ntp-as-a-third-witness). Dates that are wrong for over 20 s from the end of an idle spell, or from a node's start, are followed. The node sees exactly what it would see if its own oscillator had drifted, or its clock had been wrong from the
start, and then it must follow them to keep within 2 s.
So a node that commits in one of those cases commits with the same times in the other, and is wrong in one of them by at least half of the difference.
The error is the store's own: up to a minute from a node's start, and up to 5% of an idle spell.

**Refusing in both cases was tried.** A node stood down whenever its clock and the store's had parted by over 2 s and neither had jumped. It then refused to commit by dates that were 30 s ahead.
But it also refused with a clock that had started wrong or had drifted, which is the commoner fault, and one that [Varve promises to serve through](../../docs/history.md#wrong-clocks).
Six tests of the clock failed, and ten runs in 30 seeds of the simulations. And restores were still not exact: dates that were 0.7 s ahead were followed as before.
No threshold cures that, since a date is good only to a round trip. The change was not kept.

The first reproduction kept the dates wrong for ten commits, not for two seconds. On an idle node the first of those now waits, so the dates stay wrong until they have been believed, and that half of it
still fails. The project's test ends the fault by the clock, after 2 s and after 18 s, and wants every commit's time to be exact.

**A frozen machine.** A virtual machine that is frozen for under a minute, with both of its clocks stopped, sees just what it would if the store had jumped ahead. At first it kept its own time, and so dated its commits
up to a minute early for good. Either time may be the wrong one, so neither is used: if the machine's may be over 2 s behind, commits wait until the two agree, and after 20 s the node stands down.
The test is `engine/db` TestAMachineThatWasFrozenDoesNotGoOnByItsLateClock. The test above once wanted commits to succeed through 15 minutes of dates that are ahead, which a frozen machine cannot do rightly.
In that one case it now allows a refusal, from 20 s into the fault until its end. Every commit that is made must still have the exact time.

The cost is availability. Such a machine used to take the store's time and go on. It now serves again only when its clock has been set or it has been restarted, and a store whose clock jumps ahead stops all commits until it is repaired.
Commits before the store's first reply [are still dated early](a-frozen-machine-dated-commits-early.md), but [restores among them are refused](a-restore-into-a-freeze-held-later-commits.md).
That does not help with dates that are wrong from a node's start or from the end of an idle spell: the node believes those, and so has no doubt to record.

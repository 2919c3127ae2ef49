# A frozen machine dated a second or two of commits early

A virtual machine was frozen with both of its clocks stopped. After the thaw the store's replies showed that it was far behind, but it went on committing until three of them had spanned a second.

- **Fix.** One reply still does not move the clock. But if it puts the time over 2 s behind, commits wait until further replies have outvoted it or confirmed it, or until six of them have spanned 3 s.
- **Cost.** After a single date that is far ahead, a commit asks the store for the time, which is one more round trip.
- **Test.** `TestAMachineThatWasFrozenDatesNoCommitEarlyOnceItHasHeardFromTheStore`.

**What remains.** Between the thaw and the store's first reply, all that the node can see is the same as if it had not been frozen. So it does what it would have done then.

- It dates commits by its stopped clock, as early as the freeze was long. The time is part of the segment, so the reply comes too late to change it.
- It believes that its lease holds. If it has been replaced, it answers stale reads until it sees [a sign of the freeze](a-thawed-owner-trusted-its-lease.md), and for no longer than the lease. It can commit nothing.
  [The promises](../../docs/promises.md) assume a monotonic clock that counts pauses, and this is what happens without one.

- It trusts [its cached accounts and names](a-thawed-node-trusted-its-cached-accounts.md) in the same way, for at most 30 s.

**We thought that stale reads had no cure while there is a lease**, and [were wrong](a-frozen-machine-answered-stale-reads.md). A read that is answered from memory involves no message, so a node that would answer it without the freeze answers it after the freeze too.
Only a read that waits for the store is safe. A lease of 1 ns makes every read do that, and the thawed owner then finds that it has been replaced.
But on the simulated store a cached read then takes 126 ms at the median, where it took no wait at all.

**Early dates** can be cured only by the store, either before the commit or after it.

| way | result |
|---|---|
| Ask the store for the time before each commit | Tried, and not kept. No commit was dated early. But the median commit went from 123 to 258 ms, and the wait comes while rows are locked, so a hot row fell to under ten commits a second. |
| Withhold the acknowledgement if the segment's own reply is dated far ahead | No cure by itself. The commit is durable by then, and restores go by the time in it. It is [done until the period is recorded](a-crash-after-a-thaw-lost-the-doubt.md). |
| Correct the time by a later record | Not built. A wrong date would then move a commit out of a restore that should hold it. |
| Record the period, and refuse restores into it | [Kept](a-restore-into-a-freeze-held-later-commits.md). That page says what remains. |
| Sign each segment's request so that it expires 2 s after the node's own time | Not tried. It costs no round trip, but it trusts the store for more than create-if-absent, and a store whose clock is ahead would refuse the whole log. |

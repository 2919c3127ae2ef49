# Fencing: seals in the log, claims in the manifests, and a lease for reads

## The problem
A writer may be paused for any length of time, and wake believing that it still owns its database. It
must then acknowledge nothing that its successor lacks, and answer no read that its successor has made
stale. The store offers one tool: of several creates of a name, one wins.

## Options
- **Ask a lock service.** The writer can be paused between asking and writing, and it would make safety
  depend on a second system. No.
- **Check the manifest before each acknowledgement.** It doubles the commit wait, and a 404 for "the next
  manifest" may be stale, so it proves nothing. No.
- **One seal in the next slot.** Enough for a log with one PUT at a time. Ours has many in flight, and any
  one of them acknowledges, so the writer simply wins a later slot. The model shows this in a few steps.
- **A window of seals.** The writer never sends more than W slots beyond the highest that it has won. W
  seals in a row after a segment that the successor has *read* cannot be jumped. Chosen.

W is 32. At 100 segments a second and 200 ms a PUT, at most 20 are in doubt. A larger window would cost
that many more PUTs at every takeover, kept for ever.

## Details that matter
- **Finding the end.** A listing suggests it, in one round trip. If listings are stale, or the writer is
  still running, sealing a window at a time would never catch up. So when a window turns out to be full,
  the next round also drops 32 seals far ahead, a window apart. They stop the writer, and those that lose
  say how far it got. GETs would do the finding too, but each would leave a cached 404 behind.
- **Seals are all alike**, so that two successors never quarrel over one. Manifests are the opposite: each
  has a nonce, or two equal claims would both seem to win.
- **A lease is a proof about the past.** Winning a slot first sent at *s* shows that no successor served
  before *s* + lease. A read that ended before then is safe to answer, *even if the proof arrives later*.
  So a store that is slower than the lease makes reads slow, not impossible.
- **A planned handover is a manifest**, not a log record as first designed: it ends the writer's own epoch
  and leaves no debt. It is the same step that ends anyone else's epoch, so there is one mechanism, and the
  successor learns of it from the manifest that it must read anyway.
- **The lease debt is cleared by a manifest** that the successor writes after its wait, not by a segment.
  That is a little more cautious, and the debt is then in one place.

A takeover after a crash took 2.7-3.0 s in six runs at 5,000 commits/s with the default 2 s lease, of
which 2.2 s is the wait. Replay happens during the wait.

## A wrong guess
*A seal in answer to a PUT means that the segment never landed, so its commits can be refused.* Not if it
was a second try. The first may have landed with its reply lost, been recovered, archived and deleted by
one successor, and the name then sealed by another, slower one. The commits would be "refused" and yet be
in the database. So a commit is refused only if every slot that held it met a seal on its first and only
try; otherwise its outcome is unknown. This is why the log sends single PUTs and does its own retrying.

Sealing has since stopped going in rounds: see [a takeover on a bad day](rough-takeovers.md).

## Left undone
A standby has usually seen the last segment a second or so before it takes over, and could count the wait
from then. That would save under a second, and would put the standby's memory into the safety argument.

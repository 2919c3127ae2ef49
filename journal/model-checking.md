# Model-checking the protocol, and what the model could not see

## The problem
The design came with a Spin sketch of the seal window alone. The code added rules that nobody had
checked: when a commit may be called refused, which slots may be deleted, lease debt, and a lease
proof that may arrive late. `model/` covers them, and its README has the rules and the state counts.

## Keeping it small
Nodes have no crash step and requests have no retry step: an unfair scheduler, and requests that
may land at any time, give both for nothing. Even so one search cannot hold everything. Spin
visits 100,000 to 200,000 states a second here, and three writing nodes with slots 3, 1, 1 and
records 2, 1, 1 had not finished after 150 s. So there are twelve configurations, each large in one
direction, the largest with 6.5 million states.

## What it found
No hole in the protocol, and a counterexample for each of 31 rules. Three things were not expected:

- Refusing a commit after a *retry* meets a seal needs only one successor to go wrong, not two. The
  successor's own late seal can take the name of a segment that it has merged and deleted.
- Starting the run of seals below the floor looked harmless: three slots and W = 2 give no
  counterexample. Four do. A bounded search says nothing about the next size up, which is why each
  rule's counterexample is kept as a check that its configuration is large enough.
- "Replay finds every segment" holds only for the newest claimant. The code reported damage, whose
  next step is a restore, when it had merely been overtaken. `Open` now tries to create a manifest
  before it says so.

## What it could not find
The model has no bandwidth and no liveness. Reading the code beside it turned up a livelock. A
segment gets one try with a fixed deadline, cannot shrink once sent, and is sent again at once, up
to 6 MiB of them at a time. If together they miss the deadline, they all miss it again.

On virtual time, 20 databases with 900 KB of backlog each, sharing 10 MB/s after a 10 s outage:

| | every commit durable after |
|---|---|
| as first written | not within 50 s, when the test gave up |
| large segments one at a time while failing; deadlines that grow | 1.5 s |

Letting the whole deadline grow, as retried requests do, was rejected on paper: it would also
lengthen the wait for small segments swallowed by an outage. Only the allowance for moving bytes
grows. One database at 1,000 commits/s of 1 KB caught up 0.7 to 1.3 s after black holes of 28 to
120 s, against 1.1 to 1.3 s before. The worst case is longer than it was: a 1 MiB segment that is
swallowed just before a long outage ends now holds up the log for 9.75 s instead of 3.75 s. A link
below about 110 KB/s still cannot carry the largest segment.

## Shared logs
[The shared log](shared-log.md) got a model before its code existed, in [`model/shared`](../model/shared/README.md). It is a second model and not
a larger first one. The first spends its states on five slots and a window of three; this one needs them for a second member, a second
log and a collector. Two members that each move once while both are taken, with two slots in one log and one in the other, had passed
4 million states when we stopped the search. So there are fifteen small configurations, each with one thing in it that is large.

Two choices made it smaller and stricter at once. A read is wrong as soon as a successor serves, so successors need not commit. And closing, ending and
collecting a log belong to nobody: any of them may happen at any time, which covers helpers, overtaken successors and collectors with no grace.

It was written twice, first for a design in which one manifest archived a member's records and named its new log. No search of that
version found a fault either, but it was never given its mutants. For the protocol that was built:

- **No way to lose a commit or to serve a stale read**, and a counterexample for each of 31 rules.
- **One false report of damage.** The newest claimant of an idle member can read that the log has ended, pause, and find it collected. Creating a
  manifest of its database does not explain that, as nobody has overtaken it. It must read the log's manifest again.
- **The model hid that at first.** It read the log's manifest and its slots in one step. We noticed only because a mutant that ignored missing
  segments survived. A mutant that survives is more often a fault in the model than a needless rule.
- **"Stop sending" must not mean "stop carrying".** If slot 2 leaves out the records of a member that has gone, slot 1 can acknowledge
  them and the log can still end at slot 2.
- **A stay's number is needed only for order.** Without it no record is lost, but a member that leaves a log and comes back is replayed with a gap.

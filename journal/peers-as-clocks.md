# Peers as clocks

**The problem.** Between a node's clock and the store's there was no judge but NTP, whose next sample can be half an hour away. So after a freeze, `NOW()` and commit times stayed early until the clock was set.
A quiet node heard too few dates to see a freeze of under a second at all. And a `Date` that lags looked like a clock that is ahead.

## A freeze is proved by a monotonic clock

Each request already waits for [a reading of a peer's monotonic clock](a-lease-timed-by-a-witness.md). That clock can stop, but it cannot leap. So if it gains on ours, by over 100 ms and a fifth of the time between two readings, our machine was frozen for that long.
The node adds that to its time of day before the request goes on, and doubts the time since the dates last ruled out so large an error. This needs no new message, and a peer of 0.4.0 serves.

| option | verdict |
|---|---|
| Follow a peer's time of day when the dates agree with it | Not built. It needs a vote, and three dates that span a second. |
| Put the monotonic clock forward | Not built. A witness with a fast clock could then shorten a successor's wait. |
| **Put only the time of day forward, by what the peer's monotonic clock proves** | Chosen. In `TestAPeerPutsTheTimeForwardOverAFreeze`, after freezes of 0.4 s to an hour, no commit is over 5 ms early. |

Two witnesses show the same freeze, and a hypervisor may have set the clock already. Both are allowed for, or the freeze would be added twice.

## A peer's time of day is only evidence

Once a second a node asks one peer for its time of day, and up to three if that one differs.

| the peers | the node |
|---|---|
| One on another machine agrees | Lets the dates lag by up to a second, as it does under NTP. |
| All differ by over 100 ms | Raises a doubt, unless NTP keeps its clock, or the dates have just ruled that error out. It remembers a difference that they have refuted, so an idle node beside a wrong peer sends nothing. |

A peer that agrees never excuses dates that are *ahead*, nor spares a restore its check: two virtual machines may have been frozen together, and the dates would be the only witness.

## Observations in place of doubts: not built

A review proposed storing what the witnesses said, append-only, and judging it in one function at the restore. We worked out what that would remove. The judgement is `clock/doubt.go`, which is already a fold over observations, and would only move.
The withdrawals in `db/doubt.go` and `db/note.go` could go. But a cluster that is not yet finalised must go on writing and withdrawing doubts for 0.4.0 to read, and old notes must be honoured for ever.
So this release would have had both mechanisms, and more code. None of the open wrong answers came from withdrawals: each came from evidence that was never gathered, or never consulted. It is worth trying again once version 58 is no longer served.

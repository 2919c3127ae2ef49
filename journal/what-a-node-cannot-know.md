# What a node cannot know

Four known issues that lose data or answer wrongly had fixes proposed for them, after [the kernel had become a third witness of the time](clocks.md#ntp-as-a-third-witness).
This page says why each remains. None of the proposals was built, so their costs are worked out, unless a measurement is named. [The promises](../docs/promises.md) state the assumptions.

The argument is the same each time. There are two histories in which a node receives the same bytes at the same readings of its clocks. It must do the same in both, and it must serve in one of them.

## A deleted last segment

In one history the owner dies before it sends its last segment. In the other the segment is acknowledged, the owner dies, and somebody deletes it. [The store is the same in both](bugs/a-deleted-last-segment-went-unnoticed.md).

| proposal | gain | cost |
|---|---|---|
| A second object before each acknowledgement | The last two objects must be deleted, instead of the last one. | Twice the log's requests, and the slower of two PUTs in every commit. |
| An empty segment after each burst | A commit is exposed for one more round trip, instead of until the next segment or archive, which is 10 s at most. | Nothing for a busy log, and it gains nothing there. A log with one commit a second sends two PUTs instead of one, and so costs $26 a month instead of $13. |

Neither closes the gap. Both fail against the likely culprits, a lifecycle rule or a recursive delete, which take the added object too. The bucket's policy is the defence: only Varve may delete, and versions are kept.

## A clock that is slightly wrong

A clock that is 0.9 s ahead before a prompt store sees [the same dates](bugs/a-slightly-wrong-clock-shifted-restores.md) as a right clock before a store that renews its header late.
Where NTP keeps the clock, the error is now NTP's own, since dates no longer move it. Elsewhere nothing can be added.

- **Not serving without an error bound** would stop every laptop and many containers. The machine on which this was written reports `TIME_ERROR` and a bound of 16 s, and its clock is its host's.
- **Recording the bound with each commit** changes the log's format, and could only refuse restores to times within the bound of some commit. On a busy database that is every time. A commit's own time is already exact.

## Wrong dates, without NTP

A right clock beside dates that are 30 s ahead looks like a clock that started 30 s behind. The second is the commoner fault where there is no NTP, so the node follows the dates.
[To refuse in both cases was tried](bugs/wrong-dates-outvoted-a-right-clock.md).

## A frozen machine

Until a message arrives, a machine that was frozen with both clocks stopped is in the state that it would be in had it not been. Its kernel is too. So it answers from memory, and dates its next commit, as it would have.
The only cure is a message before each answer.

- **Asking the store** [was measured](bugs/a-frozen-machine-dated-commits-early.md): 126 ms for a cached read, and twice the commit wait.
- **Asking a peer** would cost a cached read a round trip between zones. A node that serves alone has no peer, and a peer's word proves nothing unless every takeover has first told that peer. Safety would then rest on a quorum of nodes, and the cluster
  could no longer come back from the bucket alone.

Two narrower cases are not shown to be beyond a fix, and stay open.

- **The node dies before it records its doubt.** The commit was never acknowledged. A successor could compare the segment's `Last-Modified` with the commit's time. But a segment that was retried through an outage looks the same, as does every segment in a store whose
  clock is ahead, so such takeovers would leave doubts for good. It would also add a request to every takeover.
- **A freeze of under 2 s** is within the stated error of commit times. A doubt could be recorded when NTP later steps the clock, but a daemon that slews gives no such moment.

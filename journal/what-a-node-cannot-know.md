# What a node cannot know

Some faults lose data or give a wrong answer, and have no fix. This page shows that for each, and [the promises](../docs/promises.md#what-no-node-can-check) state them as assumptions.
The arguments are on paper, not model-checked. The costs of proposals are worked out, unless a measurement is named.

Each argument gives two runs, A and B. In both, a node receives the same bytes at the same readings of its clocks, so it does the same in both. But the promises need different answers.
To refuse in both would give no wrong answer. But B is a run that Varve promises to serve, so each case also says what refusing would stop.

## A deleted last segment

| | A | B |
|---|---|---|
| the run | Segment 7 lands, and its commits are acknowledged. Every machine is lost. Somebody deletes the segment. | Every machine is lost just before segment 7 is sent. |
| a new node sees | segments 1 to 6 | the same |
| it must | report a loss | open the database |

To refuse is never to recover from a crash. The argument holds for any protocol, if A deletes all that was written for the last commit. [A successor that had heard of the segment does report it](bugs/a-deleted-last-segment-went-unnoticed.md).

| proposal | gain | cost |
|---|---|---|
| A second object before each acknowledgement | The last two objects must be deleted, instead of the last one. | Twice the log's requests, and the slower of two PUTs in every commit. |
| An empty segment after each burst | A commit is exposed for one more round trip, instead of until the next segment or archive, which is 10 s at most. | Nothing for a busy log, and it gains nothing there. A log with one commit a second sends two PUTs instead of one, and so costs $26 a month instead of $13. |

Neither closes the gap. Both fail against the likely culprits, a lifecycle rule or a recursive delete, which take the added object too. The bucket's policy is the defence: only Varve may delete, and versions are kept.

## Wrong dates, without NTP

| | A | B |
|---|---|---|
| the run | The clock is right. The dates are 30 s ahead from the start. | The clock starts 30 s behind. The dates are right. |
| the node sees | a commit at 12:00:00 by its clock, and 12:00:30 by the dates | the same |
| a restore to 12:00:15 must | hold the commit | lack it |

B is the commoner fault where there is no NTP, so the node follows the dates. [Refusing was tried](bugs/wrong-dates-outvoted-a-right-clock.md), and stops every node whose clock is over 2 s wrong.
Peers do not help: give each of them the same clock.

## A clock that is slightly wrong, without NTP

| | A | B |
|---|---|---|
| the run | The clock is 0.9 s ahead. The store renews its `Date` on each second. | The clock is right. The store renews its `Date` 0.9 s after each second. |
| the node sees | dates that tick when its clock shows .9, and a commit at 12:00:00.9 | the same |
| a restore to 12:00:00.5 must | hold the commit | lack it |

[The page on that bug](bugs/a-slightly-wrong-clock-shifted-restores.md) has the measurements. Where NTP keeps the clock, the error is NTP's own.

- **Not serving without an error bound** would stop every laptop and many containers. The machine on which this was written reports `TIME_ERROR` and a bound of 16 s, and its clock is its host's.
- **Recording the bound with each commit** changes the log's format, and could only refuse restores to times within the bound of some commit. On a busy database that is every time. A commit's own time is already exact.

## A frozen machine

In each A, the machine is frozen at time T with both clocks stopped, and takes a request just after the thaw. In each B, no machine is frozen, every node's clock is right, and the request comes at T.
If the request is a commit, a restore to a moment just after T must lack it in A, and hold it in B.

| case | A | B | refusing would stop |
|---|---|---|---|
| The first answers | Meanwhile a successor has committed, or an account was dropped. No message has arrived yet. | Nothing has happened. | every answer from memory, and every commit that has not first asked for the time |
| A freeze of under 2 s | The freeze lasts 1.5 s. Later the clock is set to the right time. | The dates leap 1.5 s ahead. Later the clock is set to match them. For a freeze shorter than a round trip, B has no fault at all. | every restore, since a freeze can be as short as one likes |
| Six freezes in a row, without NTP | Each lasts 5 s, with one reply after each. | Six replies come from servers that are 5, 10, ... 30 s ahead. | all restores beside a store whose dates are wild, as nothing would ever withdraw the doubt |

Only a message before each answer cures the first case.

- **Asking the store** [was measured](bugs/a-frozen-machine-dated-commits-early.md): 126 ms for a cached read, and twice the commit wait.
- **Asking a peer** would cost a cached read a round trip between zones. A node that serves alone has no peer, and a peer's word proves nothing unless every takeover has first told that peer. Safety would then rest on a quorum of nodes, and the cluster
  could no longer come back from the bucket alone.

**NTP tells the last two pairs apart, but only at its next samples.** So a doubt could be kept open until then. For six freezes [that is built](clocks.md#dates-that-lag-hid-a-freeze).

## Four cases that were wrongly listed here

[A review](promise-runs.md#the-faults-that-are-said-to-have-no-fix) found that these arguments showed a cost, and not that there is no fix. They are [known issues](../docs/known-issues.md) again. None of the fixes is built.

| case | a fix | what stands in its way |
|---|---|---|
| Wrong dates after an idle spell, without NTP | Allow an oscillator's drift, and dispute any more. | The manual serves monotonic clocks that are 5% wrong. Such a node would stop after each idle spell, so it needs a doubt instead. But a doubt covers only commits that are dated early, and these may be dated late. |
| The node dies before it records its doubt | The successor doubts the gap between the last segment's date and its `Last-Modified`. | A throttled segment looks the same, as in [46 of about 1,270 takeovers](bugs/a-restore-into-a-freeze-held-later-commits.md) in the simulation. So does one that was put back, or a copied bucket. |
| A slow store hides a freeze | Keep a doubt open from each slow reply until a quick one, or two of NTP's samples. | A takeover makes an open doubt last for good, and slow spells are when takeovers happen. Each would also add a manifest's write before an acknowledgement. |
| A freeze of between a round trip and 2 s, under NTP | Keep a doubt open from any leap of the dates until two samples. | Whenever a store's clock had gained another tenth of a second, every recent `AS OF` would be refused for up to 68 minutes. |

One rule for the last three was considered: when NTP steps the clock forward, doubt everything since the last samples. It is not sound by itself. A dead node sees no step,
a daemon that slews makes none, and a restore that comes before the step has already been answered. To be sound, restores would have to wait until NTP had vouched for their moment.

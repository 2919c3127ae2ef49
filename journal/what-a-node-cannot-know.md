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

## Cases that a review sent back

[A review](promise-runs.md#the-faults-that-are-said-to-have-no-fix) found that four arguments here showed a cost, and not that there is no fix. Each had lumped two kinds of run together: those in which
evidence reaches the node later, and those in which none does. [The first kind now leaves a doubt](clocks.md#hindsight). The pairs below are for the second. In each, the last row names the promise that a refusal in B would break.

### Wrong dates after an idle spell, without NTP

| | A | B |
|---|---|---|
| the run | The clock is right. After an idle week the dates are 30 s ahead, and stay so. | The dates are right. The crystal is 50 parts in a million slow. |
| the node sees | dates 30 s ahead of a clock that has kept step | the same |
| a restore to 15 s before the commit's time must | hold it | lack it |
| B must be served, since | | a wrong clock only shifts restores by 2 s, if the dates are right |

The review objected that B needed a drift of 3%. It needs only a longer spell, and 50 parts in a million is an ordinary crystal. A smaller allowance would lengthen the spell, and drop the promise to clocks
that are 5% wrong. Polling while idle would not help either: let the dates creep at the crystal's rate.

### A freeze that no reply shows in time

In A the machine is frozen from T for 30 s. It then takes a commit, which it dates T, and whose segment lands at T + 30. In B nothing is frozen, and every clock is right.

| case | B | a restore to T + 15 |
|---|---|---|
| The node dies before the reply. | The commit lands at T, and is acknowledged. The node dies. At T + 30 the segment is [put back](../docs/corruption.md#cures). Or nobody touches it, and the server that stamped it was 30 s ahead. | must lack it in A, and hold it in B, by promises 10 and 39 |

The two owners see different things, but A's is dead before it does. Every survivor sees the same bytes and the same `Last-Modified`.

**So the store's time of receipt cannot help.** It does bound from below when a commit was acknowledged, while the object stays where it was written and the store's clock is right. Neither is promised.
To date commits by it gives a wrong answer in B, and to doubt them refuses B. [Both were tried](bugs/a-restore-into-a-freeze-held-later-commits.md).

**This rests on two premises.** A commit is dated before its one round trip, as for the first answers above. And the store is trusted only for atomic creates.
A store that rejected any PUT whose signature was 2 s old would keep the early segment out. That was not built.

### A freeze of under 2 s, before NTP has found it

| | A | B |
|---|---|---|
| the run | The machine is frozen for 1.5 s. The node dies before NTP's next sample. | The dates leap 1.5 s ahead. |
| the node sees | that leap, and a kernel that says that it is synchronised | the same |
| a restore to 0.75 s after the commit's time must | lack it | hold it |
| B must be served, since | | restores are exact under NTP. `TestWrongDates` fails a refusal for so small a leap. |

Leaps of over 2 s make the same pair, and there Varve refuses B, since A's error would pass the 2 s that are promised.

### What is only a cost

A freeze beside slow replies, and a short freeze on a node that lives, [could be fixed at a price](clocks.md#restores-that-come-before-the-evidence). So they are known issues, and not assumptions.

A node may learn the truth after another has taken its database. It does not tell that owner, though it could. That would shorten the time for which the answer is wrong, and not close it,
since the successor must answer meanwhile, and the node may die first.

The converse is a refusal, and no wrong answer: dates that are briefly ahead leave a doubt, which only the clock that raised it can withdraw. A successor sees the same manifest if its predecessor was frozen while the dates were wrong,
so right dates prove nothing to it. If the predecessor has ended, there is no fix. If it lives, a message would do, so that stays a [known issue](../docs/known-issues.md).

## A copy of the bucket, while every other node is silent

| | A | B |
|---|---|---|
| the run | Every node is paused. The bucket is copied, and a new node reaches the copy by the usual address. | Every node loses power. A new node reaches the bucket by that address. |
| the new node sees | the same objects, the same etcd, and no peer | the same |
| it must | acknowledge nothing | serve, by promises 1 and 43 |

For a copy that is older, or has another address, etcd tells the runs apart, [and the node does not serve](copies-of-the-store.md#when-nobody-is-left-to-ask). If etcd has been emptied, B is a start from a backup after the loss of a region, with a new etcd.
To close the last seconds, etcd would have to hear of each commit before its acknowledgement. Promise 44 has commits go on without etcd.

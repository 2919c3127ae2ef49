# What a node cannot know

Some faults lose data or give a wrong answer, and have no fix. This page shows that for each, and [the promises](../docs/promises.md#what-no-node-can-check) state them as assumptions.
The arguments are on paper, not model-checked. The costs of proposals are worked out, unless a measurement is named.

Each argument gives two runs, A and B. In both, a node receives the same bytes at the same readings of its clocks, so it does the same in both. But the promises need different answers.
To refuse in both would give no wrong answer. But B is a run that Varve promises to serve, so each case also says what refusing would stop.

## A deleted last segment

| | A | B |
|---|---|---|
| the run | Segment 7 lands, and its commits are acknowledged. Every machine is lost. Somebody deletes the segment, and any that follow it. | Every machine is lost just before segment 7 is sent. |
| a new node sees | segments 1 to 6 | the same |
| it must | report a loss | open the database |

To refuse is never to recover from a crash. The argument holds for any protocol, if A deletes all that was written for the last commit. [A successor that had heard of the segment does report it](bugs/a-deleted-last-segment-went-unnoticed.md).

A wait shows nothing more, and there is nobody left to ask. So only that much is assumed: that nobody deletes every object which was written for a commit, and all that follow.

**The loss of one object is only a cost.** A quiet log [gets a closing segment](bugs/a-deleted-last-segment-went-unnoticed.md#the-closing-segment), and the loss is then named. If the node dies or loses the store in the half second before that, one deletion still goes unnoticed.
The pair above shows that nothing short of a second object before the acknowledgement can cure this: the owner may die as its reply leaves, so a closing segment that is sent sooner only narrows the case.
[We built that second object in two ways](bugs/a-deleted-last-segment-went-unnoticed.md#three-guards-that-failed). Each misses the target for every commit, and only raises the number of deletions that go unnoticed from one to two. That shows a cost and is no proof, so the case stays a [known issue](../docs/known-issues.md).

## An error that no witness sees

A node cannot tell which of two clocks is wrong, but it can [refuse the restores on which they differ](clocks.md#exact-or-refused). What is left is an error on which they do not. NTP never reports on either run.

| | A | B |
|---|---|---|
| a small error | The machine is frozen for 50 ms at T. From then on each message takes 75 ms, each way. | Nothing is frozen. From T on, messages take 125 ms to leave the node, and 25 ms to reach it. |
| a shared error | The clocks of all the nodes, and of the store, are 50 ms, or a day, behind. | They are right. |
| the node sees | a commit at T, by its clock | the same |
| a restore to T + 25 ms must | lack the commit | hold it |

- **No message helps.** In the first pair, whatever the node sends at t by its clock arrives at t + 125 ms by the receiver's, and the answer comes at t + 150 ms, in both runs. In the second, A is B moved in time.
- **No refusal helps.** B is a healthy cluster, which must refuse no second, and the node cannot tell it from A.
- **No wait helps.** Padding every commit by some time on each side of its date would hide errors that are smaller. But both pairs can be made with any error: lengthen the messages, or move the clocks further.

Varve also lets clocks differ by 100 ms, since right ones do. In that B the store's clock is 100 ms out, and the node's is right.

[The other limits of the doubts](clocks.md#what-is-left) are only costs, so they are known issues and not assumptions.

## One clock, or two

| | A | B |
|---|---|---|
| a node with no peer, before NTP's next sample | It is frozen for 30 s. | The store's clock leaps 30 s ahead. |
| it sees | dates that leap 30 s ahead | the same |
| `NOW()` must | leap too | go on steadily |
| a node whose store and backup are both `file://` | It starts with its clock a day ahead. | It starts after a stop of a day. |
| it sees | objects that are a day old | the same |
| its backup must | claim nothing of that day | claim all of it |

In the first pair, to follow the dates gives the wrong answer in B, and to refuse `NOW()` stops B's commits, which the promises forbid. Restores are refused in both. In the second pair, [refusing was built](bugs/a-clock-that-was-set-spoiled-a-backup.md#the-claim-to-times-that-are-yet-to-come), and failed B.
A clock that is set beside a `file://` store is the same: the node sees a step, and nothing says whether it made the time right or wrong.

## A frozen machine

We argued here that its stale reads had no cure but a trip to the store. That showed only a cost, and [a witness now cures them](a-lease-timed-by-a-witness.md).
The promises still assume that the witness's clock ran. That too is a cost and no proof: a slot for each request would need no clock.

## A copy of the bucket, while every other node is silent

| | A | B |
|---|---|---|
| the run | Every node is paused. The bucket is copied, and a new node reaches the copy by the usual address. | Every node loses power. A new node reaches the bucket by that address. |
| the new node sees | the same objects, the same etcd, and no peer | the same |
| it must | acknowledge nothing | serve, by promises 1 and 43 |

To wait for a peer, or to refuse, keeps B down until an operator acts. There is nobody to send a message to.
[A bounded wait was built](copies-of-the-store.md#a-wait-for-the-silent), and is kept. It fails whenever the silence in A lasts longer than the wait.

A copy at another address [is refused by its own record](copies-of-the-store.md#the-bucket-records-its-address), and an older one [by etcd](copies-of-the-store.md#when-nobody-is-left-to-ask). Three more pairs remain, in which that evidence does not exist.

| A | B, which must be served |
|---|---|
| An older copy has the usual address, and etcd is empty. | At the time of that copy, every machine was lost, and etcd too (promises 1 and 43). |
| A copy has the usual address. There is no etcd, and the original is served from an address that the copy does not name. | The last owner has died, and nothing else runs (promise 45). |
| A bucket that only 0.3.0 has served is copied to another address, and etcd is empty. | The bucket was moved as the manual of 0.3.0 says, and is next served by this build (promise 51). |

In the last pair a refusal is possible if the bucket had a cluster, whose claims hold a hash of an address. But that is one node's address, so it would also refuse an unmoved bucket to a node in another zone. The first start of this build ends the case.

To close the last seconds, etcd would have to hear of each commit before its acknowledgement. Promise 44 has commits go on without etcd.

## What a review made of these

An independent reviewer found that the pairs hold for the deletion of every trace, for an error that the store's clock shares, and for a copy at the same address or beside an empty etcd. Three arguments show less.

- **A copy of a 0.3.0 bucket** is a cost: `varve adopt` at every upgrade would cure it.
- **The last seconds before a copy** are a cost: etcd could be told while it can be reached.
- **A small error** is proved unseen only below the one-way delay. The 100 ms are a chosen tolerance.

It also found two tests looser than before. Those of freezes accept an early commit time under a doubt, where they had required none. The checkers excuse 1210 near any fault, even if the owner lived, which would hide a needless refusal.

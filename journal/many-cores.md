# Why a sale costs more on eight cores

A sale had cost about 190 µs on one saturated core, and about 400 on eight. The goal was 40,000 commits a second for one database on eight cores, which allows 200 µs.
**The goal was missed.** The changes here gain a tenth or so, and no scheduler that we could build gained much more.

## The result

The builds before and after ran three times in turn, on an idle machine of 32 cores. All six cases ran at once, which makes every figure worse.
The host withheld more time from the earlier build (17 to 60 core-seconds of about 700, against 5 to 27), so the gains may be a few points too high. MariaDB was not run.

| case | commits a second, before | after | µs each, before | after |
|---|---|---|---|---|
| sale, 8 cores | 16,494, 17,210, 17,190 | 18,655, 19,438, 19,754 | 459, 444, 445 | 418, 404, 396 |
| sale, 2 cores | 4,016, 4,354, 4,492 | 4,254, 4,860, 5,049 | 416, 374, 369 | 414, 363, 349 |
| sale, 1 core | 2,617, 2,730, 2,644 | 2,787, 3,080, 3,162 | 372, 358, 370 | 352, 322, 314 |
| forwarded, both nodes on 2 cores | 3,401, 3,273, 3,493 | 3,468, 3,852, 3,606 | 568, 582, 554 | 559, 504, 546 |
| 2,500 sales a second, 2 cores | all | all | 531, 508, 514 | 543, 505, 492 |
| the mix at 5,000 a second, 2 cores | 2,453, 2,733, 2,739 | 2,806, 2,846, 3,036 | 629, 599, 584 | 614, 587, 564 |

At 2,500 a second the p99 went from 166, 171 and 159 ms to 180, 170 and 171. **The mix still does not fit two cores.** On a faster host it made about 4,800 a second there.

`scripts/bench-overload` showed no gain, in two pairs on three cores of a busy machine. The ceilings were 11,918 → 11,884 and 11,842 → 11,364, and at twice that load 15,160 → 13,562 and 11,755 → 10,852.
The p99 of a quiet tenant's reads was 22 to 33 ms before, and 22 to 45 after. The later build also had other features. We did not trace the difference.

## Most of the factor of two is the host

The two figures were from different runs. In these six, nodes of 1, 2, 4 and 8 cores ran at the same moment, on a virtual machine of 32 that did nothing else.

| cores | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| µs a sale, median | 342 | 351 | 400 | 418 |
| range | 282-401 | 329-403 | 384-438 | 407-497 |

So one core is also far slower once its neighbours are busy, and eight cost only 1.2 times as much. Even compression, which shares nothing, slows down.
We take it that virtual cores share physical ones, and their caches. The guest has no performance counters with which to prove that.

## The rest is cache lines that move

These are µs a sale, by `perf` with the kernel, on a busy machine. The run on eight cores was a few seconds before the others.

| cores | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| SQL and the protocol | 79 | 90 | 94 | 99 |
| transactions, row locks and the commit | 47 | 53 | 57 | 67 |
| spinning for mutexes | 0 | 3 | 5 | 13 |
| Go's scheduler and poller | 8 | 13 | 15 | 19 |
| the queue for a turn | 9 | 12 | 15 | 17 |
| system calls, nearly all for sockets | 65 | 86 | 76 | 72 |
| allocation and collection | 16 | 21 | 20 | 17 |
| waking threads, and growing stacks | 1 | 1 | 2 | 1 |
| the log and checkpoints | 19 | 19 | 14 | 15 |
| page faults and interrupts | 6 | 12 | 39 | 10 |
| all | 250 | 311 | 336 | 330 |

A cache line took 180 to 195 ns to pass from one core to another, for ten pairs of eleven, and 31 ns for the last. That is as slow as memory.
The functions that grow are the first to touch some part of a session, a socket or the lock table. The lock table alone goes from about 5 µs to over 20.

A session moved twice for each statement. The poller woke it on any core, it parked in [the queue](overload.md), and the dispatcher woke it on another.

## What we changed

**A statement that would soon be called does not queue.** It runs where it was read, and is charged as before. All of these must hold:

- A processor has been idle in the last 5 ms. So a crowd cannot keep heartbeats waiting.
- It cannot be refused, as in an open transaction, and no such statement of its tenant is waiting. A new transaction qualifies only if nobody at all is waiting, and it is not expected to be long.
- Its tenant is at most 10 ms ahead of the first in the queue, and owes no time to its own long statements.

The first version let such statements pass their own kind, and did not count them towards the 64 that may pass a new transaction. `TestNoKindOfStatementStarves` then failed twice in twenty runs. Obeying both rules cost nothing that showed.

**A backlog's replies leave together on any number of cores.** That had been [tried on eight](point-statements.md#the-order-of-the-work) only together with short rounds, and on a host that withheld much of the time.

These are gains in commits a second, as the mean of six runs, with their range.

| change | 1 core | 2 | 4 | 8 |
|---|---|---|---|---|
| not queueing, by itself | | | | 6% (-4 to 14) |
| and the queue's mutex spins, so that nobody is moved by parking | 7% (-1 to 14) | 11% (4 to 20) | 9% (7 to 11) | 8% (1 to 12) |
| and replies leave together | as before | as before | | 11% (1 to 20) |
| the same, in six later runs | 9% (3 to 24) | 17% (6 to 26) | 23% (13 to 27) | 19% (8 to 28) |

In the last row, two and four cores had an outbox for each processor.

## What lost

| | result |
|---|---|
| [Sessions stay on a core](patches/sessions-stay-on-a-core.patch). Each processor polls the sockets that it has just answered, runs their next statements itself, and begins a transaction only when none is ready. | On eight cores 12%, or 16% with its replies gathered, where the changes above gained 11%. On one core it lost 7 to 21%, in five runs of six. Polling took 7 µs a sale, and Go's own poller still hears of every packet. It needs a private function of the runtime, and a second way to wait for a client. |
| [An outbox for each processor](patches/outbox-trays.patch) | 15% on eight cores, where one outbox had 19% |
| [Warm stacks](patches/warm-stacks.patch), again | 4% in place of 8% |
| Open transactions skip the queue's mutex too, and are not charged | 6% in place of 8%. So fairness is free. |
| 15 ms in place of 5; batches of 256 replies; rounds of 3 ms; rounds of 0.5 ms | Within the noise on eight cores, but for the last, which lost 4% |
| Rounds of 1 to 3 ms on two cores, where short ones leave a tenth of the time idle | Rounds of 1 ms gained 7 to 19%. With 1 to 3 ms, a quiet tenant's reads had a p99 of 17 to 67 ms, against 8 to 29 before all these changes. |
| No empty read while a reply is in the outbox | 1 to 3%, and it can miss a command that was sent ahead |
| Prefetching a session as its command arrives; and 8 KB of its stack | None; and a loss of 15%, in one run on five cores |
| The program's code in huge pages | 209 → 209 µs on one core, and 242 → 236 on four. The heap does get its huge pages. |
| A floor under the heap | Not built. Collection is 5 µs, and page faults are 1 µs after the first minute. |
| Less allocation | Not built. A sale allocates 19 KB in 148 objects, and no place has over a tenth. Adding 11 KB in 72 cost 2 to 9%, so to halve it might gain 5%. |

What is left to try is a lock table in shards, for up to 5% on eight cores.

## Measuring

The host's speed changes by a third within seconds. So one process took turns between all the variants, 65 ms each, in random order, and each turn was divided by the mean of its cycle.
That resolves about 3% in half a minute. The switch is in the first patch above. A turn is shorter than a commit, so some of its replies fall in the next, and that flatters the faster variants. With turns of 600 ms, the changes gained 10% on two cores and 11% on five.

## Wrong guesses

- That futexes, the collector or stacks were the cost. Waking threads, collecting and growing stacks together grow by about 1 µs.
- That sessions are cold because there are so many. With 80 connections and a store that answers at once, one core took 217 µs, and with 1,000 it took 203.

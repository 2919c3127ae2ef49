# Overload: one queue for the processors

A node that was offered twice its ceiling answered nothing in time, and refused nothing. Go shared the cores among every statement that had arrived, so all were late.
The [regulator](noisy-neighbours.md) limited only the busiest of several tenants, and put that tenant's lookups in one line with its scans: beside eight reports they took 6 s.
Nothing stopped a statement that had begun.

Package `tenant/quota` now has one queue in place of the regulator. `scripts/bench-overload` measures it.

[A later page](one-ticket.md#the-door) replaces "the newest first", and the timeouts that added up.

## Who decides that a core is free

| option | verdict |
|---|---|
| As many turns as cores | Rejected on paper. Every wait must give its turn back, and we had already fixed two that did not ([locks](bugs/lock-waiters-used-up-turns.md), [slow readers](bugs/a-slow-reader-kept-its-turn.md)). The count is also a shared write in every statement. |
| A number of turns that feedback adjusts | That was the regulator. It left cores idle, or else lookups waited for Go's 10 ms slices. |
| A dispatcher that calls `runtime.Gosched` between rounds | Built. Lookups beside scans had a p99 of 19.6 ms. A goroutine that yields so is found again before Go polls the network, so new requests lie unread. |
| **A dispatcher that waits for the network poller** | 6.8 ms, side by side. It writes to a pipe and waits to hear of it, which Go notices when a core has nothing else to do. That costs 4.5 µs for each round of 1 to 3 ms. |

So turns are not counted. A statement that blocks frees its core, and the dispatcher runs. Leases, takeovers and checkpoints need no exemption: whatever is not in the queue goes first.
Until the cores are saturated there is no queue, and a statement pays three atomic loads, about 3 ns.

## What each part gains by itself

One core, offered five times its ceiling. Each pair ran side by side, once, on a machine with a load of 40.

| part | without it | with it |
|---|---|---|
| A statement waits as a long one if the last of its shape was long | 63 reports/s, p99 1,330 ms: each gets a first slice, and then cannot be refused | 69/s, 43 ms |
| The newest first, while shedding | 3,309 sales/s, p50 1,549 ms, p99 1,693 | 2,711/s, p50 169 ms, p99 1,233 |
| At most 667 refusals a second for each core | **239** sales/s, and 10,506 refusals | 3,028/s, and 638 |

Each loser differs by a line, so we kept no patches.

**A refusal is not cheap.** With its `BEGIN` and `ROLLBACK` it is three round trips: about 90 µs, by the last row, where a sale takes 320. So a core that refuses all of the excess
promptly has 61% of its goodput at twice the ceiling, and none at 3.6 times. The only way to keep 90% is to make the refused wait, so that their pool runs out. A refusal
therefore takes up to 10 s. But a client that gives up and connects again costs more still. So the node notes how long those waited who hung up, and from then on refuses at three quarters of that.

## Results

An idle machine of 32 cores, with the node on one of them, and a store of 50 to 200 ms. Ranges are of three runs, each of 4 s after 3 s at the new rate. That is only 160 reports, so their rates are rough.
Sales have 6,000 connections, and reports 1,000. An arrival that finds none free is dropped.

| flood | | ceiling/s | at 2 times: done/s | p99 ms | at 5 times: done/s | p99 ms |
|---|---|---|---|---|---|---|
| reports, timeout 2 s | before | 40-44 | 9-16 | 2,000 | 0 | |
| | after | 36-42 | 39-47 | 111-173 | 40-44 | 62-70 |
| the same in 10 databases | before | 42-45 | 11-22 | 1,900-2,000 | | |
| | after | 34-45 | 40-47 | **592-1,804** | | |
| sales, patient clients | before | 2,050-2,776 | 1,227-2,333 | 3,059-5,115 | 1,395-2,060 | 4,188-4,423 |
| | after | 2,807-3,070 | 2,466-2,633 | 329-396 | 2,241-2,677 | 355-495 |
| sales in 10 databases, timeout 2 s | before | 2,420-2,618 | 0-2 | | | |
| | after | 2,290-2,713 | **837-1,439** | 293-455 | | |

| p99 of quiet traffic, ms (alone: sales 245-297, lookups 1.4-6.9) | sales before | after | lookups before | after |
|---|---|---|---|---|
| beside 8 scans of its own database, on two cores | 448-489 | 271-282 | 76-89 | 2.4-2.7 |
| beside reports at 5 times | 417-429 | 282-289 | 33-40 | 6.1-7.1 |
| beside 800 clients' lookups | 580-814 | 272-286 | 106-169 | 5.1-7.7 |
| beside sales at 5 times | 3,688-3,964 | 301-327 | 742-1,065 | **25-39** |

The case that took 6 s now has a median of 0.9 ms, and a p99 of 3.4. Three seconds after the flood had fallen to half the ceiling, reports were no longer refused. Sales still were, 58 a second, in the one run that got so far.

MariaDB has no such control. We ran it once, on the busy machine, with a local disk:

| flood | ceiling/s | done/s at 2 times | at 5 times | quiet lookups' p99 at 5 times |
|---|---|---|---|---|
| reports, timeout 2 s | 178 | 12 | 22 | 488 ms |
| sales, patient clients | 1,365 | 84 | 422 | 2,490 ms |

Its lookups beside 8 scans on two cores had a p99 of 11 ms, and it made 262 scans a second there to Varve's 40.

## What misses

The targets were 90% of the ceiling with a p99 of 400 ms, and 10 ms for a quiet tenant's reads.

- Patient sales keep 78 to 95%. With a timeout of 2 s, 6,000 connections force 3,000 refusals a second, and the first wave of them connects again: 37 to 62% in those seconds.
- A quiet tenant's reads take 25 to 39 ms beside a flood of sales. We think that is the work which does not queue: `BEGIN`, `COMMIT`, parsing, and the burst of replies that follows each segment of the log. We did not trace it. Logins do not queue either.
- Ten flooded databases each run one report at a time, so each report takes ten times as long.
- Eight scans of a table that is being written made 25 to 30 a second on two cores, and 40 to 44 before. Without the writes we saw no loss (100 and 120, against 101 and 128, on a busy machine). We have not found the cause.

## Wrong guesses

- **That refusing early is enough.** The first build refused up to 3,200 a second, after 2 s of patience. Clients timed out first, their logins took the core, and 156 sales a second were left of 3,023.
- **That rounds should grow with the time between them,** up to 100 ms, to keep a share against other work. One round then began thousands of transactions, which moved in a convoy, and made the next gap longer. The median sale took 1.4 s. With rounds of at most 1 or 5 ms, and paced refusals, it took 140 or 220 ms.
- **That the oldest waiter measures the queue.** 800 clients in a closed loop over ten databases got 600 refusals a second from a node that was 200 ms behind. They had gathered in one database, and with the newest first the oldest stayed late. The node now also adds up the work that is waiting. The tables above are from before that change.
- **That the learnt deadline should creep back up during an overload.** Each time that it passed the clients' timeout, some hung up again.

## When not to refuse

An error is worse than a short wait, so the delay is measured in the process's CPU time for each core. A pause, or a host that gives the node a fiftieth of a core, makes nobody late.
A queue that shrinks by a tenth each second is left to drain. A database of up to 64 connections is never refused: so a thousand such databases can still make a long queue, though a fair one.
A large pool with a backlog of its own, as after an outage, looks just like overload, and is refused if it keeps 400 ms of work waiting for a second.
In effect a backlog is spared if it would drain within about ten seconds. These are the refusals in virtual time, with transactions of 1 ms:

| steady load | backlog of 1 s | 3 s | 6 s |
|---|---|---|---|
| 50% | 0 | 0 | 0 |
| 70% | 0 | 0 | 2,519 |
| 85% | 0 | 1,871 | 3,911 |

## A crowd that wakes at once

With `-overload 4000` and seed 9152707, the promise checker found 455 commits in doubt after a planned move, each with "the connection has closed". We suspected the forwarding links, which were innocent.
The logs showed that the new owner opened the database at 31.85 s, and that its peers took it over as silent at 33.04 s. It logged nothing for the next 2.6 s.

The new owner had no queue, so it admitted the statements that followed the database, and they waited for it to open. Then all ran together, and heartbeats waited behind them. Two things let them:

- The queue began after three slow probes, but the first probe was itself behind the crowd. Now a timer begins the queue once a probe has been out for 50 ms.
- A statement that had begun with no queue, or had waited, was given a whole slice for nothing. Two thousand slices are two seconds. Now one that has had no turn, or has waited for 100 ms, queues when it first yields.

In virtual time, 2,000 such statements delay a heartbeat by about 2 s if either change is left out. On three real nodes sharing four cores, we twice moved a database with 900 joins waiting. Before, one move ended in a takeover, and afterwards neither did. That is one run of each.
The work before a statement's first yield, such as planning, was still not paced, and none of the crowd could be refused.

The same seed then left nothing in doubt in a move, but it still failed, on four cores that other tests were also using. After a takeover, some 1,200 admitted joins shared the cores for 105 s, and a move waited for them.
Also, 417 statements had no reply in 150 s. [Both are traced below](#what-the-flooded-check-found).

## Waits for locks added up

The promise checker, with `-overload 4000`, found 122 statements with no reply in 150 s. We suspected the new queue. But with the queue off there were 55, in a run of 17,707 commits against 430,463 on another build and other cores.
The record showed a convoy of row locks, with 1205 coming after 50 s, after 100 s and later. A statement had the whole of `innodb_lock_wait_timeout` for its first lock, for [admission](admission.md), for that lock again, and after each restart.
Waits for admission, and those of attempts that restart, now count against it. As in MySQL, a statement or `CALL` that needs several locks still has the timeout for each.

## What the flooded check found

`promisecheck -seed 9152707 -duration 70s -overload 4000 -faults none,kill,pause,move -tenants 4 -weather 0` failed for several causes. We ran it once for each build, with the same checker, on four cores.
A seed does not repeat the timing, so these show the causes, and the figures in virtual time show what each change gains.

| build | commits/s on the 60 crowded rows | unplanned takeovers | no reply in 150 s | verdict |
|---|---|---|---|---|
| before | about 20 | 2 | 0, as the takeovers cut every wait short | 2 commits in doubt in a planned move |
| with the stacks, the locks' order, the timeout and the crowd | about 50 | 0 | 166 | hangs |
| with the two changes for `CALL`s too | about 55 | 0 | 0; the longest took 107 s | every rule held |
| 9e7de0e2, which has other new work, and a stricter checker | not counted | 1 | 0 | **3 statements in doubt in a planned move** |

The last run still fails. A node fell silent for 4 s, from the moment that it opened the flooded database, on a machine with a load of about 50. No stacks were being saved, so we have no profile of it.
It is [traced below](#the-queue-that-never-began).

### A dump of the stacks caused the takeovers

We expected a crowd again. But both takeovers began within a second of the checker's saving of the nodes' stacks, which it does when service is slow.
For `/debug/pprof/goroutine?debug=2`, Go stops the process, and a node with 4,500 goroutines wrote 31 MB. An operator who looked into a stall would have done the same.
Above 1,000 goroutines the page now gives the grouped profile, which stops nothing. It lacks each goroutine's time of waiting.

### The convoy

A transaction that had queued for one row went to the back of the next row's queue, and its own row's queue stood still meanwhile. So waits multiplied along each chain, while the cores were idle.
[Admission](admission.md) did not help enough: autocommit statements need no ticket, and the others go on without one after their timeout.
Every queue is now in the order of its owners' first requests, as in VATS, the eldest-first scheduling that MariaDB once had. To put all who hold locks first would starve those who hold none, so we did not build that.

| in virtual time: two near rows of 60, held for 100 ms | by arrival | eldest first |
|---|---|---|
| 500 clients | 35 a second; the longest wait 133 s | 72 to 78; 31 to 37 s, in 20 runs |
| 1,000 clients | 23; 213 s | 66; 50 s |

The rows have room for 300 a second. The rest is lost because a first lock is granted when the second is not free, which no table can foresee.
In the survey of rushes, with one seed, most steady rates rose by up to 8%, and the rest moved no more than they do from second to second. We did not time the main job again.

A wait for admission also had the whole timeout again, after a wait for the first lock. It now has what is left.

### A `CALL` never learnt from its conflicts

We guessed that the convoy was the hang. With it eased, 164 `CALL`s still hung, and two moves behind them. The slow log showed three retries in 144 s.
A `CALL` whose own transaction loses a conflict starts over in a new one, which knew nothing of the last. So each try queued 45 s for a ticket, and locked no more than before.
That needs no overload: beside one busy row, a slow `CALL` failed with 1213 after 100 tries. The new transaction now inherits the count of restarts.

A move waits for running `CALL`s, and under a standing backlog one was always waiting for a ticket. Such statements now get every other ticket. To exempt them would leave a load of `CALL`s with no admission control.
The two changes were only run together. A backlog of nothing but `CALL`s can still hold up a move. A statement that starts again on a new owner has its timeouts again, which explains the 107 s.

### The crowd is admitted again

| option | verdict |
|---|---|
| Admit a statement again once its database has opened | Not built. The node is still idle at that moment, and the crowd gathers again behind the first cold page. |
| Refuse at the first yield after a long wait | Not built. A short statement that has just been given a hot row would queue behind the joins, holding it. |
| **Probation** | One that lost its turn as it began, and then uses three slices, queues as a new long statement. Of 1,200 statements of 50 ms, in virtual time, the last is answered or refused after 6.9 s, where to serve all takes 60. |

It is spared once it sends rows, reads a file or takes a named lock, and a `CALL` always is. In that test only 22 are served, since most of the time goes on the crowd's first slices.

### Refusals in a planned move

The checker excused every refusal under `-overload`. For a new transaction that is what promise 57 says, in a move or not. But promise 46 gives a running statement its answer, and the new owner took one that had been cut short for new.
It is now spared. A client cannot see whether its read had begun, so a test of the session checks that. The checker now requires each refusal to be of a new transaction, in a flooded database.

An `ADD INDEX` had once got 50001 under moves a second apart, and its message was not kept. We could not make it again, in 9,716 `ALTER`s under 1,303 moves, of which 472 could overlap.
One way to get it is in the code, and the record showed it for drops and renames: a statement waits for its database to open, and a second move cancels the opening. That statement now starts again. We do not know that this was the case seen.

## The queue that never began

We suspected that planning, before a statement's first yield, had silenced the node for 4 s. But a profile of the 4 s around a takeover of the flooded database had 0.35 s of planning, in 4.2 s of CPU time.
The silence did not come again in two runs with profiles, so the evidence is the failed run's log, and an experiment.

In the log, joins that began with the silence had finished by its end. A thousand of them in a queue would each have had a few slices. So there was no queue, and Go was giving each 10 ms at a time.
The dispatcher sleeps on a timer, and its alarm is another. We had believed that Go runs a timer's goroutine first. It does so only for the last timer that fired, and sends the others to the back.
And those who wait for a database are let in by timers, 100 µs apart. So the dispatcher, and then its alarm, could each wait behind hundreds of joins.

In the experiment, timers woke 1,500 long statements on Go's real scheduler, with four cores of a busy machine.

| | the queue began after | a heartbeat was late by up to |
|---|---|---|
| before, 9 runs | 3.5 s or more in five, and 0.16 in four | 3.9 s |
| statements begin the queue, 3 runs | 0.14 s | 0.18 s |
| and wait for a turn as they wake, 15 runs | 0.14 to 0.15 s | 0.13 s |

| option | verdict |
|---|---|
| Begin the queue whenever many statements wake | Not built. A large node's cold reads would keep a queue that it does not need. |
| Let the waiters in more slowly | Not built. No pace suits both a lookup and a join, and they gather again behind the first cold page. |
| **Statements begin the queue if the dispatcher is overdue** | They are running when nothing else can. They read the clock after a wait for the store, and at every 32nd yield. |

The same runs showed four more faults. The figures are in virtual time, for each change by itself.

| fault | change | gain |
|---|---|---|
| Those who shared a wait all ran until their next yield. | After a wait for the store or for a database, a statement first waits for a turn. One that is given a row lock does not, since those wake singly. | Behind 2,000, a heartbeat waited for 2 s, and now for under 0.2. After a short wait on a busy node, 51 ms became under 20. |
| The queue was never told of the wait for a database. On a busy node it counted as a used slice, so the crowd escaped probation. | It is told. | Not measured. |
| **A prepare made the node forget that its statement was long.** So joins came in as short ones, about 100 were always running, and that held back the short lane. A one-row insert was refused for over 60 s, in three runs of three. | Only a statement that queued as long can show that it is not. | 57 of 500 lookups were served, and now all. |
| A replay has no `Begin`, and so kept the standing of the last statement. It could be refused in mid-transaction, and the refusal would stay for the next statement, whatever that had done. | Nothing outside `Begin` and `End` is refused. | Found by reading. |

Parsing, logins and the replies that follow a segment still do not queue.

These runs have all of the changes, the flags above and `-excuse-provisional`, on four cores of a machine with a load of 40 to 100. Every rule held.
No node was taken for silent unless it had been paused or killed, and service always returned within 15 s.

| seed | faults | commits |
|---|---|---|
| 9152707 | 6 | 66,741 |
| 9152707 | 4 | 110,071 |
| 9152707 | 6 | 110,299 |
| 7730411 | 4 | 134,672 |
| 7730412 | 5 | 102,292 |

A move can still be slow: one took 79 s, and another 67. We did not trace them.

### What a review of the day's tests found

- The checker knew that a transaction had begun only by its reads. So it excused the refusal of the flood's own second `INSERT`. It now sees writes too.
- It dropped every step that succeeded before it judged, so it never saw the `ROLLBACK` that ends the excuse for a lost transaction's errors.
- Turning a feed on excused 1213 for readers, and for writers that can be replayed. It no longer does.
- With the eldest first, a pipelined follower could pass its own leader in the queue for a second row. The leader then took that row, and the follower started again. One that follows a younger transaction now takes a new place.

## Moves that took a minute

With the flags above and `-faults move`, on eight cores of a busy machine, moves of the database with the crowded rows took 9, 26 and 69 s.
Stacks, taken every two seconds, showed the owner waiting for statements that could not start over. That is a priority inversion: the move waits for a `CALL`, and the `CALL` for the flood.

| the move waited for | which waited for |
|---|---|
| some 70 `CALL`s | row locks, behind the whole backlog, once for each of their statements |
| two `LOAD DATA`s of at most 3,000 rows, for 50 s | the processors, in rotation with 1,623 joins that an earlier move had let in at once |

| option | verdict |
|---|---|
| End those statements after a while | It breaks promise 46. |
| Refuse all new transactions until the backlog has gone | Every client would stall for as long as the backlog. |
| Let a `CALL` hold its database only from its first commit | Not built. It would help a load of nothing but `CALL`s, but not a procedure's second statement. |
| Such statements always go first | A load of `CALL`s would starve the rest. |
| **Priority inheritance: just those that a move is waiting for go first, for at most 10 s** | Chosen. The limit is for procedures that loop, two of which could keep a row to themselves. |

By itself, in virtual time, with 100 transactions of 100 ms queued for each of a `CALL`'s two rows, the move waits at most 0.4 s, where the backlog is 9 s.
In the flooded check, the one real move of the crowded rows then took 9.4 s. A seed does not repeat the timing, so that is weak evidence.

In the queue for processors, such a statement takes its turns in the short lane, so other tenants lose nothing. By itself, in virtual time, one of 200 equal statements ends within the first quarter of their time, and not at its end.

**It is not a cure.** In a run with inheritance in both kinds of queue, the database with the joins moved in 4 to 10 s, where it had taken 60. But that with the crowded rows took 9, 24 and **65 s**, much as before.
We took no stacks of that move. The suspects are the limit of 10 s, the queue for admission, which ignores urgency, and the holders of a `CALL`'s rows, which do not inherit it.

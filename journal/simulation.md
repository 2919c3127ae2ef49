# The seeded simulation

The model checks the protocol, and package tests check scenarios that someone thought of. Neither shows that
the code keeps its promises when faults overlap. `internal/lab/sim` is for that; `docs/testing.md` describes it.
It was written by someone who had not written the engine. All figures are from a busy, shared machine.

## Choices

**Real goroutines on virtual time, not a deterministic scheduler.** Exact replay would need the engine written
as state machines, or a patched runtime. `testing/synctest` runs the code that ships, for about 70 ms of CPU a
seed. The price: of 60 seeds run twice, 37 came out the same on one core and 13 on four. Both bugs below came
back when replayed, because they depend on the plan more than on the order of ties.

**The log proposes the order; the clients' record decides.** A general checker searches for a serial order,
which is exponential, and worst with many unknown outcomes: here one commit request in ten. Checking a proposed
order is a single pass, and a wrong proposal can only fail. It also tests the archives, which restores need.

**Pauses at the edges.** Blocking inside the clock would pause a goroutine at more points, but the engine reads
the clock under mutexes, and virtual time stands still while anyone waits for a mutex. So a pause holds
requests, replies and clients. Traps place it, or a crash, just before or after a chosen kind of request.

**Each seed leaves most faults out**, and draws windows as small as one slot. With 32 slots, a bug in the last
seal needs 31 failures in a row to show.

## Bugs found

1. **An overtaken successor hung for over 30 seconds** (21 of the first 3,000 seeds). It had seen that a slot
   held a segment, was paused, and woke after a faster successor had archived and deleted that slot. Knowing
   the object to exist, it sat out the 404. Its answer in the end was right, and a test already checked that,
   but not how long it took. A slow takeover now looks for a later claim every four seconds. Raising the
   simulation's limit would have left clients waiting on a node that had already lost.
   Kept as `TestOvertakenSuccessorGivesUpSoon`, and as the planted bug `wait-when-overtaken`.
2. **A checkpoint read its accounts one round trip at a time** (1 of 20,000 seeds). The ledger prefetched the
   rows that it would change, then got them in turn. A small cache had dropped them by then, so a thousand
   commits took over 30 seconds to checkpoint. Any cache under enough pressure could do the same, just when
   checkpoints matter most. The gets now run in parallel: 523 round trips became 80 in
   `TestAccountsAreReadInParallelThroughASmallCache`. Our first guess, that the auditor was reading blobs one
   by one and the test was at fault, was wrong: its read took 1.3 seconds.
3. **A claim could lose for minutes to a live writer** (seed 5011, in a few runs of a hundred). That writer made four
   manifests a second. The claimant looked for the newest one step at a time, doubling its step after each find, and so
   spent seconds on each try. It now asks for the next eight at once. In `TestClaimOvertakesABusyWriter` a claim took 21.6 s
   at the median and 289 s at most, and now takes 1.2 s and 7.4 s. Against a quiet writer on a hostile store the median
   stayed at 0.68 s, and the slowest of 500 went from 10.3 to 11.7 s. It is still a race, with no bound but chance.

No seed has lost a commit or given a wrong answer: not in 10,000 of the first version, nor in 30,000 after
standbys and floods were added. The first 20,000 of those had 3.0 million acknowledged commits, 117,000
takeovers, and 224,000 requests sent to replaced writers.

## What planting bugs taught us

Most of the planted bugs fall within the first 25 seeds, among them acknowledging early, trusting a listing,
one seal too few and skipping the lease wait. Three did not behave as expected.

- **Dropping the drift margin survived 20,000 seeds.** The round trips of a takeover add more slack than a
  clock 9% fast takes away. A fault that replaces the writer on a fast store caught it at seed 616, and then,
  with other faults added, not in minutes. Only when `ambush` also renewed the lease just before the cut, and
  read from the old writer the instant that the new one served, was it caught reliably: by 7 of 1,500 seeds.
  Random load does not find the edges of a lease.
- **Deleting seals seemed to take 519 seeds to lose a commit.** Each report was cut off at twenty failures,
  and the deletions themselves filled it. With a limit for each kind of failure, it takes 4.
- **Acknowledging inside the log's sender** tripped the manifest's own check before any client was misled. That
  is a catch, but says nothing of the oracle, so the planted bug is now in `Commit`.

Measuring coverage showed a hole too: in 1,000 seeds, large values were staged but the log never spilled a
backlog. The `flood` fault now makes it. Idle time is free: 60 seeds with frequent lulls of 15 days passed in
5 seconds.

## A zombie that waited for its own segment
Seed 1736 failed in one run of CI, and then in about one replay in a thousand: a replaced writer with a window of one
neither committed nor noticed that it was replaced, for 30 s. From the story and the code, it had retried a slot, lost to
its own first try, and gone to read that segment just as its successor swept it away. A 404 for a name that lost a create
is retried for half a minute, and the window had no room for anything else. That look now lasts 15 s at most, after which
the slot is tried again. The mechanism has a test of its own; that it was this seed's is inferred.

## Shared logs
Sharing could have been one more switch in the plan. It is a second test instead, `TestSharedLogs`, so that the first 400 seeds
keep their plans, and so that every seed of the new one has several tenants on a node.

No seed has lost a commit or given a wrong answer: not in 13,000, nor in 300 under the race detector, nor in 200 of the simulation of history with
sharing on. The first 400 had 4,200 moves between logs, 580 claims in the middle of one, and 1,800 logs ended by force. They found two things:

1. **The collector reported a live log as damaged**, in ten of them. It read a log that seemed silent by a stale manifest, and the writer had
   trimmed those slots. A reading of the code line by line had missed it, and the model's collector does not read open logs. The same question about other readers
   showed that `varve check` could meet the slots of a later stay, and take them for a gap.
2. **The watcher was out of date.** It forbade deleting any pack, and a long reader now deletes its scratch packs. The audit
   checks instead that no deleted pack is in the ledger.

Of the first 22 planted bugs, 15 fell within 100 seeds. The slowest were skipping the wait for a collected log (seed 1,978), ignoring a stay's number (575),
and keeping the old log's lease (357). One was not caught: moving while the old log is still spilling a backlog. It has a directed
test, as do the positions in a log's manifest, since a reader that stops short has broken no promise that the oracle knows.

Several of the model's mutants have no counterpart here, where no small edit loses the rule. For example, a shared log compresses a segment's parts
together, so it cannot drop one member's, and a later end loses its create.

# The quick log: a model, and then the code

**The problem.** Each commit waits about 100 ms for the store. Stores that answer in 5 ms exist, but each is in one zone. So the plan is to put only the log's slots and seals there, in three **log stores**, and to win each slot in two.
Manifests, archives, packs and blobs stay in the **main store**. One log store may be slow, cut off or destroyed, or may come back empty. Today's log rests on a seal that stays for ever, and an emptied store has forgotten its seals.

This page records what [the model](../model/quick/README.md) showed, and then [how it was built](#how-it-was-built). The code follows the protocol below, except where that section says.

## What came out

1. The planned protocol holds, once one of its rules is corrected and five are made exact. They are [below](#counterexamples-to-the-rules-as-first-written).
2. **Build the plain proof:** read the marker after each of the first two replies, and take the third reply if it comes sooner. By simulation a segment then takes 6.4 ms at the median, against a target of 8.
   While a store is dead a commit's p99 is 25 ms, against 50. The reads cost $16 a month.
3. No proof that uses only create-if-absent, and no clock, can save the read while a store is silent and the manifest still counts on it. Four cheaper proofs do hold, and each has a price that the targets do not call for.
4. The log stores are trusted for more than the main store is. A read of the marker must not be stale, and a store must not lose other objects while it keeps its marker.

## The protocol as checked

*W* is the window. Segments, carrying, bases, the window, the floor and the lease are today's (`wal/log.go`).

**Taking on a store.** Create a marker, with a random name, in one try. If the reply is anything but success, leave that name and choose another. Only then record the name in the main store. Nobody sends that create again.

**Claiming.** The claim names the three stores, their markers, and a random ID. Every slot's name includes the ID.

**Committing.**

1. Send the segment to all three stores. A retry sends the same bytes, and a 412 with our own bytes is a success.
2. When a store reports success, send it a read of its marker. One read serves every segment whose reply had come before the read was *sent*.
3. The slot is won when two stores have each reported success and then shown the marker, or when all three have reported success.
4. Only a win acknowledges, moves the window, becomes a base or a floor, or renews the lease. The lease counts from when the segment was first sent. A segment without records needs the same proof.
5. A 404 for the marker decides nothing. It only fails to prove, and it is a reason for an alert.

**Taking over.** After the claim, for each stay that the manifest lists as open:

1. Let *last* be the floor, or the highest segment read in any store, even one that has lost its marker. Keep that segment's bytes.
2. In each store, make sure of seals in the *W* slots after *last*. If a create loses, read the slot until it shows a seal or a segment.
3. A segment above *last*, in any store, becomes *last*. The new window must then be sealed in every store that is to count, and the wait for the lease starts again.
4. Once a store's whole window is sealed, read its marker. The store counts if the marker is there. If the window has moved since, read it again.
5. When two stores count, follow the bases down from *last*. Each base was won, so some store has it: ask all three, and retry 404s. Put those records in the main store, for every member of the log.
6. Create the manifest that records the end. If it loses, all of the above means nothing. In a shared log the loser takes the winner's end, and starts its wait again unless that is the end that it had found.
7. Wait out the lease, and serve. If fewer than two stores count, wait at step 4, and say for which stores.

**Being replaced.** The owner stops sending at the first seal in any store. It may still acknowledge a win. A record that it has sent is "not committed" only if a manifest has ended *every* stay of the epoch, and the record is beyond all those ends.
Until then its outcome is unknown.

**Following.** A standby, the feed or a backup uses a segment's records if the owner says that it has won the slot, if a later segment names the slot as its base, or if the follower has the owner's own proof:
it has read the segment in two stores and then both markers, or has read it in all three. Once a manifest records the end, it reads the archives.

**Deleting.** Slots up to a floor that is in a manifest are deleted in all three stores. Above the floor, once the end is recorded and archived, a slot is deleted only in a store where a segment was read in it. Seals and markers stay.

**With two log stores out.** A live owner creates a manifest that lists a second stay, in the main store, and then sends there, beginning with all that is not yet won. A successor must end both stays.
The owner drops the first stay once archives hold every record that it *sent* there. From then on a successor needs no log store.

**A copy of the main store** only reads the logs that it inherits. It deletes only under IDs from claims that were made after it was adopted.

### Why it holds

Suppose that a successor counts stores A and B, and that the owner wins a slot in the window or beyond it. To get beyond the window it must first win inside it. Any two stores include A or B, say A.
The segment and the seal were then both in one slot of A, so A was emptied between them. If the segment came first, the successor's read of the marker came after the emptying, and failed. If the seal came first, the owner's did.
A win in all three would need both A and B to be emptied.

## Counterexamples to the rules as first written

Each name is a variant of the model. `model/check.sh quick/NAME` prints its shortest story. I found these by reasoning while I wrote the model, and Spin confirmed each. Spin found no violation that I had not expected.

| the rule as written | the counterexample | what to build |
|---|---|---|
| **Wrong:** "A reader uses a segment if two stores hold it." | `FOLLOW_WITHOUT_MARKER`. A successor seals A and B, and ends the epoch. A is emptied. The old owner's segment lands in A and C. The owner reads A's marker and acknowledges nothing, but a follower sees two copies, and feeds a commit that never was. | A follower needs the owner's proof, with the markers. |
| "A later segment vouches for it." | `VOUCH_BEYOND_BASE`. Slots 1 and 2 were sent together, and both land only in the unsealed store. | A segment vouches only for its base, and for what that holds. |
| "Nobody rewrites the marker." | `MARKER_SENT_TWICE`. Nobody means to, but a create that timed out and was retried can still land, after the store was emptied. | One try for each random name. `Client.Create` retries and hedges, so it will not do. |
| "A slot's name includes a random ID." | `SWEEP_BY_NUMBER`. Today's `Sweep` deletes whatever it lists in the epochs before its own. A drill that is given production's log stores soon has a higher epoch number than production. | Sweep by IDs that this store's own claims made, never by number. |
| "A fenced owner says 'not committed' only from that manifest." | `REFUSE_FROM_ONE_STAY`. `recordEnds` may record one stay's end without the other's, and the record was carried into the other. | Wait until every stay has ended. |
| "A successor keeps any segment that it finds." | `READ_LAST_AGAIN`. Today `Seal` returns a slot's number, and `Tail` reads the slot again. Its only copy may be gone by then, which today is reported as corruption. | Keep the bytes. For the same reason, `Witness` must not note a slot that was merely read in one store. |

The other rules hold as written, and the model's README has the story of each when it is removed. The least obvious is `DROP_EARLY`. If the owner drops its old stay once all that it has *acknowledged* is archived,
no acknowledged commit is lost. It is a follower that is hurt: it has used a segment that won two stores without the owner's hearing of it.

### What the protocol does not survive

- **A store that is emptied object by object** (`EMPTIED_GRADUALLY`). That is how a recursive delete or a lifecycle rule empties a bucket, and [directory buckets do take lifecycle rules](https://docs.aws.amazon.com/AmazonS3/latest/userguide/directory-buckets-objects-lifecycle.html).
  While the marker is there and a segment or a seal is not, the store lies. Harm follows only if a takeover, or an old owner's waking, falls in that time. `varve doctor` should refuse a bucket with an expiry rule, and the manual should say to delete the markers first.
  A bucket that is put back from a snapshot lies in the same way. It helps if a successor waits a moment for the third store, since that would show it the lost segment.
- **A stale read of the marker** (`STALE_MARKER`). Today no read has to be fresh, because no object changes. This one must be, so no cache or proxy may stand before a log store, and the read must not share the reply of one that was sent earlier.
  `varve doctor` can create, read, delete and read a name, and refuse a store that still shows it.
- **Two emptied stores** (`TWO_EMPTIED`). A win in all three is then false. The two need not be emptied together: any time during one owner's pause will do.
  The likely way is that a cluster gives its log stores up, and somebody empties all three while an old owner is still paused. So the manual should say to delete such buckets, or to revoke access to them.
  `ALWAYS_READ` gives no false answer even if all three are emptied, but its median of 10.2 ms misses the target. A cheap middle way is to accept three replies without a read only while the lease is running.
  That accepts fewer wins than the checked protocol, so it is as safe, and an owner that wakes from a long pause reads the markers. It costs a trip for the first commit after an idle spell.
- **A copy's tail is not exact.** The scenarios `CopyAhead` and `CopyBehind` show that a copy may read a segment that production then drops, and may find that production has trimmed one that it needs.
  So a copy must stop at a gap and not report corruption. To *move* a store without loss, close its databases cleanly first, since a node that may not seal can never prove where a log ends.

## Looking for a cheaper proof

A create wins in an emptied store exactly as it does in a whole one. So the replies to one round of winning creates cannot tell the owner whether a seal was forgotten. Something else must: a later request, a clock,
a stronger kind of write, or seals in enough stores that one may forget.

| candidate | result | why |
|---|---|---|
| Read the marker beside the create, or keep a stream of reads going | fails, `READ_BESIDE_CREATE` | The store can serve the read, be emptied, and then take the create. Only a read that is sent after the reply is known to come after it. |
| Read the marker in one of the two stores | fails, `ONE_MARKER` | The other is the emptied one. |
| Put the marker into the slot's name | fails, as `WIN_WITHOUT_MARKER` | An emptied store accepts any name. |
| Create the marker's name again, and expect a 412 | fails, as `MARKER_SENT_TWICE` | In an emptied store the first such create restores the marker. It also costs 38 times a read. |
| Trust a recent read for one lease | fails, `LEASED_WITHOUT_WAIT` | The successor records the end before the lease is over. |
| `LEASED`: the same, and a successor reads its markers only after it has waited out the lease | **holds** with good clocks; fails, `LEASED_AND_FROZEN` | A busy owner never reads. But durability would rest on clocks, which today only reads do, and machines do freeze. The end is also recorded after the wait, and no longer during it. |
| `BENCH`: the owner's manifest names the dead store. A win in both of the others then needs no read, and a successor may count only those two | **holds**, with any clocks; fails if successors may count any two, `IGNORE_BENCH` | Both are sealed, and only one can forget. But if the benched store comes back and another is then lost with the owner, the successor waits, although two stores are whole. |
| `GUARDED`: the store refuses a segment unless it has the marker | **holds** | It needs a write that is conditional on another object. Create-if-absent is not that. |
| `FOURTH`: four stores, a win or a seal in three, and no markers | **holds**, with any clocks | Any two sets of three share two stores. It needs a fourth zone, and a third more requests. |

### What each costs

[quick-log.py](quick-log.py) draws each request's time independently, with a median of 5 ms and a p99 of 10. **These figures are simulated, and no real store was tried.** They leave out CPU time and the hop between nodes.
Times are p50 / p99 in ms. "Under load" is 100 segments a second, and includes the wait for the next one. "With stalls" makes one request in 200 take 50 to 200 ms.
Dollars are for 100 segments a second at S3 Express One Zone's $0.00113 for 1,000 writes and $0.00003 for 1,000 reads. Today's log costs $1,296 at that pace. Requests to a dead store are not counted. Uploads add $25 a month for each MB/s of segments, or $33 with four stores.

| proof | dead stores | one segment | in a row, a second | under load | under load, with stalls | reads a segment | $ a month |
|---|---|---|---|---|---|---|---|
| READ | 0 | 6.4 / 10.7 | 152 | 11.6 / 18.5 | 11.6 / 19.0 | 2.0 | 894 |
| READ | 1 | 11.5 / 17.7 | 85 | 16.7 / 25.0 | 16.8 / 27.5 | 2.0 | 601 |
| ALWAYS_READ | 0 | 10.2 / 14.3 | 97 | 15.3 / 22.2 | 15.4 / 22.3 | 3.0 | 902 |
| ALWAYS_READ | 1 | 11.5 / 17.7 | 85 | 16.7 / 24.9 | 16.8 / 27.4 | 2.0 | 601 |
| BENCH | 0 | 6.4 / 10.7 | 152 | 11.6 / 18.6 | 11.6 / 19.0 | 2.0 | 894 |
| BENCH | 1 | 5.9 / 10.8 | 164 | 11.1 / 18.3 | 11.1 / 19.5 | 0.0 | 586 |
| LEASED, GUARDED | 0 | 5.0 / 8.0 | 196 | 10.1 / 16.2 | 10.1 / 16.2 | 0.0 | 879 |
| LEASED, GUARDED | 1 | 5.9 / 10.8 | 164 | 11.1 / 18.3 | 11.1 / 19.5 | 0.0 | 586 |
| FOURTH | 0 | 5.5 / 8.4 | 180 | 10.6 / 16.6 | 10.6 / 16.7 | 0.0 | 1,172 |
| FOURTH | 1 | 6.4 / 11.2 | 152 | 11.6 / 18.8 | 11.6 / 20.9 | 0.0 | 879 |

- With all three stores up, the third reply nearly always beats the reads, so the best possible proof saves only 1.4 ms. That is why I chose `READ`.
- The reads are sent at once, and not after a wait for the third store. So nothing has to detect that a store is dead, and no timeout is on the commit path. They are 2% of the bill.
- The targets leave little for the rest of a commit. A p50 of 8 ms leaves 1.6 ms, and 120 commits a second on one locked row leave 1.8 ms each. The main job's p99 of 25 ms leaves 6.5.
  $1,300 buys 145 segments a second, which would take up to 3 ms off the wait for the next one.
- **While a store is dead, one locked row takes at most 85 commits a second,** and one connection's median is 11.5 ms. No target covers that. If it comes to matter, add `BENCH`, which needs no other change of the protocol.

## The size of the searches

A slot has a state in each of three stores, and the owner knows something of each. My first sizes, such as three slots with a window of two and trimming, did not finish in 50 s. So the configurations that CI runs are each large in one way only.
Three things keep them small without hiding a behaviour. Only one store can be emptied, since the stores are alike. A read of the marker in the other two is not a step, since it can only succeed. A follower shares the owner's record of where segments have landed.

The 19 configurations have 9.5 million states. With the 38 variants and 13 scenarios they take 213 s of one core, on a busy machine, and none needs more than 450 MB.
These larger searches were run once, before `SHARED` was added, which changes nothing when it is off. Each was exhaustive, and found no violation.

| slots | W | successors | emptied | lease | proof | parts | million states | s |
|---|---|---|---|---|---|---|---|---|
| 4 | 2 | 1 | 1 | 0 | READ | | 25.1 | 423 |
| 3 | 2 | 1 | 1 | 0 | READ | TRIM, FOLLOWER | 14.7 | 284 |
| 2 | 2 | 2 | 1 | 0 | READ | TRIM | 14.4 | 281 |
| 3 | 1 | 2 | 1 | 0 | READ | | 9.7 | 137 |
| 3 | 2 | 1 | 1 | 1 | READ | | 6.7 | 92 |
| 2 | 1 | 2 | 1 | 0 | READ | MOVE, FOLLOWER, REFUSAL | 2.7 | 27 |
| 2 | 2 | 1 | 3 | 0 | ALWAYS_READ | FOLLOWER | 11.9 | 198 |
| 3 | 2 | 1 | 1 | 1 | LEASED | FOLLOWER | 8.8 | 112 |
| 3 | 2 | 1 | 1 | 0 | BENCH | FOLLOWER | 5.5 | 87 |

Spin 6.5.2 cannot take a conditional expression as an argument of an `inline`. It reports a syntax error at best, and once it ran for six minutes, until it was killed. The model passes such values in the scratch variable `i`.
[The README](../model/quick/README.md#what-is-not-modelled) lists what the model leaves out. The gap that matters most is giving up a tail, which the code therefore refuses.

## How it was built

### A quick log is a shared log

The plan gave each epoch in a database's manifest its stores, markers and a random ID. It had eleven steps, and most of them had to be done twice: for a database's own log, and for a shared log.

| | stores in each epoch (not built) | every quick log is a shared log (built) |
|---|---|---|
| a random ID in each slot's name | a new field, and new names | the log's ID |
| two stays in one epoch, for the change to the main store | `Find`, `retireLogs` and `trimLoop` all assume one own stay | as today |
| replacing a store | a new kind of move, to be modelled | a change of logs |
| sweeping by ID | the manifest must keep ended IDs | the index of shared logs |
| saving the tail | an archive in the takeover, and another way for shared logs | one object, in one place |
| a database's manifest | a new format | unchanged |
| the first commits after an open | quick | in the main store, for about half a second |
| a takeover | | three more trips to the main store before the seals, as for any shared log |
| chained uploads of a load | as today | not used; payloads up to 768 KiB are carried instead |

I chose the second. A database that does not share gets a shared log with one member. The sender, the sealer and the readers are written for a set of stores, and a log in the main store is one store with no marker.

### Where the code differs from the protocol above

- **Three replies count without a read only while the lease is running.** So an owner that wakes to three emptied stores commits nothing. The first commit after an idle spell takes one more trip.
- Each segment has its own reads of the markers. Sharing them would save at most $20 a month, and would need a queue for each store.
- The search for the end starts from a slot that is proved to be won, or from a base, so it has no bytes to keep. Only sealing takes up a segment that may be the only copy.
- A successor gives the third store 100 ms, inside its wait for the lease. That seals it too, as a rule, and may show a segment that a partly emptied store has lost.
- A record that was sent is never reported as not committed. Its outcome is unknown.
- A copy waits until two of the original's stores answer. At first I meant it to do without them after a while. But a store that is *moved* after a crash, to nodes that lack the log stores' credentials, would then lose commits silently.
  `varve recover` needs no log store.

### The pace

The default budget of 100 requests a second buys 140 segments, for $1,252 a month. A quick log may spend all of it at any load. With the main store's base rate of 8 a second, one connection would have slowed to that after a few minutes, when its savings ran out.
A shared log in the main store lets each member spend savings of its own. With a base rate of 140 that would multiply the bill by the number of members, so a quick log has one account.

The gap between segments is then 7.1 ms, and a turn of a locked row is 7.4. So beside other commits the row's commit usually just missed a segment. I had not expected that: the estimates above have the row alone.
Now a reader that waits under a lock has the segment sent at once, on credit (`wal/hurry.go`). In virtual time, with 1 ms of work in each turn:

| other commits a second | turns a second, before | after | segments a second, before | after | the others' p99, before | after |
|---|---|---|---|---|---|---|
| 30 | 113 | 133 | 146 | 157 | 14.2 ms | 14.1 |
| 300 | 77 | 131 | 155 | 177 | 15.3 | 16.4 |
| 2,000 | 94 | 132 | 140 | 144 | 16.0 | 17.0 |

What is over 140 comes from savings. My first version sent 263 a second beside 300 other commits: after each win the log was idle, so savings paid for the others' segment just before the hurried one. They now wait for it.

### What else adds milliseconds

- **The witness of a lone node** was the main store. One connection's commit took 300 ms, of which the log was 6. With no peer, a node now asks its log stores first, and the commit takes 23 ms.
  A peer answers in a fraction of a millisecond, and the question is asked beside the statement, so I left that.
- **The lead** is the 40th percentile of the waits plus 2 ms, which is under the p99, and a locked row ends it. I left it, and did not measure it apart.
- **The closing segment** delays nothing, since a log that is waiting only for that counts as idle.

With real processes I had four cores of a machine whose load average was 60, for three nodes, four simulated stores and the client. One connection's median was then 9.7 and 11.0 ms in two runs.
The main job as a `CALL`, at 1,000 a second, had a p99 of 30.5 ms, and one locked row took 95 sales a second before the change above. **Those miss the targets**, and do not show how much of the excess is the machine's.

### Testing

The simulation's watcher remembers what each log store has ever held, and whether its marker was there then. So it reports a false win or a false end when that happens, and not only if a commit is then lost.
Most planted bugs are caught within five seeds. The simulation found no fault in the protocol's code. It did show that its own rule against stray parts was too strict: a replaced writer's segment can land beyond the end, in the store that was never sealed.

Two planted bugs taught me something about tests. One that never changes to the main store made its test run for ever, since virtual time has no end. A sealer that trusts a 404 was not caught in a minute of seeds,
because the store's client has already read the slot by then, so that rule is the client's.

### Left undone

- While two stores of an open log are lost for good, the collector cannot end that log, and each of its passes reports an error.
- `BENCH` would keep a locked row at full speed while a store is dead.

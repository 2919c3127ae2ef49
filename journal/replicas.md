# Replicas

## The problem

One node served all of a database's reads, so a report or a download took processors and link from its sales. A standby already had the log in memory, a second late, and answered nothing.
A replica that is merely late would break the promise that every read sees all acknowledged commits.

## How a read knows that it is current

| design | a read costs | a commit costs | why not |
|---|---|---|---|
| Read what is there, as MySQL does. | nothing | nothing | Stale. |
| The client carries its last commit. | a wait, sometimes | nothing | It misses what other clients were told, and stock tools carry nothing. |
| Replicas hold leases, and a commit waits for them. | nothing | the slowest replica | A paused replica would stop the sales. |
| The replica compares dates with its clock. | the clocks' error | nothing | Safety would rest on the time of day, which here it never does. |
| **Ask the owner for a read index**, as in Raft. | a shared round trip | nothing | Chosen. |

Only the last was built. `db/stream.go` is the owner's end, and `db/replica.go` the reader's.

- **One ordered stream** carries the manifests, the durable log and the answers. An answer follows all that it needs, so a replica that has applied the message can read.
  With no questions there is a message every 100 ms. The commit path has no new line: the stream reads the list that the archiver reads.
- **Every standby uses it.** Reading slots from the store remains for when the stream is down. The first form was a second service, chosen by the peer's version.
  The test that limits such gates refused it, and optional fields beside the old position turned out shorter.
- **Questions overlap.** The owner answers when the index is visible, which may take a write to the store. With one question at a time, a read could wait for two. So the next goes when the last is answered, or after 2 ms.
- **Table locks are in the owner's memory.** Copying them would make `LOCK TABLES` wait for replicas. Instead the owner gives no index if a `WRITE` lock was held at any time
  between the question and the answer. Looking only at the answer would show a holder's half-done work, if it had just finished.
- **Whatever a replica cannot do is one error**, the one that says that a database has moved. Sessions already knew when such a statement may run again elsewhere. So lag, a lost link, a corrupt page and an expired snapshot needed no retry logic.

## Checkpoints

The simplest index names the owner's latest checkpoint. But the owner wrote those pages, and the replica has none: every reader would wait for several trips to the store after each checkpoint,
and for a replay of the log since. So the index names only the last checkpoint that *ingested* pages. Otherwise a replica lingers on its old tree, loads the new pages for the keys that it has cached,
replays one group between updates, and then switches. On virtual time no read of a cached row then takes 5 ms. With the bug `replica-does-not-linger` planted, one waits for the store.

Each second a standby lists the checkpoints that it has readers of, and the owner holds those against the collector. The holds end with the link, and are in no manifest, so a dead replica pins nothing.
A reader whose page is collected between two owners fails. It cannot be given other bytes, since no name is used twice.

An owner's long reader outlasts its memtable by replaying the log into scratch packs. A replica writes nothing, so its oldest readers go to the owner when memory is short.
Having the owner write those packs for it would mend that.

## Open transactions need the lease too

At first only a transaction's start was under the lease. With the store cut off for 4 s, a `READ ONLY` transaction on the owner got 50004, and one on a replica went on answering.
Its rows were right, but cached reads are promised to go on only under the lease.

| option | why not |
|---|---|
| Reword the promise. | None is ever weakened. |
| Ask for a read index before each reply. | A round trip for each statement and batch. A replica that is behind, full or promoted cannot ask, so its reports would fail. |
| Renew a lease on the stream. | It too ends with the standby, or when an idle database closes under a long report. |
| **Each index says how much lease is left. After that, call the present owner.** | Chosen, and the only one built. A reply costs one reading of the clock, as on the owner. It was not timed. |

## Trying to break it

A hundred kinds of statement ran in eight settings, such as inside a packet or after a transaction's first read, through each of three real nodes, and were compared with the owner's answers.
Beside the documented refusals, only those differed that end a transaction *inside* a statement. `SET autocommit = 1`, which pools send, and a procedure's `COMMIT` left their reads
to be confirmed by the owner's `DB`, which a replica lacks, and panicked. The first now works. The second is refused, since the rest of the procedure needs the owner, and running it again there would read another snapshot.

On four nodes, 8,860 transactions, about half of them on replicas, ran beside 709 steps of DDL, moves, and six pauses and kills. None was stale or torn.

## Measurements

`scripts/bench-replicas` runs these, and checks that each lookup shows every sale that had been acknowledged.

These are three runs on an idle machine of 32 cores, with three replicas. Each node had two cores for the first row (4 s), and four for the others (10 s).

| | target | measured |
|---|---|---|
| lookups a second, with three replicas and with the owner alone | 2.7 times | 100,000 and 34,000; 106,000 and 36,000; 113,000 and 32,000 |
| a lookup's p99, at 5,000 sales a second | 15 ms | **184**, **22**, 10 |
| the sales' p99, without and with eight reports and 350 to 390 MB/s of downloads | within 5%, at 500 MB/s | **169 and 205**; 175 and 183; 166 and 171 |

The first row flatters replicas, since the same 384 connections are spread over three nodes. On a loaded machine, killing one of two replicas failed 4 lookups of 12,000, and no sale.
The 205 is not explained. The 184 looks like pages fetched from the store, and reading the code found a way: a row that readers had found in the memtable was in no cache, so a changeover left it cold.
A test on virtual time showed that. Replicas now keep a sample of those keys, and load them too.
After that, at `2e3b746a`, a lookup's p99 was **16.4**, 9.3 and 10.8 ms, and the sales' 169, 167 and 163. Those runs took 20 s, after 8 s of warming up, in whose first 5 s the sales' p99 was 1.0 to 1.2 s. The other rows were not measured again.

**The lead was too short.** On the owner, a commit that is due but not durable holds up only the readers of its rows. On a replica it holds up all.
These are with one replica, 1,500 sales and 1,000 lookups a second, on four cores of a loaded machine. The last two ran side by side for 40 s, and the first for 8 s.

| lookups on | segments that the lead covers | lookups' p99, ms | sales' p50 | sales' p99 |
|---|---|---|---|---|
| the owner | 92% | 1.3 | 152 | 169 |
| a replica | 92% | 20.8 | 157 | 186 |
| a replica | **97%** | 10.1 | 166 | 183 |

So the lead covers 97% while replicas are being read. With no lead, as under 50 reads a second or beside a row that is bound by the store, each read of a busy database waits for one write to the store.
The cure would be to send the keys of the commits in between, and let a lookup that misses them go ahead. That was not built: a replica would then read before it has its index,
and a transaction that later met one of those keys might find that the commit never came.

**Processor time.** In one pair of saturated runs a lookup took 22 µs on the owner, and 28 µs on a replica and its owner together. In a profile, the owner used 7% of a core for 67,000 lookups a second.
On the replica, a `select` for the answer took 3.5%, giving up the statement's turn 1.2%, the stream 1.7%, and choosing the replica 1.3%. The `select` is now a plain receive, whose gain was not timed by itself.
A replica has no cache of the schema's keys. All its reads of pages were 3.2%, so that was left.

## Evidence

- `model/replicas` holds in 3.7 million states, and breaks without any one of seven rules. Its first two counterexamples were mistakes in the model.
- In `TestReplicas`, standbys listen to any process that believes itself the owner, and the oracle judges their reads as any other. 5,000 seeds passed. The simulation of long jobs verifies a replica beside index builds and the collector.
- The nine planted bugs whose names begin with `replica-` are all caught.
- With two replicas, `varve verify` kept every promise through 30 faults and 65,000 commits, and `promisecheck` through 27 faults and 68,000.
  The second proves less: it often has a table locked, and in one sample 72% of its reads were passed to the owner. A rolling upgrade from 0.2.0 held too.

## Wrong guesses

- **That open sessions would follow a change to their account.** A test showed that they did not. Two explanations were wrong: that news of it came late, and that the edit was lost.
  A node that only forwards a session's statements never refreshes its accounts. Refreshing them would make forwarding depend on the system database, so the default is promised only to new sessions.
- **That the owner's lead would do for a replica.** See above.

## A replica that stayed full
One test failed once in about 35 runs under the race detector, and never in 900 without it. It looked like bad timing, and was a bug. If a commit slipped into the archive that a checkpoint
ends in, the replica counted that whole archive as log that it would have to hold. So it passed every read on until the next checkpoint. It now counts only the share after the checkpoint. The test is unchanged.

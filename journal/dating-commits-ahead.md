# Dating commits ahead

## The problem

In the mix, the reads' p99 was 130 ms, though a read from memory takes under one. A restore to T has every commit dated by T,
so a reader at T must not miss one. Commits were dated as they were appended, a tenth of a second before they were durable.
A busy row always has a commit in between, so each of its readers waited for the store.

## The options

A commit has one moment before which readers miss it, and after which they see it. A restore agrees with them only if the bucket
tells that moment, even after a crash. So the moment is fixed before the PUT, or is stored by a second PUT, or is sometimes lost.

| design | reads | commits | after a crash | format |
|---|---|---|---|---|
| dated at the append | wait | one trip | exact | |
| dated when durable, and recorded in later segments | quick | one trip | The last commits have no date. About half a second cannot be restored. | new |
| the same, but unseen until the date is stored | mostly quick | two trips | exact | new |
| **dated ahead, with commit-wait** | quick | one trip, but never less than the lead | exact | unchanged |

Dating a commit when it becomes durable is the natural rival, since it costs commits nothing. It was reasoned through, not built.
It fails a promise and not a benchmark: a commit that was acknowledged just before a crash has no stored date, so a restore near each crash must be refused or be wrong,
and `LAST_COMMIT_TIME()` could name a time that the log never gets. To mend that takes the second trip, which doubles every commit's wait.
Either form needs a new segment format, and so does nothing until an upgrade is finalised. Dating ahead stores the same bytes as before.

## How it works

`wal/dates.go` has the rules, and `txn/lead.go` decides when to use them.

- **One notion.** Above the log, `Visible` replaced `Durable`. `db.DB` has no method that waits for mere durability, so no caller can choose the wrong one.
- **One wait for all that lasts.** Checkpoints, branches, restores, `AS OF` and handovers each start from what a manifest has archived. So the archiver waits for the last date
  before it creates the manifest. It does so after writing the archive, which has taken about as long.
- **Successors compare no dates.** The lead is at most a quarter of the shortest lease that the database could come under, which may be the shared log's. An earlier release is therefore a safe successor.
- **Shared wake-ups.** The commits of 2 ms get consecutive microseconds and one channel, and the log has one timer. A commit waits for its date first and for the store second, so it is usually woken once.
- **Readers do not trust that timer.** On a busy machine it is late, so a reader looks at the monotonic clock itself. With no lead, that is skipped.
- **The lead** was the 92nd percentile of the last 256 segments' waits, and 250 ms at most. That was a first choice. It is [now the 40th](a-shorter-lead.md).
- **It is on** while 50 read-only transactions a second, and one in 200 of all transactions, meet a commit that is not visible. A lead removes the waits that called for it,
  so what is counted is the reads that *would* have waited. It is off while [waits that it lengthens](#one-stray-wait-ended-the-lead) are frequent, and for 2 s after.

## What was nearly wrong

| case | what would have happened | now |
|---|---|---|
| A commit's wait times out before its date. | The client looks, finds nothing, and the commit turns up later. The first fix had readers include such a commit. The simulation's old check on commit times still failed, in about 20 seeds of 400: the date lay after the request's end. | Even an error waits for the date. That needed less code. |
| The holder of a named lock is killed as it commits. | The next holder, whose lock is kept on another node, reads without that commit. | Readers take a commit that was made under a permit at once, and wait for it. So it is with asynchronous commits. |
| The lead expires while dates are still ahead. | Dates must rise, so the next commits were still dated ahead, but were timed from the present, and returned some microseconds early. Found by reading. | They join the last batch. |
| Only scans meet commits. | A scan heard only of commits in its snapshot, so the lead would have switched itself off every 2 s. | The memtable also tells it of those that it leaves out. |
| Three clients saturate a row. | The queue is empty just when each holder begins to wait, so the lead stayed on. | A row counts if it has had a waiter since it was last free. |

Wrong clocks shift dates as they did before. The wait is on the monotonic clock, so setting the time back stalls nothing.

**A leap forward was a bug.** Readers went by the monotonic clock alone, so for up to one lead they missed a commit that a restore to their moment holds.
They now also take a batch once the time of day has reached its date, or `clock.Leaps` has risen. The time of day is not enough: the checked clock
believes no large step until the store has confirmed it, and the reader's snapshot is taken before that. Such a reader waits for the rest of the lead.
Ending the commit's wait too would have let a clock that is wrongly ahead show commits early. The price is two more readings of the clock for each snapshot that leaves
a commit out, and nothing without a lead. `BenchmarkWall` gave 0.3 µs for one, on a loaded machine.

## Evidence

`model/dates` checks that nothing is shown before its date or before it is stored, and that no reader misses a commit whose date has come. Removing any of its eight rules breaks one of those.
In the simulation, half of the owners switch the lead on and off at random, and with right clocks each read must agree with a restore to some moment of its request.
The planted bugs whose names begin with `dates-` break the code's rules. `varve verify --busy-reads --faults kill,move` runs a real cluster with a lead.

## What it gains by itself

One build, with the lead switched off and then on. The mix ran at 2,200 commits and 1,000 reads a second, for 7 s, once each, on four cores of a machine with a load of 60.
So the tails are noisy. It has not been measured on an idle machine, or at 5,000 a second. Figures are in ms.

| case | commit p50 | commit p99 | read p99 |
|---|---|---|---|
| `--hot-rows locked` | 106 to 146 | 173 to 175 | 129 to **6** |
| `--sale call` | 99 to 147 | 158 to 197 | 122 to 37 |
| `--hot-rows pipelined` | 101 to 136 | 168 to 175 | 127 to 116 |
| the same, twice more, with the lead only | 141, 144 | 218, 180 | 26, 7 |
| `--workload sales`, with the lead only | 141 | 164 | 2 |

The commits' p99 was higher with the lead in all three pairs, and these runs cannot tell that from noise. The 116 was probably what comes next.

## One stray wait ended the lead

The reads' p99 was either under 8 ms or about 80, the latter in four runs of twelve. We took that for a regression, but a trace showed chance. In 49 s of `--sale call`, one edit waited for the store
while another transaction wanted the same customer. That ended the lead, and exactly the next 2 s had all the run's slow reads, about 1,400. They are 1.9% of a run of 15 s, and one such event in 49 s would spoil a run in three.

One wait says nothing of a row. So a wait is now an **objection** only if the row has been passed on, and an earlier wait has marked it, since it was last free. And it takes six objections in 2 s to end the lead: a row that is bound by the store makes eight or more.
A count alone would not do, since chance meetings grow with the cube of the rate. A commit under a named lock is an objection too, so one such commit a second no longer costs the readers their lead.

On an idle machine of 32 cores the reads' p99 was then 2.5 to 9.2 ms in all 18 runs of the four cases. The build before, in turn with three of them, had 3.2 and 85 ms, and one starved run.

### Tuning that gained nothing

| tried | result |
|---|---|
| The 86th percentile, from 1 ms away, three runs each | The commits' p50 fell by 7 ms. Their p99 did not: 162-171 against 165-169 for packets, and 167-173 against 170-174 when pipelined. Beside packets the reads' p99 rose from 7-9 ms to 9-12. |
| 1,024 segments in place of 256, in [the model](patches/hot-row-model.patch) | No change on the owner. With replicas, lookups had a p99 of 5.5-8.3 ms against 7.2-9.1, and commits 154-158 against 160-172. But after a bulk load or a slow spell the lead would stay long for 10 s and not 2.5. Not built. |

In the model the commits' p99 is 152 to 155 ms with no lead and no limit on CPU. That is the store's floor, and seven round trips of 1.15 ms take it to about 161.
Lookups on a replica had a p99 of 13.6 ms, once, on a loaded machine. They run beside blind increments, which never object, so the fix should not have changed them.

## An attempt to break it

**No wrong answer turned up.** Outside the log, only statistics still ask for `Durable`. Guards, witnesses, shown reads, held replies and the feed ask for `Visible`.
Three suspects were cleared by reading. The schema cache serves no snapshot older than itself. A counter's marks are written only after it is loaded.
A procedure waits for its pending commits before it opens a snapshot.

One real node then ran for 32 s with a lead of 122 to 174 ms. Each read had to show all that any reply had shown before it began, and all 99,000 did.
They were autocommit reads and scans, `READ ONLY`, consistent snapshots, plain and locking reads in read-write transactions, 1062, guarded updates, `AS OF NOW(6)`,
and `information_schema` beside DDL. `varve verify --busy-reads` kept every promise through five kills and four moves, with 24,000 commits and 16 restores and branches.
So it did through a rolling upgrade from 0.2.0, though that run did not force the old release to succeed an owner with a lead.
The feed and hand-overs of named locks were not tried under a lead on real processes.

A provisional read is now usually ahead of the next autocommit read on another connection: 58% and 82% of those were behind it, in two runs.
That is allowed, since nothing vouches for a provisional read until its transaction ends.

**The cost falls on a client that commits one thing after another.** A quiet log is quick, but its lead is still the 92nd percentile.
These are medians in ms, over 7 s each, on a loaded machine. A poller reads the busy row, and sleeps for 10 ms.

| writer | no poller | 1 | 20 | 1 again |
|---|---|---|---|---|
| one client's updates | 74 | 77 | 130 | **124** |
| `CREATE TABLE`, beside those | 105 | 89 | 158 | **133** |
| three clients who lock and read one row | 246 | 248 | 245 | 241 |

The last column was a bug. With no lead, a poller waits, and so meets ten commits a second. With one, it meets a hundred, and kept the lead for as long as it polled.
Counting connections would not help: when no read waits, a pool may serve a crowd through one. Only a time without the lead tells them apart.
So the lead now pauses for a second every five minutes. That bounds the harm, and by arithmetic makes 0.3% of a real crowd's reads wait.
Pausing every minute would reach their p99. The column for 20 remains the price of quick reads.

# Throughput: the ceiling, bulk loads, and CPU per commit

[The baseline](baseline.md) missed three targets. Unless it says otherwise, each figure here is **one run of
6-20 s** on a 32-core AMD EPYC virtual machine that ran only the client, the node and the store. Its host had
other tenants: "stolen" is how long the machine's CPUs waited for it, summed over the run. The books balanced in
every run.

| | before | after | target |
|---|---|---|---|
| ceiling on 16 cores, commits/s | 9,159 | 22,446, 21,618, 21,385 (0-7 s stolen); 17,286, 17,173, 15,052 (25-61 s) | 25,000: **missed** |
| load of 1 KB rows, MB/s | 25-66 | 98, 102 | 100: on the line |
| load of 180-byte rows, MB/s | 18 | 33-38 (MariaDB: 67-90) | 100: **missed** |
| CPU per commit, against MariaDB | 1.9x | 876 / 695 µs = 1.26x; as text 831 / 645 = 1.29x | 1.5x |
| the same, preparing and closing every statement | | 1,150 / 1,036 µs = 1.11x | |
| p99 at 5,000/s, ms | 205 | 154, 156, 158 | 170 |
| one row at 3,000/s, p99 ms | 2,300 | 155 | |

For the client that prepares every statement, we ran `--text` with the driver's interpolation switched off by hand.

## The ceiling
`CORES=0-15 scripts/bench --rate 0 --connections 6000`. The hottest photo is in 6.5% of sales, so 25,000 a second
leave it 615 µs a turn. Whatever delays its holder sets the rate.

| step, each on top of the last | commits/s | where they waited |
|---|---|---|
| before | 9,159 | the row; the commit mutex |
| crowds are remembered, and waiters turn optimist; statements keep off the commit mutex | 7,783 | the commit mutex: 91% of all mutex waiting |
| (the same, spinning before parking) | 6,938 | the same |
| validation skips keys not written since; huge pages | 14,700 | the row |
| (the same, the first waiter validating and appending for all) | 14,597 | the row |
| spinning before parking | **22,089** | processors |
| (the same, the first waiter appending for all) | 19,669 | the row |

Steps in brackets were dropped.

**Pessimists in an optimists' queue.** Those who joined a queue before it counted as crowded each still held
the row through four round trips, and once it had drained it was forgotten and formed again. Now a waiter that
reaches the head of a crowded queue passes the lock on, and a crowd is remembered for 100 ms after its last conflict.
On virtual time, with clients 5 ms away, p99 fell from 3,236 to 178 ms, and the survey's other rows held (one seed). The
price is that 2-4% of the main job's sales are replayed, against 0.4% at the baseline. On real CPUs it made the ceiling *worse*,
because it let more through to the next bottleneck.

**A queue that kept itself long.** Under the commit mutex, a transaction was checked against each commit
since its last check, which is everyone who was ahead of it in the queue. That was 16% of the node's CPU, all
on one core at a time. A table of when each key's hash was last written now clears most reads in one load.

**Parking.** Go's mutex does not spin if other goroutines are ready to run. The hot row's holder takes about a dozen
mutexes in a turn, and each time it parked it went to the back of a run queue. Package `spin` tries for some tens
of microseconds first. It did nothing until the sections were short.

We expected group commit to be the cure. It lost, probably because it parks every follower, the hot row's holder
among them. A remnant stayed in `db`, where the first of the waiting batches appended them all. It had raised commits
straight to `db` from 50,000 to 87,000 a second, but `txn` appends under a mutex of its own, so no transaction was ever
batched: of 120,000 groups, none was larger than one. It has been removed. Segments of the log do carry many commits each.

**What is left** is CPU: 16 cores at 680-700 µs a commit give 23,000. The profile is flat: allocation 20%
(45 KB a sale, no site over 5%), system calls 15%, replays 7%, and the rest mostly go-mysql-server building
and closing iterators ([since avoided](direct-plans.md)). When the host steals time the rate falls by more than was stolen, as a holder loses its CPU.

## Bulk loads
A goroutine dump had blamed the lock table's mutex. Taking a load's locks 128 at a time emptied that queue, and
the rate stayed at 17 MB/s (on a busy machine), with all 64 sessions waiting for the log. Statements of 180 KB
were too small to be uploaded ahead. They overfilled the segments, were compressed on the sender's one goroutine,
and were spilled in order, at the pace of a database that has 100 commits a second.

Now a commit over 32 KiB is uploaded ahead whenever the backlog is over 512 KiB, and each 8 KiB of log counts as
a commit towards the pace. That costs up to two requests for each such commit, and keeps small commits from waiting
behind a load. It gave 36 MB/s.

That is near what this client can get. It has 64 statements of 180 KB in flight, and each waits for two trips to
the store, so 50 MB/s would take no CPU at all. Larger statements, or transactions of several, have more in flight.
We did not measure a dump's reload or LOAD DATA, which take the same path. [Later we did](bulk-loads.md), and much of what follows has changed.

With 1 KB rows the limit is checkpoints: 51 of 64 sessions were waiting for room. It was 86 MB/s before huge pages
and the table of last writes. Checkpoints of 120 MiB instead of 64 gave 127 MB/s. We left them, since a takeover
must replay up to four times that.

A cold multi-row INSERT checked its keys one store read at a time. After one slow row it now loads the pages for the
literal keys of the rest: 100 scattered rows with two unique keys took 25 s, and take 0.6 s (virtual time, 125 ms a
read). INSERT ... SELECT and LOAD DATA still go one at a time when their keys are scattered and cold.

## CPU per commit
At 5,000/s, in one sitting: 1,189 µs; with huge pages for the heap 1,115; with only as many processors as the load
calls for 871. At that rate 32 processors spend their time waking and searching for work.

The governor grows by half when its cores are 75% busy, or when a tenth of goroutines wait 2 ms for one, since
CPU time does not show what a host has stolen. With 1% images, in turn, 20 s each:

| | others' p99 ms | with image, p99 ms | point reads' p99 ms | µs a commit | stolen, s |
|---|---|---|---|---|---|
| governed | 160, 156 | 417, 368 | 4.6, 4.1 | 1,166, 1,270 | 19, 15 |
| all 32 | 160, 161 | 372, 370 | 3.4, 3.7 | 1,277, 1,309 | 11, 3 |

So commits lose nothing, and reads perhaps a millisecond. These runs should each span a checkpoint, but we did not
confirm that. Setting `GOMAXPROCS` turns the governor off, and `GOMEMLIMIT` the request for huge pages, which
covers half of `--memory`. We did not measure what huge pages add to a small node's resident memory.

# Checking the promises from outside

The simulation judges the engine, but stops below SQL, the cluster and real sockets, and was written with the
engine in view. `varve verify` was written from the documents. [docs/promises.md](../docs/promises.md) says what
it checks. This is why it has that shape, and what it found. All figures are from a 32-core machine that was
shared, with a load average of 30 to 130, so they say nothing of speed.

## Its shape

**Everything is a list.** The hard part of such a check is the commit in doubt. Left open, each one doubles a
search, and one kill at 5,000 commits a second leaves hundreds. Here every writer appends its id to a list, even
those that move money or write a register, so the final lists settle every doubt and give the order of writes.
Nothing is left to search for: judging is one topological sort. Porcupine runs on the registers as a second
opinion, with that order in its model.

**A read is recorded as a length, a digest and a last id**, which is enough to show that it was a prefix of the
final list. The record takes 50 to 70 bytes a transaction, compressed. **Real time is a chain of moments** in the
graph, which costs three edges a transaction. A million transactions are judged in 1.9 s (BenchmarkJudgeAMillion).
Reading the record is the slow part: a review of 560,000 took 13 s and 1 KB of memory for each.

**Faults last until service is back**, rather than for a fixed time. On a busy machine a fixed pause often ends
before anyone has taken over, and then tests nothing. It also makes failover something that is checked.

**Some clients only read, on one node, at long intervals.** Within a second of a stall the ordinary clients are
all waiting for commits, and nobody would be left to get a stale answer from a zombie.

## Bugs in Varve

**Two nodes without etcd could leave a database unserved for good.** The very first run found it. Started
together, one node opened the system database and then a tenant, and the other took the system database from it.
Thirty seconds later the first had no current accounts, and refused every client. But it still told the second
that it served the tenant, which was true as far as the lease went. Now the holder of the system database takes a
tenant whatever its claimant says. Test: `node` TestTenantsFollowTheSystemDatabase.

**An owner that could speak but not hear was never replaced.** It was cut from the store, and what its peers sent
it was held, but its pulses got out. So it was not down, only cut off, and its heir politely asked it to give up
the database and waited for the answer: nothing was committed for the 60 s that the fault was kept up. A deadline
on that one call would have left forwarded statements hanging. Instead each pulse is now answered, and the next
waits for that, so a fault in either direction looks like silence. The same seed then failed over in 5 s. Test:
`peer` TestANodeThatCannotHearIsSilent.

Neither lost data nor gave a wrong answer. No run has shown either.

## A collapse under contention

The first load kept the same 2,000 accounts and about 300 lists in use at any rate, and wrote two to four of them
in each transaction, in any order. At 1,500 a second it was fine until the first failover. The rush of about a
thousand clients that followed never cleared: p99 stayed at 5 to 10 s. Offered 5,000 a second by 3,200 clients
with no faults, the database committed under 400 a second, with waits of 30 s, while single-row writes to other
rows took their usual 200 ms. Every answer was right. It was the thrashing of two-phase locking, and
[admission](admission.md) now prevents it.

The check needs commits, so its keys now grow with the rate. `--crowded` keeps to as few as before.

## An answer from a dying session
One run without etcd broke the rule of documented errors, once: a client got 1317 from a node that was stopping. The node
killed a statement that had outlasted its drain, and the statement answered before its connection closed. Nothing was
committed, but 1317 says that the transaction is still open. A killed session now hangs up first.

## A node that was not there
Twice, on separate machines, one node's clients went without a commit for over two minutes (157 s and 129 s) while the
other nodes served. The guesses were a half-open connection, since TCP's retransmissions reach two minutes, or a stale
watch on etcd. The nodes' logs, which nobody had read, showed that nothing was stuck: the process had exited.
Each had been restarted just before a 35 s outage of the store, had given its test of the store 30 s, and had quit. The first
stayed down until the run ended, and the second until the script's next fault restarted it. The logs have six such exits.

`varve verify` had not found it alone because it starts a node again until it is ready, as systemd would. A
node now waits for the store as it does for etcd. The price is that a mistyped endpoint is a warning in the log after 10 s,
not an exit; a store that answers and refuses still ends it at once. Test: `serve` TestANodeThatStartsInAnOutageOutlastsIt.

## History that had not expired
With an owner's clock set an hour ahead, a restore or `AS OF` of a moment 27 s old got error 1210: outside retention, with a
valid range an hour in the future. It happened 18 times, in six clusters of eight. Nothing had been deleted and no answer was
wrong, but an operator would have concluded that the history was gone. The node knew that its clock had strayed, and was refusing
commits for that reason; only the window was still worked out from it. It now gives 50001, as a commit does. With the same seeds and
faults, 19 such requests met a strayed clock, and all got that. Test: `db` TestAStrayClockDoesNotSayThatHistoryHasExpired.

These runs kept one or five minutes of history. With 14 days, a jump of an hour would have hidden only the oldest hour.

**Seen in the logs, and not fixed.** Seven times in the two runs a node logged, as an `ERROR`, that a checkpoint had met a damaged
object. Each time it had been replaced without knowing, as the writer of a dropped copy, which its successor had then collected.
No client saw it, but the line is a false alarm: it should first ask whether it has been replaced.

## A second client
`varve verify` sends simple SQL, so when the planner was replaced a second client ran beside it. That was a throwaway, and is not in the
repository. Each of its 64 workers kept an exact model of its own orders, and settled every commit in doubt by a unique key, as
[errors.md](../docs/errors.md) advises. They used five-table joins, secondary indexes, cascades, upserts, triggers, statements that fail half way,
inserts of many rows whose ids must be consecutive, and images of up to 2.5 MB. Others queued for one hot row, built indexes and rewrote tables,
revoked grants, made a database read-only, and had root set off a tenant's triggers that reach for another database.
Every read, and every table at the end, matched the model.

What the two clients found was [suspension of the innocent](suspension.md#an-innocent-index), by three routes: an index build, `AS OF`, and
`DROP DATABASE`, whose exemption had been lost when its syntax tree changed. The last never led to a suspension by itself. In each a long wait, or the
server's own work, counted as the statement's. Such time is blamed unless somebody has thought to exempt it, so there are probably more.
A pipelined `SELECT ... FOR UPDATE` was a suspect at one death, and we have not found out why.

## Any SQL, against a serial run
The second client knew the right answer because it kept a model, which limited it to the SQL that the model knew, and to rows that no two
workers shared. Its successor, package `anysql`, is part of `varve verify`, and needs no model: it runs the committed transactions again, alone and in order.

**The order comes from a row, not from the clock.** There were three ways to learn it:

| way | why not |
|---|---|
| Sort by `LAST_COMMIT_TIME()`. | A commit in doubt has no time, and the judge would trust the nodes' clocks again. |
| Search for an order that fits the replies. | Each try is a replay of real SQL, and a kill leaves dozens in doubt. |
| **Each writer ends by taking a serial number, and enters itself in a journal.** | Chosen. It costs two statements and one more hot row. |

My worry was that the extra row would make every overlapping pair conflict, and so hide a server that misses a real conflict. It does not:
with validation compiled out, a wrong reply showed after 40 commits of one shop. The lists' check of the same bug found one cycle in 75 s. What the
row does rule out is autocommit writes, which cannot take a number. The lists cover those.

**The rows are divided among shops**, each with a serial number and a reference database of its own. A reference without an optimiser joins by nested
loops, so its tables must be tiny, while a job is resumable only in a table of over 100,000 rows. So the shops share tables with ballast that
the reference never sees, and which is checked by its sums. A shop is judged every ten seconds, while its clients pause. So the replay
cannot fall behind, and no statement is kept for long. The price is a modest rate, of about 100 commits a second in all.

**The reference is Varve.** MariaDB would be more independent, but would have to be installed beside every client, and the places where it differs on purpose
would have to be kept out of the load. The differential tests already compare with it. A mistake that the binder or the writer of rows makes in both
places is invisible here.

| planted bug | rule | first shown |
|---|---|---|
| `skip-validation` | same as a serial run | after 40 commits of a shop |
| `pipeline-trusts-the-leader` | same as a serial run | after 239, in a transaction that rolled back |
| `job-adds-before-removing` | indexes agree | the first index had two entries too many |
| `import-drops-a-row` | jobs are whole or absent | the first import |
| `table-locks-admit-all` | table locks hold | the second ticket |
| `anyone-may-select` | tenants are kept apart | not at first: the patch removed one of two guards, and the other still refused |

Each was run once. The restores of the application's database, and its long snapshots, have no planted bug of their own.

**A rule that was wrong.** In the first rehearsal on separate machines, clusters with 200 and 40 tenants broke the rule of documented errors.
A stall had bunched their reads `AS OF`, and a node refuses the thirteenth with 1041, as [history.md](../docs/history.md#what-it-costs) says. With eight tenants that could not happen,
so the judge had never been told. Allowing 1041 everywhere would have hidden a leak of moments, and spacing the reads out would have
changed the load to suit the server. Instead the clients count the reads that overlap each, and a refusal with fewer than twelve still breaks the rule.
The limit is the node's, so three tenants can use it up for everyone. That is not mended.

## A lock that met a move
The long run on twelve clusters found one bug, four times in 11,184 uses of `LOCK TABLES`. Neither rehearsal had. A holder got error 1235, "release this session's
locks before it uses another database", though it had named no other. Its own database was being moved. A watcher disconnects holders once
the old owner has closed the database, but a statement can hear of the move sooner, and the router took that for a second database. No exclusion was
broken. By reading, a holder of `GET_LOCK` on the owner had the same window, in which it would have been forwarded without its lock.

Now a statement that finds its locks' database elsewhere ends the session itself. A holder that reads in a loop during a move
got 1235 in 25 of 32 tries before, and in none after. Test: `cluster` TestAHolderOfTableLocksThatMeetsAMoveIsDisconnected.
The earlier test had waited for the disconnection, and accepted any reply on the way.

## The load is dear

Offered 5,000 commits a second, an owner held to six cores took about 2,200. Nearly half of its time went on
planning the upserts and range scans, which miss the plan cache, and a fifth of all of it on the session that
go-mysql-server's `IsDualTable` makes for each call. With most appends sent as an `UPDATE`, and an `INSERT` if need
be, it took about 3,000.

The limit is the server, not the checker: at about 2,300 commits a second the owner used 10.5 cores, the clients 2.5, and
each other node 1.2. So a machine of four cores cannot take 5,000. The calls of `IsDualTable` came from
`SELECT LAST_COMMIT_TIME()`, and any `SELECT 1` paid the same. Such a statement now takes 48 µs (one with a `WHERE`, which
still pays, took 333), and an
`UPDATE` that uses `CONCAT` keeps its plan. On a quiet machine the owner went from 5.0-5.8 ms of processor for each commit
to 2.8-3.0, and from 2,100-3,200 commits a second to 3,300-4,000. There the full rate was reached only for seconds at a time.
Owners with eight cores of their own, in the last runs, held it between faults.

## Faults in the check

- **A planted bug that skipped validation caused no cycle** at 500 commits a second; only the order of commit
  times gave it away. Transactions were open for about a millisecond, so they hardly overlapped. Some now dawdle,
  and some are pairs built for write skew. Locks still prevent most cycles: the commit times gave the bug away in
  every run of 10 s that was looked at, but a cycle showed in only three of five, so that run now lasts 75 s.
- **A planted early acknowledgement went unseen three times.** I blamed the carrying log, which had usually landed
  the commit anyway, and tried a quiet one. In fact the patch, borrowed from the simulation, was in a function that
  transactions do not call.
- **One false alarm, of a torn image.** The client could read an image and its list as two autocommit statements,
  and the judge took them for one transaction. The record does not say whether that client did so, though two in
  three such reads did. They are now always in one transaction, and it has not come back.
- Combined faults were healed after a second or two, before any takeover. They now last until a commit, or 8 s.

## Drills
On an overloaded machine the random load missed a planted bug now and then, or found it under another rule, so those
runs left CI. Longer runs would only have improved the odds. Instead each bug now has a drill, which stages its
situation one step at a time, and then checks that it came about: the commit that was not heard of is in its list; the
burst had more commits than its writes of the log could have had first and last ones. A take that misses is played
again, and still judged. At a load average of 100, all seven were caught, each within 12 s of the cluster's start. So were 28 of 28 with
six clusters at once on two shared cores. Most of the cost is compiling six programs.

The first `zombie-commits` missed seven takes in eight. It wanted to see the zombie write to the log after the cut
had healed, and the cut was a black hole, whose requests were probably counted as they began to hang. With
the store refusing instead, each retry is a new request.

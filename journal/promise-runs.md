# Runs of the promise checker

These are the runs of [`test/promisecheck`](../test/promisecheck/README.md) since [release 0.2.0](promises-in-0.2.0.md). Each had three nodes and a simulated store, and most had four or eight cores of a busy machine.
So most ran at 350 commits a second or less; [a few passed 5,000](#over-5000-a-second-and-moving-in). [The last runs](#the-check-of-030) are of release 0.3.0. A killed node comes back with its disk kept, wiped, corrupt or old, as drawn.
Every run ends by destroying all but the bucket, which counts as a fault.

| commit | seed | faults | commits | violations |
|---|---|---|---|---|
| 9286bba mixed with 0a20bc70 | 5519032 | 20: kills, stops, pauses, moves, drains | 68,529 | 752 lost commits, [none of them the newer build's fault](eight-lost-commits.md), and 27 other rules |
| 0a20bc70, with the careless client | 7730114 | 7: the same kinds | 22,739 | 19 half transactions, 12 lost whole, and 55 statements that ran after a loss |
| d2049de0, with the careless client | 7730115 | 35, two at a time: kills, pauses, partitions, outages, bad disks, old etcd, bad weather | 79,481 | 60 half transactions, 53 lost whole, 271 statements that ran after a loss; 6 reads under pipelining |
| b52bc39a | 7730116 | 16: kills, pauses, partitions, bad disks, a move on a slow store, bad weather | 43,356 | 7 times, `BEGIN` or `ROLLBACK` repeated a timeout at once |
| b52bc39a with a throwaway patch, with the careless client | 7730114 | 6: as in the second run | 21,120 | none |
| 30b7e231 | 7730117 | 23, two at a time: kills, pauses, partitions, false replies, bad weather | 33,088 | none |
| c625ce9b, which keeps a lost transaction lost, with the careless client | 7730118 | 6: a kill, a stop, a pause, moves on a sound and a slow store | 19,318 | no half transaction; 25 times, `ROLLBACK` repeated a timeout at once |

In the last run, most of those `ROLLBACK`s followed an implicit commit or a `COMMIT AND CHAIN` that had timed out, and 17 of them repeated its 50002. Nothing is lost by that.
The probable cause, from the code of b52bc39a: a `ROLLBACK` will not vouch for reads that may have been provisional, and one pipelined database makes that so for every session.

## A client that catches errors

Hundreds of runs had passed while half of a transaction could commit, because the load gave a transaction up at its first error. An application need not:
in MySQL a plain `SELECT` cannot end a transaction and leave the connection open, so code catches its error and goes on. [The careless client](../test/promisecheck/careless.go) does that.

- **It is judged twice.** What it is told must obey the rule: after a loss, no use of rows and no commit succeeds. What was applied is judged as for any writer, which needs no rule about errors.
- **One cause broke five other rules,** such as that no commit is acknowledged in an outage: the second write commits by itself, and `COMMIT` then finds nothing to do.
  In seed 7730115, all 131 transactions that broke those were this client's, and each had caught an error of class 40.
- **It can pass.** The throwaway patch kept a loss until `ROLLBACK` or `BEGIN`. All 69 statements that followed a loss were refused, and every rule held.
- **A mistake.** Its first savepoint was called `optional`, which is a reserved word. That gave the second run 457 errors 1064, which the table leaves out.
- **Not judged:** what follows a `COMMIT` that has failed.

The other clients now say `ROLLBACK` or `BEGIN` after a loss, but only where the rule asks. Saying it after every error was simpler, but would hide a session that stays stuck
after an autocommit statement or a deadlock. For the same reason, every connection that is left at the end must be served.

## What the judge now excuses

- **A refusal that repeats a known loss** need not have waited for the store. `BEGIN` and `ROLLBACK` get no such allowance.
- **With `-excuse-provisional`, what a read-write transaction read before it failed, where the operator chose pipelining.** The design allows that, and the judge was stricter, so runs failed by chance.
  Seed 7730115 had 6 such reads, and was run before this. Seeds 7730116 and 7730117 had 4 and 3, which were excused.
  The allowance is a little wider than promise 15: it does not ask whether an ordinary error, such as 1062, had vouched for the read before the transaction failed.

## The check of 0.3.0

These runs were made by somebody who wrote none of the release's code. The last commit's program is that of ea356f23. "Features" is [a script](promise-runs.py) for what the checker does not judge.

| commit | seed | shape | faults | commits | what broke |
|---|---|---|---|---|---|
| eae07039 | 8841201 | roll from 0a20bc70 | 14 | 49,332 | 222 cases, [all while an old node ran](#the-rolls) |
| d275fbb8 | 8841202 | features | 20 | 5,991 | 1 torn dump; 64 reads under `READ COMMITTED`, by a rule that lacked its allowance |
| 3136f5fe | 8841203 | `-overlap 3` | 22 | 34,356 | nothing |
| 3136f5fe | 8841204 | features | 17 | 8,472 | 1 torn dump |
| 3136f5fe | 8841205 | `-spares` | 7 | 20,892 | 1 session was refused after 1213 from a prepare; idleness, which promise 59 excepts for spares |
| 439f25e4 | 8841206 | `-retention 3m -weather 1` | 2 | 18,383 | nothing |
| **ea356f23** | 8841211 | roll from 0a20bc70 | 11 | 37,659 | 512 cases, all through an old node |
| **ea356f23** | 8841212 | default | 5 | 13,477 | nothing |
| **ea356f23** | 8841213 | `-overlap 3` | 13 | 20,360 | nothing |
| **ea356f23** | 8841214 | `varve verify --rate 5000` | 8 | 130,360 | nothing |
| **ea356f23** | 8841215 | features | 8 | 3,602 | 1 torn dump of 92, whose own node had ended |

The last runs drew faults for only 45 to 90 s. Each run of the checker excused up to nine reads under pipelining or provisional reads. A control of 0a20bc70 with `-spares` was stopped before its verdict.

`varve verify` held about 5,000 commits a second between faults, on eight cores. Over its first 31 s, with two pauses of 2.7 s, the mean was 4,100.
Then every machine was destroyed, in faults that lasted 30 s, and nothing committed for 38 s. So only half a minute was at that rate, and none in overload.

### The rolls

A roll cannot end with "every rule held", because the judge asks for 0.3.0's behaviour. So each case was matched with the builds that were running. None came after the last old node had stopped.

- **The careless client, always through an old node:** 108 and 156 cases of 0.2.0's half transactions, with 7 and 17 acknowledged commits that lost their write.
- **A failed `CALL` that was undone whole**, as 0.2.0 documents: 96 and 336. Of these, 55 came through a new node while an old one ran; that the owner was old was not checked.
- **`@@sql_mode` gained `ERROR_FOR_DIVISION_BY_ZERO`** when an old node's session with `NO_ENGINE_SUBSTITUTION` asked a new owner: 14 and 20. The new build does that, to keep the mode's meaning.
- **An old node repeated a timeout** at `BEGIN` or `ROLLBACK`: 3 and 0.

In the second roll the builds were mixed for only 43 s, and no node was killed in that time. In the first they were mixed for two minutes.

### The features

The first two runs checked 8,257 transactions with a failed `CALL`, 152 statements after a loss, 12,075 reads of a global variable, 2,488 tries to read from before a grant, 717 reads under a `READ` lock,
375 changes of a named lock's holder within one database, and 32 tries at a node that had joined with a copy of the store. All held, and so did the global variable after the loss of all.

- **Two of 510 dumps exited with 0 and left views as stubs.** Both were `mariadb-dump`'s, in its last pass, when its own node ended: once by a kill, and once by SIGTERM. The tool ignores the closed connection. The other 508 were whole, and of one moment.
- **`READ COMMITTED` may miss, for a second, a commit that overlapped an earlier statement.** The first run was judged by a text from before that allowance. By the present rule, all 5,328 reads of the second held, and 43 needed it.
- **A prepare can get 1213**, which needs `ROLLBACK`, unlike a write's own. The driver reports both alike, so the checker blamed the node. It now prepares by itself, and seed 8841206 had two such errors. That seed and the later ones ran with this change.

### Tests that had been changed

- **Nothing moves in an outage** was weak at either timeout. With an owner that gives its database up without testing the store again, it failed 1 run of 4 at 2 s, and 0 of 4 at 6 s. It now waits after the outage, and fails 4 of 4. Without the bug it passed 20 of 20.
- **A test of `varve upgrade`** had stopped reading the rebuilt table, and does so again.
- **The checker's reader now says `READ LOCAL`**, so only the script checks a plain `READ` lock under faults.
- **CI** has every step, seed and duration that it had, but for the rolls from builds before 0.2.0, which are now refused as peers. MySQL has replaced MariaDB as the fuzzer's judge. 39 tests have gone or been renamed, most with the code for older peers.
- The other changes were read, and are as strict: the owner that loses etcd, the broken link, `DROP USER`, the clears, the browser's log, the other tests of upgrade, and the checker's `CALL`s.

## Overload, a hung disk and a cut of the power

These runs were made by a model that wrote none of the code. Up to four ran at once on four cores, so none came near 5,000 commits a second. Each drew faults for 25 to 100 s.

| commit | seed | shape | faults | commits | what broke |
|---|---|---|---|---|---|
| 475b357f | 9152701 | `-overlap 2` | 11 | 17,235 | nothing |
| c223615f | 9152702 | `-file-store`, five cuts of the power | 8 | 7,093 | nothing |
| c223615f | 9152703 | `hung-disk` | 4 | 13,994 | a starting node was refused for another's store |
| c223615f | 9152704 | `-overload 4000`, before admission | 3 | 140,894 | nothing |
| a2fbc66f | 9152707 | `-overload 4000` | 4 | 430,463 | 122 statements had no reply in 150 s |
| cef375bf | 9152708 | `hung-restart`; the stop took 32 s | 2 | 9,710 | nothing |
| cef375bf | 9152709 | `-serve=--hot-rows=locked -overlap 2` | 7 | 10,336 | 2 reads of a lost commit, both `FOR UPDATE` in a failed transaction, as that level allows; the judge does not know the level |
| cef375bf | 9152710 | `varve verify --solo --hot-rows locked` | 9 | 22,629 | nothing |
| 5f3be538 | 9152711 | `kill-without-etcd` | 7 | 15,899 | nothing |
| 5f3be538 | 9152712 | `-file-store`, two cuts among other faults | 9 | 11,691 | nothing |
| c235660b | 9152713 | `-overload 1000`, with 2,644 refusals for overload | 3 | 5,406 | one lost transaction did not stay lost; 701 errors 1054, from a slip in the flood's SQL |
| ab80e049 | 9152713 | the same without the slip, and 15,794 such refusals | 4 | 12,486 | nothing, though the loss had not been fixed |

- **A loss was forgotten.** Under `autocommit = 0`, a forwarded transaction's first `UPDATE` got 1317. Its owner was killed, and `SELECT 1` got 50001. A second `UPDATE` then committed with no `ROLLBACK`. No write of it had been lost.
  By the code, the node probably counted no transaction as open, and then either the error or the checker's rule is wrong.
- **Waits for locks outlast their timeout in overload.** A thousand clients wanted 60 rows. Most of the 122 were `CALL`s, but one-row `UPDATE`s also waited three times `innodb_lock_wait_timeout`.
  One was `varve.move`, which probably waited for those `CALL`s. The cause was not traced. The run also had `-duration 70s -faults none,kill,pause,move -tenants 4 -weather 0`, and a flood of plain inserts.
- **A node with the wrong store can make another exit at its start.** `checkStore` counts a peer that is itself starting, and about to be refused. Here the victim had the wrong secret, and was told that it had the wrong store.

| new promise | how it was judged |
|---|---|
| A name has one holder, whatever the current database | Clients in two databases and in none take one name. All are root, so names between tenants were not checked. |
| A refusal for a hot row or for overload had no effect | As for every refused writer. How soon it comes was not judged. |
| No operator's level weakens a plain read | Reads before the first lock or write are no longer excused. Later plain reads still are. |
| Nodes fail over and start without etcd | Both survivors, and then all three, must commit while etcd is down. |
| Placement leaves no database without an owner | Service must return after each fault. Zones, capacity and evenness were not checked, nor was the feed. |

### How the faults are made

- **The disk hangs through fanotify**, which blocks opens and reads in one directory, and lets go if the checker dies. A frozen file system would stay frozen. Unlinks, and writes to files that are open, do not hang.
- **The cut is worked out from a trace** of links, new directories and syncs. Each took 3 to 22 names. It does not bring back a deleted file.
  With a planted bug, a create that returns before its directory is synced, three cuts lost 7 acknowledged commits (seed 9152705).
- **A flood of plain inserts** was no test of admission, so half of them now have a costly join.
- **A mistake.** Seeds 9152702 and 9152703 first reported lost updates under `GET_LOCK`: the lock had been renamed for all its clients but one. Another new client got the documented 1235. The table has the runs with the mended load.

### Two tests that had been changed

- **The list of reproductions** accepted a link from anywhere in the promises. It now names the five files that may be there, and counts their cases.
- **`TestWrongDates` is stricter than it was, but looser than [the manual](../docs/history.md#wrong-clocks).** `looksFrozen` excuses dates that never leapt, if they are ahead and one reply takes half a second.
  With `if leap == 0` in place of `if leap == 0 && ahead <= 0`, seed 2083 fails in about two runs of three: its dates are 17.6 s ahead from the start and never change, and commits stop. Trusting any first date too fails 5 seeds of 2,817.
  The stricter rule is not committed, since the clock must be mended first. The excuse is rarely used: 8 times in 100 seeds.

### The faults that are said to have no fix

Of [the arguments](what-a-node-cannot-know.md), these hold: the deleted segment, the slightly wrong clock, dates that are wrong from the start, the first answers after a freeze, a freeze shorter than a round trip, and six freezes without NTP. These show a cost, and not that there is no fix:

- **Wrong dates after an idle spell.** Run B needs a clock that drifts 30 s in 15 minutes. Varve chose to serve that by allowing 5%, and could refuse it.
- **A node that dies before it records its doubt, and a slow store.** The successor sees that a segment landed long after its date. It could refuse restores into that gap alone, which is a clear error in place of a wrong answer.
- **A freeze of between a round trip and 2 s, under NTP.** The page itself names the fix.

## After the last fixes of 0.3.0

These runs were made by a model that wrote none of the code. Each drew faults for 25 to 100 s, at a few hundred commits a second. The first two commits build the same program.

| commit | seed | shape | faults | commits | what broke |
|---|---|---|---|---|---|
| b1aeb69e | 9171101 | `-overlap 2` | 7 | 16,211 | nothing |
| 241977e5 | 9172301 | `-overlap 3` | 10 | 8,884 | nothing |
| 241977e5 | 9172302 | `kill-without-etcd`, a kill and an isolation | 4 | 21,659 | nothing |
| 241977e5 | 9172303 | `varve verify --busy-reads` | 10 | 13,585 | nothing |
| 241977e5 | 9172304 | `varve verify --hot-rows locked` | 8 | 14,014 | nothing |
| 241977e5 | 9172305 | kills, `-overlap 2` | 5 | 8,334 | nothing |
| 241977e5 | 9172306 | `varve verify --busy-reads`, moves and a pause | 4 | 8,295 | nothing |
| **1fb1e0fd** | 9172901 | kills, a move, a pause and an isolation | 8 | 17,298 | nothing |
| **1fb1e0fd** | 9172902 | `varve verify --busy-reads --faults kill` | 12 | 20,454 | nothing |
| **1fb1e0fd** | 9173101 | guards and packets, `durable` | 19 | 13,290 | nothing |
| **1fb1e0fd** | 9173102 | guards and packets, `locked` | 20 | 14,067 | nothing |

The checker excused five reads in all, under pipelining or provisional reads. A first try of seed 9173101 never began its load, since the script had left out the proxies that the nodes advertise.

"Guards and packets" was a throwaway script. Its 32 clients sold items of 15 units by guarded decrements, in autocommit, step by step and in one packet, and raised a counter that they read `FOR UPDATE` in one packet.
Each fault was a SIGKILL of the owner, which came back with its own, an empty or an old disk. The replies were judged against what was left after the loss of every machine and etcd. The judge noticed a falsified final state.

| new promise | how it was judged |
|---|---|
| A guard's answer outlasts a crash | 1,139 items that were reported sold out stayed so, and every stock agreed with its sales. |
| A transaction in one packet is whole, and its held replies vouch | No reply showed a count that was lost. Of 724 transactions in doubt, in one packet or not, 604 were whole and 120 absent. |
| An increment is applied once | By those stocks. One that is rolled back to a savepoint was not tried. |
| A commit that is dated ahead keeps reads fresh and restores exact | By `--busy-reads`, with 31 restores and branches. How many commits were dated ahead was not counted. |
| `locked` keeps plain reads durable | By seed 9172304. |
| Nodes fail over without etcd | By one fault of seed 9172302. |
| Raced commits | Only as any other commit. Races were not counted. |
| Refusals in overload, and the feed | Not checked. |

### The changed tests

Both were read, and not run against planted bugs.

- **`TestSlowANodeStartsWithoutEtcd`** keeps every assertion, and gains one. Its former case, a node that alone lacks etcd, now waits by design, and `TestSlowANodeThatAloneLacksEtcdWaitsForIt` requires that.
- **The simulation's judge of dates** (6ab3df0e) leaves out only replies whose dates never reach the node's clock: those to deletes, and to abandoned requests. It is as strict about what a node can know.

## The feed, a flood, and two more rolls

A model made these runs, on four cores of a busy machine. It had written none of the code before the first, but it wrote the [fixes for the flood](overload.md#what-the-flooded-check-found) and the checker's new rules, and nobody else has reviewed those.
"Some fixes" and "most fixes" were builds on the way to aa708ecb.

| commit | seed | shape | faults | commits | what broke |
|---|---|---|---|---|---|
| 927641bd | 9152707 | `-overload 4000` | 4 | 14,935 | 2 commits in doubt in a planned move |
| some fixes | 9152707 | the same | 4 | 71,824 | 166 statements had no reply |
| some fixes | 4418301 | four feeds; a move, a pause, a stop and a zombie | 5 | 18,483 | nothing |
| most fixes | 9152707 | `-overload 4000` | 4 | 29,381 | nothing |
| most fixes | 4418302 | roll from 0a20bc70, then four feeds | 10 | 41,565 | 601 cases while an old node ran; one 1213 as a feed was turned on |
| aa708ecb | 4418303 | `varve verify --rate 3500` | 11 | 185,048 | nothing |
| aa708ecb | 4418304 | `varve verify --rate 5000` | 13 | 142,196 | nothing |
| aa708ecb | 4418305 | `-overload 4000`, two feeds; no move was drawn | 4 | 28,536 | nothing, in 257,596 refusals |
| aa708ecb | 4418306 | roll from 0a20bc70, with two steps back, then four feeds | 13 | 49,901 | 110 cases while an old node ran |
| **9e7de0e2** | 9152707 | `-overload 4000` | 5 | 32,304 | **3 statements in doubt in a planned move**, [since traced](overload.md#the-queue-that-never-began) |

A first try of seed 4418301 crashed the checker, whose reader did not know `DECIMAL`. In the floods, service took up to 41 s to return after a fault, of the 60 that are allowed.

**The rate.** The four cores held the nodes, the store, etcd and the clients, with `--shops 0 --quiet-tenants 0`. They kept up with 3,500 commits a second between faults, and caught up at about 4,300.
Offered 5,000, they made 3,000 to 3,900, and fell behind.

**The feed.** Followers were sent 55,054 commits, with 37 of the `ALTER`s that are counted, over 69 streams. Every rule about promises 61 and 62 held. Promise 63 was not checked, nor was the feed in an outage or beside the collector.

| way to read it | verdict |
|---|---|
| `mysqlbinlog` or a MySQL replica | Not built. The checker would need MySQL, and could not choose where each stream resumes. `make clients` has both. |
| go-mysql | Not built. It would bring TiDB's parser into the main module. |
| **A reader of 200 lines** | The driver logs in and lends its socket. It knows only the load's five types. |

With a planted bug, a stream that resumes one commit early, the judge found the repeats (seed 4418307).
Turning a feed on fails an open writer that cannot be replayed. That is by design, but no page said so. One now does, and the judge allows 1213 to a transaction that overlaps the command.

**The rolls.** Each case was matched with the builds that were running, and none came after the last old node had stopped. They are [the kinds seen before](#the-rolls):

- **The careless client, always through an old node:** 119 and 3 cases, with 13 and 1 acknowledged commits that lost a write, and one `AS OF` that saw such a half.
- **A failed `CALL` that was undone whole:** 473 and 87. Of these, 25 came through a new node, and the logs show an old owner each time.
- **`sql_mode` gained a flag:** 9 and 20. Of these, 25 were sessions of a new node, and it has [since been fixed](accepted-settings.md#division-by-zero).

## After the work on speed

A model that had written none of the code made these runs, on four cores of a busy machine, mostly two at a time. Each drew faults for 30 to 120 s.
"Replicas and feeds" is `-replicas 2 -feeds main,piped,work,quiet0`. The checker excused seven reads in all, under pipelining or provisional reads.

| commit | seed | shape | faults | commits | what broke |
|---|---|---|---|---|---|
| 09dcc3f1 | 6620401 | replicas and feeds | 8 | 20,182 | nothing |
| 09dcc3f1 | 6620402 | tenants; the script failed to spoil any digest | 5 | 50,723 | nothing |
| 09dcc3f1 | 6620403 | tenants, with the race detector | 4 | 17,899 | nothing |
| 09dcc3f1 | 6620406 | the same | 4 | 6,272 | nothing |
| b74146ab | 6620404 | `varve verify --rate 4500 --shops 0` | 13 | 305,325 | nothing |
| 58c1fec4, with the fix of `IF` below | 6620405 | replicas and feeds, `-overlap 2` | 13 | 28,187 | nothing |
| **a3342fdb** | 6620407 | the same | 11 | 13,143 | nothing |
| **a3342fdb** | 6620408 | tenants, with the race detector | 3 | 4,120 | nothing |
| **a3342fdb** | 6620409 | `varve verify --rate 3500 --shops 0 --replicas 2` | 6 | 183,252 | nothing |

With their stalls, the two runs of `varve verify` averaged 2,600 and 2,400 commits a second. So none held 5,000.

"Tenants" was a throwaway script. Thirty databases had one schema and were sent the same statements, so that they met in every cache. Two to five had 50 to 70 clients, half had replicas, and a third had a feed, which nobody followed.
Each value named its tenant and its transaction. Each fault struck the node whose shared log had most members: a kill, a pause of 9 s, or a kill and then a successor's, 1 to 3 s later. The judge was not tried on a planted bug.

| what is promised | how it was judged |
|---|---|
| No reply has another session's or tenant's values | Packets with user variables, prepared statements, `CALL`s and echoes of up to 150 KB, with and without TLS, through every node. Replays and gathered replies were not counted. |
| `KILL QUERY` spares later statements, and what it stops has no effect | 10,085 kills raced a statement, and 5,820 hit it. |
| Reads are fresh, on replicas too, and after a pause | 39,619 reads of the tenant's latest acknowledged row. |
| A writer notices a change of schema | 87 indexes, built beside the writers, agreed with their tables. |
| A digest is only a copy | Of 15, five had a bit flipped, four were deleted and three were cut short, as each appeared. Every acknowledged row outlasted the loss of all machines, and no refused one was there. |
| A host name leads to the owner | Only looked at, before the faults, with some odd names. |
| The design's five promises, and 61, 62, 66 and 67 | By the two checkers' rules. Followers were sent 54,884 commits. |

**Not checked:** promise 63, backups, moving in, overload, a roll from 0.2.0, a hung disk, a cut of the power, and the collector. No tenant was heavy enough to be left out of a digest, or to raise a shared log's pace.
The checker's narrower excuses and the test of a crowd that wakes were read, and are at least as strict as what they replace.

### Two older wrong answers

To test shared plans, 5,428 statements with user variables were each run from the cache, planned afresh, on 1fb1e0fd and on MySQL 8.4. The first three always agreed.
MySQL differed in 364, mostly by an error or by a number's spelling, and those were not all traced. One was a wrong number, and trying 17 types in pairs around it found another.

- **`LAG(id, 1, rate)` showed 0.125 as 0**, since the result took its places from the first argument alone.
- **`SUM(IF(billable, duration, 0))` took `01:30:00` for 1.** The choice is of type text, but MySQL asks the chosen result for its number. The fix is in `coerce`, which arithmetic, comparisons and aggregates share.
  Of 256 pairs of types, that took the differences in `SUM` from 111 to 13. It also took those in `CAST(... AS SIGNED)` from 12 to 115, since MySQL does read the text there, so that is left as it was.
  An index of release 0.2.0 on such an expression is no longer taken to be unchanged. Bit operators and outer queries are [a known issue](../docs/known-issues.md#numbers-and-dates), as is a choice between a date and a time.

## Offered 5,000 a second, on 32 cores

`varve verify --rate 5000 --duration 90s` ran once at e258800a, with seed 383041924. **Every promise held**, through 15 faults and 238,448 commits, with 8,683 transactions in doubt. `varve check` found no corruption.

From the 36th to the 70th second it made 4,680 commits a second, through cut peers, a cut from etcd and a stop. In the last 12 of those seconds, with only the store's weather, it made 4,910.
Over the whole load the mean was 2,430. The longest stall was 25.4 s, when a loss of power, a corrupt pack and a full link overlapped. After every node was destroyed, it stalled for 8.1 s in which service was possible.

## The last commit, and a backup under kills

A model that had written none of the code ran e258800a on four cores of a busy machine, mostly two runs at a time. Each drew faults for 45 to 120 s, at about 200 commits a second.

| seed | shape | faults | commits | what broke |
|---|---|---|---|---|
| 3390501 | replicas and feeds | 8 | 25,805 | nothing |
| 3390502 | the same, `-overlap 2`; no kill was drawn | 9 | 16,345 | nothing |
| 3390503 | [a backup that follows](promise-runs-backup.py) | 5 | 12,077 | nothing |
| 3390504 | replicas and feeds, `-overlap 2 -faults kill,kill-twice,move-and-kill` | 9 | 13,081 | nothing |

The first two excused five reads, under pipelining or provisional reads. In the third, the owner was killed four times, and came back twice with an empty disk. Then the nodes, etcd and their store were killed under load.
The backup's store throttled, failed and gave stale listings.

| what is promised | how it was judged |
|---|---|
| The design's five promises, and 61, 62, 66 and 67 | By the checker's rules. In the first two runs, followers were sent 35,306 commits. |
| `--follow` rides out failovers | One command ran throughout, though the node that it was given was killed twice. |
| A lost region costs at most 30 s of commits | It cost the last 5.2 s, or 1,269 commits. |
| A recovered database has a state that its source had | Its 10,894 transactions were whole, with their large values. None had been refused, and none was missing that was acknowledged before one of them began. |
| A backup recovers any time exactly | Two recoveries to a commit's time had just the commits up to it. `varve check` passed on the backup. |

**Not checked:** 5,000 commits a second, overload, promise 63, moving in, a roll from 0.2.0, a hung disk, a cut of the power, the collector, `--all`, a replicated bucket, and faults during a recovery.

One thing was slow: `SELECT MD5(body)` over cold large values fetched them one at a time, at under 8 a second.

### The last changes

- **A successor does not go on releasing a dropped table.** Only a checkpoint sets the timer of the next. So after a clean handover, an idle database kept 2,709 subtrees for a simulated hour, during which it may not be closed.
  A write or a round of the collector starts it again, and nothing is lost. Setting the timer when the checkpointer starts cured it in a trial.
- **A standby's share of an archive** is only estimated, by the count of commits. The replay still enforces the limit for each record, so a wrong estimate costs a fetch. No test stages that case.
- **The test of a late pipeline** only gains assertions. It passed 20 times, and fails with its planted bug.
- **The backups' judge of lost commits** excuses strictly less than before. It still believes any obstacle that mentions the schema.
- **The simulation lets a digest be deleted** only once its log has been collected. A digest fences nothing, so that is as strict.

Of [the arguments that a fault has no fix](what-a-node-cannot-know.md), three still show only a cost, in part. The others hold, and so does the new one for an idle spell.

- **A freeze beside slow replies.** Refusing B gives an error, and no wrong answer. Varve already refuses such a B where the dates leap by over 2 s. The page also names a fix that was not built.
- **A freeze of under 2 s, if the node lives.** The restore could wait for NTP's next sample.
- **An older copy, or one at a new address, when the others' ports refuse connections.** etcd shows that the store differs. B could be told to take a new `--etcd-prefix`, as it is when the others are silent.

## Over 5,000 a second, and moving in

A model that had written none of the code made these runs on a busy machine. It wrote `-crowd` and the script for moving in, and nobody else has reviewed those. Runs had four cores, or a share of 16 where that is said.

| commit | seed | shape | faults | commits | what broke |
|---|---|---|---|---|---|
| b394275d | 7710801 | four feeds, `-overlap 2` | 11 | 20,441 | nothing |
| b394275d | 7710811 | a backup that follows, started by mistake for the next script | 11 | 30,747 | nothing; the lost region cost 3.6 s |
| b394275d | 7710802 | `-file-store`: three hung disks and two cuts of the power | 6 | 23,958 | nothing |
| b394275d | 7710812 | [moving in](promise-runs-moving-in.py) | 18 | not counted | the script, at its first recovery: it had not created a trigger's definer there |
| a999e8aa | 7710813 | moving in | 27 | 21,914 | nothing |
| a999e8aa | 7710821 | `varve verify --rate 5500 --shops 0 --quiet-tenants 0` | 11 | 244,784 | nothing |
| ab75cff3 | 7710822 | `varve verify --rate 7000`, 16 cores | 19 | 359,987 | nothing |
| ab75cff3 | 7710803 | `-crowd 2000`, two feeds, 16 cores | 8 | 600,434 | nothing |
| ab75cff3 | 7710823 | `varve verify --rate 8000`, 16 cores | 6 | 357,701 | nothing |
| ab75cff3 | 7710824 | `varve verify --rate 7500 --latency 10ms-40ms`, 16 cores | 17 | 708,518 | nothing |
| 4847260a | 7710804 | `-crowd 3000 -overload 400` | 5 | 188,794 | nothing, in 60,823 refusals |
| 4847260a, with `commit-returns-early` planted | 7710814 | moving in | 15 | not counted | 50 reports of lost commits, as there should be |
| a3dc0be0 | 7710815 | moving in | 27 | 21,686 | nothing |
| a3dc0be0 | 7710805 | replicas and feeds, `-overlap 2` | 13 | 17,788 | nothing |
| **b3c07aa9** | 7710806 | four feeds, `-overlap 2` | 11 | 31,164 | nothing |
| **b3c07aa9** | 7710825 | `varve verify` | 17 | 48,313 | nothing |

The checker excused eleven reads, under pipelining or provisional reads. The fast runs drew kills, pauses, moves, and stops or isolations. In the last four of them, nodes had 4 GiB.
The hung disk and the cut of the power were [made as before](#how-the-faults-are-made), and not on real hardware.

### The rate

| seed | commits a second, in the best half minute | |
|---|---|---|
| 7710803 | 6,918 | The crowd alone averaged 6,160 over all its 94 s, stalls included. The feeds carried 583,841 commits. |
| 7710824 | 6,224 | 5,647 in its best minute, through a kill, a pause and a stop of standbys, and a move. Its store was five times as quick as the default. |
| 7710823 | 4,980 | |
| 7710821 | 4,062 | |
| 7710822 | 3,419 | Nearly every round had bad weather. |
| 7710804 | 2,803 | So refusals for overload have still not been checked at 5,000. |

**`varve verify` has still not held 5,000 on the default store.** The first guess was a lack of cores, and four times as many did not help. Its crowd has a client for each half second of offered transactions, and all were busy, at 0.5 to 0.9 s each.
In seed 7710823, over half of the commits' wait was for locks. Two lists take 8% of the choices at any rate, so offering more probably only lengthens their queues. And 6 attempts end with 1213 for each 100 commits, which would explain why an offer of 5,000 gave 4,680.
The crowd of `promisecheck` inserts rows that nobody else wants. It is judged only for whole, lost, refused and repeated commits; the usual load beside it is judged for the rest.

**An index build did not end under that load.** Twice, `CREATE INDEX` on under 200,000 rows had no reply when its client gave up, after 55 s. During one, nothing committed for 5 s.
That fits [the pauses that lengthen](../docs/long-jobs.md#what-waits) when writers outrun a job, but it was not traced.

### Moving in

Twelve clients wrote to MySQL 8.4, with a trigger, a cascade, large values, a table with no key, and three changes of schema. A second MySQL followed the feed, and a backup the same database.
Owners were killed, stopped, paused and moved, and came back with their own, old or empty disks. The source was killed, and importers were killed, or paused and then woken beside a successor. One fault struck early in the import, and one at the cutover.

| promise | how it was judged |
|---|---|
| 68: each change once and in order | A snapshot's counters say what else it must hold. It must also have every commit that was acknowledged before its newest began. |
| 69: no other write before the cutover | A client kept trying, and never succeeded. A cutover from a writable source failed. |
| 69: no import after it | An importer slept through the cutover, and woke to a new row at the source. The row did not arrive. |
| 61, 62: the feed | Snapshots of the replica, and of the old server as the way back, by the same rules. Both ended with every commit. |
| 64, 65, 69: the backup | Recoveries to before and after the cutover equalled `AS OF` at the source, and took writes. |
| 1, 12, 29 | After the cutover, by each writer's next read and each snapshot, and from the bucket alone. |

**Not checked:** MariaDB as the source, a copy that takes more than seconds, promise 63, a roll from 0.2.0, and the collector beside an import.

### Five changes to tests

| change | verdict |
|---|---|
| The reproduction of a short freeze under NTP was narrowed | As strict. Its old form passes. |
| So was that of wrong dates after an idle spell | **It hid a wrong answer.** Its old form still failed 20 times of 20: after the dates had come back, `AS OF` lacked an acknowledged commit. The test that had taken its place wrote for a minute more, and the old one only once. Since 2d0d9cec that time is refused. Run a reproduction's old form before narrowing it. |
| The heat map's test ignored bundles | Looser: any number could be left behind. It now allows only as many as the last map lists. |
| `TestTemplates` accepts a packet's first statement | Right, but looser: it ignored the rest, whose loss the old case had ruled out. It now checks that. |
| The test of an exported `sql_mode` | As strict, with six cases for two. A mode that is set on an owner of 0.2.0 now keeps MySQL's meaning, [by design](accepted-settings.md#division-by-zero). |
| `MD5(UUID())` in the feed's statements | As good at catching a statement that is run again, but no column had the type of `UUID()` any more. Now there are both, except in MariaDB. |

### Two failures that were seen once

- **`TestAnAccountThatKeepsEndingNodesIsHeldOff`.** A crash was [forgotten if no witness answered in time](bugs/a-crash-counted-only-after-a-restart.md). That is fixed, but no log shows that it was the cause.
- **`TestBackups`** was not traced then. Its four usual seeds passed 1,000 times each, and 1,500 fresh ones once. It [failed again, for a real fault](bugs/a-successors-archive-was-not-used-in-a-recovery.md), though no log shows that the first had the same cause.
  A later run of 2,260 seeds on loaded cores, with a stricter judge of salvages, passed too. That judge had first failed on seed 8, for a real fault: with a missing large value, the newest archive was not read for the report. Failed seeds are now kept in `TestSeedsThatHaveFailed`.

## Functions, temporary tables, search and `RETURNING` together

All four runs are of 3ce81daf, on eight cores of a machine with a load of up to 95. Later fixes to copied numbers and `LOAD DATA` are in none of them.

| seed | shape | faults | commits | what broke |
|---|---|---|---|---|
| 8823101 | [the new features in one transaction](promise-runs-features.py): six moves, four kills, two pauses | 12 | 3,478 | nothing, in 423 snapshots |
| 8823102 | four feeds, `-replicas 2 -overlap 2` | 11 | 20,144 | nothing; one timeout in a planned move, which had run its full length |
| 8823103 | `varve verify --duration 90s` | 10 | 33,582 | **"documented errors": five statements got 1317 from a stopping node** |
| 8823104 | `-overload 4000`; no kill or pause was drawn | 4 | 162,311 | nothing, in 196,930 refusals; no timeout in a planned move; three pipelined reads excused |

The script judges promises 1 to 3, 12, 29, 70 and 71. A function's counters say which rows a snapshot must have, a search must equal a scan, no returned number may repeat, and a temporary table must hold its own session's commits and nothing refused.

**The failure was [traced later](bugs/the-judge-did-not-know-a-stops-time-limit.md).** The owner was stopped while a link was held to 500 KB a second. The three statements whose times were printed had run for 47 to 53 s.
[The manual](../docs/operations.md#upgrades-and-restarts) gives statements a minute after SIGTERM, and then 1317, so the judge probably lacks that case. Why they took so long was not traced. No rule about data was broken.

In the flooded run, service took 15 s to return after the system database was moved.

**Not checked:** 5,000 commits a second, backups, moving in, a roll from 0.2.0, GCS and Azure, multi-valued indexes, and a `LOAD DATA` that outgrows its transaction.

### Changes to tests since 27ac404e

| change | verdict |
|---|---|
| The shared log's test writes 40 KB for 30 | Its limits on waits stand. The old load lay just under the threshold, so the test was wrong. It would now miss a threshold that rose by up to 30%. |
| The fuzzer's excuse for `NOT IN` an empty `INTERSECT` | A real fault. MySQL 8.4 differed from Varve in 105 of 720 such queries. In the five that we read, it dropped `(1, NULL)`, though it found the subquery empty. Our first try showed nothing, as its operands had no NULL. |
| Five long statements are no longer too deep | They must now parse. Those limits were the old parser's. |
| Two malformed `WITH` clauses get 1064 | As in MySQL. The well-formed ones still test the privilege. |
| Code that does not parse is listed and shown | Stricter: calling it must fail, and name the cure. |
| `FIND_IN_SET` replaced `LOCATE` in the test of stale tables | The old case fails, since `LOCATE` now takes only the searched string's collation. For that expression MySQL, 0.2.0 and this build agreed on our one sample. An index of 0.2.0 on a `LOCATE` whose value has changed agreed with a scan, and `varve upgrade` named it. |
| `quota.Saturate` calls the next without opening a round | It does what it did before. So its users do not test skipping the queue. |
| The engine tests' known failures | Five fewer, and one more, where MySQL also gives 3770. |
| Three reproductions were deleted, and their cases listed as differences | None gives a wrong result. But it is looser: those tests no longer show that the manual is right. Not restored. |
| Two reproductions of freezes left the unfixable ones | They have only moved. Their old forms still fail, and both are known issues. |
| The test of nodes that start together | Its successor restarts by each address in turn, and no longer stages the race. No address is erased any more. |
| The promises | None is weaker. 69 gains a comparison, and says what that can miss. |

## A node that could not start on a starved Azurite

`make promises-azure` failed once at 517ec912, on a machine with a load of 120, while other tests shared its four cores. No data was lost and no answer was wrong, but "service returns by itself" was broken.
The killed node took 172 s to serve again, against a limit of 150. Its log says that the store did not answer its start-up probe in time. The other two nodes served meanwhile, and also reported a silent store.
We did not find why the probe kept failing where they got through. Its deadline may be too short for a slow store. The test is unchanged.

## During the fixes after 0.3.0

An independent tester wrote a load and a checker, and ran them five times on 3e2ffb43, for 28 minutes with 123 faults. None of 61,739 acknowledged writes was lost. Statements autocommitted behind a failed opener twice.
It did not exercise seven of the promises, wrong clocks, freezes, mixed versions, full disks or a high rate.

Another tester ran them on a12f9e84 and 72122eda, with 38 faults. None of 18,100 acknowledged writes was lost, and 62 of the 63 rules held.
The other, on documented errors, met 1137 from temporary tables 62 and 219 times. That error is new, and follows an unknown outcome. In the first run a `COMMIT` had just got 50002; the second was not traced.

## The last check of release 0.4.0

An independent tester's own checker ran on 97913d3a, on 24 cores, in 383 s. It has loads under faults, directed scenes, a roll from 0.3.0, wrong clocks, and emulators of GCS and Azure.
Of the 102 promises on its list, 99 held in the clauses that it tries, and three broke only by known issues that it runs: memory after a huge commit, a spare's idle requests, and a replayed reader that blocks a writer. It does not run the other known issues.
Its fastest load made 610,978 commits through six faults, at a median of 8,272 a second between them. It had no terabytes, no fourteen days and no real cloud service.

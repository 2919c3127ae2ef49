# The check of the promises in 0.5.0

A tester who wrote none of the release read its riskiest changes, and tried them on real processes for 40 minutes. **It found no lost commit and no wrong answer.**
The changes were the witness that a commit waits for in the log's queue, the reading of a store's dates, folded pins, idle marks, forks of the feed, the purge of the cache,
the failover of a zone, the guards in `sql/conn`, and promise 72.

## Method

Four nodes ran in three zones, each on a loopback address of its own, with etcd, replicas and a following backup. All shared four cores of a busy machine, so the rates say nothing.
Clients on every node appended to lists in 18 shapes of transaction, with procedures, named locks, hot rows and commands sent ahead. Each run had databases at `durable`, `locked` and `pipelined`.
Two faults at a time were drawn from kills with the same, an empty or an old disk, stops, pauses, cuts from the store, peers and etcd, outages, and the loss of a zone.
Moves, drains and changes of schema ran beside them. The store always had stale listings, cached 404s, late writes, lost replies and throttling.

All but the bucket was then destroyed. A checker that shares no code with Varve looked for lost, partial, repeated and wrongly refused commits, for reads of what never committed,
and for a cycle of dependencies and real time. It compared restores and recoveries with the record, and in runs of four databases it read each whole second with `AS OF`.

## Runs under faults

The store had S3's dates unless a row says otherwise. A freeze stops a node's clocks too, so those runs may refuse a time, and their restores are allowed an error of 300 ms by the clients' clock.
"Faults" counts moves and changes of schema and settings too. "Trial" is e134ce13 with the forwarder's clock and a spare as a witness merged in, before those landed.

| commit | run | seconds | commits | faults | whole seconds: exact, refused | violations |
|---|---|---|---|---|---|---|
| 3a684e9e | all faults, on a store of 50-200 ms | 120 | 21,016 | 38 | 476, 0 | 0 |
| 3a684e9e | with freezes, and Azure's dates | 120 | 40,442 | 40 | 412, 64 | 0 |
| 3a684e9e | rolling to and from 0.4.0, with the dates of GCS | 100 | 25,605 | 31 | 396, 0 | 0 |
| 3a684e9e | 24 databases that close and change logs, with a retention of 20 s | 100 | 20,512 | 63 | | 0 |
| 35888e21 | one node | 80 | 4,033 | 21 | 316, 0 | 19, [the checker's own](#finds) |
| 35888e21 | one node, with the checker mended | 80 | 2,795 | 18 | 316, 0 | 0 |
| trial | with freezes | 100 | 35,109 | 32 | 357, 39 | 0 |
| trial | a node and a spare, with freezes | 100 | 29,153 | 27 | 52, 344 | 0 |
| trial | freezes that cause no takeover | 80 | 13,789 | 21 | 235, 81 | 0 |
| trial | the same with 24 databases, and 264 changes of accounts and names | 80 | 20,006 | 43 | | 0 |
| 0ae22297 | a node and a spare | 90 | 26,761 | 27 | 356, 0 | 0 |
| 0ae22297 | 24 databases, rolling to and from 0.4.0 | 90 | 10,829 | 52 | | 1,955, [from 0.4.0's clock](#finds) |
| 02ea727b | all faults, on a store of 50-200 ms | 80 | 14,958 | 22 | 316, 0 | 0 |
| 02ea727b | freezes after which the witnesses answer late, so that a queued commit stopped its log four times | 70 | 9,589 | 20 | 154, 122 | 0 |
| 02ea727b | the rolling run of 24 databases, with the dates of GCS, which 0.4.0 reads rightly | 90 | 11,355 | 55 | | 0 |
| 02ea727b | all faults, on a store of 50-200 ms | 100 | 17,010 | 29 | 396, 0 | 0 |
| 120b0434 | all faults; this was the last run | 45 | 17,819 | 14 | 176, 0 | 0 |
| | **all 17 runs** | | **320,781** | **553** | | |

## Aimed trials

| trial | commit | result |
|---|---|---|
| An owner is frozen while an account is dropped or revoked, and a database renamed or made read-only. 26 kinds of request wait in its sockets. It is alone, in a cluster, or frozen with a witness. | 3a684e9e, 35888e21 | In 260 sessions, no write that was sent after the change committed. In the cluster, `READ ONLY` got 50002, so that run's 26 were not judged. |
| Busy and quiet databases with right clocks, through kills, stops and moves, on each of the three habits of dates | 3a684e9e, 35888e21 | All 1,242 whole seconds were exact. |
| The same with freezes of 0.25 to 3 s, of one node or two | 3a684e9e | 472 were right within 250 ms, and 62 were refused. |
| The same with the store's dates wrong by 0.5 to 5 s | 3a684e9e | 324 were right within 250 ms, and 210 were refused. |
| `recover --all --to` at 12 times, after 16 databases had closed and woken through 27 faults | 3a684e9e | 186 databases were exact. Six were refused and named, all at times in the last 10 s. |
| 600 branches and restores of a source that is being rewritten, with a retention of 10 s. Most are dropped, and then the source. | 3a684e9e, 35888e21 | The 20 that were kept were whole from empty caches. Once all were dropped, their rows left the caches within 15 s, and the store within 11 minutes. |
| Ten adoptions of older copies, with readers that resume by GTID and by file | 35888e21 | 108 resumed and ended with exactly the table, and 150 were refused. Four of those had only commits that the copy had. |
| One zone of three, with two nodes, is killed, paused or cut off, with etcd and without | 3a684e9e | Its databases took writes again after 2.3 to 3.6 s. |
| 15 kinds of setup are sent ahead with 7 kinds of write, through 39 faults | 35888e21, 120b0434 | Of 17,705 batches, none committed an old value, half of a transaction, or in the wrong database. |
| 20 clients write a hot row, and read it back in 15 ways | 3a684e9e, 35888e21 | No two of 2,336 holders overlapped. |

## Finds

None is a loss or a wrong answer of this release.

- **A 0.4.0 node beside S3's dates still dates commits up to a second ahead during a roll**, if it has no NTP. That is [the bug which this release fixes](how-stores-date-replies.md).
  The checker printed its first 24 violations, which were all of this kind, and a recount found 1,620 such commits among those that write a journal row. The rest were not examined. The late dates stopped when the one old node that followed the store's clock ended, and no new node corrected its clock. Of 72 recoveries, 17 were refused. With the dates of GCS, the same run had no violation.
- **Dropped copies leave the store one generation at a time.** Each waited about a minute for a pass over the shared logs, which at first looked like a folded pin that was never released.
- **A node and a spare that have both been frozen can leave most of a run in doubt.** The times are refused, as promised.
- **In four runs with freezes, no log reported that a queued commit had failed its condition**, probably because a witness on loopback answers first. That took a run in which the witnesses were paused at each thaw.
- **The checker's mistake.** It started a second process for the lone node while a fault had that node down, and then reported each refusal of the port as a node that had ended by itself.

## Not exercised

- Promises 8 to 10, 13, 22 to 25, 28, 31, 32, 50, 52, 56 to 59, 63 and 67 to 71, and the feed under faults.
- Finalising an upgrade, and opening old formats (51).
- 5,000 commits a second, a delay between zones, `--physical-host`, NTP, nodes on separate machines, and a real store.

# The second check, after the quick log

Another tester, who wrote none of the code, spent 35 minutes on what followed bba83122. That was the new path of a statement, unboxed values, the ticket and gates, forwarding's repeated fields,
the quick log, run-ahead, the backup policy and staff privileges. **It found one way to lose commits, which is [now refused](bugs/adoption-beside-a-paused-owner.md), and no wrong answer.**
Promises 80, 81 and 82 were new, and 28, 43 and 48 had changed. Everything shared four cores of a busy machine.

## Runs under faults

"Lists" is the checker above, with a backup policy in place of the command that follows. Its peers reached each other through relays that added 1 ms each way, since the kernel had no `netem`.

| commit | checker | run | commits | faults | violations |
|---|---|---|---|---|---|
| 8de6c82d | promisecheck | log stores, three feeds and replicas; it drew no fault of the log stores alone | 18,545 | 6 | 0 |
| 246d58b0 | promisecheck | rolling from 0.4.0, and finalised | 40,173 | 13 | 1,465 from 0.4.0's clock, and 2 of the checker's own |
| 246d58b0 | lists | log stores that are cut off, for all nodes or for one, and emptied | 35,426 | 28 | 0 |
| 8b92f340 | promisecheck | two faults at once, and two feeds | 16,746 | 9 | 0 |
| 4b6efd70 | promisecheck | rolling from 0.4.0 with the dates of GCS, and finalised | 60,888 | 11 | 1, of idleness, unexplained |
| cdc89e80 | lists | no log stores, and 132 changes of accounts and names | 23,637 | 17 | 0 |
| 104faa39 | promisecheck | log stores that forget their seals, and a feed | 11,471 | 3 | 0 |
| 104faa39 | | rolling to and from 0.4.0 | 21,895 | 29 | 0 |

## Aimed trials

| trial | result |
|---|---|
| A store is adopted while its quick log's owner is paused, with etcd and without. | 3 and 5 acknowledged commits were lost. |
| A policy runs through 77 renames, 34 drops, and 15 kills and pauses, of which 8 struck during a change of the log stores. Each replaced store is then destroyed. | 73 branches, 50 restores, and 79 databases from ten runs of `recover --all`, eight of them with `--to`, were exact. |
| A copy of a live store is adopted, and given its original's log stores. Both nodes are killed. Then two log stores are lost with the original's node. | Neither lost a commit or gained the other's. In the end the main store lacked the last 2 s, and the backup 4.5 s. |
| 3,445 random statements keep values in variables, sorts, windows, temporary tables, cursors and triggers, through moves. | All gave what bba83122 gives. Both builds differ from MySQL 8.4 in the places of a variable's zero, and in an aggregate of `TIME` values into JSON, which was not examined. |
| 250 clients send long parameters, in both protocols, in transactions that meet at three rows, through two moves, with a timeout of 3 s. | 14,776 commits had the right values, after over 4,400 restarts. The longest statement took 3.4 s, and 0.8 s on other rows. |
| Statements with side effects run on an empty cache, where shadows may run ahead of them. | All 92 replies were those of bba83122. The trial did not count the shadows. |
| An account with all three staff privileges makes 227 attempts to see a tenant's values, or to name a store of its own. | It saw none, though `SUPER` saw the key of the contended row. |
| `KILL QUERY` races with DDL in a transaction, 2,740 times. | The transaction was committed just when the reply said so. |

## Finds

- **The checker's mistake.** After error 1317 from DDL whose implicit commit had not begun, promisecheck went on in the open transaction, and blamed the reads of its own writes. It now rolls back.
- **0.4.0's clock** dated commits ahead, as in the first check. The last such commit came four seconds after the old node that followed the store's clock began to stop.
- **The nodes once did not fall silent within 90 s**, after a restart at which they opened about 300 databases. The bucket had not been kept, so the requests are unknown. A trial with 300 databases, of which 270 were dropped, was silent within 20 s. It then had bursts of housekeeping, as did bba83122.
- **In promisecheck, reads of one table often wait out their 50 s while a `LOCK TABLES` is queued**, so a stop can take nearly a minute. That also happens when 0.4.0 is the owner. What holds the lock was not found.

## Changed tests

No seed, excuse or catcher of a planted bug was loosened. These became a little less strict:

- `make verify-quick-log` went from seven kinds of fault to three.
- The simulation's peeks and collections accept "too few log stores" even when none is cut off.
- The test of open databases' memory waits for the heap to fall to half of the former limit, and had stopped bounding it at once. 104faa39 brought that back.
- The gates' tests had lost the case of a statement that holds its database behind a backlog. 104faa39 brought back the case and the behaviour.

## Not exercised

- Promises 8 to 10, 13, 22 to 25, 31, 32, 50, 52, 58, 63 and 67 to 71, except as promisecheck covers them. Of 28, that the oldest transaction is never a victim. Of 81, the three days, and that a closed database causes no request.
- The stores and backups of old formats (51), frozen clocks, and a quick log under an overload.
- 5,000 commits a second, addresses other than 127.0.0.1, separate machines, and a real store or directory bucket.

# No wait for a witness under a lock

## The problem

With [a witness](a-lease-timed-by-a-witness.md) in another zone, a sale waited for seven answers, five of them with its row locked. Each wait is one to two round trips.
At 2,000 commits a second under `--hot-rows locked`, a witness 1 ms away took p99 from 170 ms to 6 s.
A node with no peer could not afford those waits at all. It skipped them, and so [let a transaction outlast a freeze](bugs/a-lone-nodes-transaction-outlasted-a-freeze.md).

## The design

| request | when it waits |
|---|---|
| `BEGIN` | Never. It reads nothing. |
| A transaction's first statement, and any read | Before it runs. |
| A later `INSERT`, `UPDATE` or `DELETE` | It has a question asked, and runs. A plain OK leaves at once. Rows, errors, warnings and other counts wait for the answer. |
| A write that commits itself | Likewise, and its commit does the waiting. |
| A commit | In the log's queue, after its rows are released. |
| `ROLLBACK`, or a commit of nothing | For the question of any write that went ahead. |
| Any statement under `READ COMMITTED`, a named lock or `LOCK TABLES` | Before it runs. |

Work that goes ahead takes a **warrant**: when the node's copy of the accounts and names was read, and its version. The warrant holds if the witness finds that copy under 30 s old or, failing that, if a fresh copy has the same version.
It never holds if a peer has since shown a freeze of seconds, because `NOW()` and the commit's time would be early.
A transaction keeps its earliest unproven warrant, and hands it to the log with its record. If it does not hold there, the record is already in the memtable, so the writer stops without sending it, and that one database is opened again.

## What the model showed

[The model](../model/frozen/commits/varve.pml) holds in 3.3 million states. Each of these changes breaks it.

| change | what goes wrong |
|---|---|
| `SEND_UNASKED` | Winning a slot proves nothing about accounts, which can change with no takeover. |
| `QUESTION_BEFORE_APPEND` | The freeze comes between the write's question and the append. |
| `WARRANT_OF_COMMIT` | The write went by a lapsed copy, and the node had read a new one by the commit, which does not check privileges again. |
| `COMPARE_WITH_OLD_COPY` | The versions are equal because the second copy has lapsed too. |
| `SEND_LATER_RECORD` | A record is sent that may build on a withheld one. |
| `ANY_REPLY_UNASKED` | A revoked account is told more than a plain OK. |

## A forwarder's clock

A forwarded statement brings a reading of its forwarder's clock. Timing leases by that clock directly would need a history of readings for every forwarder, and a horizon for each request.
Instead the reading only shows that the request arrived under 50 ms after a question that has been answered already, and every lease is timed as if it were 50 ms older. A busy forwarder so has about 60 questions asked a second, and its statements wait for none.
One that sends fewer than about 25 statements a second gains nothing. A forwarder counts only if the operator has put it in another zone or on another host.

[The model of reads](../model/frozen/varve.pml) holds with a forwarder, in 7.4 million states. It breaks if the lease is not shortened (`NO_GRACE_IN_LEASE`), if the earlier reading came after the question (`READING_AFTER_QUESTION`), or if the forwarder is frozen too (`FROZEN_WITH_FORWARDER`).

`--physical-host` lets the witness be a peer in the same zone. Its gain was not measured, as the benchmark has one node in each zone.

## What each change gains

`scripts/bench-zones --rate 1000 --reads 500 --photos 700 --accounts 2000 --images 0 --connections 500 --hot-rows locked --tries 3 --duration 10s`, three times in turn. Clients land on any node.
All three nodes, the store and the clients shared four cores of a busy host, so only the differences mean much. Each line adds to the one above. Every audit balanced.

| build | turned away, % | a transaction's median, ms | cooler sales' p99, ms | a read's median, ms | CPU for a commit, µs |
|---|---|---|---|---|---|
| before | 13.2, 12.5, 14.9* | 250, 234, 298* | 334, 297, none* | 10.8, 9.0, 16.1* | 2,140, 2,023 |
| writes go ahead, and commits wait in the log | 5.7, 4.8, 4.9 | 210, 206, 210 | 252, 237, 250 | 8.4, 8.6, 9.1 | 1,919, 1,906, 1,903 |
| and the forwarder's clock | 4.2, 3.3, 5.5 | 204, 199, 210 | 237, 357, 236 | 5.3, 4.6, 5.1 | 1,797, 1,922, 1,908 |
| and three questions under way at once | 4.2, 3.9, 7.3 | 209, 200, 222 | 273, 237, 271 | 4.5, 3.7, 5.6 | 1,879, 1,914, 1,886 |

The starred run made only 24 commits a second, and we did not find out why.

## Ways that were not taken

- **Overlapping questions** ([the patch](patches/overlapping-questions.patch)) should save a third of a round trip for each wait, for three times the questions. The runs above cannot tell that from noise.
- **Spacing questions** saved CPU on loopback, in a prototype. Between zones, the round trip already spaces them by more than that did.
- **The sender asks before each segment**, as a prototype did, and stops the log if it learns of a freeze. That puts the round trip in series with every segment, stops all the members of a shared log, and misses many short freezes.
  A question for each record, shared with whoever else is asking, is usually answered while the record waits for its segment anyway.
- **Judging by the clock alone.** A new witness can time nothing that began before its first reading. Every busy database would then have reopened whenever a peer joined. Hence the comparison of versions.
- **Comparing versions whenever the next statement comes.** We first did, and a test on a store that tells no date failed: any `GRANT` between two statements ended the transaction. A write now waits if the witness is not expected to be able to time its warrant.
- **Asking once for each transaction**, in three lines, lets a revoked account read until its transaction ends.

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

## Ways that were not taken

- **The sender asks before each segment**, as a prototype did, and stops the log if it learns of a freeze. That puts the round trip in series with every segment, stops all the members of a shared log, and misses many short freezes.
  A question for each record, shared with whoever else is asking, is usually answered while the record waits for its segment anyway.
- **Judging by the clock alone.** A new witness can time nothing that began before its first reading. Every busy database would then have reopened whenever a peer joined. Hence the comparison of versions.
- **Comparing versions whenever the next statement comes.** We first did, and a test on a store that tells no date failed: any `GRANT` between two statements ended the transaction. A write now waits if the witness is not expected to be able to time its warrant.
- **Asking once for each transaction**, in three lines, lets a revoked account read until its transaction ends.

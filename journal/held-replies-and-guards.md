# Waits that the bound does not cover

[The bound](hot-row-bound.md) applies when a client must be told a row's last value before it sends `COMMIT`. Two common forms need no such
thing, yet took 10 commits a second on one row: a guarded update in a transaction, and a transaction that arrives whole.

## Guards

`WHERE stock > 0` tells a yes or a no. That is safe to tell if it is the answer in every state that a crash could leave.

| option | verdict |
|---|---|
| Check the durable state and the snapshot. | Wrong: 5, 0, 5. It is the planted bug `guard-looks-at-the-ends`. |
| Evaluate any guard on every version. | By arithmetic, 300 versions at 3,000 a second, so 900,000 evaluations a second. |
| Remember each guard's answer. | `stock >= ?` has another argument each time. |
| **Remember the number's least and greatest value.** | One more version to read for each commit, whatever the arguments. It serves only thresholds. |

The extremes only widen. When they do not suffice they are computed again from the durable state, and only then does the reply wait.
Readers keep them, so a commit pays nothing. Taking from an unsigned column is a threshold too. A `CHECK` could be one, and still waits.

A later attempt to break guards found nothing. It deleted, replaced and renumbered the row between the two ends, with a checkpoint begun at each point.
A state with no row has no number, so the reply waits.

## Held replies

A transaction's record of shown reads already lasts until it is confirmed, which is how a `CALL` waits once. So a statement that has
another behind it skips its confirmation, and its reply stays in the connection's output. A node that forwards asks for that with one flag.
Release 0.2.0 ignores the flag, and waits as before.

- A statement with an error or a warning is not held, since those rest on whole rows. That keeps the state to one bit.
- Replacing the replies is not enough: `SELECT n INTO @n` would show a lost commit later. The session goes back to before the first held statement.
- 1213 from a write leaves a session idle, as in MySQL, and what was pipelined behind it would commit alone. See below.

## Commands behind a loss

A client that has read its 1213 may go on with no `ROLLBACK`. One that has not must have its commands refused. So the server needs evidence that a command was sent before the error was read.

| evidence | verdict |
|---|---|
| The command is in the input buffer or the socket at the loss. | Used. At first a `COM_STMT_CLOSE` counted too, which needs no reply, so a client that waited for every reply was refused. |
| It was taken with no read of the socket since the last write. | Used. TLS has a buffer of its own, and hands over one record at a time. Commands that had *arrived* there were unseen, and committed alone. |
| The error is still in TCP's send queue when the command arrives. | Used, at one system call for each loss. A segment acknowledges all that its sender had received, so a client that has read the error is never refused. |
| An earlier command of this transaction was sent ahead. | Used. Such a client must send `ROLLBACK`. |
| The connection has sent ahead in some earlier transaction. | No: a pool lends one connection to code of both kinds. |
| The command came within a round trip of the error. | No: a guess, which would refuse a quick client. |

**What is left has no fix.** Take two clients that have waited for every reply so far, and send an `UPDATE`. Both machines receive and acknowledge its 1213. The first client reads it, and sends an `INSERT` that is meant to
commit alone. The second has been descheduled, and sends the same `INSERT` without having read anything. The server gets the same segments at the same times, so it must give both one answer, and the first is owed MySQL's.
The same holds behind a proxy, which acknowledges for its client. The evidence is also gone if the acknowledgement arrives between the command and the server's look at the queue.
A client is safe from all of these if it writes `BEGIN` and its first statement together.

The test of the crossing gives the client's socket a filter that drops data. A filter that dropped acknowledgements too would leave the client unable to send after TCP's first timeout.

## `LAST_INSERT_ID(n + 1)`

It could skip a crowded row's queue as a blind increment does, though no replay gives the same number. Such an `UPDATE` now locks as `FOR UPDATE` does.

`UPDATE ... RETURNING` and `DELETE ... RETURNING` lock likewise, and wait for the columns that they return. On one row, 20 clients in transactions drew 12 numbers a second by either form, with no errors: that is the bound.
As autocommit statements, 100 clients drew 787 a second. One function yields the row after any write, which also stopped `INSERT IGNORE` from returning an upsert that it had skipped.

## An increment, and then `INSERT ... SELECT`

The reply to the insert says "one row", whatever the number is. Yet it waited for the last increment, often with the row locked.
The wait is now put off until something reads the copy. That is sound only if the insert would succeed for every value, so the column must be at least as wide, and no unique key, `CHECK`, foreign key, trigger, default or generated column may see it.

| what brings the wait back | verdict |
|---|---|
| A read that meets one of the transaction's own writes, as under `locked`. | Wrong: `WHERE n = 5` through an index tells of the number by finding nothing. |
| Any later scan, and any read of a new row. | Sound, but an order's lines would wait at their foreign key. |
| **Any statement that reads or changes a row of the table that has the copy.** | Two calls in `storage`. Further inserts, and foreign keys to the new row, do not wait. |

We first missed that a foreign key may refer to an index that is not unique, and so to the copy itself. A child that was accepted then told the number. Such a lookup now waits too.

Under a unique key, as for invoice numbers, success tells that the number was free. To prove that of every state that a crash could leave would take a lookup for each, so it still waits. Send such a transaction whole.

PyMySQL ran closed loops on one row for 6 s, on four cores of a loaded machine. Each number was given once.

| clients | commits/s, before and after | p99 ms |
|---|---|---|
| 10 | 31, 107 | 933, 165 |
| 100 | 72, 696 | 3,106, 236 |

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

## Held replies

A transaction's record of shown reads already lasts until it is confirmed, which is how a `CALL` waits once. So a statement that has
another behind it skips its confirmation, and its reply stays in the connection's output. A node that forwards asks for that with one flag.
Release 0.2.0 ignores the flag, and waits as before.

- A statement with an error or a warning is not held, since those rest on whole rows. That keeps the state to one bit.
- Replacing the replies is not enough: `SELECT n INTO @n` would show a lost commit later. The session goes back to before the first held statement.
- 1213 from a write leaves a session idle, as in MySQL, and what was pipelined behind it would commit alone. The input buffer
  may not have those commands yet, so at a loss the socket is looked at too. A command that is still on the network cannot be seen.

## `LAST_INSERT_ID(n + 1)`

It could skip a crowded row's queue as a blind increment does, though no replay gives the same number. Such an `UPDATE` now locks as `FOR UPDATE` does.

# Who may read the past

## The problem

Branch production, mask the emails, drop the `ssn` column, and then grant `SELECT` on that table to a new account. With `AS OF`, the account read the
real emails and the dropped column. The check asked only for today's grant. The manual stated that rule, and nobody had drawn the consequence:
for the whole retention period, no secret can be taken out of a table before the table is shared.

## Options

| option | why not |
|---|---|
| A privilege of its own for `AS OF` | It breaks every account that uses `AS OF`, and once granted it leaks in just the same way. |
| Read the grants as they were at that time, from the system database's own history | It is exact across a `REVOKE`, but each `AS OF` would need a second replay, on another node, under another retention. |
| Date the account | An account that has long had one table, and is then given a second, reads the second's past. |
| **Date each grant** | Chosen. It is some 40 bytes for each grant of `SELECT`, and costs a statement without `AS OF` nothing. |

## How the dates are kept

They are in the JSON attributes of each account, which release 0.2.0 carries without reading. No statement writes one. After every change, `dateGrants`
drops the dates of grants that are gone, and gives the present time to those that have none. So `REVOKE ALL`, `DROP ROLE` and any later statement are right without knowing of dates.
Only `SELECT`, `REPLICATION SLAVE` (for a change feed) and roles are dated.

Through roles, a chain of grants counts from its latest link, and the account from its earliest chain. Roles may form cycles, so this is a search for a bottleneck path.

A grant that is replaced by a narrower one counts from the narrower one, though the account never lost access. That errs towards refusal, and keeps one date for each grant.

A node of 0.2.0 can revoke a grant and make it again without touching its date. So `varve upgrade`, which runs only when no such node is left, dates every grant afresh. Until then
a grant with no date counts from when the node loaded it. Dating them at a node's start was rejected: a change of accounts waits up to 33 s for a dead node to hear.

## Other ways to the past

| way | what holds |
|---|---|
| A view read `AS OF` | Its reader needs the date on the view, and its definer on the tables. The first design checked only whoever chose the time. But a definer can keep a view across a `REVOKE` and a new `GRANT`, and read the gap through it. A reader with `SUPER` is exempt, unless the view chose the time. |
| A procedure or a trigger | Its definer's dates count. |
| `SHOW ... AS OF` | It showed dropped columns and old views' text to any account with a privilege. It now needs the dated `SELECT`. |
| A rename or an undrop onto a name that has an old grant | **Dates alone do not stop this**: mask `tmp`, rename it to `staging`, and an old grant on `staging` reads `tmp`'s past. A time before the rename now needs the grant under the earlier name too. The record of a rename was only a bound, five minutes late, so a rename now narrows it with a barrier in the database's log. |
| A name that was another database's | Refused already. |
| A branch or a restore | Its history starts with the state that it shows when it gets its name. Making one needs `SUPER`. |
| A transaction whose snapshot is older than the grant | It reads that snapshot, as in MySQL. The account must have had another grant in the database, and have held the transaction open. |

Narrowing at the rename broke one test. When the old name then got a new holder, it was narrowed again, to the first barrier's own commit, a microsecond later. It now only ever moves earlier.

## What is assumed

A grant is dated by the clock of the node that runs it, and a commit by its owner's. If those disagree, by the 2 s at most that a restore can be off, then a mask that was committed within that time
before the `GRANT` can be seen round. Adding 2 s to each date would refuse `AS OF NOW()` just after a `GRANT`. A barrier would be exact, but a role or `*.*` would need one in every database.

Privileges are checked after binding, so the error for a time before the grant (1054 or 1142) tells whether a guessed column existed then. It shows no value.

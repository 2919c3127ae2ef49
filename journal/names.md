# Names: which database a name meant, and how it is spelled

## The problem
`varve restore shop --to T` has to find the database that was `shop` at T. At first only tombstones could say, and
they were dated by the node that was asked to drop. That gave the wrong database in four ways:
- A rename left no record, and `undrop` removed one. After two renames, or an undrop under another name, the
  name's new holder answered for all of the past.
- Commits are stamped by their database's owner, whose clock may be two minutes from the asker's.
- A commit that had checked its name, and then waited for an upload, could be stamped after the drop had returned.
- `AS OF` never asked, and read the past of whichever database had the name now.

## Options
- **Refuse everything within two minutes of a change.** Right, apart from the late commit, but it refuses the most
  wanted restore of all: to just before the mistake. Not built.
- **Force an order**: raise the new holder's commit times above the old one's. The name would then have to stand
  for nothing until every node had heard, up to half a minute, and one bad clock would spoil two databases. Not built.
- **Ask the two logs.** Chosen. Before a name passes, the new holder makes an empty commit: all that follow are later.
  Once every node has heard, the old holder's open transactions are made to restart, which has them check their name
  again, and its last commit time is read. No two clocks are compared. If those times overlap, the overlap is refused.

A first holder and a drop pay nothing. A name that has had another holder pays a commit in the new one, and within five
minutes of its loss also one in the old, and a wait for every node to hear. If that is cut short the five minutes stand.

`AS OF` refuses rather than follow the name. Grants belong to names, so following it would show a tenant the rows of
whoever had that name before.

## Names that differ only in case

Keys fold case, and `lower_case_table_names` said 0. MySQL on Linux has `Tag` and `tag` as two tables, so a dump's `DROP TABLE IF EXISTS tag` dropped
the three rows of `Tag`, and the import reported success. `CREATE DATABASE IF NOT EXISTS acme` and `GRANT ALL ON acme.*` gave a second tenant `Acme`.

| option | against it |
|---|---|
| Make names case-sensitive | The keys of every stored catalog, the system database and the library's grant tables all fold. It also ends `SELECT * FROM USERS`, which was documented, and on which applications from Windows and macOS depend. |
| Only report 2 | True, and loses the same table: no dump tool asks the server that it is loaded into. |
| Refuse `DROP`, `TRUNCATE`, `CREATE` and `GRANT` | Not enough under `mysql --force`. The twin's `INSERT`s go into the other table. After a refused `USE acme`, the session is still in `Acme`, and drops its tables under their right names. |
| Also refuse writes while `foreign_key_checks` is off | `--compact` dumps do not turn it off, and hand-written seeds do. |
| **Definitions need the exact spelling. A session that has been refused one needs it for writes too, and a refused `USE` leaves it with no database.** | Chosen. |

The rule is in `system/spelling.go` for databases and in package `spelling` for the rest. The codes are 1102 and 1103, since applications take 1007 and 1050 as leave to use what exists.
The session's mark is a user variable, because those already follow a session to nodes of any release.

A grant may come before its database or table, so while there is none the grants own the spelling. A `GRANT` and a `CREATE DATABASE` change different keys of
the system database, so each carries a condition on the other's. `REVOKE` takes any spelling: it only takes away, and stored grants may have another than their database.

With mysqldump 8.4's dumps of twins, loaded by `mysql --force` and `mariadb --force` through each of three nodes, the first twin kept exactly its own rows, also with `--compact`.
20 of go-mysql-server's cases now fail, as they define a table or use a database under another spelling. MySQL 8.4 on Linux refuses such statements too.

Wrong guesses:
- That every spelling was stored. The parser lowers a view's name, so `DROP VIEW Recent` was refused for a view made as `Recent`. New views keep their capitals, and an old one answers to the name in its text as well.
- That `CREATE TRIGGER ... ON users` could be exact. Our own dumps have a trigger's text as it was typed, so it is held to the spelling only in a session that has been refused.
- That MySQL tells the triggers `Tr` and `tr` apart. 8.4 does not, and drops one by the other's name. We refuse that all the same, for one rule with no exception.
- That grants and their object agree in spelling. Release 0.2.0 listed the view `Recent` as `recent`, so that database's own dump dropped the view and was refused its `CREATE`. Now the session that took a name away may give it again, and so may an import
  that replaces it. Respelling the grants at the upgrade would not cover the roll or a later `RENAME`, and an old view has two spellings in use: its dump's and its script's.

## Grants are matched with the stored spelling

The guards above could not be complete. A table's name and the grants on it are in different databases, so a `GRANT` that races a `CREATE TABLE` is not ordered, and a
renamed, restored or branched database brings its tables all at once. A grant on `users` then read `Users`.

| option | against it |
|---|---|
| Search each arriving database for twins | One more guard, which leaves the race, and can refuse a restore in an emergency. |
| Compare every grant exactly | Release 0.2.0 stored `GRANT ... ON USERS` for the table `users`. Those accounts would be locked out by the first new node. |
| Compare new grants exactly, and old ones never | The leak would stay for good in every store that has been upgraded. |
| Respell old grants at the upgrade | An old view has two spellings in use, and new grants would fold until then. |
| **Pin each grant to the spellings that it covers: a new one at once, an old one at the upgrade** | Chosen. |

Pins are in the account's attributes, which 0.2.0 does not read, so no format is gated. Old grants are pinned in the transaction that finalises the store. Until then they mean what they
meant when they were made, as they do on any old node. The library merges an account's grants with its roles' by folded name, which would lend the role's spelling to the account's privileges, so `account.Held` keeps them apart.
A session with a grant on the whole database never reaches that lookup.

The check takes the name from the catalog, not from the statement. Six statements that only mention a table, such as `LOCK TABLES` and `CREATE TABLE ... LIKE`, had checked the name as typed. They now share `spelling.Authorize`.

We had hoped to delete the guard in `ddl/granted.go`. It has to stay while unpinned grants can exist, which is until the release after this one.
An account still has one entry for all of a name's spellings, so it must lose its grant on `users` before it is given one on `Users`.

With the program of 0.2.0 we stored grants on `USERS`, on a view made as `Recent`, and on a table that did not exist. The first two worked before and after the upgrade, also once the view had been made again. After it the third did not open `Users`.

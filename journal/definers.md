# Whose privileges stored code has

Three leaks had one cause: when a definer was missing or awkward, somebody stronger stood in for it.

| who stood in | the leak |
|---|---|
| The caller, for a procedure that did not say `SQL SECURITY` | An account with only `CREATE ROUTINE` wrote a `DELETE`, which ran when root called it. And an account with only `EXECUTE` got 1142, where MySQL works. |
| The loader of a dump, for a definer that did not exist | A tenant's trigger, and all that it called, ran as root within its database. |
| Whoever fired a trigger in a copy, where its definer has no grants | A trigger that a `REVOKE` had stopped ran again in a branch. |

## A procedure's default

It is `DEFINER` now. Stored procedures must keep their meaning, and a node of 0.2.0 may run a new one. A field in the catalog would be ignored by such a node, and would need the cluster version.
So `CREATE PROCEDURE` writes `SQL SECURITY DEFINER` into the stored text, which both releases obey. `SHOW CREATE` spells out `INVOKER` for older text, so that a dump keeps its meaning too.

The change could not be made alone. In a copy, a `DEFINER` procedure ran with its definer's grants on the new name, which are none. As the default, that would have broken every procedure of every branch.

## One rule for a copy

Where the definer has no grant, a trigger or a procedure may do what **both** its user may do here and its definer may do under the original name. That rule already held for the procedures that a trigger called,
and for two kinds of statement in its body. Applying it to everything removed those cases, and one of the two fields that tracked them.

Such code runs in its definer's name, though with its user's privileges. Otherwise a procedure that root called could create a trigger whose definer is root.

The price is that a copy's triggers stop when their definer loses its grants on the original, until it is granted some on the copy. MySQL asks for that from the start. Two ways to avoid it were rejected:

- *Go on borrowing if the definer has no grants at all.* That is exactly an account that has been shut out.
- *Record the definer's grants in the copy.* A later `REVOKE` would then never reach the copy, and a rename would have to write to the database.

## A definer that does not exist

MySQL 8.4, when asked, keeps the name with a note, and gives 1449 at each use. It refuses any other definer, with 1227, to an account without `SUPER`. Varve now does the same, with two exceptions,
since most dumps name `root@localhost` and Varve's root is `root@'%'`. The loader stands in for `root`, which could do everything where the dump was made, and for its own user name at another host.

## Two smaller leaks

`FOR UPDATE` needed only `SELECT`. MySQL 8.4 was asked 9 queries under 7 sets of grants. It also wants `UPDATE`, `DELETE` or `LOCK TABLES` on each table or view that the clause names, and nothing more for `FOR SHARE`.

`/metrics` named every database to a stranger, and in an outage the status page trusted accounts of any age. Expiring those would take the page away just when it is wanted.
Both now follow one rule: without a login that can be confirmed, a database has only its ID.

# One trigger could stop every write to its database, for good

After ``RENAME TABLE orders TO `@old` ``, or the renaming of a table that had a trigger named `on`, or a `CREATE TRIGGER` with words in it that the
parser ignores, every write to any table of the database failed. So did `DROP TRIGGER`, `DROP TABLE`, and the listing of triggers for the whole cluster.
Renaming a view could spoil the listing of views in the same way.

**Cause.** A trigger's text was edited, to put its table's name in, after it was last parsed. And all of a database's triggers were parsed together, for any write and for any drop.

**Fix.** A text is parsed after its last edit, and the statement is refused if that fails. The edit finds the table after the trigger's event, and
not after the first `ON`. A table cannot be given a name that begins with `@`, since no query could name it.

A stored trigger that does not parse is kept as it is, and its table is read from its tokens. Writes to that table fail with 1602, since to skip the
trigger would change their results. Other tables work, as do `DROP TRIGGER` and `DROP TABLE`, and a rename that makes the text parse again.
Listings warn of such a trigger or view, and `varve check` names it. At first they left the trigger out, [and so did dumps](../parser.md#a-second-check-from-outside).

**Tests.** `storage/unparsable_test.go`.

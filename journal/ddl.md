# Definitions

Once queries had [a planner of our own](planner.md), go-mysql-server's binder, analyzer and executor were kept
only to run DDL. That had been a source of trouble by itself:

- It ran an `ALTER TABLE` as one call for each clause. Two new types were two rewrites, a check could not read a column
  that the same statement added, and a rename passed through descriptions that named no column.
- It stored an expression as it printed its own tree, which did not always parse back into the same tree.
- Its parser accepts clauses and keeps no trace of them: `INVISIBLE`, `ALGORITHM`, `LOCK`, `CONVERT TO`.
- It asked for the wrong privileges, or for those on the wrong database.

## A grammar of our own

We meant to work from the library's syntax tree, and to look in the tokens for what it drops. There were two such searches
already, each a guess at where a word stood, and the invariant that we wanted cannot be had that way: a clause is honoured or
refused. So tables, indexes and databases have a recursive-descent grammar of about 800 lines, in `sql/statement`. What it does
not know is a syntax error. Only the expressions and queries inside go to the library's parser. Views, triggers and procedures stay
with the library's, since their text is stored and release 0.1.0 must be able to parse it.

## One edit, and a comparison

`sql/ddl` applies all the clauses to a copy of the description, in MySQL's order: drops, columns, indexes, checks, foreign keys.
`CREATE TABLE` is the same edit of an empty table. Storage then compares the old description with the new, column by ID, and picks
the lightest work that will do: none, a read of the rows while writers go on, or [one rewrite](online-ddl.md). Having each
clause say what it needs was the old way, and was wrong whenever two clauses met. Since the work is known before it begins,
`ALGORITHM=INSTANT` and `LOCK=NONE` can refuse it, which is what migration tools say them for.

A new check is tested where a new `NOT NULL` already was, by the build and by the writers that follow it. So it no longer holds writers off.

## The text of an expression

| option | why not |
|---|---|
| the user's text, with its `sql_mode` | Release 0.1.0 reads it in its session's mode, and a rename would have to edit it. |
| the bound expression, printed | It has casts that the binder added, and would tie the stored form to the binder. |
| the library's printer | It leaves out parentheses, and prints some arguments from the original text. |
| **our own printer of the syntax tree** | |

It puts every operation in parentheses, as MySQL does. Before a text is stored it is parsed and printed again, and must come out the
same. A literal default is stored as the value that its column would hold. The text of an earlier release is left alone until
one of its columns is renamed.

We made 133 definitions, of 93 expressions and 38 defaults with a table of indexes and one of triggers, with both releases, and read each with
both, also after a rename. Release 0.1.0 refuses 3 of them. For the other 130 the answer depended only on the release that
read the text, never on the one that wrote it. In 6 the two releases differ: a quotient or a date stored as text, and the zero date.
That is why the new planner has a cluster version that changes expressions. `make upgrade` keeps a sample of them.

## Stored code

A trigger runs unchecked, and a view unchecked beneath itself, so that a cached plan needs no account but its user's.
The maker's privileges are therefore checked against the bound body. The hard case is a dump, which has each trigger right
after its own table, before others that it may use. A statement that does not bind yet needs its privileges on the whole database.

A restored copy must read its own tables, so `shop.t` is stored as `t`. Tokens cannot tell that from the column `shop.id` of a table
called shop. We put a marker in place of each candidate, parse that, and see which markers the tree has as databases.

MySQL refuses a `DEFINER` of another account without `SUPER`, which is the commonest reason why a dump does not load. We make the maker
the definer and warn. That never gives more than the maker has.

In MySQL a procedure runs with its definer's privileges unless it says otherwise. Here it must say so, because grants belong to a database's
name: in a branch or a restored copy the definer has none, and every procedure would fail, even for root.

## Against MariaDB

`differential` TestSameDefinitions writes alterations blindly, of up to three clauses, and compares what is taken and the rows after each.
Our wrong guesses, which it or go-mysql-server's tests found:

- That a clause could change a column which an earlier clause had added or renamed. Columns are changed by their old names, once each.
- That an index goes with a column that is dropped. If the statement adds a column of the same name, the index stays, and so does its uniqueness.
- That we could refuse all that MySQL does. Release 0.1.0 took `BLOB DEFAULT 0x61` and foreign keys between collations, so its dumps have them.

## Known limits

- A new foreign key is checked in one transaction, whose read set grows with the number of distinct parents.
- After `ALTER ... DROP DEFAULT`, a nullable column still defaults to NULL. In MySQL it has no default at all.

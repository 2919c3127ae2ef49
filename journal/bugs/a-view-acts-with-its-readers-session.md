# A view acted with its reader's session, and listing its columns ran a part of it

A tenant's view had a spatial function with a malformed geometry in the time after `AS OF`. When root listed `information_schema.columns`, the time was
evaluated with root's `SUPER`, and the node ran out of memory. A view's `GET_LOCK` took a lock of the reader's current database.

A view is expanded into its reader's statement, so nothing confines its functions when they run. The binder now refuses, inside a view, the functions that have the trait
`ActsAsSession`: spatial ones, those of named locks, and `LAST_INSERT_ID(n)`. Describing a view no longer evaluates its `AS OF`.
A default, a generated column or a check could keep a spatial function for root to run in the same way, so defining one now needs `SUPER`.

The cost is that root cannot have such functions in a view either, as it already could not have spatial ones in a trigger or a procedure. A view that has one fails with 1235 until it is replaced.
A table that already has a spatial expression keeps it.

Tests: `sql/wire` definers.txt, "a view does not act with its reader's session", "describing a view evaluates nothing of it" and "a table cannot keep a spatial function for root to run".

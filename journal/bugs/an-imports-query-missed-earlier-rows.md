# A query in a dump did not see the rows that came before it

`CREATE TABLE ... SELECT` made an empty table, and a subquery in `VALUES` stored NULL.

A table's rows are committed in the background, while later tables are created and filled.

Both forms are now refused by file and line. No dump tool writes them.

Test: `TestWhatCouldDifferFromOneSessionIsRefused`.

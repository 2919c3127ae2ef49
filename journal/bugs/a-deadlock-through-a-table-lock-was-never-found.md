# A deadlock through LOCK TABLES was never found

One session had locked a table and waited for a named lock, whose holder waited for the table. Both waited until a timeout, which is a year by default.

**Cause.** The table locks did not record who held them or who waited, so no search could follow them.

**Fix.** They do now. A session that waits for a table searches the waits for tables, rows and named locks ten times a second, and gets error 1213 if it finds itself twice running.
The search covers the tables and rows of one database.

**Test.** The three scenarios of a deadlock in `sql/wire/testdata/locks.txt`.

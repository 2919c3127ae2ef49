# A grant on a database called `*` was a grant on everything

``GRANT ALL ON `*`.* TO u`` gave `SUPER` and every tenant's data. A grant on a table called `*`, or with an empty name, covered its whole database.

**Cause.** The syntax tree has the same string for the quoted name as for the wildcard.

**Fix.** `account.Check` looks at the tokens after `ON`, and refuses such a name in `GRANT` and `REVOKE` with 1235. MySQL would grant on the one object,
but nobody needs that name.

**Test.** "a quoted star, or an empty name, is not a wildcard" in `wire/testdata/grants.txt`.

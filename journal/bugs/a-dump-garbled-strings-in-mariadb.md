# A dump garbled an expression's strings in MariaDB

- **Found by** an independent tester.
- **How it showed.** Loaded into MariaDB, `DEFAULT ('Köln')` gave `KxC3xB6ln`, and a pattern lost its backslash. Release 0.3.0 was right.
- **Cause.** [An earlier fix](a-dump-gave-mysql-other-generated-values.md) gave those strings introducers, after which MariaDB stores them without their escapes.
- **Fix.** For `mysqldump` and `mariadb-dump`, the introducer is in a version comment that only MariaDB skips.
- **A relative.** Reloading a dump in latin1, Varve dropped the introducer of a binary column's default, and then encoded it in latin1. It keeps it.
- **Test.** `TestOracleClientsDumpKeepsTheStringsOfExpressionsInEveryServer`.
- **Cost.** None.
- **Not chosen.** The same text for every client: ORMs parse it.

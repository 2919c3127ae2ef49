# MariaDB's JSON functions changed their meaning in silence

- **Found by** an independent tester.
- **How it showed.** Moved views and generated columns answered otherwise than at the source.
- **Cause.** MariaDB's functions take and give text, and MySQL's documents. The definitions keep their words.
- **Fix.** A dry run, a copy, a cutover and the import of a dump name each definition that calls one, except a check's `JSON_VALID`, and refuse it without `--accept-mysql-json`.
- **Test.** `TestMovingInNamesMariaDBsJSONFunctions` and `TestMariaDBsJSONFunctionsAreImportedOnlyIfAccepted`.
- **Cost.** Harmless uses need the flag too. So does a dump of MySQL that shows neither its comment `Server version` nor a JSON column before its first JSON function.
- **Wrong guess.** At first only a dump that was known to be MariaDB's was refused, and a review found that one without comments passed for MySQL's. The sandbox line of `mariadb-dump` is no sign, since it is also in its dumps of MySQL and Varve. A dump must now show that it is MySQL's: `TestJSONFunctionsOfAnUnknownServerAreImportedOnlyIfAccepted`.
- **A second tester** found calls that passed: a quoted name, one in the text of a `PREPARE`, and `JSON_VALID` outside a check. Test: `TestMariaDBsJSONFunctionsAreFoundHoweverTheyAreCalled`.

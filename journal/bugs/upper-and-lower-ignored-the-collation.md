# `UPPER` and `LOWER` ignored the collation

In `utf8mb4_turkish_ci`, `LOWER('Işık')` was `işık`. In the default collation, `UPPER` made Georgian capitals that no longer equalled the original.

**Found by** an independent tester.

- **Cause.** They used the newest Unicode's tables for all of `utf8mb4`.
- **Fix.** Each collation has the letters of its own version of Unicode, and Turkish its two own mappings. Every character was compared once with MySQL. A byte that is no character is no longer replaced.
- **Test.** `sql/wire/testdata/stored-values.txt`. `TestCorrectedAnswersAreNotTakenForUnchanged`.
- **Cost.** Until `varve upgrade`, an index on `LOWER` or `UPPER` serves only lookups of ASCII constants, and in `utf8mb4_unicode_ci` and the older language collations none.
- **Not followed.** MySQL cuts a string short at a letter whose other case takes more bytes.

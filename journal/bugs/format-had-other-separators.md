# `FORMAT` had other separators than MySQL's

`FORMAT(1234.5, 2, 'fr_FR')` had a separator of thousands. 46 locales differed.

**Found by** an independent tester.

- **Cause.** The separators came from a library's tables, which are not MySQL's.
- **Fix.** A table of what the server answers for each of its locales. An unknown one warns.
- **Test.** `sql/wire/testdata/stored-values.txt`.
- **Cost.** A table that keeps such an answer is computed again by `varve upgrade`, and until then no query uses an index on it.

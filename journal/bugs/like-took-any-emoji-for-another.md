# `LIKE` took any emoji for another

In `utf8mb4_unicode_ci`, `DELETE ... WHERE s LIKE '%👎%'` also deleted the rows with 👍.

**Found by** an independent tester.

- **Cause.** It compared weights, and that collation has one for all characters above U+FFFF. MySQL's `=` goes by that too, but its `LIKE` does not.
- **Fix.** A character that the table of weights lacks matches only itself. That covers the compatibility forms of ideographs too.
- **Test.** `sql/wire/testdata/stored-values.txt`.
- **Cost.** A table that keeps such an answer is computed again by `varve upgrade`, and until then no query uses an index on it.

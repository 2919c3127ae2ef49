# `REPLACE` took the collation of a later argument

`REPLACE('abc', 'b', BINARY 'x') = 'AXC'` was 0, and likewise with `INSERT`, `LPAD` and `RPAD`.

**Found by** a review.

- **Cause.** All the arguments had a say. The sweep's excuse saw only another type.
- **Fix.** The first alone decides, and the excuse is gone.
- **Test.** `sql/wire/testdata/stored-values.txt`.
- **Cost.** A table that keeps such an answer is computed again by `varve upgrade`, and until then no query uses an index on it. Bytes that are no text there give 3854, as in MySQL.

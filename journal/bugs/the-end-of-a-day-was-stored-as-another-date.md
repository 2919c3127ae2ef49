# The end of a day was stored as another date than in MySQL

`'2024-03-31 23:59:59.999'` in a `DATE` was 31 March. MySQL stores 1 April.

**Found by** an independent tester.

- **Cause.** The time was cut off without being rounded to a second first.
- **Fix.** An assignment rounds first, in `ALTER TABLE` and `JSON_TABLE` too.
- **Test.** `sql/wire/testdata/stored-values.txt`.
- **Cost.** A table that keeps such an answer is computed again by `varve upgrade`, and until then no query uses an index on it.
- **Wrong guess.** That `CAST` rounds too. The server's does not.

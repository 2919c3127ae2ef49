# A `BIT` copied to text was a control character

`SET s = flag` stored the byte 1 in a `VARCHAR`, and not the digit.

**Found by** an independent tester.

- **Cause.** An assignment always took a `BIT` for its bytes.
- **Fix.** As in MySQL, only a column that goes straight to a `TEXT` or a `BLOB` gives its bytes.
- **Test.** `sql/wire/testdata/stored-values.txt`.
- **Cost.** A table that keeps such an answer is computed again by `varve upgrade`, and until then no query uses an index on it.

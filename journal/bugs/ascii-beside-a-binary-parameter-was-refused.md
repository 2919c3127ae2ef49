# An `ascii` column beside a binary parameter was refused

`GREATEST(ascii_column, ?)` with `x'41FF'` gave 1267.

**Found by** a review.

- **Cause.** Bytes were checked as if they were text of another character set.
- **Fix.** `GREATEST`, `LEAST` and the choices pass them on. MySQL refuses `CONCAT` too.
- **Test.** `sql/wire/testdata/placeholders.txt`.
- **Cost.** None.

# `FIND_IN_SET` gave another place in a `SET`

`FIND_IN_SET('c', set_column)` gave the member's place in the value. MySQL gives its place in the type.

**Found by** an independent tester.

- **Cause.** The column was searched as text.
- **Fix.** A constant is looked up among the type's members.
- **Test.** `sql/wire/testdata/stored-values.txt`.
- **Cost.** A table that keeps such an answer is computed again by `varve upgrade`, and until then no query uses an index on it.

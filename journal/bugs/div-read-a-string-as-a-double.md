# DIV read a string as a double

`CONV('ffffffffffffffff', 16, 10) DIV 10` was wrong in its last three digits.

- **Cause.** Every operator made a double of a string, before `DIV` chose to compute in decimals.
- **Fix.** `DIV` reads a string as a decimal.
- **Test.** The scenarios about it in `sql/wire/testdata/edges.txt`.
- **Cost.** A table that stores or indexes such a value is rebuilt by the upgrade: see `expr.Corrected`.

# A RANGE frame over a DOUBLE(M,D) failed with an internal error

`OVER (ORDER BY price RANGE 1 PRECEDING)` gave 1815.

- **Cause.** The binder expected a plain comparison, but such columns are compared with a tolerance.
- **Fix.** A frame asks for the exact comparison.
- **Test.** The scenarios about it in `sql/wire/testdata/edges.txt`.

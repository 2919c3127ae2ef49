# JSON_TABLE did not convert values as a column does

A time with an offset ignored the session's zone, `"0x1A"` was 26, and `DOUBLE(6,1)` was not rounded.

- **Cause.** It called the library's conversions.
- **Fix.** It uses `expr.Store` and the declared bounds. A value that does not fit is treated as `ON ERROR` says.
- **Test.** The scenarios about it in `sql/wire/testdata/jsonconversions.txt`.

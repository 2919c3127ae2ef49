# LAST_INSERT_UUID() always gave an empty string

It was listed as a function, though MySQL has none of that name.

- **Cause.** It was borrowed from the library, and nothing set its value.
- **Fix.** It is gone, so a call gives error 1305.
- **Test.** The scenarios about it in `sql/wire/testdata/edges.txt`.

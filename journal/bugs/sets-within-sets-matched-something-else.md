# A set within a set in a regular expression silently meant something else

`'b' REGEXP '^[a-z&&[^aeiou]]$'` was 0.

- **Cause.** ICU, which MySQL uses, nests sets. To Go's matcher the inner bracket is a character.
- **Fix.** A `[` inside a set, unless it begins a named class, and `&&` there are refused with 1235.
- **Test.** The scenarios about it in `sql/wire/testdata/edges.txt`.

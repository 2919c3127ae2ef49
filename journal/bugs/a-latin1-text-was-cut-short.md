# A latin1 TEXT was measured in UTF-8, so loading a dump cut values short

A latin1 `TEXT` of 65,535 characters, some of them accented, lost its end when a dump was loaded, since dumps turn strict mode off. In strict mode it was refused.

- **Cause.** All text is held as UTF-8, and the column's limit was applied to that form.
- **Fix.** The limit counts bytes of the column's own character set. So a utf16 or utf32 column, which took too much, now takes less.
- **Tests.** The scenarios about `TEXT` in `sql/wire/testdata/values.txt`.
- **Damage.** A value that was cut cannot be told from one that was short. Load the dump again.

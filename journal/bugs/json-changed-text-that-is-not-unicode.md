# Text that is not Unicode was silently changed in a document

Half of a surrogate pair, or a byte that is not UTF-8, was stored as U+FFFD, and two keys could so become one.

- **Cause.** Go's JSON parser accepts and replaces both.
- **Fix.** Both are refused before parsing, and a function refuses such a string as a member or a key. `JSON_VALID` now agrees with the parser.
- **Test.** The scenarios about it in `sql/wire/testdata/jsonconversions.txt`.
- **Cost.** A table that stores or indexes `JSON_VALID` of text is rebuilt by the upgrade. If a `TEXT` column already holds such a document, a generated column that parses it now fails for that row; drop that column, mend the row, and add it again.

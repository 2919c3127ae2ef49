# CASE did not take a JSON null for the string 'null'

SQLAlchemy reads every member of a document through such a `CASE`, and so got 'null', 0 or false in place of NULL.

- **Cause.** `CASE` was built from `=`, which compares documents. MySQL's compares a document's text with a string, and its number with a number.
- **Fix.** `CASE` and `BETWEEN` now do so. For `BETWEEN`, see `Item_func_between::resolve_type` in MySQL's source. Numbers are compared exactly, as a string and an integer are elsewhere in Varve.
- **A wrong guess.** MySQL's manual lists `IN` with `BETWEEN`, but the source of 8.0 has a comparator of documents for lists, `cmp_item_json`. So `IN` is unchanged.
- **Test.** The scenarios about it in `sql/wire/testdata/jsonconversions.txt`.
- **Cost.** A table that stores or indexes such a value is rebuilt by the upgrade: see `expr.Corrected`.

# ALTER TABLE computed a generated column leniently in strict mode

It stored 0 for `CAST('abc' AS SIGNED)`, and the row then could not be updated.

- **Cause.** A build never asked `expr.StrictError`.
- **Fix.** It does so for a new or changed stored value, a new index on a virtual column, and checks. Values that are only computed again are not judged, or one lenient write could keep an upgrade from rebuilding its table.
- **Test.** The scenarios about it in `sql/wire/testdata/alteredrows.txt`.

# An ALTER changed a key under its children

In a table that is its own parent, `MODIFY id DATETIME` on a `DATETIME(3)` key rounded the parents and not the children, with `foreign_key_checks` on.

- **Cause.** When the altered table was the child, only the child's columns were checked.
- **Fix.** Each end that is in the table is checked, and the statement fails with 1832 if its values could change.
- **Siblings.** Between two tables as well, a key could be rounded by `DOUBLE(5,1)`, have its zeros numbered by `AUTO_INCREMENT`, or be generated anew.
- **Tests.** The scenarios about keys in `sql/wire/testdata/values.txt`.
- **Damage.** `varve check` counts the orphans, except by a key of plain integers or of like strings, which would cost most databases a lookup for most rows.

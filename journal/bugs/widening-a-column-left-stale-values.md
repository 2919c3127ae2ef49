# Widening a column left stale generated values, and an index that disagreed with its table

After `MODIFY` from `DATETIME` to `DATETIME(3)`, `CONCAT(d)` has another value, but its stored column and its index kept the old one.
A search missed the row, a unique key took a duplicate, and a `CHECK` was not tested again.

- **Cause.** Rows were computed again only if a stored value needed converting.
- **Fix.** `ChangesResults` also counts digits, widths, `ZEROFILL` and `(M,D)`, for a column that is generated or that an expression reads.
- **Tests.** The scenarios about widening in `sql/wire/testdata/values.txt`.
- **Cost.** Such an `ALTER` reads or rewrites the table. It is still instant for a column that no expression reads, and for plain text, `ENUM` and `SET`.
- **Damage.** `varve check` names it, and `ALTER TABLE ... FORCE` cures it: `TestACheckNamesComputedValuesThatAreOutOfDate`.

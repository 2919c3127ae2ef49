# `'refunded' IN (state, 'all')` was true of every row

With `state` an `ENUM` or a `SET` that has neither string, the condition selected every row, and a `DELETE` emptied the table.

- **Cause.** The whole list was compared by the numbers of members, and every string that is no member has the number -1.
- **Fix.** A list that is searched for a constant is compared as strings.
- **Test.** The scenario about constants in `sql/wire/testdata/values.txt`.
- **Damage.** A table that keeps the result of such a condition is [rebuilt](../../docs/upgrading.md#tables-that-store-computed-values).

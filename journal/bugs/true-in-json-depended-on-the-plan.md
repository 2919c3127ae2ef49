# Whether a condition became true or 1 in a document depended on the plan

A `WHERE` saw `[true]` where the select list showed `[1]`, and `JSON_ARRAYAGG(TRUE)` was taken for `JSON_ARRAYAGG(1)`.

- **Cause.** The function looked at the form of its argument as it ran, after the optimiser had replaced that.
- **Fix.** The builder wraps a condition in a conversion of its own.
- **Test.** The scenarios about it in `sql/wire/testdata/jsonconversions.txt`.

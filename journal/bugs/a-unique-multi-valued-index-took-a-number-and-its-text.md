# A unique multi-valued index took a number and its text

An index on `CAST(j AS UNSIGNED ARRAY)` took both `[1]` and `["1"]`. MySQL gives 1062.

**Found by** a review.

- **Cause.** Its keys are those of the JSON values, so that it finds just what a scan would.
- **Fix.** A unique one also has a key for what each element is cast to, and the rows that it finds are tested again. To make the cast the only key would have changed how it is searched.
- **Test.** `sql/wire/testdata/stored-values.txt`. The last case of `multivalued.txt`.
- **Cost.** A second entry for an element that is not yet in the type. Only an index that is built after the upgrade is finalised has them.

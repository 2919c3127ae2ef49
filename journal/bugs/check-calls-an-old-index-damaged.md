# `varve check` called a sound database of release 0.1.0 damaged

For an index on `w / h` it printed "its entries are not those of the rows".

- **Cause.** It compared the index with this release's values, though it had just listed the table as one whose values may differ.
- **Fix.** It does not compare such a table's indexes on virtual columns with the rows. Their pages are still checked, and the rebuild replaces them.
- **Test.** `TestAnIndexThatAnotherReleaseComputedIsNotTakenForDamage`.

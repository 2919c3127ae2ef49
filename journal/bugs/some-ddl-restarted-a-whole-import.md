# Some DDL restarted a whole import

- **Found by** a review.
- **How it showed.** After `DROP PARTITION`, a new `AUTO_INCREMENT` column, or a condition on a constraint, the import had to begin in a new database. After a `DROP INDEX` beside the index of a copied foreign key, the cutover refused.
- **Cause.** The log was the only way for a table to change, and its text does not always tell the result.
- **Fix.** The objects of such DDL, and the tables that they cascade to, go into the importer's note and are dropped. The log is applied without them up to a new snapshot, from which they are copied. DDL that only arranges partitions is passed over.
- **Test.** `TestMovingInCopiesAgainWhatItCannotFollow` and `TestMovingInGoesOnOnceTheSourceHasUndoneWhatVarveRefuses`.
- **Cost.** Another instant of `FLUSH TABLES WITH READ LOCK` at the source, lag during that copy, and a new comparison.
- **Wrong at first.** A tester found that `REORGANIZE` of a list deletes rows, and that a rename changes children to which nothing cascades.
- **Not chosen.** To repair rows one by one needs no snapshot, but unique keys and cascades make the order of the repairs matter.

# An old unique index missed a duplicate

- **Found by** a review.
- **How it showed.** Until `varve upgrade`, a unique index on an expression whose answer had changed took a duplicate, or let an upsert change another row. An index of 0.1.0 kept keys that differ by trailing spaces for good.
- **Cause.** Queries distrusted such an index, but writes did not. And the upgrade rebuilt only indexes with older weights.
- **Fix.** Where a query would distrust it, a write compares its values with those of every row. A key that another value holds gives 1235. The upgrade rebuilds unpadded indexes too, and lists their equal values.
- **Test.** `TestAUniqueIndexFindsTheDuplicatesOfWhatThePreviousReleaseComputedOtherwise` and `TestUnpaddedIndexesAnswerRightly`.
- **Cost.** Until the upgrade is finalised, each such write reads its table. For `LOWER(email)` that is only a value beyond ASCII.

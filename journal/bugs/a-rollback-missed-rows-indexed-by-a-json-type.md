# After a rollback, an index on `JSON_TYPE` missed new rows

- **Found by** an independent tester.
- **How it showed.** This build filed a row under `TIMESTAMP`. Release 0.3.0 computes `DATETIME`, and did not find it.
- **Cause.** [A correction](a-json-column-took-numbers-and-times.md) took effect before `varve upgrade`, in an index that the older release trusts.
- **Fix.** An indexed virtual column keeps the old type until its table is confirmed.
- **Test.** `TestAnIndexKeepsThePreviousReleasesTypeOfATimestampUntilItIsConfirmed`. The two programs agreed when we repeated the rollback.
- **Cost.** Until then that column differs from MySQL's.
- **Left open.** Any other corrected answer does the same, as one of `REGEXP_REPLACE` did. To keep them all would need the old functions. A lower stamp would make the older release distrust some such indexes, but not those that it lists as unchanged, such as `LOWER`. Neither was built.

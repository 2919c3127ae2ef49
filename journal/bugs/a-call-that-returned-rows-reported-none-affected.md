# A `CALL` that returned rows reported none affected

A procedure selected, and then updated a row. Its client was told of 0 affected rows.

**Found by** an independent tester.

- **Cause.** The OK after the result sets was always empty.
- **Fix.** It carries `ROW_COUNT()`.
- **Test.** `TestACallThatReturnsRowsCountsThoseAffected`.
- **Cost.** None.

# A replica could not pass on a query that had sent rows

- **Found by** an independent tester.
- **How it showed.** A long `SELECT` got 50001 on every try, if a late row called a function with `IS_USED_LOCK`.
- **Cause.** Only the query's own text decided where it ran.
- **Fix.** The plan shows whether any of its functions may need the owner, and the query then goes there at once. Anything unforeseen gets 1235, which nobody retries.
- **Test.** `TestQueryWhoseFunctionNeedsTheOwnerGoesThereBeforeItSendsRows`.
- **Cost.** Such a query runs on the owner even if no row reaches the call.

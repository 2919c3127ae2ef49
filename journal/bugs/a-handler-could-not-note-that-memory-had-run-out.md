# A handler could not note that memory had run out

A procedure's transaction outgrew working memory. Its handler, `SET outcome = 'failed'; ROLLBACK`, then failed with 3170 at the `SET`, and never reached the `ROLLBACK`.

- **Cause.** Once [variables were charged](a-procedures-variables-were-outside-the-budget.md), even a few bytes had to be asked for, and the session was over its budget until it rolled back.
- **Fix.** A variable or an argument of up to about 500 bytes is not charged.
- **Cost.** Small variables are outside the budget again, though [only 64 in each call](many-small-variables-were-outside-the-budget.md).
- **Rejected.** An allowance for each call: a procedure with an open cursor would have used it up before its handler ran.
- **Test.** `session` TestAHandlerCanNoteThatMemoryHasRunOut.

An independent tester later found the same of user variables, so that a handler never reached its `RELEASE_LOCK`, and `SET @v = NULL` could fail. A small value now does not ask for memory if its variable
does not grow, or if the session has fewer than 256. It is still counted. The second test is TestUserVariablesThatFillMemoryCanBeCleared.

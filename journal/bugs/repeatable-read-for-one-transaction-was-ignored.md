# `REPEATABLE-READ` for one transaction was ignored

- **Found by** an independent tester, beside MySQL 8.4. It was a regression.
- **How it showed.** In a `READ COMMITTED` session, `SET @@transaction_isolation = 'REPEATABLE-READ'` was accepted, but the next `WITH CONSISTENT SNAPSHOT` took none.
- **Cause.** The value is decoded by setting the session's variable for a moment. That variable has two names, and is weak if either is. They were set and put back one at a time, so the other always kept it weak.
- **Fix.** Both are set before the value is read.
- **Test.** A scenario in `locks.txt`.
- **Cost.** None.

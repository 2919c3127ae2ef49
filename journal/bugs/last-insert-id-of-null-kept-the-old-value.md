# `LAST_INSERT_ID(NULL)` kept the old value

A later `LAST_INSERT_ID()` gave the value from before. MySQL gives 0.

**Found by** an independent tester.

- **Cause.** The function was not called for NULL.
- **Fix.** It is, and stores 0.
- **Test.** `sql/wire/testdata/stored-values.txt`.
- **Cost.** None.

# `DROP INDEX` was not logged

- **Found by** an independent tester.
- **How it showed.** The manual says that each `DROP` is logged, and this one was not.
- **Cause.** It is parsed as an `ALTER TABLE`.
- **Fix.** It has the trait by which statements are logged.
- **Test.** `traits.txt`.
- **Cost.** None.

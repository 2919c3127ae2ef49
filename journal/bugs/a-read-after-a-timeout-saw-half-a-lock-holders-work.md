# A read after a timeout saw half of a lock holder's work

- **Found by** an independent tester.
- **How it showed.** A transaction's read of a locked table got 1205. Repeated after `UNLOCK TABLES`, it showed a debit without its credit.
- **Cause.** The failed statement had taken the snapshot, and the second did not wait, so nothing moved it on.
- **Fix.** A transaction remembers the locks that it gave up on. Its next use of that table counts them as awaited.
- **Test.** A scenario in `locks.txt`.
- **Cost.** None.

# Open databases are in no budget

This is open. An independent tester used 3,000 databases of one row on a node of 256 MiB, which reached 700 MiB and gave 3170 to statements that only waited. Release 0.3.0 did the same.

**Cause.** Each `txn.Manager` has fixed tables of about 230 KB. Placement allows a database for each MiB, but that only steers, and the watchdog closes no idle database.

No fix has been tried. It should close the longest idle. [The known issues](../../docs/known-issues.md) have the test.

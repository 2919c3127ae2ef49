# A cutover missed rows that the source had not logged

- **Found by** a review, and an independent tester.
- **How it showed.** Rows written under `sql_log_bin = 0` were lost. So were 19 of 21 rows after MariaDB, which by default never syncs its log, lost that log's tail in a power cut. Both cutovers succeeded.
- **Cause.** A row that had once been found equal was compared again only if the log named it.
- **Fix.** A cutover compares every row, unless it is given `--compare-all=false`. Even then, a log file that the source began at startup has every table compared anew.
- **Test.** `TestMovingInComparesAllRows`, `TestMovingInComparesAnewAfterTheSourceRestarts`.
- **Cost.** Writes stop for as long as it takes to read both copies: see [the figures](../moving-in.md#comparing-everything).

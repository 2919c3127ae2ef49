# A dump of two databases lacked commits after the clock was set back

An independent tester set a lone node's clock back, by 0.9 s on S3 and by 8 s on `file://`. `mysqldump --single-transaction --databases a b` then succeeded, and lacked acknowledged rows of `b`.

- **Cause.** Further databases are read as of the snapshot's moment. That came from the clock, which was now behind their last commits.
- **Fix.** If any database of the node has a commit that is dated after the present, the snapshot gets no moment. When the dump needs one, its session is ended, which `mysqldump` reports as a lost connection. A dump of one database goes on.
- **Test.** `TestAClockThatIsSetBackIsBehindTheCommitsOfOtherDatabases`.
- **Cost.** Such dumps fail until the clock has caught up. While a database has commits under way, a step of under 250 ms is taken for their lead.
- **Not taken.** A moment in the future would have let later commits into some databases and not others.

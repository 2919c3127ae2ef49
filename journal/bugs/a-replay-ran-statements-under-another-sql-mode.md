# A replay ran statements under another `sql_mode` than they were parsed by

- **Found by** an independent tester.
- **How it showed.** A transaction set `sql_mode` from a row, and inserted `@@sql_mode` and `1 || 2`. Another changed that row to `PIPES_AS_CONCAT`. The commit stored the new mode beside the old meaning, which no serial order gives.
- **Cause.** A replay runs the logged syntax trees, and the digest of a `SET` did not cover what it had set.
- **Fix.** Each statement's digest covers the settings by which the next is parsed: the two modes, the client's encoding and the connection's collation. A replay that changes them gives 1213.
- **Test.** A scenario in `locks.txt`.
- **Cost.** One more number in each digest.

# The end of any table lock moved a consistent snapshot

If a `LOCK TABLES ... WRITE` ended between `START TRANSACTION WITH CONSISTENT SNAPSHOT` and its first read, the transaction saw later commits.

**Cause.** A first statement starts again after such a lock, so as not to show its holder's work half done. It did not ask whether the client had chosen the snapshot.

**Fix.** A snapshot that the client asked for is left alone.

**Test.** "the end of a table lock does not move a consistent snapshot", in `sql/wire/testdata/locks.txt`.

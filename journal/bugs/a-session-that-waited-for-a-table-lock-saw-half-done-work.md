# A session that waited for LOCK TABLES WRITE saw the holder's work half done

The holder moved 5 between two rows, in two statements. Another session's `BEGIN; SELECT SUM(v)` waited for the lock, and then returned 25 in place of 30.

**Cause.** A statement takes its snapshot before it reaches the lock. Only read-only transactions took a new one after the wait, on the ground that others are validated. One that writes nothing is not.

**Fix.** Any transaction's first statement starts again if a lock has ended since its snapshot. A later one moves to the newest state, if what it has read is still true there. Otherwise it keeps its snapshot, as in MySQL.

**Test.** The first two scenarios of `sql/wire/testdata/locks.txt`.

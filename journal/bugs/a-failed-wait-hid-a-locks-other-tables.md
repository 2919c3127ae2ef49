# A failed wait hid a lock's other tables

- **Found by** an independent tester, in a fix of an earlier fix.
- **How it showed.** A join timed out behind `LOCK TABLES t WRITE, u WRITE`. After the unlock, its transaction read `u`, and saw the holder's work half done.
- **Cause.** The failed wait left a snapshot from the middle of the lock, and was remembered only for `t`.
- **Fix.** It is remembered for the whole lock.
- **Test.** "a failed wait counts for the other tables of the same lock", in `lastholder.txt`.
- **Cost.** None.

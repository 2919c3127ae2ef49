# A global lock with a capital letter could not be released during a roll

- **Found by** an independent tester, in a cluster of two releases.
- **How it showed.** After `GET_LOCK('Job', 0)` with no database, and a `USE`, `RELEASE_LOCK` gave `NULL` and the lock stayed held, if the two databases' owners were of different releases.
- **Cause.** A session's list of global locks travels between nodes. This release had come to keep folded names in it, and release 0.3.0 keeps the spelling.
- **Fix.** The list has the spelling, and this release folds a name wherever it compares or pins one.
- **Test.** `TestAGlobalLockTravelsAsItWasSpelled`.
- **Cost.** A fold for each of a session's global locks, where they are compared.

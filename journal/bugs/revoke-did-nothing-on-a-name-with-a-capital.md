# REVOKE succeeded and did nothing if the name had a capital letter

After `GRANT ALL ON Photos.* TO u` and the matching `REVOKE`, the account still read and dropped the tables. A second `GRANT` could lose the first.

**Cause.** The library's loader keys databases, tables and procedures by their names as written, and every edit looks them up in lower case.
A session worked on a copy, which folded the names, so the grant stayed in force.

**Fix.** `account.Load` rebuilds each set under folded names. Entries that differ only in case are merged, which is what a session's copy did, so
no account gains or loses a privilege by the upgrade. The stored encoding is the same.

**What is left.** A `REVOKE` that did nothing left no trace, so no check can tell its grant from a wanted one. The changelog asks for a review.

**Tests.** The first two scenarios of `wire/testdata/grants.txt`, and `TestStoredGrantsOnOneObjectAreMerged`.

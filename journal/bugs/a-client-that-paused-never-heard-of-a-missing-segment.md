# A client that paused between tries never heard of a missing segment

An independent tester deleted a dead node's last segment. A client that retried every 3 s got 50001 each time, and never the 50007 that names the object.

- **Cause.** An opening takes just over 30 s to believe a 404, and a caller waits 30 s. The finding was forgotten before the next try, which started over.
- **Fix.** A node remembers the corruption that a database's last opening met. A caller whose wait ends gets that error, if the object still seems to be missing.
- **Test.** `TestACallerThatRetriesAfterAPauseHearsOfAMissingObject`.
- **Cost.** One GET for each such timeout. The first try still gets 50001.

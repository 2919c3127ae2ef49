# A full link between nodes spoiled a stop and a KILL

An independent tester found both, with the link at 1 or 2 Mbit/s. In each, the frame that mattered was queued behind other sessions' data.

## A commit took effect after `KILL` had returned

- **Cause.** The kill reached the owner on another connection, but only as an interruption, which a `COMMIT` ignores. The end of the link was queued behind the `COMMIT`.
- **Fix.** If the forwarded statement may commit, `KILL` has the owner kill the remote session, by the call that already abandoned lost writes. The owner remembers a link that has yet to arrive, and a killed session forwards nothing more.
  If the owner does not answer in 5 s, `KILL` has still disconnected the client, and gives error 1094, which says that the statement may still commit.
- **Tests.** `TestNothingCommitsAfterKillHasReturned` and `TestALinkThatWasAbandonedBeforeItArrivedRunsNothing`.
- **Cost.** That error. As on one node, a commit that had been appended before the `KILL` still becomes durable.

## A stopping owner left commits in doubt

- **Cause.** A request counted as answered once its reply was queued, and the goodbye behind it was then awaited for only 2 s.
- **Fix.** A goodbye is now awaited for up to 30 s, within the stop's first minute. A connection that falls silent still closes after three failure timeouts.
- **Test.** `TestAStoppingOwnerDeliversItsLastReplies`.
- **Cost.** Over a full link, a stop takes that much longer, and so does the release of any database that it could not hand over.
- **Still open.** A node must end within 90 s, and a reply cannot overtake what is in the socket. So 8 MB of results at 64 KB/s still leave a commit in doubt. [The known issues](../../docs/known-issues.md) have that test.

# A full link between nodes spoils a stop and a KILL

Both are open, and were found by an independent tester, with the link at 1 or 2 Mbit/s. No fix has been tried. [The known issues](../../docs/known-issues.md) have their tests.

- **A stopping owner leaves commits in doubt.** `forward.Server.Drain` counts a request as answered once its reply is queued, and the goodbye then waits only 2 s. It should wait while the connection moves, within the 90 s of a stop.
- **A commit takes effect after `KILL` has returned.** The kill reaches the owner on another connection, but only as an interruption, which a `COMMIT` ignores. It should end the remote session, as `Link.Abandon` does. The killed client is told nothing false.

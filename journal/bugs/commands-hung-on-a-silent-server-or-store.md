# Commands hung on a silent server or store

`varve import`, `cutover`, `upgrade` and `recover --all` waited for ever if their node, or the source of a move, was paused during a statement.
So did `check`, `inspect` and an import's download if the store stopped answering. **Found by** a developer, who went through every command.

- **Cause.** [The earlier fix](a-following-backup-hung-on-a-paused-node.md) watched only calls of procedures. And a store's client retries until its context ends, which suits a node.
- **Fix.** The watch is now in the connection itself (`tool/watched`), so no statement can miss it. While a read or write is blocked, the server is tested with logins, and two silent ones close the connection.
  A command that can resume then does. Work on a store ends after a minute with no answer, with status 3.
- **Test.** `cmd/varve` TestSlowNoCommandWaitsForEverOnWhatHasFallenSilent has a line for each command.
- **Cost.** A login every 5 s during a long statement. A check no longer outlasts an outage of over a minute.

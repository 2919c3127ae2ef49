# An undone drop of a temporary table did not reach the owner

- **Found by** the forwarded twin of a new test.
- **How it showed.** Through another node, a function dropped and remade a temporary table, in a transaction that was sent ahead and failed. The next statement got 1105, and the one after it read the wrong table.
- **Cause.** The drop had reached both nodes. The client's node then put the old table back, and sent only its changes, to a node that no longer had it.
- **Fix.** A table that leaves a session is sent whole if it comes back.
- **Test.** `TestForwardedTransactionSentAheadLeavesItsTemporaryTablesInDoubt`.
- **Cost.** One pass over a session's temporary tables at each change.

# Witnesses made a lone node's feed 95 times slower

- **Found by** an independent tester.
- **How it showed.** With a store of 50 ms, 20.5 MB of the feed took 11.4 s, where they had taken 0.12 s. A replica of a busy database would never have caught up. No answer was wrong.
- **Cause.** The feed checks its reader's privileges for each batch, and each check had come to wait for [a witness](../a-lease-timed-by-a-witness.md). A lone node's only witness is the store.
- **Fix.** A lone node's feed does not ask. It has no commit from after a freeze until some other request has asked.
- **Test.** `TestALoneNodesStreamsDoNotAskTheStoreForEachPiece`.
- **Wrong guesses.** That holds only for the node's own commits, so the fix [let a relayed feed outlast a `REVOKE`](a-relayed-feed-outlasted-a-revoke-after-a-freeze.md).

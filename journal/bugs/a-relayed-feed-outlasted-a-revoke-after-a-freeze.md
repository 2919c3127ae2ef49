# A relayed feed outlasted a `REVOKE` after a freeze

- **Found by** an independent tester.
- **How it showed.** A node relayed another's feed, and once found its peer silent for 1.2 s. It was later frozen, and the reader's grant was revoked. After the thaw it sent about 3 s of later rows.
- **Cause.** Our own regression. To spare a lone node's feed a trip to the store for each batch, it asks no witness while the node is alone. But only an answer changed that state, so a node with no other client stayed alone for good.
  And the reason for the shortcut, that a lone node has only its own commits, was never checked. It is false beside a peer that cannot be a witness.
- **Fix.** A node is not alone while it has a peer, and a stream that is relayed always asks.
- **Tests.** `TestANodeIsNoLongerAloneOnceAPeerIsBack`, `TestAStreamKnowsWhetherItsPresentOwnerIsAnotherNode` and `TestALoneNodesStreamsAskTheStoreOnlyForRelayedPieces`.
- **Cost.** A node whose only peers are of release 0.3.0, or on its own machine, waits for the store for each batch that it relays.

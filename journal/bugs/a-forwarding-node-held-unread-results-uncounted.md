# A node held the results of forwarded statements outside any budget

Clients of a node that did not own their database each asked for a value of 50 MB, and did not read it. After 37 of them the node was at 3.5 GiB.
The owner gave the memory back before it had sent the reply, and the client's node never counted it.

The client's node now waits for working memory before it receives a reply or a batch of rows, and keeps that until the client has it. The owner keeps
its own until it has sent the reply. If the client's node gives up the wait it must drop the link. A lone query then gets 3170, a transaction is rolled back, and a statement
that may have committed is in doubt. The test is `TestForwardedResultsAreCountedUntilTheyAreRead`.

# A node held the results of forwarded statements outside any budget

Clients of a node that did not own their database each asked for a value of 50 MB, and did not read it. After 37 of them the node was at 3.5 GiB.
The owner gave the memory back before it had sent the reply, and the client's node never counted it.

The client's node now waits for memory before it receives a reply or a batch of rows, and keeps that until the client has it. The owner keeps
its own until it has sent the reply. The test is `TestForwardedResultsAreCountedUntilTheyAreRead`.

The first fix took that memory from working memory, which [stopped ordinary reads](forwarded-reads-of-images-waited-for-each-other.md).

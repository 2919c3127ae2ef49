# Two nodes that forwarded large statements to each other deadlocked for ever

Clients of two nodes inserted images into one database, and it was moved. No insert was answered again.

A node keeps a packet's memory while it forwards the statement, and the other node charged the request to the same share that its own clients use.
So each node's share was held by statements that waited for the other's. That wait had no deadline, and `KILL QUERY` could not find it.

A node now has one budget (`quota.Packets`) for its clients and another for requests from other nodes, each with its own shares. A request is never
forwarded again, so no wait leads from the second back to the first. The wait ends after two minutes, or at `KILL QUERY`. The owner then discards the request
and says so, which needs the cluster version `MemoryWaits`. To an older node it hangs up instead, promising that nothing was run.

The cost is that one database may hold its share twice on a node. The tests are `TestNodesForwardLargeStatementsToEachOther`,
`TestAStatementThatWaitsForTheOwnersMemoryCanBeKilled` and `TestAWaitForPacketMemoryEnds`.

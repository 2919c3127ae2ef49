# A promoted replica's reader lost its snapshot

An independent tester held a transaction on a replica, and moved the database to that node. The collector deleted a large value that the reader needed, and it got 50001.

A replica holds history through its stream to the owner, and a promoted one has none. The owner counted only its own readers. It now counts every reader of its database on the node.

Test: `engine/db` TestCollectorSparesAReplicasReaderOrThatFailsCleanly.

# A planned stop ended a MySQL replica that was connecting

An independent tester stopped a node while a replica sent the statements that come before its request for the feed. One got 50003, and the replica stopped for good, since it retries only a shutdown or an error of the network's.

An account that has a feed now gets 1053 there, and is disconnected. That holds for any error of class 40 from a statement that is outside a transaction and uses no rows, so for failovers and outages too.

The first guess was 1158, as the feed itself gives, but MySQL does not retry that one so early. It costs nothing. Test: `sql/wire` TestAStoppingNodeHasAReplicaConnectAgain.

# Stalled readers of a feed hung a neighbour

An independent tester stalled ten readers of a feed, which had raised `net_write_timeout`. Another tenant's `SELECT` of an image had no answer in 100 s.

The node evicted the largest reader by cancelling its context, which a blocked write ignores, and then chose it again. A reader that is evicted a second time now loses its connection, as a statement does, whether that leads to a client or to another node.

Test: `test` TestStalledReadersOfAFeedGiveWayToANeighbour.

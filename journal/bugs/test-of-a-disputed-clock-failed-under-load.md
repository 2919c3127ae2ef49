# The test of a node that cannot tell the time failed on an overloaded machine

`TestANodeThatCannotTellTheTimeStandsDown` failed once under the race detector, with five runnable threads for each core: `/readyz` gave 200, and a statement was not refused.

The test was at fault. It took its database's leaving the node as proof that the node had noticed the wrong time. But the starved node's lease in etcd had lapsed, so its peers
no longer listed it as the owner, and the node noticed the time only two seconds after the assertions.

The test now waits until the node also reports the dispute. Its fault, its time limit and its assertions are as they were.

# One cut-off member of etcd kept nodes out of it

One member of three was cut off from its peers, but took clients. Nodes stayed out of touch with etcd, and so got no more databases, though it had a quorum. **Found by** an independent tester.

- **Cause.** etcd's client sends calls in turn to every member that takes connections. Joining needs about six calls in a row, so it always met the bad one. A node that had joined lost a third of its calls.
- **Fix.** Each node tests each member by itself, with a linearizable read every second, and leaves out those that fail.
  Asking for a leader on each call, and retrying, would have missed a member that hears its leader but cannot answer it.
- **Test.** `cluster/directory` TestMembersThatCannotServeAreAvoided.
- **Cost.** With several members, a connection and one read a second from each node to each. A node whose lease was on the bad member is still out for a few seconds.

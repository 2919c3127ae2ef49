# A spare keeps an idle node writing (still open)

Without etcd, a spare asks the serving node every second whether it still serves. To answer truthfully, that node renews its lease, which is one PUT. So an idle node is never silent while it has a spare.

- **Tried, and undone.** After its first answer, the node answered from memory as long as the store owed it no reply. That stopped the PUTs.
  But an idle node that had lost the store then never found out, so its spare never replaced it, and `TestANodeThatWasReplacedStandsByAgain` hung. A late failover is worse than a PUT a second.
- **Test.** `spare_keeps_an_idle_node_writing.py`, in `test/knownbugs`.

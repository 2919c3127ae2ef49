# An idle node stays marked as cut off from a store that is only slow

- **How it shows.** While every PUT took 4 s, a node started. Half a minute later all four nodes showed as "no store", and a move was refused. Commits went on, and all recovered once PUTs were quick.
  With PUTs of 3 s it did not happen. A build with no comparison of stores does the same.
- **Found by** the developer who fixed [a like fault at 2 s](a-joining-node-made-idle-members-seem-cut-off.md), while trying slower stores.
- **Cause**, from reading the code. A create that is given up counts as a stall until another is answered. An idle node sends only its own tests of the store, which it gives up after two failure timeouts (1.6 s).
  Which create is the first to be given up was not established.
- **Fixed** with [service without etcd](../without-etcd.md), which has the method and its cost. A review found this page still open.
- **Test.** `cluster` TestSlowAnIdleNodeDoesNotStayCutOffFromASlowStore, which is the reproduction.

# A new node does not start while every member is cut off from the store

- **How it shows.** Every member has lost the store, but still runs. A node that is started then, and can reach the store, logs `cannot start yet` until the members recover or are killed. It serves a few seconds after either. Earlier builds do the same.
- **Found by** a tester who was attacking [the refusal of copies](a-node-with-a-copy-of-the-store-joined.md).
- **Cause**, from reading the code. A node is announced as draining until it serves, and a draining node rescues no database. To serve it needs the system database, which only a rescue would free.
- **Fixed** with [service without etcd](../without-etcd.md): a starting node may rescue the system database. A review found this page still open.
- **Test.** `cluster` TestSlowANewNodeRescuesAClusterThatIsCutOff, which is the reproduction.

# A node with a copy of the store joined the cluster

- **How it showed.** A node whose `--store` was a backup of the live bucket was admitted. After a database had moved to it and back, the live bucket's manifest named archives that only the copy had.
  The database did not open, and a commit that had been acknowledged meanwhile was only in the copy.
- **Found by** a tester of the operator's tools.
- **Cause.** A store's identity is a nonce in its first manifest, which every copy shares.
- **Fix.** The joining node creates an object with a new name, and asks a member to create the same name. In one store only one create wins. So if the member wins too, and the joining node then still reads its own bytes,
  there are two stores, and it exits. It asks serving members first, and one that loses settles the matter. If none of those answers, it asks those that are starting, which answer from the moment that they are in etcd.
- **Not chosen.** Having the member read the new object. A sound store may give 404 for it for a while, so each refusal would be slow, and none would be certain.
- **A trap.** A starting node whose clock is hours ahead deletes fresh probes as litter, after which the member would win in the same store. That is why the joining node reads its object back.
- **Tests.** `TestANodeWithACopyOfTheStoreDoesNotStart`, `TestASoundNodeIsNotTakenForACopy` and `TestASoundNodeStartsBesideSickOnes` in `cluster`.
- **Cost.** The cluster version `StoreContests`, for the message. A start takes two more PUTs in a row for each member that is asked, usually one, and leaves a tiny object that a later start deletes.
  A member that does not answer costs up to 4 failure timeouts (3.2 s), and no more are asked after 10. If a whole cluster starts at once and one node has a copy, nothing says which store is the original, so sound nodes may exit too.
- **Later.** The first version [made idle members seem cut off](a-joining-node-made-idle-members-seem-cut-off.md) on a slow store, and [let some copies in](a-damaged-read-or-a-slow-write-let-a-copy-join.md).
- **Left open at first.** If no member answered in time, the node was admitted. [It now waits](../copies-of-the-store.md).

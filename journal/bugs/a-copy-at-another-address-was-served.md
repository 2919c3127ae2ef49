# A copy of the store at another address was served, and took commits

A review of the promises' assumptions found this. A node was started on a copy of the bucket, with no etcd or an empty one. It served and acknowledged commits, which the original never had.

- **Cause.** Only etcd remembered the store's addresses. I had argued that an empty etcd makes a copy look like a store that was moved on purpose. But an operator who moves a store can say so.
- **Fix.** [The bucket records its addresses](../copies-of-the-store.md#the-bucket-records-its-address). Every node checks that before it opens a database, and `varve adopt` changes it.
- **Tests.** `TestAMovedStoreIsServedOnlyOnceItIsAdopted`, `TestACopyReplacesAClusterThatHasEndedOnlyOnceAdoptedUnderANewPrefix`, and those of `internal/cluster/address`.
- **Cost.** Three requests at each start, and one more step in moving a store.

**What remains** is a copy at the very same address, or of a bucket that only 0.3.0 has served. [Nothing tells those from the original](../what-a-node-cannot-know.md#a-copy-of-the-bucket-while-every-other-node-is-silent).

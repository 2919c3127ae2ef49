# A spare on a copy of the store took over, without acknowledged commits

An independent tester started a spare, without etcd, on an older copy of the bucket. It stood by like any other. When the serving node was killed, it served 1 row of 20.

- **Cause.** Only the members of a cluster compared stores. A spare took any answer from the serving node to mean that they shared one.
- **Fix.** A copy at another address [is refused by its record](a-copy-at-another-address-was-served.md). For one at the same address, the spare holds [a contest](../copies-of-the-store.md) with each node for which it stands by, and exits if they differ.
  It asks by the store's ID, which only a reader of the store knows, and can have nothing but a probe created. It does so in the background, so no failover waits. A serving node of 0.3.0 holds no contest.
- **Cost.** Four PUTs when a spare first meets a serving node.
- **Test.** `TestASpareOnACopyAtTheSameAddressIsRefused`.

The same tester found that a cluster on a copy of a running store exits even under its own `--etcd-prefix`, since the copy's manifests lead it to the original's nodes. Its error advised only that prefix. It now names the cluster's secret too, which is the cure.

## A copy from before the owner's restart

Another independent tester restarted the owner after the copy was made. The copy then named a process that was gone, so the spare did not stand by, held no contest, and served at once. So did a copy that lacked `system/address/`, at any address.

- **Cause.** The contest was tied to one process, though its successor at that address has the same store. And a missing record was taken for a bucket of 0.3.0.
- **Fix.** Before it opens anything, a node that no serving peer has vouched for holds a contest with whichever process runs at the last owner's `--http` address, if that has the same store ID. `varve adopt` records the system database's epoch,
  and owners up to that epoch are not asked. A claim now shows its owner's build, so a bucket that this build has served must have a record. A create, and not a 404, shows that it has none.
- **Cost.** A LIST and a GET at each start. Up to 2 s if the last owner's machine is silent, and up to 10 s if its process answers but has lost the store. A spare that is already standing by waits for neither.
- **Tests.** `internal/server/spare_copy_test.go`, and `TestACopyIsRefusedIfOnlyTheLastOwnersHTTPPortAnswers`.
- **What remains** is [an assumption](../../docs/promises.md#what-no-node-can-check): if the original is now served from another address, and no etcd is shared, nothing leads to it.

## A replica that is quick enough

A review noted that a replica which received the challenge in time made its node lose, and so passed for the original. Each node now goes first in one of two contests, which run at once.
Replication that overwrites the challenge looked like a deletion of litter, which was excused. The challenger now deletes the object, and the rival must win the name again. The test is `TestAnInstantReplicaDoesNotPassForItsOriginal`.
A comparison costs four PUTs, where it cost two. Instant replication in both directions still passes: that is one store whose creates are not atomic.

## What the contest at the start costs

The record gained `adopted` with no new version, since its earlier form was in no release. A bucket that an earlier development build has served needs `varve adopt`.

An independent tester found two needless refusals, which are [open](../../docs/known-issues.md). `varve adopt` should cure both.

- The original is refused while an adopted copy's node runs at its last owner's `--http` address.
- An adopted copy is refused beside the original, if a stale listing hid its newest manifest from `varve adopt`.

# A spare on a copy of the store took over, without acknowledged commits

An independent tester started a spare, without etcd, on an older copy of the bucket. It stood by like any other. When the serving node was killed, it served 1 row of 20.

- **Cause.** Only the members of a cluster compared stores. A spare took any answer from the serving node to mean that they shared one.
- **Fix.** A copy at another address [is refused by its record](a-copy-at-another-address-was-served.md). For one at the same address, the spare holds [a contest](../copies-of-the-store.md) with each node for which it stands by, and exits if they differ.
  It asks at the owner's URL, which only a reader of the store knows, and can have nothing but a probe created. It does so in the background, so no failover waits. A serving node of 0.3.0 holds no contest.
- **Cost.** Two PUTs when a spare first meets a serving node.
- **Test.** `TestASpareOnACopyAtTheSameAddressIsRefused`.

The same tester found that a cluster on a copy of a running store exits even under its own `--etcd-prefix`, since the copy's manifests lead it to the original's nodes. Its error advised only that prefix. It now names the cluster's secret too, which is the cure.

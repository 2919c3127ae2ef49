# Backups failed after their directory was moved

An independent tester moved a `file://` backup away. Every later backup to that URL waited 30 s and failed, until the node was restarted.

The bucket remembers which directories it has made, and the node kept the bucket. Each piece of work now gets one that remembers nothing.

Forgetting a directory whenever it is missing looked simpler. But a node whose own store had been unmounted would then acknowledge commits into the empty mount point, and a round would publish a manifest whose objects had been moved away. Only the directory of drafts, which holds no object, is made again so.

Test: `test` TestABackupBeginsAnewWhereOneHasBeenMovedAway.

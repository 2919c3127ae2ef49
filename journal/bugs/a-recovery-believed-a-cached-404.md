# A recovery missed the last round, since it believed a cached 404

An independent tester checked a backup, made another round, and recovered at once with `--read-only`. The check's look had left a cached 404 for the next manifest, and the listing was stale. The recovery had the round before, with status 0.

Only creating a hold corrected that, and only for the chain of the chosen database. A recovery now proves the end of every chain that it reads, by adding a link that changes nothing. Where it may not write, it first waits for the 30 s that a store may be stale: with `--read-only`, for a replicated bucket, and for the rosters of release 0.3.0. A directory needs no wait.

Test: `tenant/lifecycle` TestARecoveryHasTheLastRoundThoughTheStoreHidesIt.

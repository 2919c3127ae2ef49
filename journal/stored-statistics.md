# A new owner's first plan

## The problem
A join to a grouped derived table took 0.1 s on a warm node. As a node's first query it was killed at 10 s, and so was the next run. The planner guessed ten rows for each key until a sample of the index was in memory,
and the cached plan kept that guess. Every restart, move and failover could meet this, and `ANALYZE TABLE` did nothing.

Counts of rows were never the trouble. They are in the tree's interior pages, and so are stored with each checkpoint already. Only the rows for each key were lost with the owner.

## Options

| option | the first run | the second | cost |
|---|---|---|---|
| Check the rows for each key again at each execution | killed | 0.13-0.23 s | Every warm execution of a join asks. It notices only a change of 8 times. |
| Samples as keys of the database | not built | | A read would cause a commit, which shows in feeds, ends a database's idleness, owes a backup round, and is forbidden in a read-only mode. |
| Samples in the manifest | not built | | Manifests are never deleted, and each would repeat them all. |
| **Samples in the heat map, and a short wait where there is none** | 0.11 s | 0.07 s | No request of its own. |

The heat map is already advice that one owner leaves for the next. It is written only while the database is being read, so an idle tenant costs nothing, and a successor reads it as it opens.

Storing alone was not enough, though the design asked for only that. An index that no owner has sampled, as after an import, has nothing stored. Nor has a copy, a replica, or a database whose owner died within a minute of sampling.
The reproduction above is such a case, and it is the wait that cures it. The planner fetches the index's two end leaves side by side, which is one trip, and samples those. A whole sample may need 32 leaves in turn, so that is left to the background.

A plan that was chosen with a guess or a partial sample is marked, and is made again at its next execution. That covers a guessed size or range too, as when the store takes over a second.

## What is left
- A first plan waits once for each index that has no sample, in turn.
- A sample reads only the ends of an index, so it misses skew in the middle. `ANALYZE TABLE` takes the same sample, only now.
- `ANALYZE TABLE` does not reach replicas, which sample for themselves.

## A wrong guess
The first three tests passed without the fix. They used the original query at a fifth of its size, where the guess and the truth lead to the same plan. They now read the estimate itself from `EXPLAIN`.

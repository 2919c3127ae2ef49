# A crowd of small sessions filled a node, and a neighbour paid

An independent tester gave each of 2,200 idle sessions a temporary table of 400 KB. A node of 1 GiB reached 1,256 MiB, and another tenant's `SLEEP(1)` got 3170.
With a hundred larger sessions, or stalled readers, a neighbour's statement of 2 MB waited for 50 s.

A session's first 512 KiB had no total, and nor had connections themselves. And the pool knew only sessions: it served them in order of arrival,
and blamed the largest, so a tenant could hide any amount in many small ones.

Each account now has a tenant, which is a user and a database. The smallest tenant's waiter goes first, and if no session has a sixteenth of the pool, the largest tenant's pays. What sessions have without
asking is added up when the heap passes three quarters of `--memory`. If it is more than working memory, the user that has most loses its largest sessions.

We rejected a fixed total. Connections share their prepared statements, though each is charged for them, so it would have refused large pools that take little.
The cost is an atomic store for each statement. Tests: `TestAShortageThatIdleSessionsCausedSparesANeighboursStatement`,
`TestWhatSessionsHaveWithoutAskingHasATotal` and `TestATenantOfManySmallSessionsPaysAndNotItsNeighbour`.

An independent tester found two faults in our first version. It always compared tenants, so a runaway query had 14 of a neighbour's transactions cut before it failed
(`TestARunawayPaysThoughANeighboursSessionsHaveMoreInAll`). And it counted every bare connection, so the smallest node cut a third of an ordinary pool of 1,500 (`TestOnlyAFloodOfBareConnectionsIsThinned`).

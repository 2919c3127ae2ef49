# Finds that have no test yet

Independent testers and a review found these. All are open.

- **A spare serves a copy**, if that has no record of its address or has the original's, and predates the owner's restart. It then lacks commits.
- **Giving up a segment drops another in silence**, if that one and its closing segment are both gone.
- A corrupt record of addresses stops every start until `varve adopt`, and `varve check` does not see it.
- After a deleted last segment, a client that retries with pauses gets 50001, and never 50007.
- A corrupt mark of a `file://` backup stops `backup --all`. `varve upgrade` stops at a corrupt tenant.
- A bad value in a join's key can fail a write that does not select its row.

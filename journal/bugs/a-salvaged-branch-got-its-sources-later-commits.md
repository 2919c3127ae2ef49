# A branch that was recovered from a replicated bucket got its source's later commits

An independent tester branched a database, changed the source, and recovered the branch from a whole copy of the bucket. It had the source's later rows, with status 0. If the branch had a commit of its own, the two logs were mixed, or the node panicked.

After the archives that a manifest names, the search follows any that a listing shows. That listing covers the ancestors, and a source goes on archiving in the epoch in which it was forked.

Only the database's own archives are now followed without being named. A group of which no commit is taken is no longer written to the new database either: a second salvage could have found it there. It costs nothing.

The simulation missed it because its source never wrote after the fork.

Test: `lab/sim/backups` TestASalvagedCopyHasNoneOfItsSourcesLaterCommits.

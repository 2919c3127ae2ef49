# An adopted copy reused the feed's positions

A bucket was put back from an older copy, and adopted. Its databases kept their IDs and used commit numbers again. A reader that had gone further resumed with no error:
it kept three commits that no longer existed, and never got three that were acknowledged.

| option | why not |
|---|---|
| A new UUID at each adoption, unless a flag says that the copy is whole | A plain move would cost every replica a new dump, or else rest on the operator's word. |
| Tell old commits from new by the time of the adoption | A clock that is a second wrong gives a wrong answer, and a margin refuses the readers of a quick move. |
| Each database notes the fork in its manifest when it is next opened | 0.4.0 could not read that, so a store that has not been finalised would keep the bug. |
| **`varve adopt` records how far each database has got** | Chosen. |

- **Fix.** The commits after that point are from a new UUID, as after a promotion in MySQL. A position is accepted only if all that it includes is in this copy. The UUID has a random half, so two adoptions of one copy differ,
  and a counted half, so a sibling's UUID is recognised and the names of files still sort.
- **Listings decide nothing.** A stale one makes the fork too early, which only refuses more. A node proves that it has the newest record of addresses by creating the next, when it first serves a feed.
- **Cost.** Two listings and a read for each database, at an adoption. One PUT for each process that serves a feed.
- **Limits.** If the copy's owner had crashed, the fork is at its last archive, so a reader of the last ten seconds is refused needlessly. A node of 0.4.0 knows no forks, and drops them if it adds an address.
  So does an adoption that replaces a corrupt record.
- **Tests.** `internal/server/feed_fork_test.go`, and `TestAForkIsFoundThoughTheStoreHidesItsRecord`.

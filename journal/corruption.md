# Going on with a corrupt page

## The problem
One flipped bit in a leaf of a secondary index stopped a whole database. Entries of an index are written without a
read, so commits succeeded, but the checkpoint had to read the leaf to rewrite it, and was retried for ever. The
memtables filled, and then DROP INDEX could not commit, and nor could the empty commit that a restore needs. A branch
replayed the same log into as much memory again, and the two together had all of the node's.

## Options
None of the first four was built; they were ruled out by reading the code.

- **Let the writes wait in the parent's delta pages for good.** It needs no new format, and was the first choice. But a node
  has at most 256 delta pages, and four bytes of marks for each write. A delta page can hold neither a blob reference nor a
  cleared span, and clearing is the cure. The root has no parent, and a corrupt delta page blocks its own node.
- **Replace the page by pointers that always fail**, between new leaves for the keys written since. Also no new format, but
  it cannot be undone. A store that says 404 for a minute would then have destroyed data.
- **Refuse writes to the range.** Those already acknowledged still need a home, and the log cannot be it for ever.
- **Leave the page in the tree, and put the writes in a second tree on top.** A rebuilt index may fall in the corrupt
  page's range, and would then live in that second tree, at any size.
- **Take the subtree out, and keep it underneath.** Chosen. The main tree is healthy at once, and all of its code stays as
  it was. Only deletions in the range need another home, a tree of tombstones. A read looks underneath only if the main tree lacks the key.

It is a new format, so it waits for the upgrade to be finalised. Before that, and for a page of the ledger, a database is only
kept from harming others. Going around a ledger page would mean skipping changes to reference counts; were the page to come back, a blob could be deleted while in use.

A subtree that is cleared while its top page is corrupt is leaked: the ledger goes on counting what was below it.

## What went wrong on the way
- **Cleared keys became unreadable again.** An empty subtree is removed, and its range goes to a neighbour. With a whole
  pack missing the neighbour is corrupt too, so a truncated table broke again at the next checkpoint. The model test found this
  in its 24th history. While corruption is known, an emptied range now keeps a leaf with a placeholder.
- **That holds only while corruption is known.** The model test failed once, and then not in 28,000 histories. It fails at once if
  no read meets the page before a checkpoint does: the checkpoint gives an emptied range to a neighbour that it has not read, and keys that
  are absent then give error 50007. No answer is wrong, and it is the same as if the page had been corrupted a moment later. To prevent it,
  every sound checkpoint would have to read the neighbours of what it empties, so we did not. The test now leaves half of its corruptions
  unnoticed, and after such a checkpoint excuses that error for absent keys alone.
- **A new index can be born corrupt.** Its keys may fall in the range of the page that is lost, and the engine cannot know
  that the page had none. A new ID is now probed with one read, and its range is cleared if that fails.
- **The cure needed the corrupt page.** The newest index lies next to the counters, and DROP INDEX takes an ID from one of them.
  So pages are now cut where one index ends and the next begins. A small table costs a leaf for each index, where it used to share one.
- **Nobody was told of a missing object.** A statement gives up on the store after 30 s, and a read needs a little longer to
  be sure of a 404, so every client got "safe to retry". An abandoned read now leaves its count for the next.

## What cutting pages between indexes costs
Thirty checkpoints of random updates, three runs each way on a busy machine. With 20 indexes of 25,000 rows, they wrote 3 to 5% more
and took 3 to 12% more CPU. With 3,000 indexes of 10 rows, the tree was 1.8 times the size, and they wrote 9% more in no more CPU.

## Pages that cannot be gone around
That left one flipped bit in the ledger, in the quarantine's own trees or in the system database able to stop checkpoints for good.
Only the last of these ways was built.

- **Checkpoint without accounts until the page returns.** The orphan sweep deletes what the ledger does not know, and restores find
  archives through it. Both would need a second source of truth, for a state that may never end.
- **Start a new ledger**, and treat all that is older as a branch treats its source. It gives up the history and leaks the whole database, on
  the word of a store that may only be saying 404 for a minute.
- **Quarantine for the system database.** Its checkpoints would go on, but every node reads all of it, so none could start.
- **Store each such page twice within its pack.** It costs no request, but a missing object takes both.
- **Store the pack twice.** Chosen. Nothing above package `pack` has a second way to read, and repair is the evacuation that the
  collector already uses. A small ledger is a leaf and a carry, so by count 400 tenants that each checkpoint once a minute send 13 more PUTs a second.

At first nothing recorded which packs had a mirror, since a reader can simply ask. The test that damages every object in turn
then showed that `varve check` could not miss what it did not know of. So such a pack has a magic of its own.

## Tests
`checkpoint` TestCorruptPagesAgainstModel corrupts random pages of random trees, and compares every read with a map.
It passed 10,000 histories. `db` TestCorruptionStaysWhereItIs and `storage` TestCorruptIndexCanBeRebuilt take each kind of page in turn.
In one run of a real node with `--memory 512MiB` and a `file://` store, a bit was flipped in an index leaf of a table of 200,000 rows.
In 45 s, four clients then added 1,014,500 rows to it. Their longest statement took 4.5 s, another database's took 0.12 s, and the peak resident size was 494 MiB.

The simulation has no such fault: it treats any damage as a failure, which is how it catches wrong deletions, and we did not want to blunt that.

# Open: a small node exceeds `--memory` when it replays a huge commit

A review found that a node of 256 MiB passed its memory, and refused reads with 3170, when it took over a commit of 126 MB from a larger node. The replay held the decoded record and the memtable's copy at once.

Two parts are fixed:

- A takeover reads a group of over 32 MiB as a stream, from the store through zstd into the memtable, and starts that memtable again if it fails. Such a group is no longer fetched ahead.
  Tests: `TestAHugeGroupIsNeverHeldWhole` and `TestATakeoverReplaysAHugeCommitWhole`.
- While commits have twice their share, the last resort no longer fails a statement on a guess. Test: `TestANodeKnowsThatItsCommitsHaveItsMemory`.

What is left is the memtable and its checkpoint. With 2,100 large rows that node still passed its 256 MiB, and with a million and a half small ones it reached 447.
An earlier prototype, whose memtable pointed into the record, failed for the same reason. The cure would be for a takeover to write such a commit to scratch packs, and to serve from those. That changes recovery and checkpoints both.

We also tried a lower limit for a small node's heap, since its resident size passes `--memory` when it is busy. But up to 86 MiB of that is the program's own file, which the kernel can drop, so that was undone.

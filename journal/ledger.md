# The ledger: knowing what is garbage without looking

## The problem
The collector may delete only what no kept checkpoint, log record or branch needs, may not trust a
listing, and must not use memory or time that grows with the database. 20 TB is five million packs
or more, and millions of blobs. The manifest has room for none of that.

## Options
These were weighed on paper; only the last was built.

- **Mark and sweep.** Nothing to keep right, but one pass reads every interior page of every kept
  checkpoint, and every leaf that has a blob. Its cost follows the size of the database, not the changes.
- **A reference count for each page**, as in btrfs. It makes branches symmetrical, but copying an
  interior page touches the count of every child, and a branch would have to write to its source.
- **Birth and death times**, as in ZFS. A copy-on-write page is in an unbroken run of checkpoints, so two
  numbers say which ones need it. We keep them for each pack, not each page, with a count of live bytes.

The accounts are rows in a second tree, which the same manifest publishes. So they cannot disagree
with the data after a crash, cost what the checkpoint changed, and needed no new storage code. A
separate tree keeps the key space whole for the caller, so that clearing every key is harmless.

## What was not obvious
**The ledger has to account for itself.** Writing it frees ledger pages and makes new packs, which
changes it again. Iterating to a fixed point would upload pages only to replace them. Instead those
changes go in one page, the carry, that the next checkpoint enters. The carry is alone in its pack and
lives for exactly one checkpoint, so it needs no account. Data and ledger pages never share a pack, so
no account is touched twice in one update. The price is two or three small PUTs for each checkpoint.

**A commit does not identify a checkpoint.** The plan was to date births and deaths by sequence
number. But a checkpoint that only empties packs or releases a cleared table has the same commit as the
one before, and a pack born in one and dead in the next would look as if neither needed it. Checkpoints
have their own numbers. A dead row also records the commit, because the log needs a blob by time.

**Blobs need counts after all.** A row can be copied, or move to another key, with its reference. A blob
that the log mentions and the tree never sees (overwritten within one checkpoint, or abandoned) is born
and dies at once, and is still kept for as long as that log is. A dead blob keeps its account, so one
that is mentioned again leaves the dead list; otherwise a caller's slip would have deleted live data.

**Dropping a table must not read it.** A clear reads only the pages on its two edges. Subtrees between
them are queued in the ledger and go on counting as live, which errs on the safe side. Each checkpoint
releases up to 2,048 pages of them, lowest level first so that the queue stays short. Leaves are freed
from their parent's pointers, and read only if that entry says they hold blobs.

**Emptying a pack needs no reverse map.** A pack lists its pages, and a page's first key leads to it if
it is live. The copy changes only pointers, and is a step of its own before the checkpoint's changes: as
part of them, it would have forced every node on the way to give up its delta pages.

## How we know it is right
`checkpoint.Check` recounts every page and reference and compares. The model test does that after each
random checkpoint, and also checks that every byte in the bucket is in exactly one total. At the end it
picks one old checkpoint, deletes every pack that the ledger says it can do without, and reads it
through an empty cache. Dating the carry's changes one checkpoint late, planted as a bug, failed the
first case. An account that would go below zero stops the checkpoint with a damage error.

## Left open
- Packs of a checkpoint that failed are in no account. They are orphans, for the sweep of ended epochs.
- A blob whose row is overwritten by a value with no blob dies only when that write [leaves its delta page](delta-pages.md#draining).
- `Check` holds a map entry for each pack and blob, so its memory does grow with the database.

## Checking indexes without looking them up
`varve check` once took 6.5 minutes over a million rows and two indexes, at 50-200 ms a request. It looked up each row's
entries, 1,024 at a time, and waited for every batch. Running batches side by side would still read an index that is larger
than the cache many times over. So it now sums a hash of the entries that the rows should have, and of those that a scan of
the index finds, and looks entries up only to name the wrong ones. That slow store was not kept. On another, with a million
photos, two indexes and 0.5 GB in all, a check took 86 s before and 40 s after, side by side on a busy machine.

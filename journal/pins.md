# Pins: how a copy keeps what it shares

## The problem
A branch or a restored copy refers to its source's packs and blobs, and perhaps to its source's source's.
Each object is deleted only by the database that wrote it, on whichever node owns that. The deleter must know
of every copy, through crashes at any step, and a manifest should stay a few KB.

## Options
- **Pin every ancestor**, as the first design said. A branch of a branch would need a manifest from each
  ancestor's owner, on different nodes, some for databases that are dropped and closed. Not built.
- **Count references in the system database.** One place, but then a collector's safety rests on how fresh
  its copy of another database is, and a zombie's is stale. Not built.
- **Pin only the source, in the source's own manifest.** Chosen. All that a copy can refer to, its source
  could refer to, and the source keeps its own pin until it is erased, which it cannot be while it has pins.
  So pins are transitive, a copy is made wholly on the source's owner, and a pin is fenced like any manifest:
  a zombie cannot add one, and what a zombie's collector has declared dead no later pin can name.

A pin is a checkpoint number, a later number that bounds the blobs, and for a branch a range of commits:
about 90 bytes of JSON.

Releasing is the safe direction, so it can be lazy. A copy is entered in the system database, as an
unfinished tombstone, *before* it is pinned. The source's collector reads its pins, then reads the system
database afresh, and releases those whose database is erased or unknown. A crashed restore needs no
recovery of its own: after a day its tombstone expires, and it is removed like any dropped database.

## A branch replays nothing
The first plan made a branch a restore to now. That replays up to a minute of log and writes a checkpoint,
which on a large table means seconds of cold reads. Instead a branch's first manifest is a copy of its source's:
the same checkpoint and archives. Opening it is an ordinary takeover, which reads no pages.

`BenchmarkBranch` times it up to the copy's first read and commit, at 50-200 ms a request, with 50,000 commits
in no checkpoint. Eight branches each, on a shared machine with a load of 40 to 90 on 32 cores:

| rows | mean | worst |
|---|---|---|
| 100 MB, when the pin took a manifest of its own | 2.55 s | 3.72 s |
| 100 MB, pinned in the manifest that archives the log | 2.76 s | 3.10 s |
| 20 GB, the same | 2.47 s | 2.89 s |

That is about fifteen round trips, half of them for opening the copy and using it. Replaying the log into
memory comes on top, so a branch taken just before a checkpoint at peak load will take longer.

## AS OF takes no pin
The easy way was a hidden restore for each moment. But any tenant could then use up its 256 pins and leave
manifests for ever. A view is a hold in memory, a kept tree and a memtable. Log that does not fit goes to
scratch packs under the source's own epoch: they are deleted with the view, and after a crash they are orphans.

## Narrowing
At first a pin lasted as long as its copy, so restoring and swapping again and again held a whole checkpoint for each
generation. We thought that narrowing needed the copy to report to its source, across nodes. It does not: the copy's
ledger is in the store. A copy forgets an ancestor's object exactly when it would have deleted one of its own, after its
history, its readers and its own copies have done with it. So the source's collector reads any manifest of the copy, and
what that no longer lists is never needed again. A stale or failed read only keeps the pin.

- **Object by object** would be exact, but each of the source's dead rows would be looked up in up to 256 other ledgers
  in every round, and `Needs` would no longer follow from one manifest. Not built.
- **All the packs, and then all the blobs.** Chosen: one flag in the pin. One cold page would hold everything, so a copy
  treats its inherited packs as one, and empties them when they are under a third of its live pages.

What remains: a copy that keeps one inherited image holds all that its source had then, even those that both have deleted.

## Folding
There could be 256 pins. So 256 branches, even dropped ones, took away `varve restore` for 14 days, and a template could have no 257th tenant.

| option | why not |
|---|---|
| Reserve some of the pins for restores | Enough restores would block the next. |
| List all the copies of a checkpoint in one pin | Each branch writes a manifest, which is kept for ever. At 35 bytes for each ID, 5,000 tenants would write 440 MB (computed). |
| Record each copy's pin in the system database | The pin is chosen after the copy is entered there, and a release could race with a new copy that joins the pin. |
| One pin for a range of checkpoints | It would hold objects that have been deleted already, so what one manifest declares dead would no longer stay dead. |
| **Fold the pins on each checkpoint into one, which points to the manifest that lists them** | Chosen. Manifests are never deleted, so there is no new kind of object to collect or check. |

A folded pin is released, or narrowed, when all its copies allow that. The collector stops at the first copy that does not, so a round usually reads one more manifest for it.
It has a new random ID, so a release that was planned before the fold misses it. A restore is never refused: each one from a checkpoint that is not yet pinned adds 90 bytes to the manifest.
That part needs no cluster version, since 0.4.0 reads any number of pins. The simulation of seasons folds at two pins.

What remains: a busy database can still be branched at only 256 checkpoints in a retention period. We did not build the copying of a small source, which folding makes needless for templates.

## What went wrong
- The next checkpoint need not include what is already archived, since it may have been frozen earlier. A pin
  therefore reaches two ahead. The simulation's driver seldom lines that up, so it has a directed test.
- The simulation found packs that outlived their database: a paused writer finished a checkpoint after its
  successor had erased everything. The tombstone now stays for one more retention, and the prefix is listed
  again. A writer that is paused for longer than that can still leak what it had in flight.
- `varve check` reported damage in healthy copies. The ledger's own packs are entered one checkpoint late, so a
  copy inherits rows for packs that had just died, and that its pin rightly does not hold. The check was wrong.

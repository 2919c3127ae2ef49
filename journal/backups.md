# Backups

The bucket was the only copy. A bucket's own replication is no answer: of nine copies in which each object arrived after its own delay of up to 5 to 30 s, none opened, and none could be restored.
The targets were a lag of 30 s at 5,000 commits a second with 100 MB/s of images, no change in the commits' p99, and a recovery that serves within 5 minutes at any size. [The manual](../docs/backups.md) says what was built.

## Who copies

| option | for | against |
|---|---|---|
| The command reads both stores. | The owner's link carries nothing more. | It needs credentials for both. Its hold on thinned checkpoints must be stored and renewed. |
| A stored setting, which each owner obeys. | No process to supervise, and idle databases cost nothing. | A URL in the system database, and a scheduler. |
| **The owner makes one round for each `CALL`.** | The hold is the one that restores have. Forwarding and failover exist already. | The command must keep running, and it polls. |

Only the last was built. Polling is what limits `--all` to about a thousand databases, by arithmetic: 100 at a time, at two seconds a round. A fleet of 100,000 needs the stored setting, which could call the same round.

## What a round copies

A manifest already describes a whole database with its history, and its ledger knows every object. So a backup holds manifests of the database, **editions**, and has no ledger of its own.

The ledger of 20 TB has 5 million rows for packs alone, too many to read every 5 s. But it is a copy-on-write tree, so a round compares two versions, and skips the subtrees that they share. The log after the checkpoint is decoded for its blobs.

- **A pack is new if it was born after the last edition's checkpoint. A blob is not so simple.** A transaction with an old snapshot can bring back a blob that was dead, and that the last edition therefore left out. So blobs are looked up in that edition's ledger.
- **The ledger also lists uploads that were given up**, which may not exist. Waiting out each 404 would add 30 s of lag, and believing it breaks the rule about 404s. Decoding 14 days of log for a first copy means 6 billion records. So a 404 only chooses a stretch of log to decode, and that decides.
- **A round archives the log itself**, or 10 s would be added to the lag. It makes no commit, so it works on a read-only database.

## What a backup deletes

Usually a new edition has all that the old one had. If the source has a shorter retention, old editions must stay. With one minute there and 14 days here, that is 20,000 of them.

| option | cost |
|---|---|
| List them in each manifest. | 1.2 MB every 5 s, never deleted. |
| Hold the source's horizon back, so that there are at most 128. | The source erases 2.6 hours late. |
| **Point only to the oldest and the previous, and bisect the chain for the rest.** | Up to 20 GETs, to expire one or to recover from one. |

A database knows an object for one unbroken stretch of manifests. So a retired edition's garbage is what neither neighbour knows. It is *knows*, not *needs*: a dead blob can come back until the source has forgotten it, and a copier that woke late would then delete it again.

The pin holds back only the horizon. One that kept every dead pack would keep a day of checkpoints between nightly backups, though the log can make them all again.

## Recovery

The first plan made the backup an ancestor. But a database never deletes an ancestor's objects, and never copies its blobs. So a recovered database takes the objects for its own, and its collector needs no new case.
A read that gets a 404 turns to the origin. That doubles the wait of a miss, but needs no record of what has arrived, so standbys and successors have nothing to learn.

**A tenant that moves is recovered while its backup still follows.** The source thins the recovered checkpoint away within the hour, and the backup would follow, while 20 TB take a day to copy. Hence the hold in the backup's chain.

`SUPER` may name any URL unless `--backup-stores` is given. Refusing all by default would make the first backup, and the recovery in a new region, wait for a restart of every node.

### From a replicated bucket

Every segment that has landed holds only durable commits, so the log can be pieced together from whichever segments and archives have arrived. The trap is ingested pages, which are in no log. The commit that switches to a new index can arrive without the manifest that took its pages in, and nothing shows that this manifest exists.
Stopping at the last manifest would be safe, but would always lose up to 10 s. So the search goes on, until a commit touches the record of a job.

## What the simulation found

- A search that failed on the newest manifest's ledger kept what that manifest vouched for, and so returned an index's switch without the index. One seed in about 570 showed it. The first test that staged it passed without the fix.
- The search gave up at the first manifest with a whole ledger, if none of its checkpoints was whole. After an idle retention that is a single, new one. Seed 722 showed it. It now goes on to earlier manifests.
- One failure is not traced. It came before that fix, among about the first ten seeds, and its message was lost. Some 2,400 runs of those seeds, and 1,500 of others, passed after the fix.
- A crash between a mirror and its pack left the mirror for ever, since the inventory ignored mirrors.
- Its own first guess was wrong: that a commit older than the delay of replication must be recovered. The deletion of a segment can overtake its archive, which was traced later, in one seed of 300: with a delay of 5 s, the commit was 5.4 s old, its archive 1.3 s, and its segment's deletion 0.9 s. No object in the replica had it. A test now stages that.
  The first excuse, that the checker found the commit nowhere in the replica, would have passed everything once its decoder fell behind a format. So it must also find the commit at the source.

## What trying to break it found

The copying held. In one run three nodes took writes, images and index builds on a branch of two dropped ancestors, with a feed, a replica and a retention of 10 s. Two followers wrote to a faulty store, while owners were killed and paused.
Ten recoveries, read with both other stores gone, matched the clients' record, apart from rows with a commit in doubt. No bytes of a neighbour were in the backup. The faults were all around it, where **a name was taken for the thing that it had named**:

- **`recover --all` replayed grants by name.** In a populated cluster that leaked four ways: a role here got the backup's rights, and the backup's accounts got a role here, a database here that had been "left alone", and everything through `*.*`.

  | option | why not |
  |---|---|
  | Compare passwords, as at first. | Roles have none, and it stops only the first way. |
  | Refuse a populated cluster. | The operator's own new account would block a recovery. |
  | Store what the first run found. | What is created between two runs is mistaken. |
  | **Make all accounts in one change, before any database.** | Chosen: whatever exists then is another's. It is bounded by the largest commit. 100,000 accounts took 12 s, in one run. |

- **`--all --to` took the newest list of databases.** After they had all been dropped, it recovered none, and said that the backup could go.
- **A `file://` path that differed between nodes** gave each its own part, and the command said that all was backed up. Each round now returns its directory's mark, and a run compares them. Separate runs are not compared.
- **The lag was a property of open databases**, so a dead follower's alert ended when the database went idle. One that lags now stays open, and the collector reopens it after a restart.
- **Only a round told a database that it was followed**, so one created after `--all` had died raised no alert. The system database now lists the stores that follow everything, and a named database with no pin of theirs lags.
  That costs one commit every 3.6 hours. My first try pinned the system database itself, which needed no new row. It failed, since that database's manifests keep the oldest format, which has no pins.

## Figures

`scripts/bench-backup --images 0.012`, on an idle machine of 32 cores. All three stores are simulated, at 50-200 ms. The runs alternate.

| about 4,430 commits/s and 90 MB/s | no backup | following |
|---|---|---|
| worst lag, s | | 9.3, 9.0, 9.5 |
| p50, ms | 111, 106, 109 | 109, 107, 109 |
| p99 of commits with an image, ms | 510, 485, 489 | 487, 513, 531 |
| server's CPU for each commit, µs | 2,542, 2,325, 2,378 | 2,421, 2,403, 2,417 |

That mix was a poor choice. On the defaults its hot row holds it under 5,000 a second, and sets the p99 at 13 s with or without a backup.

The lag is the 5 s between rounds, plus a round. A round is about ten round trips, plus 500 MB at what 128 MiB in flight allow: by arithmetic, 500 MB/s.

**Where processors are scarce, a backup does raise the p99.** Those runs copied five seconds of images in one burst. A round now spreads what it expects over 3.5 s, going by the last round's bytes.
These runs had `--sale call` at 1,500 commits/s and 58 MB/s, with the node, the client and both stores on four cores of a machine whose load was about 180:

| alternating | p99, ms | against | worst lag, s |
|---|---|---|---|
| bursts, against no backup | 379, 363, 609 | 207, 188, 260 | 8.1 |
| spread, against no backup | 732 (beside a compiler), 325, 263 | 209, 187, 239 | 10.7 |
| spread, against bursts | 207, 186, 416 | 413, 333, 501 | 10.9 |

So spreading won each of its three pairs, for 3 s of lag, but the noise is as large as what is left.

At 5,000 commits a second, `2e3b746a` ran with and without a backup side by side, on 16 cores each: `--sale call --images 0.012 --duration 20s --warmup 8s`.
The host withheld 9% of the time in the first run, and 1% or less in the others. Every audit balanced.

| | no backup | following |
|---|---|---|
| worst lag, s | | 12.2, 11.8, 11.2 |
| p99, ms | 231, 166, 162 | **373**, 168, 169 |
| p99 of commits with an image, ms | 440, 377, 370 | 573, 373, 374 |
| reads' p99, ms | 96, 69, 4 | 195, 5, 69 |
| server's CPU for each commit, µs | 912, 734, 762 | 967, 796, 832 |

The lag meets its target of 30 s. In the calmer runs the p99 rose by 2 and 7 ms, which is about the spread between runs. With processors withheld it rose by 142.

Recovering 2.3 to 2.5 GiB on the idle machine, the database served after 2.9, 3.1 and 2.9 s, and had been copied 10.7, 10.7 and 10.3 s later, its opening included. Nothing before serving depends on the size.

`varve recover --all` took 101 s for 151 small databases and their accounts, because it opened them in turn. Opening 100 at a time made it 17 s (one run each, on a loaded machine).

With a replicated bucket the size does matter, since its objects are listed and its ledger is read whole. [A generated database](terabytes.md) of 20 TB served after 53 s, in one run on four cores of a loaded machine, and the node's memory peaked at 1.4 GB. Its copy resumed after a kill, but was not run to the end. No backup of that size was made.

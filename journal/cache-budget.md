# One cache budget for a node

## The problem
Warming gave each database 7/8 of the disk, and a standby warmed again after every checkpoint. Its pages ranked with an owner's.
So two nodes that followed each other evicted their own working sets, fetched them again, and never settled.

## Measured
Two nodes had 800 MB of disk each, and one database each, with a working set of 600 MB. Each database got 500 uniform reads and 50 writes a second, for three minutes.
The nodes, their caches and the clients were real, the rows were [generated](terabytes.md), and all shared four cores of a busy machine. A miss is a read of over 40 ms. One run each; answers were not checked.

| in the last 20 s | reads that miss | GETs/s | the owners' cached MB |
|---|---|---|---|
| before (the last 20 s but one) | 47%, 46% | 1,180 or more | 265, 275 |
| **now** | 1.4%, 1.2%, and falling | 69 to 95 | 591, 594 |
| one node and no standby, at release 0.2.0 | 1.1% | 14 | |

## Options
| | verdict |
|---|---|
| A flag for the operator: no standby, log only, or warm | It leaves the default wrong. Not built. |
| Only limit what a standby loads | An owner that grows later competes with it on equal terms, and a standby's rows stay 256 times as long as the owner's leaves. Not built. |
| Only evict a standby's entries first | It would fetch all that does not fit again after each checkpoint. Not built. |
| **Both** | Chosen. |

A standby works through a view of the cache, so the tree and the packs know almost nothing of it.

- **Its entries are spare.** They have two queues of their own, for leaves and for interior pages and rows, which are emptied in that order before anything else is evicted.
  With a disk it takes no memory, since a disk hit costs a thousandth of a miss.
- **Its room** is 7/8 of the disk, less what the owners hold, divided max-min fairly among the standbys. Warming goes hottest first, and is cancelled when the room is used up.
  The room is measured again 32 times in a pass. Between two of those, only the last eighth of the disk keeps a standby's write from displacing a file of an owner that is growing quickly.
- **What a pass did not ask for is dropped.** An owner is told which pages a checkpoint has replaced, but a standby is not. It remembers 8 bytes for each entry instead.
  We first thought of a CLOCK bit. But the hottest entries are loaded first, so they are the oldest, and would be the first to go once a sweep had cleared the bits.
- **An entry that a statement reads moves to an ordinary queue**, so a replica ranks as its reads earn. So does everything of a database that has been promoted. Files are relabelled, not copied.
- **The target of a move warms as an owner**, or a full node would always take a database cold. Owners that warm at once get max-min shares, where each used to get 7/8.
- **Standbys may have the space of a database that has left**, after an hour. Otherwise a drained node would never have room for one.

The price: an owner whose misses have filled the disk with leaves that it read once leaves its node's standbys only the log. They then rely on [bundles](bundles.md).

## Who gets a standby
It took 100 transactions a second. When [a zone was lost](losing-a-zone.md), 25 of 28 tenants had none, though each had 50 MB or more to warm.
What a cold start costs is the transactions that arrive during it: the load, times a second for the log and one for each 32 MB cached. That rate is what each of ten databases got on one survivor there.
A database now has a standby if the product is 100 or more, so all that had one still do. By arithmetic, a tenant of that run at 30% would have one from 0.9% of the traffic, where it took 4.4%.
Now that a standby cannot harm an owner's cache, the threshold only has to pay for following the log.

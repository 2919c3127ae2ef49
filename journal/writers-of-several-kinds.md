# Hot rows with writers of several kinds

## The problem
[Pipelining](pipelined-hot-rows.md) and [prediction](predicted-writes.md) were measured on a mix in which every writer of a photo is the same sale. On an independent mix, in three zones, `pipelined` committed 3,000 of 5,000 transactions
a second with a p99 of 8 to 13 s. Predictions had nearly stopped, and sales queued behind a transaction that was in a plain read.

We did not have that mix, so `varve bench` gained `--other-writers`, `--plain-reads` and `--batches`. With 5%, 5% and 0.2% of those, its p99 went from 218 ms to 5.9 s.

## How we looked
`fernleaf/virtual_test.go` runs the real mix, driver, protocol and engine on virtual time, so a run is independent of the machine and takes seconds. `make surveys` runs each kind of writer by itself.
A temporary sampler looked at the lock table every 3 ms, and counted what the holder of each long queue was doing. Each cause below was found so, and only after the one before it had been cured.

## Causes and cures
The survey offers 1,250 transactions a second to 130 photos, which gives the hottest its usual 195 sales. Each cell is the p99 of all transactions in ms, for two seeds, with that one cure switched off and then on.

| cause | cure | workload | off | on |
|---|---|---|---|---|
| A plain read before a write held the row while it waited for the store, lost its soft lock after 100 ms, failed, and came back. Seven a second fill a row. | A turnstile: one such reader at a time, only when there is no backlog, and it keeps the lock through its wait. | 3% `load`, 2 ms away | 3,293, 3,627 | 296, 343 |
| A leader that had written the row waited for the store to read another. | It first gives up the rows that it has not been shown. | 3% `balance`, 2 ms | 1,418, 2,583 | 319, 531 |
| An update of ten rows held some while it queued at the back for the others. | After its first piped row it goes to the front. | "heavy", 2 ms; the batches' own p99 | 1,058, 1,789 | 238, 397 |
| Predictions stopped at one miss in fifty, however long the queue. | The longer the queue, the more misses are put up with. So it is with rollbacks. | 15% `decline`, 7 ms | 3,955, 4,127 | 542, 678 |
| A replay that was bound to fail made a prediction, and so sent back those behind it a second time. | Replays predict nothing. | the same | 1,135, 1,815 | 542, 678 |
| The chain drained once for each autocommit statement. | Those that are waiting go together. | 15% `autocommit`, 7 ms | 981, 993 | 247, 248 |
| A plain read of a busy row's quiet columns waited for its chain, and was validated as a read of the whole row. | It does neither. | 5% plain reads, 7 ms | 261, 297 | 243, 248 |

"Heavy" has 20% other writers, 20% plain reads and 1% batches. The cures depend on each other. Before the turnstile refused to wait with other locks held, heavy fell to 400 commits a second without the last cure, and had a p99 of 3.5 s without the third.
The rows for `decline` and `autocommit` were measured before the turnstile had its final form, which those workloads do not use.

One wait for the store also made a row count as bound by the store for a second, for shedding and for [the lead](a-shorter-lead.md). It now counts only for the next three holders. That gained nothing measurable at `pipelined`.

## Together
The mix with 5% other writers, 5% plain reads and 0.2% batches. Waits are in ms.

| | before: commits/s, p99, reads' p99 | after |
|---|---|---|
| virtual time, 5,000/s, 5 ms away | 4,803, 2,607, 130 | 4,944, 365, 30 |
| the same, 1.4 ms away | | 4,949, 227, 28 |
| one real node, 1,200/s on 120 photos, 2 ms away | 1,102, 8,651, 925; 1,244, 6,877, 212 | 1,201, 408, 51; 1,195, 396, 53 |
| three real zones, any node, 600/s on 20 photos | 459, 8,585, 2,763 | 596, 387, 72 |

The real runs had four cores for everything, on a busy machine, with `--trust-clock`. Their "after" also has that hour's other changes. The first row's "before" lacks the kind `balance`, which was added later.

## What failed
- **Treating a wait for a durable commit as a stall**, so that the leader could be evicted. It changed nothing for sales (238 and 273 ms without, 245 and 322 with). It did not help blind writers either, since a client that retries is never evicted.
- **Letting the next reader into the queue as soon as the last had written.** The queue is then stable, but each wait grows with the row's load. Heavy's plain readers had a p99 of 1,880 ms, against 450 to 720 once readers waited for the backlog to clear.
- We expected wrong predictions to be the main cause. Up to 5 ms away, 3% of any kind but `load` and `balance` cost at most 150 ms of p99.

## Limits
A transaction that must be shown a durable value of a busy column, and then commit, holds its row for a write to the store. That is [the bound](hot-row-bound.md), and no schedule avoids it. So a mix with such readers cannot have a p99 of 165 ms,
and where they want more than a row's spare time, they get 1213 for seconds on end. Heavy's p99 is 1.2 to 2 s for that reason, while its edits keep 190 to 250 ms.
With 15% of transactions rolling back, 7 ms away, the hottest row still falls behind and is shed.

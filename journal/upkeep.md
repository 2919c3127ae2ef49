# Upkeep at terabytes

## The problem
Two kinds of upkeep rode on the checkpoint of each minute, with a budget of 2,048 pages each. A dropped table was freed at 5 GB a minute, which is 7 hours for 2 TB.
A pass over the [delta pages](delta-pages.md) of 2 TB would take 43 days, where the manual says a week. Index builds seemed to use one core.

In all the figures here, the large table's pages are computed by the simulated store, which takes 50-200 ms. The node, its requests and its accounts are real.

## Freeing a dropped table
Only interior pages are read, and they lie together: 13 requests a minute. So the limit was the wait between checkpoints.

| option | |
|---|---|
| Larger steps | Half an hour needs 32,000 pages a step. They name 5 million leaves, which is 160 MB of pointers on a node that may have 256 MiB. Adding them up by pack would lose the eviction of each from the cache. Not built. |
| Read ahead of the checkpoint, in the background | The same memory, and a second place that knows what is detached. Not built. |
| **Steps of 4,096 pages, which follow closely** | Chosen. The checkpointer rests twice as long as the last step took, so a slow store or a busy database slows it by itself. It reads 1,024 pages at once, where it read 256. |

A table of 2.1 TB was dropped beside 1,000 commits a second to another table. Both builds ran at once on a busy machine, one run each. The three changes were not timed apart;
by arithmetic the larger step gives 2 times, and the short rest 12.

| | before | after |
|---|---|---|
| freed each minute, beside the commits; idle | 4.6-5.7 GB; 4.8-6.1 | 97-108 GB; 119-145 |
| so 2 TB takes | 6.3 hours | 15-20 minutes |
| the commits' p99, before the drop; after it | 184-188 ms; 187-190 | 185-187 ms; 185-186 |
| uploaded each minute meanwhile | 55-64 MB | 91-99 MB |

The extra uploads are the price: pages that change all the time are written at every checkpoint. It also adds about 220 manifests, which are kept for ever.

**The run stalled for six minutes, with 500 GB left.** The database had been closed for having no clients, and only the collector's next look opened it. That could always happen, and was hidden by the slowness.
A database now stays open while it is releasing. That fix has a test, but the long run was not repeated.

Leaves that refer to large values must each be read, so such rows go at about 0.8 GB a minute, by arithmetic. That is 6 minutes for the rows of ten million images.

## A pass over delta pages
Here the opposite choice wins. Steps that follow closely would mean 14 checkpoints a minute for three days of every week, and 60,000 manifests.
But a checkpoint rewrites leaves as a stream, within 48 MB. So the step grows with the tree, such that a pass takes 4,000 checkpoints, or 2.8 days. It stops growing at 131,072 pages, so 20 TB takes 6.5 days.

On the 2 TB table, where nothing waited, a step read 106 MB of interior pages instead of 7, and the commits' p99 was the same (the third row above, before the drop).
**A step in which every leaf is rewritten was not run.** At 2 TB it would read and write 500 MB a minute.

## Index builds of cold rows: missed
The target was 2 million rows a second, by splitting the keys over idle cores. Our guess was that cores were the limit, and it was wrong. Pages are already decoded in parallel,
and rows mapped so. A scan has 96 MB in flight, and the slowest request of a batch takes nearly 300 ms, which allows 350 MB/s. Two million rows of 512 bytes are 1 GB/s.

So we let a lone scan borrow up to 384 MB, provided that it leaves as much again free for others. Then we also doubled the job's cores. These are three runs each of `scripts/bench-jobs cold 15000000`,
on an idle machine of 32 cores, with 8 for the node. The main job is 5,000 sales a second in another database. In the middle runs the host was busy.

| | as it is | wider read-ahead | and half of the cores |
|---|---|---|---|
| a cold scan, thousands of rows a second | 443, 493, 438 | 634, 462, 654 | 639, 538, 620 |
| `CREATE INDEX` | 455, 490, 495 | 623, 452, 632 | 593, 489, 570 |
| the main job's p99 alone, ms | 158, 168, 156 | 164, 160, 156 | 145, 164, 154 |
| beside the index | 174, 316, 159 | 247, 326, 233 | 301, 300, 250 |

More cores gained nothing. The wider window gained 30%, and took the main job from 1.0-1.1 times its p99 to 1.5, where 1.25 is allowed. So [both lost](patches/wider-read-ahead.patch).

The measurement is not clean. The store spends a core on every 40 MB/s that it computes, and it serves the log too, so it may have set both the rate and the commits' delay.
The patch deserves another trial on a real store. Splitting a job over nodes was not built. `varve check` already runs 64 parts at once, and was not timed again.

# Run-ahead: a shadow finds a cold statement's pages

## The problem
About twenty ordinary shapes of statement waited for the store once for each row. `EXISTS` over a join took over 45 s for 200 rows, and a `REPLACE` of 100 rows took 22 s. Each kind of prefetching was written by hand, looked one step
ahead, and did not look into triggers, routines, cascades or a union's branches. A prototype, which had the client run its statement several times with misses turned into "no row", made them 5 to 35 times quicker.

## What a shadow is made of
No answer may depend on a shadow, and it may change nothing. It takes branches that the statement never would, since rows seem absent to it.

| option | why not |
|---|---|
| Run the statement's own plan again, in its own session, with a flag that every effect checks | Each new effect must remember the flag. A plan also holds its tables, and through them the real counters: an explicit ID in a branch that is never taken would move `AUTO_INCREMENT`. |
| A whole second session, as for a forwarded statement | It can do anything, so it needs a list of what to forbid. |
| **A small session of its own, over a database and a transaction of the kind that temporary tables have** | It plans the statement again, and has its own short host for routines. |

The last has no path to a lock table, a counter, the log or the shared cache of plans. It runs on its own goroutine, so a statement never waits for a pass, except at its end for the shadow to stop.

## Results
Five tables with foreign keys have 10 million rows, in 1.2 GB. The nodes have 512 MiB of memory and 32 MB of disk cache, with interior pages cached. The store takes 100 ms, so a tenth of a second is a trip, though CPU is included.
Two nodes, the store and the client shared four cores of a busy machine. Each figure is one run, without the commit. Every answer was the same as the earlier build's. Where that was killed, it was asked again on a quick store.

The target was twice the least trips, with at most three times the requests. None of 49 shapes sent twice the requests, and 40 met the target for trips. These are some that were slow:

| statement | least trips | seconds before | after | GETs before | after |
|---|---|---|---|---|---|
| exists with a join | 5 | killed at 25 | 0.79 |  | 768 |
| subquery with a join | 5 | 8.61 | 0.60 | 264 | 250 |
| left join of a nested join | 4 | 8.50 | 0.73 | 319 | 300 |
| UNION ALL of 20 lookups | 1 | 2.06 | 0.13 | 21 | 20 |
| stored function on 50 rows | 2 | 5.35 | 0.25 | 98 | 96 |
| join for update, limit 50 | 3 | 5.35 | 0.47 | 99 | 97 |
| update set = subquery, 100 | 2 | 9.37 | 0.48 | 185 | 170 |
| delete of 30 photos, cascade of 2 levels | 5 | 16.79 | 0.93 | 231 | 211 |
| upsert of 200 by unique key, half new | 2 | 9.60 | 0.38 | 596 | 581 |
| replace of 100 by unique key | 4 | killed at 25 | 0.61 |  | 468 |
| insert of 100 with a trigger that counts | 1 | 10.28 | 0.12 | 105 | 92 |
| procedure with a cursor, 50 | 3 | 5.43 | 0.45 | 102 | 99 |

These missed it:

| statement | least trips | seconds before | after | GETs before | after |
|---|---|---|---|---|---|
| pk range of 5000 | 1 | 0.44 | 0.44 | 5 | 6 |
| IN of 1000 keys | 1 | 0.53 | 0.36 | 862 | 858 |
| IN of 200 foreign keys | 2 | 0.55 | 0.52 | 525 | 563 |
| counts for 100 albums, from an index | 1 | 3.36 | 0.46 | 125 | 85 |
| max per group, 50 groups | 1 | 1.67 | 0.34 | 64 | 45 |
| N+1, 50 in one packet | 1 | 5.26 | 5.16 | 52 | 51 |
| update of 1000 | 1 | 0.46 | 0.46 | 818 | 833 |
| update of 1000 foreign keys | 2 | 0.79 | 0.74 | 961 | 1054 |
| insert of 1000, unique and 2 foreign keys | 1 | 0.93 | 2.42 | 1747 | 2603 |

Long lists pay for CPU, and a lone scan for its read-ahead's ramp. A shadow does not follow a packet's later statements, which the owner has not been sent yet.
**The insert of 1,000 became slower**, with pages half as large again as the disk cache. Six runs took 0.6 to 5.2 s, against 0.8 to 0.9 with no shadow. Allowing 4,096 misses in a pass took 5.8 s, and having the write
prefetch its batch again did not help. The store throttled nothing. With 512 misses in a pass, six runs took 0.63 to 0.82 s, so an `INSERT` now has that limit. The tables' inserts were timed before it. I did not prove the cause.

These shapes were written after the mechanism, though the last two then led to changes:

| statement | least trips | seconds before | after | GETs before | after |
|---|---|---|---|---|---|
| union of 10 joins | 2 | 2.04 | 0.22 | 19 | 19 |
| case with subqueries, 80 | 3 | 4.85 | 0.54 | 253 | 243 |
| order by a subquery, 200 | 3 | 18.54 | 0.37 | 378 | 326 |
| delete with not exists, 100 | 4 | 9.38 | 0.40 | 250 | 250 |
| insert values with subqueries, 40 | 2 | 7.77 | 0.25 | 81 | 76 |
| json_table join, 100 | 2 | 9.53 | 0.29 | 190 | 177 |
| limit 5 of a huge join | 3 | 0.82 | 0.43 | 38 | 39 |
| having with a subquery, 60 | 4 | killed at 25 | 0.81 |  | 1060 |
| function on 5000 rows | 3 | killed at 25 | 2.23 |  | 583 |

## What each part gains

| change | gain |
|---|---|
| Start at the first wait, and not the second as designed | One trip for about half of the shapes: 0.21 to 0.11 s for the union, and for the insert of one row. A lookup of one row still waits twice, so that the commonest cold statement pays nothing. |
| Count each miss towards a `LIMIT` | Without that, a shadow fetches rows for its whole range. |
| Allow 16 misses in a scan that is run repeatedly | `EXISTS` wants one row, so its shadow tried one candidate in each pass: 2.1 s, against 0.8. Allowing 16 in every scan was my first version, and an older test caught it: 22 requests for `LIMIT 5`, where 10 do. |
| Have readers wait for a page that another is fetching with its neighbours | Only single pages were shared, so a statement and its shadow fetched the same batch twice: 12 to 14 requests for that `LIMIT 5`, against 10. |
| Ask again for a scan's leaf that has left the cache | A function on 5,000 rows was killed at 14 s, and now takes 1.7. The shadow's own fetches had evicted the leaf that led to the other rows. |
| Pause after a pass that finds nothing, and do not end | An insert of 1,000 rows whose pages exceed the cache took 4.7 to 5.7 s, against 0.9 with no shadow at all. This was no full cure: see above. My guess is that a lookup caches its row apart only if it has fetched the page itself, so the shadow's early fetches left the statement's rows to be evicted. |

The last two showed only when I halved the data and the cache, to save disk. The first set had hidden them.

## The batching stays
I expected to delete the executor's batched lookups. Without them, 17 small joins took about as long as with them. But a join of 30,000 cold rows was killed at 40 s, against 11.7 s.
Each pass starts from the beginning, so a shadow cannot help a statement whose pages do not fit the cache, whereas a batch is used as soon as it arrives. Writes' batches stay for the same reason, though I did not time their removal.

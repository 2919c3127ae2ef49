# Reading a dead node's log once

## The problem
Placement scatters a dead node's databases, and each successor fetched the whole tail of its shared log: 60 to 140 segments, all under one prefix.
At 300 successors that is several seconds of what S3 allows a prefix.

## Options
| option | |
|---|---|
| Give a log's members to a few successors | It fights placement by capacity. |
| Read back only as far as the node's own members need | On paper a third less, since one of fifteen has always gone ten seconds without an archive. |
| An object for each member | 300 PUTs cost what 3,750 GETs do. |
| One object with an index, read by ranges | Two round trips, and a request for each member. |
| **One object of bounded size, read whole** | One request for each successor. 8 MiB take less time than the second round trip would. |

Only the last was built. The node whose manifest records the end reads the segments, and writes this **digest**. The others have to wait out a lease anyway,
so they look for it late in that wait, and read the segments if it is not there. The writer's manifests say whether there is to be one (from eight members up), and which
stays are too large for it, so that those members' successors start reading at once. Copying a busy member's 20 MB for one reader would only delay it.

## What it gives
`go test ./internal/engine/db -run TestManyTenants/scattered -tenants -v`, on virtual time: 300 members with 1,800 commits a second go to 20 successors. Three runs, with tails of different lengths.

| store | GETs under the log's prefix, before | after | all are open, s, before | after |
|---|---|---|---|---|
| 50-200 ms | 3,425; 1,944; 2,545 | 847; 766; 800 | 3.36; 3.33; 3.36 | 3.31; 3.44; 3.40 |
| caches 404s for 5 s | 3,344; 1,964; 2,482 | 847; 769; 798 | 3.37; 3.29; 3.41 | 3.32; 3.34; 3.41 |
| 367 GETs a second on the prefix, to stand for 300 successors | 11,012; 4,954; 6,806 | 1,251; 1,038; 994 | 9.61; 5.58; 7.12 | **3.27; 3.40; 3.38** |
| 2% throttled, 1% stuck, listings 10 s late | 5,411; 3,795; 4,540 | 2,960; 2,342; 2,794 | 6.56; 5.06; 4.84 | 6.67; 4.49; 5.19 |

In the first three rows one node read the segments. **What is left is sealing**: every successor still sends 34 PUTs and reads back those that lose, and far more when listings lag.
Leaving that to one node would make the others start their wait for the lease later. If the digest never comes, a quarter of the lease is left for the segments, so a long tail can add about 0.3 s, by arithmetic.

## What failed
- Looking from half of the lease to three quarters. The digest of a long tail came just too late, and all twenty then read the segments at once: 9.65 s in one run of three on the held prefix.
  An early look also got a 404 cached, in two runs of three. Looking from 0.7 to 0.85 cured both.
- Waiting for two leases once the store had throttled. Half the nodes had met no throttle by then (5.95 s), and one stray throttle with a lost digest would have cost 2.5 s.
- Letting the store client check the digest. It fetched a corrupt one again and again, until the lease was over.

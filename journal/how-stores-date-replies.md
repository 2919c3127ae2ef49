# How stores date their replies

**The problem.** A node checks its clock against the `Date` of each reply, and took every date to be rounded down. So did the simulated store, and no real one had been tried.
The tests of [go-cloud](https://github.com/google/go-cloud) keep recordings of real traffic, each with the client's time just before its first request. A review compared the two, over the recordings of 2021 to 2026.

| service | replies | `Date` less the client's time: p5 / p50 / p95, s | reading |
|---|---|---|---|
| GCS, successes | 836 | -0.69 / -0.23 / +0.25 | rounded down |
| S3, successes | 2,474 | +0.10 / +0.54 / +1.01 | rounded up |
| S3, errors | 311 | -1.58 / -0.89 / -0.16 | up to a second old |
| Azure, successes | 612 | -1.59 / -0.93 / -0.24 | up to a second old |

In the recordings that we read, S3's `Last-Modified` equals the `Date` of its PUT, so it is rounded up too. Azure's reply to a PUT has a `Last-Modified`, which comes from its clock and not from a cache.

With S3's habit and right clocks, a node without NTP followed the dates: `NOW()` was 0.95 s fast, and 10 restores of 10 were refused. With NTP the main job's p99 was 1.2 s in place of 0.22 s, as each later-seeming date raised a doubt.

## Options

| option | verdict |
|---|---|
| Let every date mean "from a second before to two after" | Not built. It is the least code, but a freeze of up to a second would pass unseen on every store. |
| Go by the URL's scheme | Not built. MinIO and many others use `s3://`, and round down. |
| Go by the `Server` header | Written first, and wrong. Our own simulator had always called itself `AmazonS3`, because gofakes3 does, while it rounded down. Any store built on that library would have seemed a second behind. |
| Learn the dates' offset from the machine's clock | Not built. That cannot tell a habit from a clock that is a second out. |
| **Compare the store's dates with each other, and take the header as a hint** | Chosen. |

Amazon dates an error *before* the success that it follows, and never dates a success as early as the error that it follows. A store that rounds down does the opposite. Successes whose dates go back are stale.
None of that uses the machine's time of day, so no fault of it can be learnt as a habit. A node's start makes enough requests of both kinds. Until then, a date that claims to be Amazon's stands for two seconds.

Azure is taken at its word, since a single server whose `Date` is renewed late in each second never contradicts itself.

## What it gives

Two nodes without NTP, eight clients, and a store of 50-200 ms, behind a proxy that rewrote the dates and left the header `AmazonS3`. One run each.

| dates | restores refused, of 10 | a commit's p99, ms | `NOW()` less the true time, at most, ms |
|---|---|---|---|
| S3's | 0 | 161 | 5 |
| all stale | 0 | 174 | 14 |
| rounded down | 0 | 183 | 10 |

With a faked NTP sample every 16 s and S3's dates, the main job's p99 at 500 commits a second was 227 ms, in one run of 60 s. The review had measured 1,156 and 1,261 ms, and 223 to 225 ms with dates that were rounded down.

## What it costs

- On S3, asking for the time is a listing, since a 404 has the coarse kind of date. That is 12 times the price of a GET, and at most about $2 a month for a node that only reads.
- The store as a lease's witness is asked by a GET, since a lone node may ask 20 times a second. On S3 that reads a byte of the first manifest, so that it succeeds. On Azure its readings are good only to 2 s, so [half of a lone node's reads wait for a renewal](bugs/a-slow-reference-outlasted-retention.md).
- On Azure, an idle node that has neither NTP nor a peer checks its clock by one stale date before it commits. A clock that has drifted can then be a round trip over 2 s out. That commit's own reply is exact, and raises a doubt.
- On a store whose dates are all stale, and which is not Azure, only NTP or a peer shows a clock that is under a second ahead.

## Wrong guesses

- A stale error at first renewed the estimate of the store's time. A drifting clock could then be over 2 s out. Only the store's best kind of date renews it now.
- Dates were first compared however far apart they had come. A store whose clock had been set back then passed through its old dates again, and voted against its own habit.
- The first test of a crash beside each service read its segments through a layer that drops `Last-Modified`, so it could not see that header misread. We noticed because a patch that had to fail it passed.

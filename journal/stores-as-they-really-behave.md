# Stores as they really behave

## The problem
Varve had met simulators and sound local servers. Mocks built from other projects' bug reports showed faults that stay hidden
until the first crash or the first expired token. Everything here ran on loopback, once. No real cloud was used.

| the store | before | after |
|---|---|---|
| 403 for a missing object | Doctor said "fit". After a kill no node started in 370 s. | Doctor fails it, and a node does not start. |
| Refuses `start-after` | "Fit". A start after a kill took 300 s. | The same. |
| Lists in no order | "Fit". An idle node sent 500-900 LISTs a second. | The same. |
| Slow to settle a race | Doctor said "would lose data". | "Ran out of time". |
| A rewritten credentials file | No commit in 45 s. | The next commit succeeds. |
| An issuer that takes 4 s | The slowest commits took 4 s. | 12 ms, over three renewals. |
| `SlowDown` for 3% of deleted names | 850 segments deleted, for 114,218 names sent. | 7,512, for 7,740. The control deleted 7,510. |
| An archived object | "Safe to retry", after 30 s. | The cause, after one GET. |
| One of four addresses gives 503 | 142 tries went to it, and the commit got 50002. | One did, and the commit took 0.1 s. |

## Listings
| option | outcome |
|---|---|
| Check for progress in each loop over pages | There are four such loops, and the next would forget. Not built. |
| Sort pages, and drop a repeated name | Sorting one page does not make it the first. It would hide the fault, and collection would skip objects. Not built. |
| Check every page in `Client.List` | Chosen. Each name must follow the last, so every loop ends. Staleness only adds or hides names, so it cannot trip this. |

The price is that SeaweedFS 4.18 with versioning, which served commits but could not be checked, is now refused.

A probe that only reads was the first idea, as it is cheapest. But a new bucket has nothing to list, so it would pass a bad store on the first
start and refuse it on the second, with data in it. So the probe writes six objects. A node judges only what one round of listings shows, and never waits
for a stale one. A store that is both stale and unordered can therefore pass it. Doctor polls until all six appear.
The probes run side by side. On the hostile simulated store, over 200 seeds, they take 531 ms at the median and 3.7 s at worst, against 427 ms and 1.35 s for the race alone.

A wrong guess: doctor at first required a time on each listed object, and so timed out on a sound mock. Nothing in the engine reads those times.

The listing that only speeds up a seal is now a hint, whose first rejection is final. Looking for a newer manifest is not: it returns its errors, so a brief 403 would fail a takeover.

## Credentials
| option | outcome |
|---|---|
| The SDK's `ExpiryWindow` | Moves the wait earlier, but a request still waits. By its source, so does the request that sets off its newer advisory refresh. |
| The SDK's `Invalidate` | Empties the cache, so everyone waits, and it does not read files again. |
| Have the SDK load its configuration afresh in the background, then swap | Chosen. One mechanism serves files, processes and roles. |

It runs at half of the remaining life, each minute for credentials with no expiry, and at most once a second after a 400, 401 or 403.
A file that is briefly missing would send the SDK's search on to the machine's role, so a result from another kind of source is dropped.

## Deletes
The error lists the names that were deleted, not those that failed. A store made of shards stops at the first shard's error, and a list of failures
would have dropped the other shards' names. If a reply names a key that was not sent, the whole batch is sent again.
A name that is always refused still holds up its call for five minutes.

## Addresses
New connections take turns among the addresses. That alone is not enough, since Go hands a retry the connection that has just failed.
So a 5xx or a broken connection marks its address for 10 s, and closes the connection if some address is unmarked. Closing on every 503 would
add a TLS handshake to each throttled request. When the whole store throttles, all addresses are soon marked, and connections are kept.
A lone client still reuses one connection: 137 of 176 requests went to one address.

## Redirects
A PUT was not redirected, since Go's client could not send the SDK's body twice. Giving it the means would not have been enough: a signature covers the host.
So the driver follows a 307 or 308 itself, just before the step that signs. It stops after three, and never goes from TLS to plain text.

## A new bucket
The simulated store limited each directory, so the log's 64 shards always helped. A real bucket limits ranges of names, starts as one, and splits a range only after minutes of load.
The simulator can now do so. How soon and where it splits are our guesses, and so is the rule that the keys of a delete are charged at once, as a debt.

These are runs of `scripts/bench --sale call --duration 20s` at `a999e8aa`, on 8 cores each of an idle machine of 32 cores, with `STORE="--partition-writes N --partition-reads N"` and no split.
Every audit balanced, and no transaction was retried after a failure.

| the bucket's writes and reads a second | commits/s | p50 ms | p99 ms |
|---|---|---|---|
| no limit, nine runs | 4,971-5,013 | 136-146 | 159-198 |
| 3,500 and 5,500, as on S3 | 5,021, 4,981, 5,020 | 141, 137, 143 | 164, 156, 165 |
| 1,000 and 5,000, as on GCS | 5,009, 4,984, 5,024 | 139, 138, 139 | 185, 157, 163 |
| no limit, empty caches | 4,963, 4,967, 4,949 | 155, 138, 140 | 2,000, not kept, 883 |
| 1,000 and 5,000, empty caches | 4,970, 4,940, 4,968 | 143, 142, 141 | 805, 896, 765 |
| **150** and 5,000 | 3,689, 3,694, 3,423 | 143, 140, 139 | **8,049, 8,073, 11,272** |

One database sends 115 PUTs a second, and cannot tell a new bucket from an old one. The last row is a database's share when too many busy ones start together.
It is above 115, but each segment is also deleted. A batch of 1,000 deletes uses up seven seconds of the limit.
In one pair of runs on a busy machine, at 2,300 commits a second, the p99 was 4,747 ms, and 159 ms when the store counted a batch as one write.
The client ranks the log above deletes, but counts a batch as one request. Pacing deletes by their names was not built, since it would be tuned to our own guess.

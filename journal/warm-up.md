# Warming a cold cache: a map of keys, not of pages

## The problem
A new owner has an empty disk, and every miss costs 50-200 ms. Left to demand, a skewed workload soon has
its head cached but takes very long over its tail, and the tail is what p99 measures. At 5,000 reads/s over
10 GB, demand fetched 1.9 GB in the first minute, ever more slowly, and p99 was still 197 ms.

## Options
1. **List the hot pages** by pack and offset. This was built first, as `Cache.Hottest`. But the hottest pages
   are exactly those that each checkpoint replaces, so the list is stale within a minute, and it names packs
   that the collector may have deleted. Listing the top 100,000 also took 1.4 s, since it read the index of
   every cache file on the node.
2. **That list, plus every pack newer than it.** No longer stale, but two mechanisms, and after a bulk load
   it fetches gigabytes that nobody wants. Not built.
3. **List the hot keys.** The owner walks its cached interior pages and notes, as runs of keys, which leaves
   are in memory and which on disk. The next owner walks the *current* tree for those keys. Chosen.

The third cannot go stale by rewriting, reaches upper levels first by its nature, and checks every page
against its pointer. A standby uses it too, by walking again after each checkpoint and skipping what it has.
Loading is in three stages: interior pages, the leaves that were in memory, and those that were on disk.
More grades of heat would make neighbouring leaves arrive in different stages, and so in separate requests.

## Measured
`BenchmarkWarmUp`: 10 GB of rows, all in the working set, 5,000 Zipf reads/s from the moment of takeover,
every answer checked. Node and store were on separate 8-core machines, at 50-200 ms. One run each.

| | fetched | p99 of reads back to normal |
|---|---|---|
| no heat map | 1.9 GB in 60 s | not within 60 s: 197 ms |
| heat map, store limited to 300 MB/s | 11.05 GB in 40.9 s | at 41 s: 1.2 ms |

That is 270 MB/s, 90% of what the store allowed; after a ramp of 8 s it ran at the limit. At the same rate
200 GB would take about 12 minutes, which is why busy databases keep a standby.

While it runs, misses share the link with it: their p99 was 830 ms for the first 12 s and 230-260 ms after,
against 640 and then 200-310 ms without a map. Queries go first in our queue, but not in the store's.

## Wrong guesses
- The first two runs warmed only 63 MB and 1.5 GB. The map was right both times: pages that a bulk load wrote
  and nobody read are not a working set, and the second survey came before the benchmark had read them all.
- Saving a map as soon as a database opens would replace a good one with that of a cold cache. Surveys now
  start only when warming has ended.

## Later: a scattered working set
That working set was dense, so warming it was a few large reads. A scattered one takes a request for nearly every page, and was held to the 512
that background work may have in flight. Warming now has a lane of 2,048, which is the first to shrink when the store throttles.
Heat maps also name [rows and filters](scattered-rows.md), and tell what has been read from disk from what only lies there, so there are four stages.

On virtual time, 50,000 leaves that are too far apart to share a request took 19.3 s before and **5.6 s** now, opening the database included
(`-scattered.gap 1000 -scattered.writes 0 -scattered.fill 0.03`; one run each). Allowing 1.5 s for the opening, that is 12,000 pages a second, at which
200 GB of such pages would take 29 minutes, where it was two hours. **That is a projection, and leaves out the CPU**: at
[0.5 ms a request](store-client.md) it would need six cores.

- The first version fetched a leaf twice when the map wanted both the leaf and a row of it.
- A map holds at most about seven million rows, those in memory first. A working set of more rows than that is warmed only in part.

## Warming starved statements
When [a zone was lost](losing-a-zone.md), a survivor's statements took 8 to 10 s while it warmed ten databases.
We reproduced that on one node of two cores. It served 4,000 small queries a second from memory, at 65% of its CPU, and then opened ten databases of 130 MB of real rows each. The store and the clients had two other cores.

The cause is in [the dispatcher](overload.md). It begins a round of at most 3 ms each time that a processor falls idle, and whatever is not a statement goes first.
Warming kept thousands of goroutines ready, so a processor was seldom idle. And the queue's delay is counted in the process's CPU time, so it looked like overload.

| | verdict |
|---|---|
| Fewer goroutines | Their number hides the store's latency. Few enough for two cores would be too slow on any. Not built. |
| A fixed share of the CPU, by a token bucket | It needs the cost of a request on this machine, and wastes an idle node. Not built. |
| Warming as a tenant in the queue | A turn is timed by the wall, and most of a request's work is in the HTTP client's goroutines, so it would seem free. Its share would also depend on the number of tenants. Not built. |
| **Wait for an idle processor, as the dispatcher does** | Chosen: before each request, and each 256 KiB of decoding or copying. |

While statements are queueing, warming lets three such chances in four go by. It is not stopped, since a statement that misses costs several times as much as one that hits.
A request waits for its turn after its lane has admitted it. Otherwise thousands would take turns that cost nothing, and be sent later with none. Building a heat map takes turns too.

| on a busy machine, alternately | the resident tenant's worst 2 s: answered/s | p99, ms | refused | warm after, s |
|---|---|---|---|---|
| before | 17; 3,996; 3,996 | 2,626; 1,027; 1,194 | 1,978; 0; 0 | 5.5; 6.3; 5.1 |
| taking turns | 3,795; 3,342; 3,869 | 133; 325; 202 | 0 | 10.3; 16.1; 22.0 |

The price is a longer warm-up on a busy node. And that p99 is still far from the 5 to 30 ms of a warm one. We did not find out why.
Three later runs, with bundles, met a machine with a load of 155 to 190, which left the node about one core. They refused nothing, but had a p99 of 1.2 to 5.9 s, and warmed in 28 to 33 s. They had no control. The loss of a zone was not run again.
Other work that is outside the queue, such as replaying a log, could starve statements in the same way.

Warming also used to outrun the disk, whose full buffers then dropped pages that had just been fetched. It now waits while they are half full. A scattered working set now comes from [bundles](bundles.md).

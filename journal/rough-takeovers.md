# A takeover on a bad day

## The problem
On a rough store (2% of requests throttled, 1% stuck for 1-3 s, listings 10 s late) a busy database's failover took up to 9.8 s, and
that of two nodes without etcd 15-20 s. On a sound one it took 2.8 s, of which 2.2 s is the wait for the lease.

That wait starts when the successor has read the last segment. Everything afterwards fits inside it, so the only thing to shorten
is the time until that read. A late listing hid the last thousand slots. The search for the end then took several rounds of 32 or 64
creates, and a round of 64 has a stuck request almost every other time. None was hedged, and the moment was noted only when a round ended.

## Steps
`go test ./internal/engine/db -run TakeoverTimes -v -takeovers 100` kills an owner at 100 moments between two merges. Time is virtual, so these
are the store's share alone. Each row adds to the last. The figures are the median and the worst, in seconds.

| | busy, standby: sound | rough | busy, no standby, rough | quiet: sound | rough | PUTs, second column |
|---|---|---|---|---|---|---|
| before | 2.61, 3.07 | 6.67, 10.45 | 6.97, 11.16 | 2.82, 3.03 | 4.02, 8.50 | 177 |
| hedge seals and manifests | 2.61, 3.07 | 4.32, 8.33 | 4.58, 8.50 | 2.82, 3.03 | 3.70, 5.56 | 182 |
| act on each outcome, not on rounds | 2.61, 3.07 | 3.43, 4.66 | 3.66, 4.59 | 2.82, 3.03 | 3.37, 4.73 | 126 |
| the owner's position; search beside the claim; read the tail beside the manifest of the ends | 2.62, 2.90 | **2.65, 3.18** | 3.55, 4.41 | 2.70, 2.90 | 3.21, 4.30 | 54 |

- **Hedging alone left the worst case**, as a hedge can be throttled or stuck too, and some request of several hundred always is.
  Without rounds, only the few requests that find the end are waited for before the wait starts.
- **A window is not tried while the scout that closes it is still out.** That is where the PUTs went down: scouts answer in any order,
  and a window after each new highest would mostly hit segments.
- **The owner tells its standby** the number of its manifest and its last won slot, ten times a second. The standby reads both from the
  store, so a wrong word costs only time. Its claim then wins at the first try, and the first window usually holds the end. It also
  stops listing twice a second. On a sound store this costs PUTs, 52 against 34, since the slot that it starts from is a little older than a fresh listing's.

The members of a [shared log](shared-log.md) have a log to close between their claims and the seals. Ten of them, in 40 runs, were all open
again after 2.94 s (worst 3.13) on a sound store and 3.82 s (4.38) on a rough one. Listing beside the close, and not after it, gave 0.12 and 0.23 s of that.

None of this changes the protocol: the same window must be sealed after a segment that has been read, and the wait counts from the same event.

## Not built
- **Finding the end with GETs**, which need no claim and cost a twelfth as much. A GET of a slot whose segment is still on its way leaves a
  cached 404 on a store that has those, and the successor would then wait that out. It would trade one kind of bad day for another.
- **Starting the wait before the claim.** It is safe to count from when the last manifest and the last segment were first read. But the last
  segment is known only once the seals have been tried, which needs the claim. It would pay only for an idle writer, by one round trip, and it needs a new rule in the model.
- **Taking a 412 for a segment without reading it.** That halves each level of the search. But it may be another successor's seal, and
  two successors would then chase each other's seals up the log.
- **Following the log with GETs of the next slot and manifest**, in place of the owner's word. It would plant a cached 404 on every name just before it is created.

## Without etcd
Two things took the time. The standby node asked once a second, each time after three requests to the store, and gave the owner 2 s to answer.
Then the first client to reach it did all that again for the tenant. Now it asks over HTTP alone, four times a second, and once a second it
fetches the ids of the open databases. When the owner is silent they are all claimed together. We kept the 2 s: with no witness, a
shorter limit would turn a slow moment into a failover.

## Measured
See [the figures](../docs/performance.md#failover-on-a-bad-day).

## Wrong guesses
- *The standby's slot is what matters.* Thirty-two scouts cover a thousand slots in one round trip, so a position that is a second old saves
  no level of the search at all. It has to be within a window, which is why it is streamed. The manifest's number was worth as much.
- *The first benchmark of `information_schema` was cold.* It gave 0.18 s. Nodes that are all stopped at once hand databases to each other,
  so some were open again after the restart. It now waits until all have closed as idle, and deletes the caches.

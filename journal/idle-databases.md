# Idle databases: no looks, and a quick first query

## The collector
Every node looked at all of its closed databases when it started, at once, and four times a day after that. With 100,000, the first node to start sat at its memory limit for a minute, and sent the store 9,000 requests a second.

**A pool** of 16 looks cures the burst by itself. Three nodes that started on 200,000 databases, none of which had been looked at, sent 385 requests a second and used half a core in all.
A round gives up its turn before any long wait, or sixteen ten-minute graces would stop the pool. At most 256 closed databases are opened for rounds at once.

**A rest** removes the looks. One that finds nothing to do bisects the collector's own plan over the coming retention period, and records when it first finds work. So there is no second list of what can fall due.
In the tests, 500 resting databases take no request after a restart. A node keeps nothing for them but their rows.

The danger is a database that is used during its rest, by a node that dies before saying so.

| option | cost |
|---|---|
| End the rest before opening. | A commit to the system database in every first query, and no opening while that is out. |
| A marker object for each opening. | A PUT for each, and a listing would decide. |
| **End it within 30 s afterwards, and let no rest outlast one retention period.** | One look a fortnight, in place of 56. |

The last works because nothing that is committed after a look can expire within a retention period of it. A lost message delays only the earlier savings: orphans, sparse packs, waiting deletions and dropped columns.

Two kinds get no rest. A database with a pin, since its copy may let go at any time. And any on a store that does not tell the time, where the collector believes its clock only by watching it.

## The first query
A trace showed a listing, the manifest, the claim, the pages, and then an empty segment to get a lease, all in a row.

- **The claim is the first lease.** A successor waits a whole lease after its own claim, which follows ours. Release 0.2.0 does too, so only the owner changed. The model has it.
- **A rest has the manifest's number**, which is fetched beside the listing. The listing is still awaited, so a stale hint costs no time.
- **The pages that hold the schema** are read beside the claim.

Medians of 40 point reads, in ms, each on another database after a restart. The store took 50-200 ms. One run each.

| | 1,000 rows | 11,000 rows |
|---|---|---|
| before | 499 | 580 |
| the claim as a lease | 402 | 469 |
| and the first pages | 379 | 449 |
| and the hint, with rests | **326** | 434 |

The first pages seemed to gain nothing but noise. The trace showed why: the collector's look at start-up had already cached them, which flatters the first three rows by a round trip or two.
Only the last row is truly cold, and there they save one. Each further level of a tree is one more round trip, so only a database of one page meets the target of 350 ms when cold.
One that has no rest yet, as in the minutes after it closes, is in the second row.

Reading the first pages at *every* open was dropped. It would make a handover wait for them, and several tests rely on an open that reads none.

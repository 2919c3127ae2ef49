# A pace that is spent, and spaced by the store's time

## The problem
A log sent `min(pace, 8 + commits/25)` segments a second. So the pace was only a ceiling, which the load reached at 2,300 commits a second.
At 200 commits a second on a store of 5 ms, the log sent 17 segments a second and a commit waited 35 ms, whatever the operator was willing to pay.
The pace also stopped at 200, and above that the window of 32 slots would have bound it.

## Options for the budget

| option | verdict |
|---|---|
| A stated pace is spent in full at any load | The plainest rule. But `varve pace shop 25` is how an operator *saves* money, and at 50 commits a second it would have raised that tenant's bill from $130 to $325. |
| Scale the whole curve by the pace | 200 commits a second would need a pace of 1,000 to get 160 segments, and the same pace then spends 1,000 at the peak. Nobody could guess the number to give. |
| The square-root rule, which minimises the cost of requests plus a price on waiting | It matches the default at 2,500 commits a second, but sends 45 segments for 28 at 500. That raises the default's bill by 60%, which nobody has asked for. |
| A second setting for the base rate | Two numbers to explain, and `--pace` would still seem to do nothing. |
| **The part of the pace above the default is spent at any load** | Chosen. No bill changes at or below the default, and the rule is continuous there. |

The first four were rejected on paper.

## What each change gives
These are the log alone, on virtual time, with no savings: one run of 30 s each. A cell is p50 / p99 in ms, and PUTs a second.

**The budget.**

| store | commits/s | pace 100 | 200 | 400 | 1,000 |
|---|---|---|---|---|---|
| 5 ms | 200 | 35.2 / 65.7, 17 | 8.2 / 13.5, 116 | 5.0 / 7.5, 183 | 5.0 / 6.0, 198 |
| 5 ms | 5,000 | 10.0 / 15.0, 100 | | 6.3 / 7.5, 400 | 5.5 / 6.0, 999 |
| 50-200 ms | 200 | 148 / 239, 17 | 90 / 149, 117 | | |

**The window**, at 5,000 commits a second on a store of 50-200 ms.

| pace | 32 slots | 0.16 slots for each request a second |
|---|---|---|
| 200 | 81 / 127, 200 | the same: it does not bind |
| 400 | 75 / 113, 353 | 73 / 106, 400 |
| 1,000 | 75 / 115, 419 | 65 / 86, 999 |

We had guessed that the window bound a shared log at 200. It does not, and 64 slots gave the same figures there. So the default stays at 32, since a successor writes a seal for each slot.
An epoch's window never changes, so it follows the node's `--pace`, and not a database's own.

**Spacing.** Where the window binds, the log used to spend it in a burst, and the commits behind the burst waited for the first win. Now segments are at least the store's time over the window apart. All of these have 32 slots.

| store | pace | in bursts | spaced from 16 in flight | **spaced from 8 in flight** |
|---|---|---|---|---|
| 200 ms | 400 | 224 / 323 | 204 / 208 | 204 / 208 |
| 300-600 ms | 100 | 373 / 489 | 374 / 487 | 375 / 486 |
| 0.9-1.1 s | 100 | 1,021 / 1,366 | 1,003 / 1,145 | 1,002 / 1,122 |
| 1-2 s | 100 | 1,334 / 1,914 | 1,298 / 1,772 | 1,294 / 1,698 |
| 50-200 ms | 400 | 75 / 113, 353 | 77 / 119, 281 | 77 / 120, 265 |

The last row is the cost: a database with a pace of its own above 260, on a node with the default, loses 7 ms of p99 and saves a quarter of its requests.
Spacing from half of the window failed a test in which the load starts anew on a store of 1 s: the first sixteen went in a burst, and p99 was 1,298 ms, against 1,110 from eight. Below eight it would hold up the copies of a race.

## What was not built
**Sending a segment at once when a reader waits on a locked row.** Such a row takes one commit for each segment, so it can go no faster than the budget, however the segments are timed.
With budget to spare they go at once already. At the default and 5,000 commits a second it could save half a gap, which is 5 ms of 95, and the twenty hottest rows would ask for twice the whole budget.
It may pay on a quick store at the default pace, by letting those readers spend savings. That would last five minutes, so [we left it](pace-as-a-budget.md).

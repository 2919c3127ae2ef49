# How long a queue to keep at a store-bound row

On the defaults, with three tries, the sales of all but the mix's 23 hottest photos had a p99 of 296 to 311 ms. The target is 250, while 88% of all transactions commit.

## The floor

There is no one floor, only a curve. A sale waits for one write to the store, about 100 ms, for itself and for each sale ahead of it. The photos ranked 24 to 60 are busy for 40 to 95% of the time.
So their tail is the longest queue that is allowed, and only refusals can cut it. [The bound](hot-row-bound.md#the-bound) already takes 11.0 of the 12% that may be refused.

[The model](patches/hot-row-model.patch) gives the curve, as `go run . cooler`. These are ranges over three seeds, with three tries.

| who may wait | turned away, % | p99 ms | cooler sales' p99 |
|---|---|---|---|
| nobody, not even for the last commit | 14.5-14.6 | 156-158 | 155-157 |
| the holder | 11.7-11.8 | 220-227 | 187-193 |
| and one waiter, once the holder has waited for 50 ms | 11.5-11.6 | 261-274 | 202-210 |
| and one waiter | 11.0-11.3 | 310-324 | 223-230 |
| and two waiters | 10.8-11.3 | 412-431 | 256-266 |
| one waiter, whose holder's commit brings the next segment forward | 11.2-11.4 | 312-317 | 224-230 |
| one waiter, at 200 segments a second | 10.5-10.7 | 275-282 | 184-189 |

Bringing segments forward gains nothing, probably because nearly every segment has such a commit. Doubling the pace costs $1,300 a month, which is for the operator to choose.

The real program is about 40 ms slower than the model, and refuses 0.4% more. In a record of every sale, its hottest rows took 10.1 commits a second against the model's 10.5.
Of the 533 cooler sales in that record that took over 250 ms, 500 had two or three commits ahead of them. So there was no stray cause to remove. With no waiter at all, over 12% would be refused.

## What each change gained

These are runs of `scripts/bench --tries 3` on 10 cores of an idle machine of 32. The rows are cumulative. One run of the first row is left out: the host withheld 13% of the processors' time, and the cooler sales had 394 ms.

| | turned away, % | p99 ms | cooler sales' p99 |
|---|---|---|---|
| two waiters, or one at a flooded row | 11.69, 11.90 | 354, 361 | 300, 296 |
| one waiter, in six runs | 11.53 to 11.73 | 341 to 352 | 265 to 276 |
| its place opens halfway through the holder's wait | 11.96, 11.82, 11.87 | 293, 292, 289 | 243, 243, 238 |

**We had guessed that one waiter would refuse too many.** It refuses no more than two did. The holder is itself waiting, for the last commit, so it already keeps the row from falling idle.

The last row began as a prototype in which its refusals prolonged shedding, as others do. By arithmetic, a row that had cooled to 80% of its limit would then have gone on refusing for a minute or so. They no longer count, and [the figures are alike](main-job.md#every-target-for-hot-rows-with-a-steady-lead-and-shorter-queues). Neither target has any margin left.

The price falls on clients that never retry: while some row of their database is overloaded, they now get 1213 at a warm row with no waiter, if its holder has only just begun to wait.

## A hundred tenants behind one pool

`--databases 100 --photos 10000 --accounts 2000 --tries 3` shares the 5,000 commits and reads unevenly. A few dozen rows are overloaded, most only slightly, and each database must prove that for itself.
A queue was watched only from 16 waiters, and judged 48 arrivals later, by when it had 30 to 60. Together they filled the pool, and on a loaded machine the quieter half had a p99 of 1.7 s.

- One database's proof could count for the whole node. But one tenant could then cause errors in another.
- Shedding could begin at a shorter queue. But small pools, which are now spared, would then get errors.
- **Chosen:** a store-bound row gathers its evidence from the second waiter, and still refuses nobody before the sixteenth.

| | p99 ms | quieter half |
|---|---|---|
| before, idle machine | 361, 358, and 2,732 with 13% of the CPU withheld | 177, 168, 1,869 |
| after, with one waiter too | 333, 342, and 363 with 6% withheld |
| with the last rule too | 338, 353 with 7% withheld, and **2,107** with 4% | 173, 181, **1,934** | 173, 171, 184 |
| this change alone, once, on a loaded machine | 1,985 to 339 | 1,731 to 179 |

So it gains little when there is CPU to spare, and **it is no cure**: one run in seven still had waits of seconds, against two in four before.
In the loaded run the first 8 s, which are not counted, had such waits too. The median was 570 ms in the first 2 s, before anything was refused. Our guess is that a hundred idle databases are slow to wake at once, and that the backlog then fills the queues. That was not traced.

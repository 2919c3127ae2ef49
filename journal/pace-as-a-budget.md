# The pace as a budget over an hour

## The problem
[The pace](log-pace.md) was a rate: 8 segments a second, and one more for each 25 commits. A client that waits for each commit
before it makes the next therefore got about 8 a second on any store, however quick. An installer makes a few hundred
commits and then none for days, so it was being slowed to save a tenth of a cent.

## Options
A quiet database can save what it does not spend. The question is what savings may be spent on. These are one run each
on virtual time, with commits arriving at random and full savings. Each cell is the commit's median wait in ms, and PUTs a second.

| savings are spent | 5 ms store: 50/s | 500/s | 5,000/s | 50-200 ms store: 50/s | 500/s | 5,000/s |
|---|---|---|---|---|---|---|
| never, as before | 55, 11 | 22, 29 | 10.0, 101 | 169, 11 | 127, 29 | 94, 101 |
| always, up to the pace: a larger bucket | 5, 46 | 10, 101 | 10.0, 101 | 100, 46 | 93, 100 | 94, 101 |
| when no segment is in flight | 5, 49 | 7, 194 | 7.5, 201 | 165, 12 | 127, 29 | 94, 101 |
| **and segments bring under 4 commits** | 5, 49 | 19, 56 | 10.0, 101 | 166, 11 | 127, 29 | 94, 101 |

The larger bucket is the obvious design. It lets any steady load burn an hour's savings in a few minutes, which flatters a short benchmark,
and leaves nothing for the migration that comes later. It also stops one client at 100 commits a second.

With nothing in flight, the pace is all that a commit is waiting for. That is rare on S3 under load, so the third row costs almost nothing there.
But on a quick store it doubles a busy database's requests until the savings are gone, after about five minutes. The last row leaves
a busy database as it was. Its weak spot is the load in between: at 500 commits/s on a quick store it flips in and out of saving, and
buys 3 ms for twice the requests while the savings last.

## What it gave
`scripts/bench-inserts`, one connection of the `mariadb` client on a 5 ms store. Three runs each in turn, on a heavily loaded machine:

| | inserts a second |
|---|---|
| before | 9.3, 9.3, 9.3 |
| in its own log | 132, 140, 133 |
| in a shared log | 134, 136, 131 |

Savings are spent at the rate that would use them up in 30 s, so there is no cliff. On virtual time one client ran at 200 commits a second for
two minutes, and then at 189, 143, 106, 80, 60, 46 and so on, ten seconds apart, down to 8.

## Restarts and moves
Storing the balance would have meant a new field in the manifest, and a cluster version. The last commit proves enough. A database with *n* commits
has spent about *n* requests at most, out of the hour's worth that it began with. And it has spent next to nothing since that commit's time. On opening it gets the
larger of the two. That ignores hedges and lease renewals, and an old database forfeits what it had saved before its last commit.

For a shared log we first meant each member to hand its savings to the node. An idle database would then have refilled them each time
that it was opened, and one tenant could have spent its neighbours'. Instead the member whose commit is next pays. So on a quick store a shared log with a light load can
send more than its pace for good, but only out of the base rates that its members would have had in logs of their own.

## What it does not do
It does not shorten the wait at 5,000 commits/s on a 5 ms store. A quick store does need less carrying, but at 100 segments a second it already has
none: each lands before the next is sent. The wait is the store's 5 ms and half the gap between segments, and only money shortens the gap.

| pace | the log's p50 / p99, on virtual time | $ a month at S3's prices |
|---|---|---|
| 100 | 10.0 / 14.9 ms | 1,300 |
| 200 | 7.6 / 12.6 ms | 2,500 |
| 400, which no setting allows | 6.3 / 8.9 ms | 5,100 |

Spending savings there would have shown 7.5 ms in every benchmark shorter than five minutes, and 10 ms in service.

## A wrong guess
We expected no test to care. One set a new database's pace to 2 and waited for it to slow down, which it did not, as it had been given savings
under the old pace. An operator would have been as surprised. Cutting the pace below the base rate now forfeits them.

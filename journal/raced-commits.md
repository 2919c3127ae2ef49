# Racing a quiet log's commits

## The problem
One connection's commit took one PUT: 127 / 200 ms at p50 / p99, on a store of 50-200 ms. Eight connections took 169 / 281.
A win answered them together, the first to come back took the next segment alone, and the other seven waited for the pace.

## Two changes
- **Gathering.** After a win that answers several clients, the log waits a sixteenth of the latency, so that they share the next segment.
- **Racing.** Under 250 commits a second, a small commit goes at once to four slots. Three would give 81 / 167 ms on paper.
  [Savings](pace-as-a-budget.md) pay, so the bound on the bill is unchanged.

These are the log alone on virtual time, one run of three minutes each, with commits of 300 bytes, before the last change to the
guard for narrow links. Each cell is p50 / p99 in ms, and PUTs a second.

| | before | gathering alone | racing alone | both | both, savings spent |
|---|---|---|---|---|---|
| one client | 123 / 198, 9 | the same | 74 / 150, 49 | 74 / 150, 49 | 128 / 235, 8 |
| eight | 169 / 278, 10 | 130 / 204, 8 | 99 / 179, 83 | 79 / 157, 46 | 121 / 202, 11 |
| 32 | 140 / 237, 18 | 130 / 204, 8 | 123 / 206, 42 | 126 / 204, 9 | 125 / 204, 9 |
| 1 a second, at random | 117 / 197, 1.2 | the same | 71 / 137, 4.3 | 71 / 137, 4.3 | it earns what it spends |
| 5 a second | 117 / 197, 5.1 | the same | 76 / 155, 20 | 76 / 155, 20 | 102 / 196, 8.3 |
| 50 a second | 172 / 280, 10 | 172 / 278, 10 | 98 / 173, 80 | 99 / 187, 78 | 173 / 279, 10 |

Where latencies move together, one client gains nothing (106 / 197 ms), and sends 15 PUTs a second for 9. Eight go from 161 / 279 to 115 / 204, by gathering.
A shared log of twenty members gave 73 / 152 for one client, and 80 / 159 for eight.
With SQL, in `scripts/bench --workload sales --rate 0` for 20 s on overloaded cores, one connection had 84 / 161, and eight had 100 / 184 at 85 PUTs a second.

**A short benchmark flatters this.** Full savings last a client that never pauses about eleven minutes. They are meant for bursts and migrations.

## Dollars a month
| commits a second in a log | 0 | 1 | 5 | 50 |
|---|---|---|---|---|
| before | 0 | 16 | 68 | 133 |
| now | 0 | 56 | 108 | 133 |

A shared log races out of savings of its own, so by arithmetic its members divide about the same rise between them. Paying out of the
members' savings was rejected on paper: a dozen members earn enough to hold the log at its limit, $1,300 a month, for good.
A new shared log starts with full savings, worth 14 cents. A young database that is reopened is still assumed to have spent one request
for each commit, which can give it back about 40 cents in its life.

## What failed
A limit of 32 KiB in flight did not protect a link of 1 Mbit/s: at 50 commits a second p99 rose from 307 to 1,044 ms. So racing pauses when its winners are
no quicker than a plain segment. That still gave 596 ms, as the plain segments had queued behind raced ones. Counting only those sent a second clear of any race gave 330, in a run of one minute.

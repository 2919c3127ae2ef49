# A shorter lead, which other writers do not end

[Dating commits ahead](dating-commits-ahead.md) cost 41 ms of a median of 141. And on a mix with other kinds of writer it hardly ever began, so the reads' p99 was 120 to 200 ms.

## Its length
A reader of a busy row waits only for the rest of a segment that is later than its date. So most of the gain comes from the first part of the lead, while every commit pays for all of it.
These are runs of the pipelined mix on virtual time, at 5,000 commits and 2,000 reads a second from 1.4 ms away, for 4 s each. Waits are in ms.

| percentile of the segments' waits | commits' p50 | commits' p99 | reads' p99 |
|---|---|---|---|
| 92, as it was | 142, 146, 150 | 158, 170, 171 | 3, 3, 3 |
| 70 | 126 | 167 | 18 |
| 55 | 115, 116, 117 | 148, 164, 164 | 15, 20, 30 |
| **40** | 106, 107, 108 | 157, 159, 164 | 28, 28, 38 |
| 25 | 103, 104 | 159, 165 | 38, 43 |

The aims were 110 for the median and 30 for the reads. No percentile met both in every run. The 40th misses the second in one run of three, and the 55th misses the first in all.
At 1,250 commits a second the log sends fewer segments, and the reads' p99 is 40 to 60 ms. With replicas the lead is still the 97th percentile, since a late segment holds up every read there.

## Why it did not begin
Three waits a second for the store, at a row with a queue, ended the lead for the whole database. That rule is for rows which take one commit for each such wait. But a few ORMs that read a hot row plainly were enough,
though hundreds of sales passed between their waits.

A wait now counts only if one of the row's last three holders waited too, and never at the levels `locked` and `pipelined`. On [the heavy mix](writers-of-several-kinds.md), the reads' p99 is 144 and 154 ms with only the first of those rules, and 41 and 52 with both.
The first rule is for the defaults, where sales by `CALL` pass between the waits. We did not measure it by itself there.

The interactive mix on the defaults still has no lead, since its hottest rows are bound by the store and would lose turns to it. Its reads' p99 stays at 130 to 155 ms.

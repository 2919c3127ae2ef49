# Runs of the promise checker

These are the runs of [`test/promisecheck`](../test/promisecheck/README.md) since [release 0.2.0](promises-in-0.2.0.md). Each had three nodes, a simulated store, and four cores of a busy machine.
So none came near 5,000 commits a second: the rates were about 200 to 350. A killed node comes back with its disk kept, wiped, corrupt or old, as drawn.
Every run ends by destroying all but the bucket, which counts as a fault.

| commit | seed | faults | commits | violations |
|---|---|---|---|---|
| 9286bba mixed with 0a20bc70 | 5519032 | 20: kills, stops, pauses, moves, drains | 68,529 | 752 lost commits, [none of them the newer build's fault](eight-lost-commits.md), and 27 other rules |
| 0a20bc70, with the careless client | 7730114 | 7: the same kinds | 22,739 | 19 half transactions, 12 lost whole, and 55 statements that ran after a loss |
| d2049de0, with the careless client | 7730115 | 35, two at a time: kills, pauses, partitions, outages, bad disks, old etcd, bad weather | 79,481 | 60 half transactions, 53 lost whole, 271 statements that ran after a loss; 6 reads under pipelining |
| b52bc39a | 7730116 | 16: kills, pauses, partitions, bad disks, a move on a slow store, bad weather | 43,356 | 7 times, `BEGIN` or `ROLLBACK` repeated a timeout at once |
| b52bc39a with a throwaway patch, with the careless client | 7730114 | 6: as in the second run | 21,120 | none |
| 30b7e231 | 7730117 | 23, two at a time: kills, pauses, partitions, false replies, bad weather | 33,088 | none |
| c625ce9b, which keeps a lost transaction lost, with the careless client | 7730118 | 6: a kill, a stop, a pause, moves on a sound and a slow store | 19,318 | no half transaction; 25 times, `ROLLBACK` repeated a timeout at once |

In the last run, most of those `ROLLBACK`s followed an implicit commit or a `COMMIT AND CHAIN` that had timed out, and 17 of them repeated its 50002. Nothing is lost by that.
The probable cause, from the code of b52bc39a: a `ROLLBACK` will not vouch for reads that may have been provisional, and one pipelined database makes that so for every session.

## A client that catches errors

Hundreds of runs had passed while half of a transaction could commit, because the load gave a transaction up at its first error. An application need not:
in MySQL a plain `SELECT` cannot end a transaction and leave the connection open, so code catches its error and goes on. [The careless client](../test/promisecheck/careless.go) does that.

- **It is judged twice.** What it is told must obey the rule: after a loss, no use of rows and no commit succeeds. What was applied is judged as for any writer, which needs no rule about errors.
- **One cause broke five other rules,** such as that no commit is acknowledged in an outage: the second write commits by itself, and `COMMIT` then finds nothing to do.
  In seed 7730115, all 131 transactions that broke those were this client's, and each had caught an error of class 40.
- **It can pass.** The throwaway patch kept a loss until `ROLLBACK` or `BEGIN`. All 69 statements that followed a loss were refused, and every rule held.
- **A mistake.** Its first savepoint was called `optional`, which is a reserved word. That gave the second run 457 errors 1064, which the table leaves out.
- **Not judged:** what follows a `COMMIT` that has failed.

The other clients now say `ROLLBACK` or `BEGIN` after a loss, but only where the rule asks. Saying it after every error was simpler, but would hide a session that stays stuck
after an autocommit statement or a deadlock. For the same reason, every connection that is left at the end must be served.

## What the judge now excuses

- **A refusal that repeats a known loss** need not have waited for the store. `BEGIN` and `ROLLBACK` get no such allowance.
- **With `-excuse-provisional`, what a read-write transaction read before it failed, where the operator chose pipelining.** The design allows that, and the judge was stricter, so runs failed by chance.
  Seed 7730115 had 6 such reads, and was run before this. Seeds 7730116 and 7730117 had 4 and 3, which were excused.
  The allowance is a little wider than promise 15: it does not ask whether an ordinary error, such as 1062, had vouched for the read before the transaction failed.

# Point statements without iterators

## The problem
[The ceiling](throughput.md) of one database on 16 cores was 21,400-22,400 commits/s against a target of 25,000, and
was bound by CPU. We had called its profile flat. By function it is. By cause it is not:

| at the ceiling, of the node's CPU (three profiles of 4 s) | |
|---|---|
| system calls: a write and two reads for each statement | 16-19% |
| `Txn.Get`, which a sale calls 19 times for 10 keys | 17-19% |
| building the iterators of a plan that is already cached | 12-13% |
| replays, which repeat the last two | 8-9% |
| spinning on the lock table's mutex and the commit mutex | 4-7% |
| searching the memtable | 4-5% |

Many wrong answers had been fixed since then, and we first asked whether that had cost anything. Not that we can see:
777, 795 and 953 µs a commit before (6655194), and 791, 827 and 872 after (a29d21b). The host took 31-91 s of CPU
from each 28 s run, and the figures follow that more than the commit. The rates were 13,600-18,700 and 16,100-18,800.

## What we did
**Direct plans.** Each run of a cached plan went through our builder and the library's for every node, and
had its tree walked four or five times more, to find what to count, close and dispose of. Now a plan that has at most one row is
turned, once, into a few closures (`storage/direct.go`). They call the same expressions, cursor and `Write` as the
iterators do, so checks, triggers, foreign keys, generated columns and time zones have no second implementation. It
serves text and prepared statements alike: an INSERT of one row, and a SELECT, UPDATE or DELETE by all of a unique key.

Our first version did have a second implementation. It ran UPDATE and DELETE by following the library's iterators step by step,
and kept its INSERT. It passed the differential and conformance suites. But writes were being taken away from the library at the same time, for their
wrong answers, and on top of those it shrank by half. We never committed it to main.

`TestDirectPlansAnswerLikeIterators` runs random statements both ways, between changes of schema and settings. It compares
columns, rows, counts, warnings and the text of errors. It found one difference, which was older than direct plans: an overflow in
a cached plan was reported as `n + :v1`, without the value. Three bugs that we planted each failed it.

**A transaction recalls what it has read.** Its snapshot moves only while its reads stay true, so a second read of a key needs
no search. It keeps its first 12, which cover the schema and the rows of a short transaction. It still takes the lock.

**The memtable remembers where a key was found**, in 256 KiB of hints by hash. A read and a write of a skewed key among
500,000 took 5.1-5.8 µs, and take 2.4-2.8; the write is under the commit mutex. New keys took 4.4-5.1 µs and take 4.3-5.4.

**Spinning mutexes have a cache line each.** Those who spun kept taking from the holder the line that it was writing. Locking and
releasing a key from 16 cores took 2.41-2.59 µs, and takes 2.00-2.40. In `txn`'s benchmark of sales we could not tell it
from noise.

**New sessions.** Each was given hundreds of status variables, and counts in three. They are now made when they are asked for. A
prepared statement was planned on its first run and again on its second, and now keeps the first plan.

These microbenchmarks are three or four runs each, in turn, on a **busy** machine:

| | before (a29d21b) | after |
|---|---|---|
| `BenchmarkSale`, prepared, driver included: allocations | 622, in 30 KB | 368, in 23 KB |
| the same: CPU µs | 906, 925, 909 | 753, 801, 749 |
| as text: CPU µs | 909, 944, 901 | 798, 798, 793 |
| `BenchmarkNewSession`: allocations | 1,768, in 145 KB | 709, in 73 KB |
| the same: µs | 359, 600, 472 | 250, 260, 249 |

## The result
Three runs of each commit, in turn, on a 32-core AMD EPYC virtual machine that ran nothing else. The books balanced in every one.

| | before (a29d21b) | after (90a0691) |
|---|---|---|
| **ceiling on 16 cores, commits/s** | 17,042, 19,910, 20,005 | **25,214, 26,466, 26,157** |
| its CPU µs a commit | 839, 755, 739 | 556, 537, 552 |
| its second second, while 6,000 sessions start | 8,189, 13,575, 16,977 | 28,819, 26,538, 26,553 |
| at 5,000/s: p99 ms | 161, 157, 166 | 148, 156, 167 |
| its CPU µs a commit | 945, 909, 934 | 724, 784, 794 |
| point reads a second on 8 cores | 56,311, 60,207, 71,060 | 139,966, 148,300, 145,929 |
| stolen by the host, s in each 50 s run | 80, 33, 5 | 49, 40, 16 |

    CORES=0-15 scripts/bench --rate 0 --connections 6000 --duration 10s --warmup 6s
    scripts/bench --photos 200000 --duration 6s --warmup 2s
    CORES=0-7 scripts/bench --workload point-reads --rate 0 --connections 128 --photos 50000 --accounts 1000 --duration 2s --warmup 1s

The target is met, by 1-6%, in runs that are short: single seconds fell as low as 19,000. The main job's p99 is the store's, and did not
move beyond its spread.

The gain is not all from this entry. Between the two commits writes also left the library's iterators, transactions got admission
control, and a SELECT without FROM got cheaper. We did not measure them apart. Point reads gained more than we can explain by the iterators
alone, and we did not profile them.

## Not built
The gains here are estimates from profiles.

- **Sharing plans between sessions**: 3-4%, since each of 6,000 sessions finds its own plans out of the processor's caches,
  and much more while they all start. Expressions cache their types as they run, and the editors of foreign keys have state, so a
  plan would have to be lent to one session at a time, under a key of account, database and every variable. A mistake there
  gives one tenant another's privileges.
- **Decoding COM_STMT_EXECUTE ourselves**: 2-3%. vitess formats a name and fills a map for each parameter.
- **Skipping the read that finds the socket empty**: 2%. Go's poller forgets readiness when a read begins, so a client that
  sends ahead would hang.
- **Tables with an alias.** `FROM photos p WHERE p.id = ?` is still planned each time, as it was. The library drops the alias
  if a table chooses its own index. Some ORMs always write one, and they gain nothing from the cache or from this.

## Wrong guesses
- That allocation was the thing to cut. Allocating and collecting are 11-15% together. Most of a function's own time here seems to be
  cache misses: comparing a plan's two parameter types with the arguments' took 0.6% of the node.
- That a profile of allocations shows the seconds asked for. It ends at the last collection, so ours showed the
  tables being filled, and for a while we chased that.

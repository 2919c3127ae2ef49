# The tail: what is left, and what was not worth building

With the log's wait at about 156 ms, we followed the rest of the mix's p99. We had four suspects. None was the cause, which was
[the round trip for which a hot row is held](predicted-writes.md).

## CPU for each statement
A node spends about 700 µs on a commit and its read, which are some eight statements. One profile of 15 s, at 5,000 commits/s:

| | share |
|---|---|
| system calls, mostly on clients' sockets | 16% |
| Go's scheduler, waking processors and finding them work | about 17% |
| allocation, 48 KB a commit, of which images are a quarter | 11% |
| searching the memtable | 4% |
| reading the clock that counts suspend, which has no vDSO call in Go | 2 to 3% |

No function of ours has over 4%. A Bloom filter over the memtable, and a clock that is derived from Go's, might each save 2 or 3%. Both would
add a way to give a wrong answer, and the node is already level with MariaDB, so neither was built.

## The collector
Its pauses are 0.2 to 4 ms, rarely 10. Marking takes 70 to 140 ms on eight cores, about every 8 s, for 500 MB. We did not separate its effect from the machines' own jitter.
Each session's copy of the system variables is 26 KB of pointers, and is the first thing that we would shrink.

## Group commit
The commit mutex is held for about 22 µs, so at 5,000 commits/s it is a ninth busy, and waiting for all spinning mutexes is 1% of the CPU.
Having the first waiter append for the others was [built twice, and lost twice](throughput.md#the-ceiling). We did not build it a third time.

## Forwarding
The target was that a forwarded statement cost 1.5 times a direct one, counting both nodes. **It costs 1.8 to 2.0 times**: 1,641 and 1,529 µs a commit against
912 and 762, on separate machines. The owner's cost hardly changes. The forwarding node's is 55% system calls and scheduler: it has the client's socket
to serve, just as an owner would, and the trunk besides. `patches/trunk-writes.patch` has two attempts, each run once:

| the forwarding node | cores, for half of the mix | the same machine otherwise |
|---|---|---|
| a sender writes to the trunk itself if it is free, to spare two wake-ups | 2.08 | 2.08 when the writer sleeps 50 µs to gather more |
| `GOMAXPROCS=2` | 1.19 | 1.22 |
| `GOMAXPROCS=1` | 0.78 | 1.22 |

The first machine was a slower one, and has no run with the trunk as it is, so all that we know is that two opposite policies cost the same.
One processor saves a third, since nothing is ever woken. But any node may be given a database at any moment, and one processor would put its commits behind
every collection. An event loop for forwarded sessions would get that saving safely. It would mean replacing the wire library's goroutine for each connection.

A later profile, of one run at 1,500 commits/s on a busy machine, looked for copies and encoding, and found little. On the forwarding node, system calls were 29% and the scheduler 24%. All of `Link.Run`, which
encodes the request and decodes the reply, was 12%. On the owner, reading and writing the shared connection took 17%, and the messages under 6%. A better encoding could not reach the target, so we left the protocol alone.

## A store of 5 ms
A commit waits on average 5 ms for the next segment, at the default pace of 100 a second, and then 5 for the store. So a p50 of 12 ms leaves 2 for everything else, and
we take 4. With `--pace 200` it is 10.9 ms, for twice the bill. We kept the default.

## What separate machines taught
Sets of machines that were ordered alike had round trips from 2 to 8 ms under load, and one set drifted from 4 to 8 within minutes. A sale makes seven.
So the p99 is about 160 ms plus 8 to 15 round trips, and the target of 200 ms is met at 3 ms and missed at 4. No figure from one set means much without its round trip beside it.

# Trunks: one connection for all the sessions between two nodes

[Forwarding](routing.md) gave each session a TLS connection of its own. We blamed that for three misses: 16 nodes gave 61%
of linear, a planned move stopped commits for 2-3 s, and ten thousand forwarded clients used up a node's files. It was
the cause of the third, half of the second, and little of the first.

## Ours or a library's
Two hundred streams each echo 150 bytes over TLS on loopback, with both ends in one process on 8 quiet cores. Three runs, in turn:

| | round trips a second | CPU for each, µs |
|---|---|---|
| a connection each | 279,000-316,000 | 25-28 |
| hashicorp/yamux 0.1.2, as it comes | 30,400-31,000 | 120-125 |
| xtaci/smux 1.5.58, version 2 | 53,400-55,800 | 76-83 |
| `peer`'s trunk | 295,000-362,000 | 16-19 |

Both libraries pass each frame through one goroutine and a system call or two of its own, which is ten times slower than
not sharing at all. We did not try them over a writer that gathers. Ours appends to a queue, and its writer yields once before it
takes the queue: an idle node sends at once, and a busy one sends what a round of the scheduler has produced. Each stream has
a window of 256 KiB, so one that is not read stops only its sender. Opening a stream still waits for an answer. That costs a round
trip, and keeps a commit from being sent to a paused process, and so from being in doubt.

## Sixteen nodes
Sixteen machines of 4 cores, as one cluster or as eight of two, so that both use the same processors. Each has four equal
databases, with 400 connections each that go to any node. One run each, with every sale audited.

| | 16 nodes, commits/s | idle |
|---|---|---|
| a connection for each session | 23,400 | 31% |
| trunks | 22,300 | 31% |
| trunks, and clients that go straight to the owner | 57,000 | 28% |
| trunks, with the [regulator](noisy-neighbours.md#too-strict) off | 52,000 | 8% |
| the same, resting for a quarter of the round trip after each write (`1990eef`) | 53,200 | 13% |

Trunks alone gained **nothing**. Our next guess was that the queue had formed in the network, where yielding cannot see
it, so we built a writer that paces itself by the round trip. That gained nothing either, and was removed in `c07de95`. The clue had been
in every run: a third of each node was idle, even with no forwarding. A dump of the goroutines showed 1,200 of them waiting
for the regulator, which was protecting four greedy tenants from each other. It also left a trunk nothing to gather.
We should have taken that dump first. [The figures now](../docs/performance.md#the-cluster) have both changes.

## What is left
A node in a cluster of 16 forwards 94% of its statements, and one in a cluster of two 50%. For 85% of linear, forwarding
would have to add under half of a statement's cost. By the rates at 2 and 16 nodes it adds more than all of it, on machines that tunnel
each packet through a process. The share cannot pass 100%, so little more is lost after 8 nodes.

The way round is not to forward. `/readyz/DATABASE` lets a balancer send a tenant to its owner, and that is linear.

A trunk has no pulse of its own. If it alone is lost without a word, while the two nodes hear each other, its sessions wait for TCP,
or until a new stream has gone unanswered for 10 s.

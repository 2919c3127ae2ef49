# Failover, and the length of the lease

Commits must resume within 5 s of an owner's death. A takeover is a claim, a seal, the 2 s lease with
its 10% margin, and a first commit, which leaves about 2 s for everything else.

## etcd is too slow to notice
Its shortest lease is 2 s, so waiting for one to run out would use all of that, and fail altogether when
etcd is down. Peers listen to each other instead, but only to those that they have business with: the
owners that they forward to or stand by for. A process that dies closes its connections, which is heard
at once. One that is paused misses its pulses for 0.8 s.

A wrong suspicion is safe, but a node that has lost its own network suspects everybody, and would take
its databases back as fast as it lost them. So silence needs most of up to five witnesses, and the
suspect counts as a vote against. A refused connection counts as mere silence unless the stream before
it was seen to close, because a firewall can refuse too. Backing off for each repeated takeover, as a
lone node does, was dropped for small clusters before it was measured: after a few honest failovers of
one database it would have added tens of seconds.

## Measured
`scripts/bench-cluster`: three nodes, a store at 50-200 ms, every statement forwarded, a standby in place,
every sale audited. One run each, on a 32-core machine that others were overloading.

| fault | commits/s | load average | no commits for | of that, opening | p99 first back under 1.5 times normal |
|---|---|---|---|---|---|
| kill -9 | 2,000 | 45 | 3.2-3.4 s | 2.8 s | 8 s after the fault |
| pause | 2,000 | 66 | 3.8-4.0 s | 2.7 s | 10 s |
| cut off from the store | 2,000 | 75 | 4.2-4.4 s | 2.8 s | 10 s |
| `varve move` | 2,000 | 70 | **1.1-1.3 s** | 0.9 s | 7 s |
| SIGTERM | 2,000 | 160, 90 | 0.9-1.1 s, **1.1-1.3 s** | 0.9 s, 1.1 s | the machine could not keep up |
| kill -9 | 5,000 | 27 | 4.7-4.9 s | | **not in the 20 s that the run had left** |
| kill -9, a later build | 5,000 offered, 3,000 done | 115 | 4.3-4.5 s | 2.9 s | behind before the fault |
| `varve move` | 5,000 | 50 | **1.7-1.9 s** | | behind before the move |

The planned move misses its 1 s here. With no load, the opening of a moved database took 0.53 to 0.68 s,
and the first commit adds a round trip. The target peeks at the manifest that the owner has just
written, which the owner could hand it; that would save one of those, and is not done.

After any change of owner, every session is made anew and plans its statements again, while the backlog
queues on the hot rows. At 5,000 a second that held the new owner near its arrival rate for 7 s before it
began to catch up. We have not separated those causes. Plans shared between sessions are the first thing to try.

## The lease
The gap is the lease times 1.1, plus 1.1 s after a kill, 1.7 s after a pause and 2.1 s after a cut. We ran
only 2 s, so by that arithmetic the longest lease that keeps all three under 5 s is about 2.6 s. A shorter one
buys time one for one, but a database that is only read must renew it twice in each lease, and reads
stall whenever the store takes longer than half of it.

## What went wrong
- **The end of an outage moved databases.** A node that the store does not answer says so, and another
  takes over if the store answers that one. When a whole-store outage ended, the first node to be answered
  took the databases of those that had not yet recovered. Our guess that a few seconds of hysteresis would
  cover it was wrong for short outages, in which an idle node never knew that it had been cut off. Now
  the owner probes once more, after its heir has, before it lets go. That costs a real cut 0.4 s.
- An owner that could speak but not hear was never replaced, as its pulses still got out. `varve verify`
  found that. Pulses are now answered.
- At a load average of 150, one run lost links to a node that was only starved, and 21 transactions were
  retried. `--patience` is for such machines.

## On separate machines
Later, at 5,000 commits/s on five quiet machines, commits stopped for 3.7 s after a kill, 4.5 s after a pause and 5.3 s
after a cut: see [the plot](../docs/performance.md#the-cluster). The slow recovery above turned out not to be planning. It
was the hottest row losing its [optimism](concurrency-control.md) for ten seconds because a client had hung up. With that
fixed, the backlog of a kill cleared in 4 s, not 16. The planned move was worse there than here, at 2-3 s.

## A move in under a second
Each step was added to the last, on five quiet machines at 5,000 commits/s with 3,000 connections. A pause is counted in tenths of a second
without a commit, so the true one is up to 0.2 s longer than shown.

| | pauses, s |
|---|---|
| before | 2-3 |
| [trunks](trunks.md); the owner saves a heat map and archives its log first, and hands over its last manifest | 0.7 to 1.3, and 0.8 in seven of twelve |
| those who waited are let in 100 µs apart | 0.5, 0.6, 0.7, 0.8, 1.7 |
| the owner checkpoints first, if one will soon be due | 0.6, 0.7, 0.8, 0.8, 0.8, 0.9, 1.1 |
| it hands over a copy of its last archive too | see [the figures](../docs/performance.md#the-cluster) |

Let in at once, three thousand sessions plan their first statements in step, and none commits for 0.3 s. We take the 1.7 s to have
been a checkpoint that ended after the heir had warmed, as the pause came after the database had opened; it has not recurred.

What remains is four trips to the store in a row: the archive, the release, the claim and a commit. The heir's claim could itself end the
owner's epoch, on the owner's word, which would leave two. We did not build that. Nothing that one node tells another can now make
a takeover unsafe, and that is worth a quarter of a second. What the owner hands over is only a copy, which its checksum in the manifest vouches for.

Before, a standby looked for a later manifest before it claimed. After a crash there seldom is one, so dropping that made every failover a trip shorter.

One move of the nine that we measured next took 42 s to warm, and then paused commits for 1.3 s. Preparing makes two merges in quick
succession, and the second can delete slots that the standby has listed and not yet read. It waited out such a 404 for 20 s, which a test on
virtual time shows. The standby now gives slots 3 s, since the archive has them anyway.

## The floor after a kill
This is arithmetic on [the steps](../docs/architecture.md#a-takeover), with a store at 50 to 200 ms. We changed nothing.

| step, in a row | s |
|---|---|
| Peers hear the connections close, and ask witnesses | about 0; 0.8 if the node is silent |
| The claim: at least one trip | 0.05 to 0.2 |
| Finding the last segment, and sealing: at least one | 0.05 to 0.2 |
| The lease and its margin, which hide the second manifest and the replay | 2.2 |
| The first commit: one trip | 0.05 to 0.2 |

That is 2.35 to 2.8 s, and an idle cluster takes about 2.8. So only the lease is worth attacking.

| option | against it |
|---|---|
| Skip the wait if the owner's connections were closed | A firewall closes them too, and the owner would go on serving stale reads. |
| Have a process on the dead node's host vouch for its death | It would save 2.2 s after `kill -9`, and nothing when a machine is lost. A message could then make a takeover unsafe. |
| Run transactions during the wait, and hold their replies | It saves one trip. Each connection can have only one waiting, so the backlog stays. |
| `--lease 1s` | It saves 1.1 s today, but reads stall whenever the store takes over half a second. |

## Three known issues, and what each would take
These are sketches. None was tried.

- **A small node replays a huge commit.** Replay would have to stream a commit's writes into a checkpoint, and not hold the record and the memtable at once. Or placement could pass over nodes that are too small for a database's tail.
- **Stalled databases hold up a neighbour's large writes.** Memory that waits on a refusing prefix needs a cap for the whole node, with the rest kept for databases whose writes land. What they hold already can be freed only by closing them.
- **A very slow store spoils a stop.** A close should go on while its requests succeed, within the stop's 90 s, and not end at 20. Beyond that it needs fewer trips in a row, such as one manifest for the archive and the release.

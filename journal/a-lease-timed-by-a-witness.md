# A lease timed by a witness

A machine that is frozen with its clocks stopped wakes believing in its lease, and [answers stale reads](bugs/a-frozen-machine-dated-commits-early.md). This is the design that is to end that. It has been model-checked, and [tried](#a-first-build), but is not in the program yet.

## The rule

An owner does not time its own lease. It asks another node, the witness, to read its monotonic clock, and answers a request only if one of these holds.

1. It has two readings of that clock, less than a lease apart. It had heard the first before it sent the slot that gave the lease. It asked for the second after the request arrived.
2. It has won a slot that it first sent after the request arrived.

The witness keeps no state, and no takeover need tell it anything. So the bucket alone is still enough to recover, and a node that is alone, or hears no answer, has the second way.
One question serves all the requests that are waiting, in every database. The same two readings can time the cached accounts and names, a replica's lease and the grace of a lock.

## What the model showed

[The model](../model/frozen/varve.pml) freezes the owner at any moments, restarts the witness, and delays or loses any message. No read is stale in its 5.3 million states. Each of these changes gives one.

| change | the stale read |
|---|---|
| `OWN_CLOCK` | Today's bug. |
| `SILENCE_CONFIRMS` | The witness does not answer, and the owner falls back on its own clock. |
| `SHARE_OLD_QUESTION` | A request uses a question that was already under way. Its answer was given before the freeze. |
| `SHARE_OLD_SLOT` | The same for a slot. |
| `TIMED_FROM_WIN` | The first reading is the one heard when the slot was won, and the freeze came before that. |
| `IGNORE_RESTART` | The two readings are from different lives of the witness. |
| `FROZEN_TOGETHER` | The witness was frozen along with the owner. |

The last is a limit of the first way, and no mistake to avoid: a witness should be in another zone, or at least on another host. Only the second way needs no clock at all.

## Ways that were not taken

- **A witness that has heard of every takeover** must be told of each, and so a dead one would hold up a recovery.
- **Moving the node's own clock on by what it has missed** would let a witness with a fast clock shorten a successor's wait.

## A first build

It took about 300 lines, and was not merged, because the main job did not finish on a node with no peer.

- `clock.Witness` kept the readings, and let all who waited share a question. A session noted each request's arrival in its context, so that its accounts and its lease shared one reading.
- Only `wal.Writer.ConfirmLease` and `tenant.Catalog.Sync` asked. A replica's lease, the fallback lease and the claims of named locks were not yet covered.
- A peer was asked over one lasting connection, with 200 ms of patience.
- The store's dates were the second witness, with a second allowed for their rounding. Without them, the survivor of two nodes could use no account until the system database had failed over, and a lone node would send two PUTs in a row for each statement.

The mix was offered 5,000 transactions a second for 15 s, on eight cores, three times in turn with its parent, 4c591086. The cluster was the owner and one drained peer, on loopback.

| case | commits a second | a cached read's median, ms | a sale's p99, ms | CPU for a commit, µs |
|---|---|---|---|---|
| cluster, `CALL`, before | 4,997-5,009 | 0.65-0.85 | 159-185 | 721-740 |
| after | 4,972-5,012 | 1.44-1.58 | 155-168 | 836-874 |
| cluster, defaults, before | 4,380-4,425 | 0.79-1.12 | 301-310 | 937-969 |
| after | 4,373-4,400 | 2.07-2.54 | 313-316 | 1,038-1,066 |
| alone, either way, after | not finished in 90 s, where 40 had been enough | | | |

Alone, each statement waits 50-200 ms for the store, with its transaction's locks held. Why the run then did not end was not traced. The next things to try are to ask once for a transaction, which is all that promise 12 needs, and to ask while the statement runs.

# A lease timed by a witness

A machine that is frozen with its clocks stopped wakes believing in its lease, and [answers stale reads](bugs/a-frozen-machine-dated-commits-early.md). This is the design that is to end that. It has been model-checked, and is not built.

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
- **The store's dates as the witness** would need a GET where the second way needs a PUT. But they tell whole seconds, against a lease of two, and [can be wrong](clocks.md).
- **Moving the node's own clock on by what it has missed** would let a witness with a fast clock shorten a successor's wait.

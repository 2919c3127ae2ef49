# The two ends of a statement

## The problem
A statement passed 26 frames between the protocol and the executor. One type, `Session`, had 156 methods. It was both the client's end and the owner's, and asked which in 15 places.
Of the last 504 fixes, 140 were in it. The transaction's mode was assigned in 14 places, and five more state machines sat beside it.

## The shape

| package | job |
|---|---|
| `parse` | Says what kind of statement each is, in `Traits`, once for each cached statement. |
| `conn` | The decisions of the client's end, as `State.Step`, with no I/O: the three guards, held replies, and commands that trail a commit. Only it knows of a lost transaction. |
| `session` | Drives `conn`, and routes each request to a `run.Runner`. It reads no syntax tree. |
| `run` | The owner's end. `Local.Run` admits, attempts, and confirms or commits, in one loop. It cannot call the client's end, since it does not import it. |

A local and a forwarded statement now pass 8 frames each, which `TestFewFramesLieBetweenTheProtocolAndTheExecutor` counts. [A sale, through the code](../docs/commit-path.md) follows them.
Most of the 18 that went were wrappers that took a closure. Each became a step before the call and a step after it, so `Session.Serve` and `Local.Run` can be read from top to bottom.

No scenario's expectation changed, and the first build that compiled passed the tests of `session`, `wire` and `cluster`.

## The choices

| question | chosen | why not the other |
|---|---|---|
| Where does the session's state live? | In the `run.Local` of the client's node, which a link copies to the owner and back. | We had planned for `conn` to hold it, and to send changes with every request. But `SET` and `USE` run on the client's node, and need the variables where the executor finds them. A local statement would have paid for encoding what it could share. |
| Does `forward.Link` implement `Runner`? | No. `session.remote` does, over a link. | It must export and adopt the state, and kill the session when locks are lost. A link only frames messages. |
| Does a reply carry a `Fate`? | No. It is still an error. | The first sketch had one. Nodes of release 0.4.0 send only errors, so it would have been worked out from the error anyway, and been a second truth. Add it with `Resolve`. |
| Is the undo log a list of changes in order? | No. It keeps each variable's first value for each marked point. | A procedure's loop would grow a list without bound, and the points of its transactions overlap those of its statements, so a list could not be cut back. |
| Who assigns the mode? | `txnmode.Machine.Step`, whose field is private. It panics if an open transaction would change its mode by anything but its end or an upgrade. | A test that searches for assignments would miss a struct that is overwritten whole, which is how most transactions ended. |
| Which replies are confirmed? | All, unless the plan says that it uses no data and no database was touched. A kind of statement that has no plan goes by its syntax. | Before, a reply was confirmed only if some code had said that it touched a database. The one cost is that a query which fails before it has a plan now waits for its transaction's reads. |
| A simpler rule for the guards: any error that MySQL could not give closes the connection | Not taken. | It would delete most of `conn`. But it changes answers, and every failover would empty every pool. |
| Should the layers above import `run`? | No. `session` has aliases of five types. | `run` is also the name of many of their functions and variables. |

`Local.Run` has the only loop from which a client's statement runs again. A commit and a procedure's statement can also run again by themselves, through `retrier.retry`. Both use the same `retrier.cure`.

Three behaviours changed on purpose.

- When errors replace held replies, the transaction is now always rolled back. Before, a `COMMIT` that was refused before it ran could leave it open on the owner's own node.
- A `PREPARE` that fails always discards the old statement of that name, as in MySQL.
- The age of a snapshot is sent whatever the cluster version, since every peer has release 0.4.0 or later.

## What a replay across owners will need
It was not built. The client's end already makes every `run.Request`, and outlives the owner. It lacks only what the owner learns while it runs one, which is all in the request's `record`: the time, the seed, the numbers drawn, the keys skipped, and the digest of the reply.

1. Send the `record` back with each reply that `retrier.record` has logged, or say that the log is lost. Send the first values of `replayLog.variables` likewise.
2. `session.remote` keeps a copy of each such request until the transaction ends.
3. `Runner` gains `Replay`, which is `retrier.replay` over the requests that it is given. `remote.lose` is the one place where a lost link ends a transaction, so call it from there.

A learned lock belongs in `Local.admit`, before the statement is enlisted. `retrier.replayOne` knows which request's reply has changed.

## The cost
The target was to halve the share of "session, wire, statistics and turns" in a saturated sale. **It was missed: the share fell by about a fifth.**

These are from `perf` on one saturated core, with 1,000 connections, the simple sale, `--trust-clock`, and every answer checked. The machine was crowded, and a sale took 245 to 365 µs.
So the figure is the layers' time as a fraction of the time in the sockets, which no change here touches. Allocation is left out. Each is one run of 20,000 samples or more.

| build | the layers, against the sockets |
|---|---|
| before the split | 0.91 |
| after it, with one saving of the session for each request | 0.97 |
| and a prefetch of the session as its command arrives | 0.80 |
| and again after a turn or a commit; the request reused; arguments in one allocation | 0.74 |
| and a prefetch of the stack | 0.71 |

So the split itself gained nothing, and cost a little: the client's end is one more allocation to miss.

The profile showed why. No function did much work. Each sample sat on the first load from some part of the session, and one such miss was 0.15 to 0.2% of a sale.
A statement met about forty, one after another, as each pointer came from the line before. Package `prefetch` asks for all of them at once.
It does so as the poller wakes the connection and before the `read`, so the kernel's work hides the wait. [An earlier trial](point-statements.md#what-lost) gained under one point. It used loads, which block, and came after the read.

These are µs for a whole sale, from three rounds of `TOGETHER=1 scripts/bench-cpu`, in which the three servers took turns on one core. That makes each figure larger, and makes misses dearer than they are on a core of one's own.

| | round 1 | round 2 | round 3 |
|---|---|---|---|
| before the split | 476 | 363 | 396 |
| after it, with the prefetches switched off; this build has other changes too | 477 | 351 | 381 |
| the same build, with the prefetches | 379 | 325 | 348 |

In an earlier three rounds, with four servers, the build took 357 to 470 µs without the prefetches, and 365 to 429 with them. So its best run was no better.
They were measured on one AMD processor, with one core for the node. On other architectures the package does nothing.

A cached point read made six allocations in these layers, and makes three: its arguments, its transaction and the closure that takes its rows.

What is left has no peak. Turns take about 3 points of the sale, and waking a goroutine is half of that. The prefetches and the first miss before them take 1.5.

### Tried, and not kept

| | result |
|---|---|
| `MADV_HUGEPAGE` and `MADV_COLLAPSE` on the heap. This time we checked that four fifths of it had huge pages. | 381 → 356 and 449 → 433 µs, side by side on one core. That is 4 to 7% of the whole node. It needs a thread that watches the heap's mappings, and we did not study what it does to the memory budget. It is worth a second look. |

### Wrong guesses

- That saving the session twice was costly. `save` had 1.1% of a sale, but it seems only as the first to touch some lines. With one save, 1.1% appeared in a function that runs before it.
- That fewer frames would be quicker. A call costs nothing beside a miss.

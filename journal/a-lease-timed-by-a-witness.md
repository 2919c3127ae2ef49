# A lease timed by a witness

A machine that is frozen with its clocks stopped woke believing in its lease, and [answered stale reads](bugs/a-frozen-machine-answered-stale-reads.md). This is the design that ended that.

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

Alone, each statement waits 50-200 ms for the store, with its transaction's locks held. We blamed the locks. The second build showed that opening the pool took most of that time: each connection prepares its statements one by one, and each of those waited too.

## What was built

`clock.Panel` puts the questions. A request waits for an answer once, and after that each check of a lease, of the cached accounts or of a replica's lease compares its start with `Horizon`, without waiting.
Whatever confirms a lease without saying that it has waited, as a job, a backup or a replica's read index does, asks for itself.

- **Two peers are read every 250 ms**, though only the first is asked. A new witness can time nothing that began before its first reading. Without a second, the death of the first would void the cached accounts, just when it may have taken the system database with it.
- **A peer on the same machine is passed over.** Its reading of the time since boot falls between the asker's own two. A cluster on loopback is excepted.
- **The store is asked** after 50 ms of silence from each peer, at most 20 times a second. Every reply's date can begin a timing. If it tells no date, or its dates go back, only a slot that is sent afterwards counts.
- **With a peer, each statement asks, and each commit asks again.** At first they all shared their packet's question. An independent tester froze a node during a `LOAD DATA`, which then committed after `DROP USER` had returned.
- **With none, statements that arrive in one read of the socket** share a question, so a pipeline still shares its waits. Such a node answers nothing during an outage, not even a login or `SELECT 1`.
- **Only an answer makes a node alone.** At first silent peers did, and the same tester read for a whole lease on a node whose network came back late.
- **Locks.** Once a witness has shown a freeze of over 2 s, the next statement or commit of a holder confirms its locks' leases. In a cluster the holder of a named lock is disconnected, since a rival's claim may have come and gone.
- **A lone node's feed does not ask.** It did at first, for each batch, and an independent tester found it 95 times slower. It has no commit from after a freeze until some request has asked. [One that it relays does ask](bugs/a-relayed-feed-outlasted-a-revoke-after-a-freeze.md).
- **A `file://` store needs no witness**, as its successor would be on the same machine.

### What it costs

The mix was offered 5,000 transactions and 5,000 reads a second for 15 s, three times in turn with a27956d1, at first before the testers' fixes. The cluster was the owner and a drained peer on loopback, on ten cores. Between zones, add their round trip to every statement.

| case | commits a second | a cached read's median, ms | a transaction's median, and p99, ms | CPU for a commit, µs |
|---|---|---|---|---|
| cluster, defaults, before | 4,371-4,398 | 0.7-1.0 | 107, 297-306 | 1,044-1,077 |
| after | 4,384-4,418 | 1.1-1.4 | 109-111, 298-312 | 1,149-1,171 |
| cluster, `CALL`, before | 4,986-5,031 | 0.6-0.8 | 140-144, 172-181 | 781-806 |
| after | 4,984-5,021 | 1.0 | 138-141, 161-168 | 898-900 |
| alone, 2,000 connections, before | 4,392-4,428 | 0.7 | 105-106, 288-298 | 1,068-1,176 |
| after, with too few connections to keep up | 3,661-3,801 | 2,847-3,234 | 2,968-3,326, 6,656-7,340 | 947-1,020 |

045f3aaf, which also has the fixes of doubts, closing segments and values, was timed in the same way.

| case | commits a second | a cached read's median, ms | a transaction's median, and p99, ms | CPU for a commit, µs |
|---|---|---|---|---|
| cluster, defaults, before | 4,399-4,435 | 0.7-0.9 | 106-107, 293-296 | 1,037-1,060 |
| after | 4,361-4,443 | 1.3-1.4 | 107-110, 298-307 | 1,178-1,183 |
| cluster, `CALL`, before | 4,982-5,008 | 0.6-0.8 | 138-142, 168-173 | 757-809 |
| after | 4,998-5,044 | 1.0-1.1 | 136-143, 163-170 | 941-970 |
| alone, 4,000 connections, before | 4,394-4,414 | 0.6-0.9 | 106-111, 295-306 | 1,067-1,131 |
| after | 4,345-4,412 | 159-160 | 282-283, 732-786 | 863-886 |

The rate holds everywhere. A cluster pays 13 to 21% more CPU. A lone node pays about 160 ms for each read and transaction, and needs the connections to wait in. Three earlier runs of that last case did not open their pool in 100 s.

### What it does not cover

**With no peer, the later statements of an open transaction do not wait**, and nor does its `COMMIT`. They have a question asked, and go on. The first build made them wait, which holds every locked row for a trip to the store at each statement.
Their rows are still right: the transaction began before the freeze, and comes before the successor's commits in the serial order, and a replaced owner commits nothing. But for one trip to the store after the thaw,
such a transaction can use a privilege that was revoked meanwhile. That was [mended later](bugs/a-lone-nodes-transaction-outlasted-a-freeze.md).

**A witness that was frozen at the same time** vouches wrongly, as does a store whose dates fall behind by just the length of the freeze. Only a slot for each request would need no clock.

## What an independent tester found later

- [A lease of over a minute was cut short](bugs/a-long-lease-was-cut-to-a-minute.md), and [losing a zone stalled the other](bugs/losing-a-zone-stalled-the-others-statements.md).
- **On a lone node, a `max_execution_time` of 50 ms failed a quarter of the cached reads.** The tester blamed late renewals of the lease. We renewed earlier, and 39 of 127 still failed; a trace showed no read that waited for a slot.
  The limit counts the trip to the witness, as it does any wait, and a periodic sweep enforces it. So this is the cost above, and the change was dropped.

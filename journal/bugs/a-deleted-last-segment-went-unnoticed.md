# The deletion of a log's last segment lost commits in silence

An owner died, and somebody deleted its last segment. The successor sealed the empty slot, and served without the commits that had been there, even if it was a standby that had been told of them.
A standby that had replayed them failed once, but had recorded the early end by then, so the next try succeeded.

- **Cause.** Nothing in the store points to the last segment, and a takeover disregarded all that its node knew.
- **Fix.** Each node remembers, for each log, the highest slot that it has won, has read, or has been told by the writer is won (`wal.Witness`). Sealing starts after that slot.
  So the end that goes into the manifest includes the missing segment, and every later takeover names it as corrupt until it is put back or [given up](../../docs/corruption.md#the-last-segment-of-a-log).
- **Cost.** A new field in an owner's reports to its standby, which earlier builds ignore, and a mutex at each won slot.
- **Test.** `TestADeletedLastSegmentIsNamedIfTheSuccessorKnewOfIt`.

## The closing segment

A review pointed out that the argument below shows only a cost, where a single object is lost. A commit on a quiet database lay in one object, to which nothing pointed, for 10 s.

- **Fix.** Half a second after its last records became durable, a log sends an empty segment that builds on them. Own and shared logs have one sender, so both do. Any successor then reads back to the missing segment, and names it.
  A database that changes logs just then, and commits no more, archives at once instead.
- **The protocol is unchanged.** A writer could always send an empty segment, to renew its lease, and the models let it do so at any time. 0.3.0 reads a closing segment as a renewal, so there is no gate on the version.
- **A trap.** A segment that another builds on could not be given up alone, and to give up two costs a wait of two minutes. That wait is for an acknowledgement which the second's late win might release.
  A closing segment is sent only once all before it has been reported, and says so by the nonce 0. So readers pass over it, and the cure is as it was.
- **Another.** Retries in new slots would fill the window during an outage. A closing segment keeps its slot, and is not hedged.
- **Cost**, worked out. One PUT for each commit that no other follows within half a second: $13 a month at one such commit a second, and about twice that at most, for each log. It counts against the pace. No commit waits for it, and a busy or idle log sends none.
- **Tests.** `internal/engine/db/closing_test.go`.

An independent tester then found these faults in this, whose tests are in the same file.

| it showed as | fix |
|---|---|
| Giving up one segment also dropped a deleted one, in silence. | Whoever passes over a closing segment must find its base, or a waiver there. |
| It still did, if that one's closing segment was gone too. The waiver's error hid the other's, and only the first slot of a trail was looked at. | A loss that has not been given up is reported first, and a closing segment is passed only after its trail has been read. A deleted closing segment beside a waiver must now be given up too. |
| A corrupt closing segment between two commits shut an own log. | A lost slot is skipped if its neighbours' records join. |
| A recovery from a replicated bucket ignored a closing segment whose base had not arrived. | It reports the commits that any segment builds on. |

A shared log's closing segment also lists its members' ends. So if the last segment with commits is ruined, only the databases that had commits in it stay shut.
If the very last object is ruined, all stay shut until it is put back or given up. A segment with a neighbour's commit and one without can be ruined to the same bytes, so to open the neighbour could lose that commit. Giving up a closing segment loses nothing.

## Three guards that failed

One case was left: the owner dies before its closing segment, and somebody deletes the last segment. [The patch](../patches/guards-of-the-last-segment.patch) has three guards against that, and their test.
It runs one database's own log in virtual time, on the store of 50-200 ms, with commits that arrive at random. Each figure is the range of three runs.

| guard | p50 at 5,000 commits/s, ms | p99 | PUT/s | PUT/s at 3 commits/s | a crash at the acknowledgement, and the last records are deleted |
|---|---|---|---|---|---|
| none | 93 | 148-150 | 99-100 | 13.5-14 | unnoticed |
| Send the closing segment at once | 93 | 149 | 100 | 20 | still unnoticed |
| Acknowledge only once another segment builds on it | 189 | 264-265 | 99-100 | 17 | named, unless the other is deleted too |
| Store each segment twice, and wait for both | 126 | 180-181 | 198-199 | 29 | not tried: only the writing was built |

The first shortens the half second to one request, for half as many PUTs again in a quiet log, but a crash can fall in any interval. That holds for all evidence that is sent after the acknowledgement,
so we did not build a hint to etcd every 100 ms, which would also be 4,000 writes a second from 400 nodes (computed). The other two miss the targets of 110 and 165 ms in every commit, to guard against the
deletion of one object and not of two. None was kept.

We had guessed that the wait for a second segment would cost a busy log little, since the next is sent 10 ms later. But a segment can build only on a win that is already known, so it costs a whole trip.

## What remains

If there is no closing segment yet, or that is deleted too, a successor that knows nothing cannot notice. Take two histories. In one the owner dies just before it sends its last segment. In the other the segment lands, its commits are acknowledged, the owner dies, and the segment is deleted.
The store and every surviving node can be the same in both. The first is an ordinary crash, after which the database must open, so it opens in the second too. The argument holds for any protocol,
if all that was written for the last commit is deleted. To wait for a second copy of each segment would only raise the number of deletions from one to two, at twice the requests.

| other evidence | why it is not used |
|---|---|
| Manifests and archives | They are used. What they cover is no longer in segments alone, and a shared log's manifest already names a won slot. |
| Seals that an earlier successor left | Seals after an empty slot are also what a successor leaves that died while it was sealing that slot. |
| A stale listing that still shows the segment | It lasts only seconds, and the store is not trusted for its listings. |
| Waiting for the standby to hear of a segment before its commits are acknowledged | The standby's memory is lost with its machine, and the database must open when every machine is lost. So the two histories can still be the same. |
| The delete markers of a bucket that keeps versions | Not every store has them, and to delete a version leaves none. |
| etcd | It holds no positions, and to write one before each acknowledgement would make commits depend on it. |

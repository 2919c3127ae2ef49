package cache

import "slices"

// queueID says what kind of records a segment holds. It is stored in its file.
type queueID uint8

const (
	freshQueue  queueID = iota // pages that have yet to be used again
	provenQueue                // pages that were
	scanQueue
	bulkQueue
	denseQueue
	spareQueue // a Standby's leaves
	spareDenseQueue
	queueCount
)

func (q queueID) isSpare() bool { return q == spareQueue || q == spareDenseQueue }
func (q queueID) isDense() bool { return q == denseQueue || q == spareDenseQueue }

// Any queue may fill space that is free. When space is short, one that is over
// its share gives way first, which leaves lookups' entries 80% at the least.
const (
	densePercent = 90
	// These are of what the dense queue leaves.
	scanPercent  = 5
	bulkPercent  = 15
	freshPercent = 40

	// fullDenseLivePercent bounds compaction at about six bytes copied for each that it frees.
	fullDenseLivePercent = 85

	// denseLifetimes is how many times as long as a leaf a dense entry may go unused. Both
	// cost one trip to replace, and the leaf is some tens of times the size.
	denseLifetimes = 256
)

func firstQueue(class Class, isGhost bool) queueID {
	switch {
	case class == Dense|spare:
		return spareDenseQueue
	case class&spare != 0:
		return spareQueue
	case class == Scan:
		return scanQueue
	case class == Bulk:
		return bulkQueue
	case class == Dense:
		return denseQueue
	case isGhost:
		return provenQueue
	}
	return freshQueue
}

// next is where a record goes that was used while it was in q.
func (q queueID) next() queueID {
	switch {
	case q == bulkQueue:
		return q
	case q.isDense():
		return denseQueue
	case q == spareQueue:
		return freshQueue
	}
	return provenQueue
}

// queues orders the segments that are on disk. Only the flusher changes it, so
// the flusher may read it, but for liveBytes, without the lock.
type queues struct {
	segments    [queueCount][]*segment // oldest first
	chargeBytes [queueCount]int64
	turns       uint64
	shares      shares
}

func (q *queues) push(s *segment) {
	q.turns++
	s.turn = q.turns
	q.segments[s.queue] = append(q.segments[s.queue], s)
	q.chargeBytes[s.queue] += s.chargeBytes
	for _, u := range s.usage {
		q.shares.add(u.db, u.chargeBytes)
	}
}

func (q *queues) remove(s *segment) {
	i := slices.Index(q.segments[s.queue], s)
	q.segments[s.queue] = slices.Delete(q.segments[s.queue], i, i+1)
	q.chargeBytes[s.queue] -= s.chargeBytes
	for _, u := range s.usage {
		q.shares.add(u.db, -u.chargeBytes)
	}
}

func (q *queues) all(yield func(*segment) bool) {
	for _, segments := range q.segments {
		for _, s := range segments {
			if !yield(s) {
				return
			}
		}
	}
}

func (q *queues) count() (n int) {
	for _, segments := range q.segments {
		n += len(segments)
	}
	return n
}

func (q *queues) bytes() (n int64) {
	for _, bytes := range q.chargeBytes {
		n += bytes
	}
	return n
}

// emptiest returns the segment that is most worth compacting, or nil if none is.
func (q *queues) emptiest() *segment {
	var best *segment
	for s := range q.all {
		if q.worthCompacting(s) && (best == nil || s.liveBytes*best.packedBytes < best.liveBytes*s.packedBytes) {
			best = s
		}
	}
	return best
}

// worthCompacting reports whether at least half of a segment is replaced pages or slack.
//
// Once the dense queue is full, much less will do there. Every update of a cached row leaves dead
// space, and otherwise that alone would turn the queue so fast that the less popular rows were lost.
// The same goes for standbys, whose budget counts only what is live.
func (q *queues) worthCompacting(s *segment) bool {
	livePercent := int64(50)
	if s.queue.isSpare() || s.queue == denseQueue && q.denseIsFull() {
		livePercent = fullDenseLivePercent
	}
	return 100*s.liveBytes <= livePercent*s.packedBytes
}

func (q *queues) denseIsFull() bool { return q.chargeBytes[denseQueue]*100 > q.bytes()*densePercent }

// due returns the segment whose records must next show that they are in use.
func (q *queues) due() *segment {
	for _, queue := range []queueID{spareQueue, spareDenseQueue} {
		if segments := q.segments[queue]; len(segments) > 0 {
			return segments[0]
		}
	}
	dense := q.segments[denseQueue]
	if q.denseIsFull() {
		return dense[0]
	}
	other := q.dueOfOthers()
	waited := func(s *segment) uint64 { return q.turns - s.turn + 1 }
	if len(dense) > 0 && waited(dense[0]) > denseLifetimes*waited(other) {
		return dense[0]
	}
	return other
}

func (q *queues) dueOfOthers() *segment {
	total := q.bytes() - q.chargeBytes[denseQueue]
	over := func(queue queueID, percent int64) bool { return q.chargeBytes[queue]*100 > total*percent }
	switch {
	case over(scanQueue, scanPercent):
		return q.segments[scanQueue][0]
	case over(bulkQueue, bulkPercent):
		return q.segments[bulkQueue][0]
	}
	pages := provenQueue
	if over(freshQueue, freshPercent) {
		pages = freshQueue
	}
	// A share is not a reservation: what has waited longer than the pages goes first.
	oldest := q.segments[pages][0]
	for _, queue := range []queueID{scanQueue, bulkQueue} {
		if segments := q.segments[queue]; len(segments) > 0 && segments[0].turn < oldest.turn {
			oldest = segments[0]
		}
	}
	return oldest
}

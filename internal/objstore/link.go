package objstore

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"
)

const (
	// A request of over bulkBytes is a bulk transfer, unless it is the log's. Smaller
	// ones, such as the read of a page, never wait for the link.
	bulkBytes = 64 << 10
	// maxProbeBytes takes in every segment, but not the chunks of a log's backlog.
	maxProbeBytes = 5 << 18
)

// linkWeights share out a full link. Checkpoints get the most, as commits stop
// if those fall too far behind, but nothing gets none.
var linkWeights = [priorities]int64{PriorityQuery: 2, PriorityCheckpoint: 4, PriorityBackground: 1, PriorityWarmUp: 1}

// link keeps bulk transfers from filling the network's queues, where the log
// would wait behind them. They wait here instead, within the limit that congestion.go finds.
//
// Those that wait take turns by self-clocked fair queueing. A flow is one tenant's
// reads or writes at one priority, so a flood of images delays only that tenant's images.
type link struct {
	mu         sync.Mutex
	congestion congestion
	transfers  int   // in flight
	bytes      int64 // of those
	waiting    []*transfer
	// virtualTime is the finish tag of the last transfer to be let out of the queue.
	virtualTime int64
}

// transfer is a request that is waiting for the link.
type transfer struct {
	bytes     int64
	finishTag int64 // link.waiting is in this order
	admitted  chan struct{}
}

func newLink() *link { return &link{congestion: newCongestion(time.Now())} }

func (r *request) isBulk() bool { return r.priority != PriorityLog && r.bytes > bulkBytes }

func (r *request) isProbe() bool {
	return r.priority == PriorityLog && r.kind == kindCreate && r.bytes <= maxProbeBytes
}

// enter waits until r may be sent. Unless it fails, leave must follow.
func (l *link) enter(ctx context.Context, who *tenant, r *request) error {
	if l.tryEnter(r) {
		return nil
	}
	t := l.enqueue(who, r)
	select {
	case <-t.admitted:
		return nil
	case <-ctx.Done():
		if !l.withdraw(t) {
			l.leave(r)
		}
		return ctx.Err()
	}
}

// tryEnter is enter for a request that is not worth a wait.
func (l *link) tryEnter(r *request) bool {
	if !r.isBulk() {
		return true
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.waiting) == 0 && l.tryAdmitLocked(r.bytes)
}

func (l *link) enqueue(who *tenant, r *request) *transfer {
	l.mu.Lock()
	defer l.mu.Unlock()
	lastTag := &who.finishTags[r.priority][r.kind]
	*lastTag = max(*lastTag, l.virtualTime) + r.bytes/linkWeights[r.priority]
	t := &transfer{bytes: r.bytes, finishTag: *lastTag, admitted: make(chan struct{})}
	place := sort.Search(len(l.waiting), func(i int) bool { return l.waiting[i].finishTag > t.finishTag })
	l.waiting = slices.Insert(l.waiting, place, t)
	l.refillLocked()
	return t
}

// withdraw takes t out of the queue, and returns false if it has just been admitted.
func (l *link) withdraw(t *transfer) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	i := slices.Index(l.waiting, t)
	if i < 0 {
		return false
	}
	l.waiting = slices.Delete(l.waiting, i, i+1)
	l.refillLocked()
	return true
}

func (l *link) leave(r *request) {
	if !r.isBulk() {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.transfers--
	l.bytes -= r.bytes
	l.congestion.idle(time.Now())
	l.refillLocked()
}

// tryAdmitLocked always admits a lone transfer, so that none is too big to send.
func (l *link) tryAdmitLocked(bytes int64) bool {
	allowed := l.congestion.allowedBytes()
	if l.congestion.logIsOverdue(time.Now()) {
		allowed = minLimitBytes
	}
	if l.transfers > 0 && l.bytes+bytes > allowed {
		return false
	}
	l.transfers++
	l.bytes += bytes
	l.notePeakLocked()
	return true
}

func (l *link) refillLocked() {
	for len(l.waiting) > 0 && l.tryAdmitLocked(l.waiting[0].bytes) {
		t := l.waiting[0]
		l.waiting, l.virtualTime = l.waiting[1:], t.finishTag
		close(t.admitted)
	}
	l.notePeakLocked()
}

func (l *link) notePeakLocked() {
	round := &l.congestion.round
	round.peakBytes = max(round.peakBytes, l.bytes)
	round.pressed = round.pressed || len(l.waiting) > 0
}

// beginProbe describes the link as one of the log's PUTs sets out. Either endProbe or dropProbe must follow.
func (l *link) beginProbe(bytes int64) probe {
	l.mu.Lock()
	defer l.mu.Unlock()
	lone := l.transfers <= 1
	p := probe{
		sent:  time.Now(),
		bytes: bytes,
		quiet: lone || l.bytes <= minLimitBytes,
		stale: !lone && l.bytes > l.congestion.allowedBytes(),
	}
	l.congestion.expect(p)
	return p
}

func (l *link) endProbe(p probe) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.congestion.observe(time.Now(), p)
	l.refillLocked()
}

func (l *link) dropProbe(p probe) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.congestion.forget(p)
	l.refillLocked()
}

// LinkStats describes the node's bulk transfers: images, packs and the like.
type LinkStats struct {
	LimitBytes   int64 // on those in flight, or zero if the log has shown no need of one
	WaitingBytes int64
}

// Link returns the state of the link, which all views of a Client share.
func (c *Client) Link() LinkStats {
	l := c.link
	l.mu.Lock()
	defer l.mu.Unlock()
	var stats LinkStats
	if l.congestion.limit != noLimit {
		stats.LimitBytes = l.congestion.limit
	}
	for _, t := range l.waiting {
		stats.WaitingBytes += t.bytes
	}
	return stats
}

package quota

import (
	"container/heap"
	"math"
	"time"

	"github.com/varvedb/varve/internal/base/ticket"
)

// The queue decides who is next, and does no I/O. Between tenants it is start-time fair
// queueing: the one that has used least goes first. Each tenant has four lanes, in two pairs.
//
//	short, for 3/4 of the tenant's time if both pairs want it:  admitted, then newShort
//	long, for the rest:                                         yielded in rotation, joined by one newLong at a time
//
// In each pair what has begun goes before what has not. So under overload the
// backlog gathers in the two new lanes, where it has cost nothing, and can be refused.
// Within a lane the oldest goes first: see Seat.ticketLocked.
type lane int

const (
	admitted lane = iota // has not run, but cannot be refused
	newShort
	newLong // the last statement of its shape was long
	yielded
	lanes
)

const (
	// credit is how far a tenant that has used less than its share may get ahead of the others.
	credit = 20 * time.Millisecond
	// walkInLead is how far ahead of the first in the queue a tenant may be, and still not have to queue.
	walkInLead = credit / 2
	// shortWeight is how much more time short statements get than long ones.
	shortWeight = 3
	// A statement is long once it has yielded longSlices times, and young until it has youngSlices times.
	longSlices, youngSlices = 2, 100
	// maxPasses is how many turns in a row may go past a tenant's newShort lane.
	maxPasses = 64
	// maxYoung is how many young statements hold back newShort too. That is for long ones which no shape foretells, as in mid-transaction.
	maxYoung      = 64
	maxLongShapes = 256
	costSamples   = 128
)

func (l lane) isNew() bool { return l == newShort || l == newLong }

// entrant is a statement's place in the queue.
type entrant struct {
	seat            *Seat
	tenant          *tenant
	lane            lane
	young, foreseen bool // of a yielded one
	arrived         time.Duration
	arrivedAtWork   time.Duration // by Machine.Worked
	ticket          ticket.Ticket
	in              *ticket.Queue[*entrant] // its lane, or overload.turnedAway; nil once it has left
	called          chan error              // gets nil for a turn, or ErrOverloaded
	timer           *time.Timer             // stopped, unless it waits with a limit
}

// backlog is a tenant's part of the queue.
type backlog struct {
	lanes           [lanes]ticket.Queue[*entrant]
	waiting         int
	young, foreseen int // how many of those are
	longShapes      map[uint64]bool

	used      time.Duration // its virtual time
	shortLead time.Duration // how far the short lanes are ahead of their share
	cost      time.Duration // a moving average of what it is charged for each new transaction
	passes    int
	begun     [lanes]float64 // how many turns each lane has had, in about the last lateAfter of work
	fadedAt   time.Duration  // the work that had been done when begun last faded
	index     int            // in queue.tenants, if any is waiting
}

type queue struct {
	tenants byUse // those that have a statement waiting
	waiting int
	// level is the virtual time. A tenant that has used less is under its share.
	level time.Duration
	// charged is what all tenants were charged, in about the last lateAfter of work.
	charged time.Duration
}

func (q *queue) add(w *entrant) {
	t := w.tenant
	if t.waiting == 0 {
		q.bringLevel(t)
		heap.Push(&q.tenants, t)
	}
	w.in = &t.lanes[w.lane]
	w.in.Join(w.ticket, w)
	q.count(w, 1)
}

// bringLevel is for a tenant that has nothing waiting. What it used while nobody else was waiting is no debt.
func (q *queue) bringLevel(t *tenant) { t.used = min(max(t.used, q.level-credit), q.level+credit) }

// walkIn gives a statement its turn without a place in the queue, unless some that are waiting should go first.
func (q *queue) walkIn(t *tenant, l lane) bool {
	if t.waiting == 0 {
		q.bringLevel(t)
	}
	if l == newLong || q.waiting > 0 && (l == newShort || t.has(admitted) || q.isAhead(t)) {
		return false
	}
	t.noteCalled(l)
	return true
}

// isAhead reports whether a tenant's short statements have had more than their share, at the expense of some that are waiting.
func (q *queue) isAhead(t *tenant) bool {
	return t.used > q.tenants[0].used+walkInLead || t.shortLead > 0 && (t.has(yielded) || t.has(newLong))
}

// noteLeft follows an entrant's removal from its lane.
func (q *queue) noteLeft(w *entrant) {
	t := w.tenant
	w.in = nil
	q.count(w, -1)
	if t.waiting == 0 {
		heap.Remove(&q.tenants, t.index)
	}
}

func (q *queue) count(w *entrant, change int) {
	q.waiting += change
	w.tenant.waiting += change
	if w.young {
		w.tenant.young += change
	}
	if w.foreseen {
		w.tenant.foreseen += change
	}
}

// next removes the statement whose turn it is, if there is any.
func (q *queue) next() *entrant {
	if q.waiting == 0 {
		return nil
	}
	t := q.tenants[0]
	q.level = max(q.level, t.used)
	lane := t.nextLane()
	t.noteCalled(lane)
	w := t.lanes[lane].Take(0)
	q.noteLeft(w)
	return w
}

func (b *backlog) has(l lane) bool { return b.lanes[l].Len() > 0 }

func (b *backlog) noteCalled(l lane) {
	b.passes++
	b.begun[l]++
	if l == newShort || !b.has(newShort) {
		b.passes = 0
	}
	if l.isNew() {
		b.cost -= b.cost / costSamples
	}
}

// fade forgets the turns that were had long before so much work had been done.
func (b *backlog) fade(work time.Duration) {
	if work == b.fadedAt {
		return
	}
	for l := range b.begun {
		b.begun[l] *= fading(work - b.fadedAt)
	}
	b.fadedAt = work
}

// fading is the weight that a moving sum gives to what came before so much work.
func fading(work time.Duration) float64 { return math.Exp(-float64(work) / float64(lateAfter)) }

func (b *backlog) nextLane() lane {
	short, long := admitted, yielded
	if b.has(newShort) && (b.passes >= maxPasses || !b.has(admitted) && b.young <= maxYoung) {
		short = newShort
	}
	if b.has(newLong) && b.foreseen == 0 {
		long = newLong
	}
	if b.has(short) && (!b.has(long) || b.shortLead <= 0) {
		return short
	}
	return long
}

func (q *queue) charge(t *tenant, used time.Duration, long bool) {
	t.used += used
	t.cost += used / costSamples
	q.charged += used
	if t.waiting > 0 {
		heap.Fix(&q.tenants, t.index)
	}
	if long {
		used *= -shortWeight
	}
	t.shortLead = min(max(t.shortLead+used, -credit), slice)
}

func (b *backlog) noteLong(shape uint64) {
	if b.longShapes == nil || len(b.longShapes) == maxLongShapes {
		b.longShapes = map[uint64]bool{}
	}
	b.longShapes[shape] = true
}

// byUse implements heap.Interface.
type byUse []*tenant

func (h byUse) Len() int           { return len(h) }
func (h byUse) Less(i, j int) bool { return h[i].used < h[j].used }

func (h byUse) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *byUse) Push(t any) {
	t.(*tenant).index = len(*h)
	*h = append(*h, t.(*tenant))
}

func (h *byUse) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

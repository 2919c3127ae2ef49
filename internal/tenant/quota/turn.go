package quota

import (
	"context"
	"hash/maphash"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base/ticket"
	"github.com/varvedb/varve/internal/txn/lock"
)

const (
	// slice is how long a statement runs before it yields.
	slice = time.Millisecond
	// maxCharge bounds what one turn costs a tenant. A turn is timed by the wall, so it may include a wait that nobody reported.
	maxCharge = 10 * slice
	// longStall is a wait that costs a statement its turn. Thousands may have gathered behind the same thing, such as a database that is opening.
	longStall = 100 * time.Millisecond
	// Such a crowd was admitted for nothing. So one of it that had hardly begun, by having called Yield
	// fewer than earlyYields times, is on probation: if it proves long, it queues as a new transaction again.
	earlyYields = 16
	spared      = earlyYields + 1
	// ended is for whatever runs outside Begin and End, such as a replay. It is never refused.
	ended = spared + 1
	// yieldsPerLook spares most calls of Yield a reading of the clock.
	yieldsPerLook = 32
	// seniorTurns is more than most transactions have statements.
	seniorTurns = 32
	// longBacklog is about as many short statements as a round takes.
	longBacklog = 16
)

// Statement is what the queue needs to know of one. Those with the same fingerprint are expected to take about as long.
type Statement interface{ Fingerprint() string }

var shapeSeed = maphash.MakeSeed()

func shapeOf(st Statement) uint64 { return maphash.String(shapeSeed, st.Fingerprint()) }

// Standing says whether a statement may be refused.
type Standing bool

const (
	// Admitted belongs to work that has begun, or that its client could not repeat.
	Admitted Standing = false
	// Refusable would be the first of its transaction to have an effect.
	Refusable Standing = true
)

// usage is what a seat's statement has had of saturated processors.
type usage struct {
	since atomic.Int64 // when it last began to run, or zero if it is not being timed
	ran   atomic.Int64 // before that, since it last waited in the queue
	timed atomic.Bool  // End has something to do

	stalledAt atomic.Int64 // when its present wait began, or zero
	hasTurn   atomic.Bool  // not if it began before the processors were saturated, or has since had a long stall

	yields  atomic.Int32  // its calls of Yield, up to earlyYields, or else spared or ended
	calls   atomic.Uint32 // of Yield, by all its statements
	refused atomic.Bool   // after it had begun

	backlogged bool

	urgency atomic.Pointer[lock.Urgency]

	// Shares.mu guards the rest.
	shape      uint64 // zero if it began before the processors were saturated
	slices     int    // how often it has yielded
	foreseen   bool   // it has waited as a new long statement
	probation  bool   // see earlyYields
	lastTicket ticket.Ticket
	turns      int           // that it has queued for with lastTicket
	roundEnds  time.Duration // until when it may pass its turn on
}

// Begin waits for a statement's turn, if the processors are saturated. That wait, and no later one, is charged to the
// request's budget, and fails with ticket.ErrExpired when that is spent. End must follow, unless it fails.
func (s *Seat) Begin(ctx context.Context, st Statement, standing Standing) error {
	all := s.shares
	s.yields.Store(0)
	if standing == Admitted {
		s.Spare()
	}
	if all.hasRoom() {
		s.backlogged = false
		return nil
	}
	shape, now := shapeOf(st), all.now()
	all.mu.Lock()
	lane := admitted
	if standing == Refusable && s.tenant.longShapes[shape] {
		lane = newLong
	} else if standing == Refusable {
		lane = newShort
	}
	s.shape, s.slices, s.foreseen, s.roundEnds = shape, 0, lane == newLong, 0
	s.backlogged = s.tenant.waiting >= longBacklog
	if now < all.openUntil && all.queue.walkIn(s.tenant, lane) {
		all.mu.Unlock()
		s.beginSlice(now)
		return nil
	}
	err := s.waitAndUnlock(ctx, lane, now, s.bearer.Left())
	s.bearer.Spend(all.now() - now)
	if err != nil {
		s.yields.Store(ended)
	}
	return err
}

// Backlogged reports whether many of the tenant's statements were waiting when the last one began. Its client then gains
// more from the node's efficiency than it loses by a short delay. It is for the goroutine that calls Begin.
func (s *Seat) Backlogged() bool { return s.backlogged && s.shares.saturated.Load() }

// Spare says that the running statement is about to have an effect, and so may no longer be refused.
func (s *Seat) Spare() {
	if s.yields.Load() < spared {
		s.yields.Store(spared)
	}
}

// SetUrgency has the seat's statements queue as short ones while u is raised, however long they are. u may be nil.
func (s *Seat) SetUrgency(u *lock.Urgency) { s.urgency.Store(u) }

// hasRoom is nearly the whole cost of a statement while the processors are not saturated.
func (s *Shares) hasRoom() bool {
	if !s.active.Load() {
		s.active.Store(true)
	}
	return !s.saturated.Load()
}

// Yield is for every loop that can make a statement long. If the statement has had no slice of saturated processors,
// or has used it, it waits for a turn. An error must end the statement. Any goroutine may call it.
func (s *Seat) Yield(ctx context.Context) error {
	if n := s.yields.Load(); n < earlyYields {
		s.yields.CompareAndSwap(n, n+1)
	}
	if s.refused.Load() {
		return ErrOverloaded
	}
	all := s.shares
	if s.calls.Add(1)%yieldsPerLook == 0 {
		all.queueIfOverdue()
	}
	if all.hasRoom() {
		return nil
	}
	now, since := all.now(), time.Duration(s.since.Load())
	hasTurn := s.hasTurn.Load()
	if hasTurn && since == 0 {
		s.resume(now)
		return nil
	} else if hasTurn && time.Duration(s.ran.Load())+now-since < slice {
		return nil
	}
	all.mu.Lock()
	if s.tenant == nil { // a job has outlived its session
		all.mu.Unlock()
		return nil
	}
	s.chargeLocked(now)
	err := s.waitAndUnlock(ctx, s.nextLaneLocked(hasTurn), now, ticket.Unlimited)
	if err == ErrOverloaded {
		s.refused.Store(true)
	}
	return err
}

func (s *Seat) beginProbationLocked() { s.probation = s.probation || s.yields.Load() < earlyYields }

func (s *Seat) nextLaneLocked(hadTurn bool) lane {
	if !hadTurn {
		s.beginProbationLocked()
		return admitted
	}
	s.slices++
	if s.slices == longSlices {
		s.tenant.noteLong(s.shape)
	}
	if s.slices == longSlices+1 && s.probation && s.yields.Load() < spared && s.tenant.crowded() {
		s.foreseen = true
		return newLong
	}
	if s.urgency.Load().Raised() {
		return admitted
	}
	return yielded
}

func (s *Seat) waitAndUnlock(ctx context.Context, lane lane, now, limit time.Duration) error {
	all := s.shares
	if !all.saturated.Load() {
		all.mu.Unlock()
		return nil
	}
	w := all.entrants.Get().(*entrant)
	*w = entrant{seat: s, tenant: s.tenant, lane: lane, arrived: now, arrivedAtWork: all.overload.work, called: w.called, timer: w.timer}
	w.ticket = s.ticketLocked(lane)
	w.young = lane == yielded && s.slices < youngSlices
	w.foreseen = w.young && s.foreseen
	s.since.Store(0)
	if !all.overload.turnsAway(&all.queue, w, now) {
		all.queue.add(w)
	}
	s.passOnLocked(now)
	all.mu.Unlock()
	all.wakeDispatcher()

	err := all.await(ctx, w, limit)
	if err == nil {
		s.beginSlice(all.now())
	}
	return err
}

// ticketLocked returns the seat's place in a lane. A transaction goes first by its age, since it may hold rows that many wait for.
// But a few long ones would then take every turn. So after seniorTurns it queues as a newcomer, and long statements go round.
func (s *Seat) ticketLocked(lane lane) ticket.Ticket {
	t := s.bearer.Ticket()
	if t != s.lastTicket {
		s.lastTicket, s.turns = t, 0
	}
	s.turns++
	if lane == yielded || lane == admitted && s.turns > seniorTurns {
		return ticket.New()
	}
	return t
}

// await returns once w has left the queue.
func (s *Shares) await(ctx context.Context, w *entrant, limit time.Duration) error {
	defer s.entrants.Put(w)
	var expired <-chan time.Time
	if limit != ticket.Unlimited {
		w.timer.Reset(limit)
		defer w.timer.Stop()
		expired = w.timer.C
	}
	select {
	case err := <-w.called:
		return err
	case <-expired:
	case <-ctx.Done():
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if w.in == nil {
		return <-w.called
	}
	w.in.Leave(w)
	turnedAway := w.in == &s.overload.turnedAway
	if !turnedAway {
		s.queue.noteLeft(w)
	}
	switch {
	case ctx.Err() != nil:
		s.overload.noteAbandoned(w)
		return ctx.Err()
	case turnedAway:
		s.stats.Refused++
		return ErrOverloaded
	}
	return ticket.ErrExpired
}

func (s *Seat) beginSlice(now time.Duration) {
	s.ran.Store(0)
	s.stalledAt.Store(0)
	s.hasTurn.Store(true)
	s.resume(now)
}

func (s *Seat) resume(now time.Duration) {
	s.timed.Store(true)
	s.since.Store(int64(now))
}

// End ends the statement. It returns ErrOverloaded if Yield has, and the statement must then fail with that.
func (s *Seat) End() error {
	s.yields.Store(ended)
	if !s.timed.Load() {
		return nil
	}
	s.timed.Store(false)
	s.hasTurn.Store(false)
	now := s.shares.now()
	s.shares.mu.Lock()
	defer s.shares.mu.Unlock()
	if s.foreseen && s.slices < longSlices { // others, such as its prepare, prove nothing
		delete(s.tenant.longShapes, s.shape)
	}
	s.chargeLocked(now)
	s.passOnLocked(now)
	s.shape, s.slices, s.foreseen, s.probation = 0, 0, false, false
	s.ran.Store(0)
	if s.refused.Swap(false) {
		return ErrOverloaded
	}
	return nil
}

// StallBegan implements base.StallObserver. A tenant does not pay for the time in which its statement waits.
func (s *Seat) StallBegan() {
	if s.since.Load() == 0 {
		return
	}
	now := s.shares.now()
	s.stalledAt.Store(int64(now))
	s.shares.mu.Lock()
	defer s.shares.mu.Unlock()
	s.chargeLocked(now)
	s.passOnLocked(now)
}

// StallEnded implements base.StallObserver. After a short wait the statement goes on with what is left of its slice, as it may have just been given a lock.
func (s *Seat) StallEnded() {
	if !s.timed.Load() {
		return
	}
	now := s.shares.now()
	if began := time.Duration(s.stalledAt.Swap(0)); began != 0 && now-began > longStall {
		s.hasTurn.Store(false)
	}
	s.resume(now)
}

// Rejoin is StallEnded after a wait that thousands may have shared, as for a page or for a database to open. They all
// wake at once, and whatever they did before their next Yield would keep heartbeats waiting. So each first waits for
// a turn, if the processors are saturated. Hold no mutex.
func (s *Seat) Rejoin() {
	all, began := s.shares, time.Duration(s.stalledAt.Load())
	s.StallEnded()
	all.queueIfOverdue()
	if s.yields.Load() == ended || all.hasRoom() {
		return
	}
	now, hadTurn := all.now(), s.hasTurn.Load()
	if hadTurn && (began == 0 || now-began < slice) { // no crowd has had time to gather
		return
	}
	all.mu.Lock()
	if s.tenant == nil {
		all.mu.Unlock()
		return
	}
	if hadTurn {
		defer s.ran.Store(s.ran.Load()) // or a scan of cold pages would never prove long
	} else {
		s.beginProbationLocked()
	}
	s.waitAndUnlock(context.Background(), admitted, now, ticket.Unlimited) // which cannot fail
}

// chargeLocked stops timing the statement, and makes its tenant pay.
func (s *Seat) chargeLocked(now time.Duration) {
	if since := time.Duration(s.since.Swap(0)); since != 0 && s.tenant != nil {
		used := min(max(now-since, 0), maxCharge)
		s.ran.Add(int64(used))
		s.shares.queue.charge(s.tenant, used, s.slices > 0 || s.foreseen)
	}
}

// passOnLocked gives what is left of the statement's round to the next in the queue.
func (s *Seat) passOnLocked(now time.Duration) {
	ends := s.roundEnds
	s.roundEnds = 0
	if now < ends {
		s.shares.callNextLocked(now, ends)
	}
}

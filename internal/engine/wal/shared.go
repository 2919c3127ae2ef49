package wal

import (
	"context"
	"log/slog"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/base/spinlock"
)

// maxMemberBytes is how much of one member's log the segments of a shared log carry
// at once. The rest waits in its queue, so a member's backlog delays only itself.
const maxMemberBytes = 256 << 10

// SharedConfig is what a Shared log needs to start.
type SharedConfig struct {
	Epoch  Epoch
	Pace   Pace
	Clock  clock.Clock
	Logger *slog.Logger
	// Stalled is called, again and again, while a quick log cannot win a slot. It must not wait.
	Stalled func()
}

// Shared writes a log that carries the groups of many Writers. It sends segments, and
// works out how far the floor can rise. Manifests and deletion are left to its caller.
//
// A part that it has taken is carried until it is durable, even if its member has left.
type Shared struct {
	sender  *sender
	changed chan struct{}
	lost    chan struct{}
	lose    func() // closes lost, once

	// mu comes after a Writer's mutexes.
	mu           spinlock.Mutex
	stays        uint64  // the last number given to one
	seats        []*Seat // those that are occupied, or have parts above the floor
	ready        []*Seat // those that may have groups to send, in the order that they asked
	pending      []receipt
	durable      base.Seq // the part before pending
	wins         []win    // above the floor, in order
	floor        win
	departed     map[base.DatabaseID]base.Seq
	hasEnds      bool // its segments do: see Segment.Ends
	hasSummaries bool // and see Segment.Summarised
}

// receipt is what a Shared log remembers of a part.
type receipt struct {
	seat  *Seat
	last  base.Seq // of the member's records in it
	bytes int
}

// win is a won slot, with the parts that it made durable.
type win struct {
	slot     base.Slot
	parts    base.Seq // the last of them
	receipts []receipt
}

// NewShared starts a shared log. It sends nothing until there is something to do.
func (l Log) NewShared(cfg SharedConfig) *Shared {
	s := &Shared{changed: make(chan struct{}, 1), lost: make(chan struct{}), departed: make(map[base.DatabaseID]base.Seq)}
	s.lose = sync.OnceFunc(func() { close(s.lost) })
	sending := senderConfig{log: l, epoch: cfg.Epoch, feed: s, clock: cfg.Clock, logger: cfg.Logger}
	if l.Quick() {
		cfg.Pace, sending.stalled = cfg.Pace.InLogStores(), cfg.Stalled
	}
	s.sender = newSender(context.Background(), sending, cfg.Pace, 0)
	// It races out of savings of its own. Its members' together would keep it at its limit for good.
	s.sender.pipe.pacer.spare = recoverSavings(cfg.Pace, base.Commit{}, cfg.Clock)
	go s.sender.run()
	return s
}

// SetPace changes the log's budget from the next segment on.
func (s *Shared) SetPace(pace Pace) {
	if s.sender.log.Quick() {
		pace = pace.InLogStores()
	}
	s.sender.pace.Store(&pace)
}

// Changed receives when Advance may return something new.
func (s *Shared) Changed() <-chan struct{} { return s.changed }

// Lost is closed once the log sends nothing more. Its members must then move.
func (s *Shared) Lost() <-chan struct{} { return s.lost }

// Fence tells the log that somebody has closed it. It sends nothing more, and returns
// once it has learned what it can of the segments in flight.
func (s *Shared) Fence(ctx context.Context) {
	s.lose()
	s.sender.fence()
	select {
	case <-s.sender.stopped:
	case <-ctx.Done():
	}
}

// Stop stops the log at once, and returns the last slot that it has sent.
func (s *Shared) Stop() base.Slot {
	s.lose()
	s.sender.abort()
	return s.sender.pipe.nextSlot - 1
}

func (s *Shared) sealed() { s.lose() }

// hasRoom is false while segments are as large as they should get. The members' queues
// then wait for a win: to spill them would take a request for each member.
func (s *Shared) hasRoom(addedBytes int) bool {
	return groupsBytes(s.sender.pipe.groups...)+addedBytes < s.sender.pipe.stretched(maxCarriedBytes)
}

func (s *Shared) queued() bool {
	s.mu.Lock()
	ready := len(s.ready) > 0
	s.mu.Unlock()
	return ready && s.hasRoom(0)
}

// payer is the member that has waited longest, so that no member can spend another's savings.
// A member pays nothing for the segments that the log's own pace allows, and saves all of its base rate.
// A quick log's base rate is its whole budget, so it pays for itself.
func (s *Shared) payer() *savings {
	if s.sender.log.Quick() {
		return s.sender.pipe.pacer.spare
	}
	var saved *savings
	s.mu.Lock()
	if len(s.ready) > 0 {
		saved = s.ready[0].writer.savings
	}
	s.mu.Unlock()
	saved.deposit(s.sender.clock.Now(), s.sender.pipe.pacer.pace, math.Inf(1))
	return saved
}

// cut makes one group of what the ready members have to send.
func (s *Shared) cut() {
	defer s.noteEnds()
	var parts []Part
	var senders []*Seat
	bytes, commits := 0, 0
	for s.hasRoom(bytes) {
		seat := s.nextReady(senders)
		if seat == nil {
			break
		}
		senders = append(senders, seat)
		for _, g := range seat.cut() {
			parts = append(parts, Part{Member: seat.Member, Group: g})
			bytes += groupsBytes(g)
			commits += len(g.Times)
		}
	}
	if len(parts) == 0 {
		return
	}
	carriedBytes := groupsBytes(s.sender.pipe.groups...) + bytes
	for _, seat := range senders {
		seat.charge(bytes, carriedBytes)
	}
	s.mu.Lock()
	first := s.durable + base.Seq(len(s.pending)-len(parts)) + 1
	s.mu.Unlock()
	s.sender.pipe.add(groupOfParts(first, parts), false)
	s.sender.pipe.count(commits - len(parts)) // the pace follows commits
}

// noteEnds gives the next segment its Ends. That segment carries every part that has been cut and is not durable.
func (s *Shared) noteEnds() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.hasEnds {
		return
	}
	ends := []StayEnd{}
	for _, seat := range s.seats {
		if seat.lastArchived < seat.lastSent {
			ends = append(ends, StayEnd{Stay: seat.Stay, Last: seat.lastSent})
		}
	}
	s.sender.pipe.header.Ends, s.sender.pipe.header.Summarised = ends, s.hasSummaries
}

// nextReady returns nil once every ready member has had a turn.
func (s *Shared) nextReady(served []*Seat) *Seat {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.ready) == 0 || slices.Contains(served, s.ready[0]) {
		return nil
	}
	seat := s.ready[0]
	s.ready, seat.isReady = s.ready[1:], false
	return seat
}

func (s *Shared) won(slot base.Slot, last base.Seq) {
	s.mu.Lock()
	n := int(last - s.durable)
	receipts := slices.Clone(s.pending[:n])
	s.pending, s.durable = slices.Delete(s.pending, 0, n), last
	s.wins = append(s.wins, win{slot: slot, parts: last, receipts: receipts})
	s.mu.Unlock()

	for _, r := range receipts {
		r.seat.acknowledge(r)
	}
	signal(s.changed)
}

// Occupied reports whether any member is in the log, or has reserved a seat.
func (s *Shared) Occupied() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(s.seats, func(seat *Seat) bool { return !seat.vacated })
}

// Position is a member's last record in the slots up to a floor, or zero if it has none there.
type Position struct {
	Member
	Last base.Seq `json:"last,omitempty"`
}

// Progress is the state of a shared log at one moment.
type Progress struct {
	// Floor is a won slot whose parts their members have all archived, and Parts is the last of those.
	Floor base.Slot
	Parts base.Seq
	Last  base.Slot // the highest that has been won
	// Members are those that are in the log, or that have parts above the floor.
	Members []Position
	Bytes   map[uint64]int // that each of their stays has above the floor
	// Departed has the last record of each database that has been a member, and is not among those for that stay.
	Departed map[base.DatabaseID]base.Seq
	// Unarchived reports whether any member has yet to archive a part. If so, LongestWait
	// is the longest that such a member has gone without archiving anything.
	Unarchived  bool
	LongestWait time.Duration
}

// Advance raises the floor as far as the members' archives allow.
func (s *Shared) Advance() Progress {
	now := s.sender.clock.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	unarchived := func(r receipt) bool { return r.last > r.seat.lastArchived }
	for len(s.wins) > 0 && !slices.ContainsFunc(s.wins[0].receipts, unarchived) {
		s.floor, s.wins = s.wins[0], s.wins[1:]
		for _, r := range s.floor.receipts {
			r.seat.lastAtFloor = r.last
			r.seat.bytesAboveFloor -= r.bytes
		}
	}
	s.seats = slices.DeleteFunc(s.seats, func(seat *Seat) bool {
		gone := seat.vacated && seat.lastAtFloor == seat.lastSent
		if gone && seat.lastSent > s.departed[seat.DB] {
			s.departed[seat.DB] = seat.lastSent
		}
		return gone
	})

	p := Progress{Floor: s.floor.slot, Parts: s.floor.parts, Last: s.floor.slot, Departed: maps.Clone(s.departed), Bytes: make(map[uint64]int)}
	if len(s.wins) > 0 {
		p.Last = s.wins[len(s.wins)-1].slot
	}
	for _, seat := range s.seats {
		p.Members = append(p.Members, Position{Member: seat.Member, Last: seat.lastAtFloor})
		p.Bytes[seat.Stay] = seat.bytesAboveFloor
		p.Unarchived = p.Unarchived || seat.lastArchived < seat.lastSent
		p.LongestWait = max(p.LongestWait, seat.waitLocked(now))
	}
	return p
}

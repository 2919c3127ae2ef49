package wal

import (
	"context"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
)

// Seat is one member's place in a Shared log, and the route of its Writer there.
type Seat struct {
	Member
	log *Shared

	// These are set by take, before the seat is first ready.
	writer *Writer
	stay   *stay

	// These belong to the sender's goroutine.
	carriedBytes int // sent, and not yet durable
	cutBytes     int // in the latest cut

	// These are guarded by Shared.mu.
	isReady, vacated bool
	bytesAboveFloor  int
	// The member's last record that this log has taken, that the member's manifest has
	// archived, and that is in a slot up to the floor.
	lastSent, lastArchived, lastAtFloor base.Seq
	waitingSince                        clock.Instant // for an archive, if lastArchived < lastSent
}

// Reserve returns a seat with a new stay. The caller must pass it to Writer.MoveTo, or Vacate it.
func (s *Shared) Reserve(db base.DatabaseID) *Seat {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stays++
	seat := &Seat{Member: Member{DB: db, Stay: s.stays}, log: s}
	s.seats = append(s.seats, seat)
	signal(s.changed)
	return seat
}

// Epoch returns what the member's manifest must list before the seat is used.
func (s *Seat) Epoch(number base.Epoch) Epoch {
	sender := s.log.sender
	return Epoch{
		Number: number, Window: sender.epoch.Window, Lease: sender.epoch.Lease,
		Stay: Stay{Log: sender.log.Lineage.DB, Number: s.Stay},
	}
}

// Probe reports whether the log holds its lease, or comes to within the length of one.
func (s *Seat) Probe(ctx context.Context) bool {
	sender := s.log.sender
	ctx, cancel := context.WithTimeout(ctx, sender.epoch.Lease)
	defer cancel()
	for {
		leased, renewed := sender.lease.confirm(sender.clock.Now(), longAgo)
		if leased {
			return true
		}
		select {
		case <-renewed:
		case <-ctx.Done():
			return false
		}
	}
}

// SetPace changes the budget of the whole log. It is for a log's only member.
func (s *Seat) SetPace(pace Pace) { s.log.SetPace(pace) }

// Vacate gives the seat up. Its parts still hold the floor down until they are archived.
func (s *Seat) Vacate() {
	s.log.mu.Lock()
	defer s.log.mu.Unlock()
	s.vacated = true
	signal(s.log.changed)
}

// WriteEnds has the log's later segments list their Ends, and perhaps in summaries. Earlier builds can read neither.
func (s *Seat) WriteEnds(inSummaries bool) {
	s.log.mu.Lock()
	defer s.log.mu.Unlock()
	s.log.hasEnds, s.log.hasSummaries = true, s.log.hasSummaries || inSummaries
}

// Wait returns how long the member has had parts in the log without archiving any.
func (s *Seat) Wait() time.Duration {
	now := s.log.sender.clock.Now()
	s.log.mu.Lock()
	defer s.log.mu.Unlock()
	return s.waitLocked(now)
}

func (s *Seat) waitLocked(now clock.Instant) time.Duration {
	if s.lastArchived >= s.lastSent {
		return 0
	}
	return now.Sub(s.waitingSince)
}

func (s *Seat) take(w *Writer) *stay {
	s.writer = w
	s.stay = &stay{Stay: s.Epoch(0).Stay, route: s, sender: s.log.sender, left: make(chan struct{})}
	return s.stay
}

func (s *Seat) begin() { s.wake() }

func (s *Seat) wake() {
	log := s.log
	log.mu.Lock()
	defer log.mu.Unlock()
	if s.isReady {
		return
	}
	s.isReady = true
	log.ready = append(log.ready, s)
	if len(log.ready) == 1 { // otherwise the sender knows already
		signal(log.sender.wake)
	}
}

func (s *Seat) archived(last base.Seq) {
	now := s.log.sender.clock.Now()
	s.log.mu.Lock()
	defer s.log.mu.Unlock()
	if last > s.lastArchived {
		s.lastArchived, s.waitingSince = last, now
		signal(s.log.changed)
	}
}

func (s *Seat) uploading() bool { return false } // large payloads are uploaded before they are appended

func (s *Seat) leave() { s.Vacate() }

// cut returns the member's next groups, and enters them as the log's next parts. At the
// start of a stay those include the groups that the last log had not made durable.
func (s *Seat) cut() []Group {
	w := s.writer
	w.cutting.Lock()
	defer w.cutting.Unlock()
	s.cutBytes = 0
	if w.ending || w.stay.Load() != s.stay {
		return nil
	}
	w.carry(groupsOf(w.dequeue(int64(s.log.sender.pipe.stretched(maxMemberBytes) - s.carriedBytes))))

	now := w.cfg.Clock.Now()
	w.mu.Lock()
	defer w.mu.Unlock()
	s.log.mu.Lock()
	defer s.log.mu.Unlock()
	var groups []Group
	for _, g := range w.carried {
		if g.First <= s.lastSent {
			continue
		}
		if s.lastArchived >= s.lastSent {
			s.waitingSince = now
		}
		groups, s.lastSent = append(groups, g), g.Last().Seq
		s.log.pending = append(s.log.pending, receipt{seat: s, last: s.lastSent, bytes: groupsBytes(g)})
	}
	s.cutBytes = groupsBytes(groups...)
	s.carriedBytes += s.cutBytes
	s.bytesAboveFloor += s.cutBytes
	return groups
}

// charge counts the member's share of a segment that brings so many new bytes, and carries so many in all.
func (s *Seat) charge(newBytes, carriedBytes int) {
	s.writer.mu.Lock()
	defer s.writer.mu.Unlock()
	s.writer.usage.SharedSegments += float64(s.cutBytes) / float64(newBytes)
	s.writer.usage.SharedBytes += int64(s.cutBytes * carriedBytes / newBytes)
}

// acknowledge tells the member that a part is durable, which makes room for more of its queue.
func (s *Seat) acknowledge(r receipt) {
	s.carriedBytes -= r.bytes
	s.writer.publish(r.last, 0)
	if s.writer.queued() {
		s.wake()
	}
}

func (s *Seat) settle() base.Seq {
	defer s.Vacate()
	log := s.log
	log.mu.Lock()
	lastSent := s.lastSent
	log.mu.Unlock()

	ctx, cancel := context.WithTimeout(s.writer.ctx, fencedGrace)
	defer cancel()
	defer context.AfterFunc(log.sender.ctx, cancel)()
	if s.writer.WaitDurable(ctx, lastSent) == nil || log.sender.ctx.Err() == nil {
		return lastSent // a log that runs on will carry every part that it has taken
	}

	<-log.sender.stopped
	log.mu.Lock()
	defer log.mu.Unlock()
	last := s.writer.Durable()
	for _, r := range log.pending[:log.sender.inDoubt-log.durable] {
		if r.seat == s {
			last = r.last
		}
	}
	return last
}

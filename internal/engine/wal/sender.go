package wal

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/objstore"
)

// fencedGrace is how long a fenced writer waits to hear about its last
// segments. Each answer turns some unknown outcomes into known ones.
const fencedGrace = 3 * time.Second

// vouchLimit is how long after a slot was first sent its late win still vouches for an earlier one. It is
// more than a few tries take on the slowest store. A successor waits it out if both have been given up: see Waivers.Wait.
const vouchLimit = 2 * time.Minute

// stallAfter is how long a quick log may go without a win that it needs before it says so. That is
// a hundred times what a segment takes, and leaves time to change logs before a reader's lease runs out.
const stallAfter = time.Second

// feed is where a sender's groups come from, and where the news of them goes.
// Its methods are called on the sender's goroutine.
type feed interface {
	// queued reports whether cut may have something to add.
	queued() bool
	// payer returns the savings of the database whose commit is next, or nil.
	payer() *savings
	// cut adds groups to the pipeline, just before a segment is sent.
	cut()
	// won reports a slot that is higher than any won before, and the last record in it.
	won(slot base.Slot, last base.Seq)
	// sealed reports that a slot held a seal.
	sealed()
}

// sender is the goroutine that owns a pipeline and does its I/O. It holds the lease.
type sender struct {
	senderConfig
	lease *lease
	pace  atomic.Pointer[Pace]

	ctx     context.Context // ends when the sender stops
	cancel  context.CancelFunc
	wake    chan struct{} // tells run to look at the feed, the lease and fencing
	fencing atomic.Bool
	hurried atomic.Bool // until the next cut: see Writer.Hurry
	stopped chan struct{}
	inDoubt base.Seq // once stopped: the last record that may have landed

	// These belong to run until it has stopped.
	pipe     *pipeline
	copies   []Log
	stallAt  clock.Instant // when stalled is next due, or never
	reported base.Seq      // the last record that the feed knows to be durable
	results  chan result
	spilled  chan base.Seq
	tries    map[base.Slot]context.CancelFunc
	requests sync.WaitGroup
}

type senderConfig struct {
	log    Log
	epoch  Epoch // it sends to the slots above the floor
	feed   feed
	clock  clock.Clock
	logger *slog.Logger
	// stalled, unless it is nil, is called after each stallAfter without a win that is needed. It must not wait.
	stalled func()
}

type result struct {
	flight  *flight
	outcome outcome
	late    bool // it is a seal in one store, and the try has had its outcome from the others
	waived  bool // the slot held a segment that has been given up
	err     error
}

// newSender returns a sender of the records after durable. It does nothing until it is run.
func newSender(ctx context.Context, cfg senderConfig, pace Pace, durable base.Seq) *sender {
	header := Segment{DB: cfg.log.Lineage.DB, Epoch: cfg.epoch.Number, Nonce: max(rand.Uint64(), closingNonce+1)}
	s := &sender{
		senderConfig: cfg, wake: make(chan struct{}, 1), stopped: make(chan struct{}),
		pipe: newPipeline(header, cfg.epoch.Window, pace, durable), reported: durable, copies: cfg.log.copies(), stallAt: never,
		results: make(chan result), spilled: make(chan base.Seq), tries: make(map[base.Slot]context.CancelFunc),
	}
	s.pipe.startAbove(cfg.epoch.Floor)
	if cfg.log.Quick() {
		s.pipe.latency = quickLatency
	}
	s.pace.Store(&pace)
	s.lease = newLease(cfg.epoch.Lease, s.wake)
	s.ctx, s.cancel = context.WithCancel(objstore.WithPriority(ctx, objstore.PriorityLog))
	return s
}

// fence has the sender send nothing more, learn what it can of the segments in flight, and stop.
func (s *sender) fence() {
	s.fencing.Store(true)
	signal(s.wake)
}

// abort stops the sender at once.
func (s *sender) abort() {
	s.cancel()
	<-s.stopped
}

func (s *sender) run() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for s.ctx.Err() == nil && !s.pipe.fenced {
		timer.Stop()
		due, now := s.poll(), s.clock.Now()
		if due <= now {
			s.hurried.Store(false)
			s.feed.cut()
			s.send(now)
			due = s.poll()
		}
		if due = min(due, s.watchForStall(now)); due != never {
			timer.Reset(due.Sub(s.clock.Now()))
		}
		if !s.pipe.fenced {
			s.await(timer.C)
		}
	}
	for timer.Reset(fencedGrace); s.pipe.flyingBytes() > 0 && s.await(timer.C); {
	}
	s.cancel()
	s.requests.Wait()
	s.inDoubt = s.pipe.mayHaveLanded()
	close(s.stopped)
}

// watchForStall returns when it should be called again.
func (s *sender) watchForStall(now clock.Instant) clock.Instant {
	switch {
	case s.stalled == nil || s.pipe.idle():
		s.stallAt = never
	case s.stallAt == never:
		s.stallAt = now.Add(stallAfter)
	case s.stallAt <= now:
		s.stalled()
		s.stallAt = now.Add(stallAfter)
	}
	return s.stallAt
}

// poll tells the pipeline what callers have asked for, and returns when it is due.
func (s *sender) poll() clock.Instant {
	s.pipe.pacer.setPace(*s.pace.Load())
	s.pipe.pacer.savings = s.feed.payer()
	s.pipe.hurried = s.hurried.Load()
	s.pipe.renewFrom = s.lease.wantedFrom()
	s.pipe.fenced = s.pipe.fenced || s.fencing.Load()
	return s.pipe.due(s.feed.queued())
}

// await handles one event. It returns false if time ran out or the sender was aborted.
func (s *sender) await(timeout <-chan time.Time) bool {
	select {
	case r := <-s.results:
		s.finish(r)
	case first := <-s.spilled:
		s.pipe.uploaded(first)
	case <-s.wake:
	case <-timeout:
		return false
	case <-s.ctx.Done():
		return false
	}
	return true
}

// send starts the pipeline's next request. A lease may count from now, which is
// safe because now was read before the request exists.
func (s *sender) send(now clock.Instant) {
	f := s.pipe.send(now)
	if f == nil {
		return
	}
	ctx, cancel := context.WithCancel(s.ctx)
	s.tries[f.slot] = cancel
	p := &proof{stores: len(s.copies)}
	for _, in := range s.copies {
		s.requests.Go(func() {
			if r, news := s.tryIn(ctx, in, f, p); news {
				select {
				case s.results <- r:
				case <-s.ctx.Done():
				}
			}
		})
	}
}

// tryIn sends a flight to one store. It returns news if that store's answers decide the try, or show a seal.
func (s *sender) tryIn(ctx context.Context, in Log, f *flight, p *proof) (r result, news bool) {
	var other *Segment
	epoch := s.epoch.Number
	r.flight = f
	r.err = in.Store.TryCreate(ctx, in.slotName(epoch, f.slot), f.data, orWaiver(in.slotCheck(epoch, f.slot, &other)))
	if taken, ok := errors.AsType[*objstore.TakenError](r.err); ok {
		// Only a seal can be there, or the waiver of an earlier try, once the log has been ended. Anything
		// else would mean a second writer in our epoch, which is just as good a reason to stop.
		r.outcome, news = p.sealed()
		r.waived, r.late = isWaiver(taken.Data), !news
		return r, true
	} else if r.err != nil {
		r.outcome, news = p.failed()
		return r, news
	}
	r.outcome, news = p.taken(in.marker == nil || s.lease.covers(s.clock.Now()))
	if p.over() {
		return r, news
	}
	r.err = in.marker.ReadMarker(ctx)
	r.outcome, news = p.markerRead(r.err == nil)
	return r, news
}

func (s *sender) finish(r result) {
	if r.late {
		s.pipe.fenced = true
		s.feed.sealed()
		return
	}
	// A store that was not needed for a win is left to finish, which keeps its connection, until dropStragglers.
	if cancel := s.tries[r.flight.slot]; cancel != nil && (r.outcome != outcomeWon || !s.log.Quick()) {
		cancel()
		delete(s.tries, r.flight.slot)
	}
	won, failures := s.pipe.won, s.pipe.failures
	s.pipe.finish(s.clock.Now(), r.flight, r.outcome)
	// A segment that was given up did land, and may be put back. One that a log store has refused may be in another.
	r.flight.lost = r.flight.lost && !r.waived && !s.log.Quick()
	switch {
	case r.outcome == outcomeSealed:
		s.feed.sealed()
	case s.pipe.won > won:
		s.log.noteLanded(s.epoch.Number, s.pipe.won)
		s.lease.renew(s.pipe.wonSent)
		s.stallAt = never
		s.report(r.flight)
		s.pipe.planClosing(s.clock.Now(), r.flight, s.reported == r.flight.last)
		s.dropStragglers()
	case s.pipe.failures > max(failures, failuresBeforeBackoff) && !s.pipe.fenced && !s.log.Quick():
		// This try's outcome is unknown already, so one more copy of it puts nothing new in doubt.
		s.requests.Go(func() {
			s.log.Store.SoundCreate(s.ctx, s.log.slotName(s.epoch.Number, r.flight.slot), r.flight.data, r.err)
		})
	}
	if outage := 2 * int(s.pipe.window); failures < outage && s.pipe.failures >= outage {
		s.logger.Warn("the log cannot reach the store; commits are waiting", "err", r.err)
	} else if failures >= outage && s.pipe.failures == 0 {
		s.logger.Info("the log has reached the store again")
	}
}

// report tells the feed what a win has proved. A win vouches for the one that it builds on, which was known before it was
// first sent: had the log been ended by then, this slot would hold a seal. So commits go on even if only late retries win.
func (s *sender) report(won *flight) {
	slot, last, vouched := won.slot, won.last, won.durable
	if s.clock.Now().Sub(won.firstSent) > vouchLimit {
		vouched = s.reported
	}
	if last > vouched && !s.isTrustworthy(won) {
		if vouched <= s.reported {
			return
		}
		slot, last = won.trail[0], vouched
	}
	s.reported = last
	s.feed.won(slot, last)
}

// isTrustworthy reports whether a win shows that the log holds the segment. That of a retry does not, once its lease is over:
// a successor may have opened without the segment, which an operator had given up, and the waiver may since have gone.
// This then asks for a renewal, whose win vouches for this one, and which a successor's seals would stop.
func (s *sender) isTrustworthy(won *flight) bool {
	if won.tries == 1 {
		return true
	}
	leased, _ := s.lease.confirm(s.clock.Now(), longAgo)
	return leased
}

// dropStragglers cancels tries that a whole window has overtaken. Those merely
// overtaken are left to finish, because cancelling costs their connection.
func (s *sender) dropStragglers() {
	for slot, cancel := range s.tries {
		if slot+s.pipe.window <= s.pipe.won {
			cancel()
			delete(s.tries, slot)
		}
	}
}

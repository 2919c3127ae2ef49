package wal

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/blob"
	"github.com/varvedb/varve/internal/clock"
	"github.com/varvedb/varve/internal/codec"
	"github.com/varvedb/varve/internal/objstore"
)

// fencedGrace is how long a fenced writer waits to hear about its last
// segments. Each answer turns some unknown outcomes into known ones.
const fencedGrace = 3 * time.Second

// sender is the goroutine that owns a Writer's pipeline and does its I/O.
type sender struct {
	*Writer
	pipe     *pipeline
	results  chan result
	spilled  chan base.Seq
	tries    map[base.Slot]context.CancelFunc
	requests sync.WaitGroup
}

type result struct {
	flight  *flight
	outcome outcome
	err     error
}

func newSender(w *Writer, pipe *pipeline) *sender {
	return &sender{
		Writer: w, pipe: pipe, results: make(chan result), spilled: make(chan base.Seq),
		tries: make(map[base.Slot]context.CancelFunc),
	}
}

func (s *sender) run() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for s.ctx.Err() == nil && !s.pipe.fenced {
		timer.Stop()
		due, now := s.poll(), s.cfg.Clock.Now()
		if due <= now {
			s.cut()
			s.send(now)
			due = s.poll()
		}
		if due != never {
			timer.Reset(due.Sub(s.cfg.Clock.Now()))
		}
		if !s.pipe.fenced {
			s.await(timer.C)
		}
	}
	for timer.Reset(fencedGrace); s.pipe.flyingBytes() > 0 && s.await(timer.C); {
	}
	s.cancel(s.Err())
	s.requests.Wait()
	s.inDoubt = s.pipe.mayHaveLanded()
	close(s.stopped)
}

// poll tells the pipeline what callers have asked for, and returns when it is due.
func (s *sender) poll() clock.Instant {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pipe.pacer.pace = s.pace
	s.pipe.renewFrom = clock.Instant(s.renewFrom.Load())
	s.pipe.fenced = s.pipe.fenced || errors.Is(s.err, base.ErrFenced)
	return s.pipe.due(len(s.queue) > 0)
}

// await handles one event. It returns false if time ran out or the writer was aborted.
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

// cut turns the queue into groups: one for each entry that is already compressed,
// and one for each run of entries between them.
func (s *sender) cut() {
	s.mu.Lock()
	queue := s.queue
	s.queue = nil
	s.mu.Unlock()

	for len(queue) > 0 {
		n := slices.IndexFunc(queue, func(e *Entry) bool { return e.spill != nil || e.body != nil })
		if n < 0 {
			n = len(queue)
		}
		n = max(n, 1)
		s.add(queue[:n])
		queue = queue[n:]
	}
}

func (s *sender) add(entries []*Entry) {
	g := Group{First: entries[0].commit.Seq, Times: make([]base.Timestamp, len(entries))}
	for i, e := range entries {
		g.Times[i] = e.commit.Time
	}
	if staged := entries[0].spill; staged != nil {
		g.Spill = *staged
		s.pipe.add(g, false)
		return
	}
	if g.Body = bodyOf(nil, entries); s.pipe.fits(g) {
		s.pipe.add(g, false)
		return
	}
	body := g.Body
	g.Body, g.Spill = nil, blob.Describe(s.cfg.NewID(), body)
	s.pipe.add(g, true)
	s.requests.Go(func() { s.spill(g, body) })
}

// bodyOf returns the body of the entries' group, and may use buf for it.
func bodyOf(buf []byte, entries []*Entry) []byte {
	if body := entries[0].body; body != nil {
		return body
	}
	size := 0
	for _, e := range entries {
		size += len(e.payload) + 4
	}
	payloads := make([]byte, 0, size)
	for _, e := range entries {
		payloads = codec.AppendBytes(payloads, e.payload)
	}
	return codec.Compress(buf, payloads)
}

// spill uploads a backlog. Its records have their place in the log, so it may
// not give up while the writer lives.
func (s *sender) spill(g Group, body []byte) {
	for s.log.Blobs.Write(s.ctx, g.Spill, body) != nil {
		if clock.Sleep(s.ctx, maxBackoff) != nil {
			return
		}
	}
	select {
	case s.spilled <- g.First:
	case <-s.ctx.Done():
	}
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
	s.requests.Go(func() {
		var other *Segment
		epoch := s.cfg.Epoch.Number
		r := result{flight: f}
		r.err = s.log.Store.TryCreate(ctx, s.log.slotName(epoch, f.slot), f.data, s.log.slotCheck(epoch, f.slot, &other))
		if _, taken := errors.AsType[*objstore.TakenError](r.err); taken {
			// Only a seal can be there. Anything else would mean a second writer
			// in our epoch, which is just as good a reason to stop.
			r.outcome = outcomeSealed
		} else if r.err == nil {
			r.outcome = outcomeWon
		}
		select {
		case s.results <- r:
		case <-s.ctx.Done():
		}
	})
}

func (s *sender) finish(r result) {
	s.tries[r.flight.slot]()
	delete(s.tries, r.flight.slot)
	won, failures := s.pipe.won, s.pipe.failures
	groups := s.pipe.finish(s.cfg.Clock.Now(), r.flight, r.outcome)
	switch {
	case r.outcome == outcomeSealed:
		s.Fence()
	case s.pipe.won > won:
		s.publish(groups)
		s.dropStragglers()
	}
	if outage := 2 * int(s.pipe.window); failures < outage && s.pipe.failures >= outage {
		s.cfg.Logger.Warn("the log cannot reach the store; commits are waiting", "err", r.err)
	} else if failures >= outage && s.pipe.failures == 0 {
		s.cfg.Logger.Info("the log has reached the store again")
	}
}

// publish makes a win known: to readers first, and only then to the commits that wait for it.
func (s *sender) publish(groups []Group) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.durable.Store(uint64(s.pipe.durable))
	s.leaseEnd.Store(int64(s.pipe.wonSent.Add(s.cfg.Epoch.Lease)))
	s.won, s.unmerged = s.pipe.won, append(s.unmerged, groups...)
	for len(s.marks) > 0 && s.marks[0].through <= s.pipe.durable {
		s.release(s.marks[0].backlogBytes)
		close(s.marks[0].durable)
		s.marks = s.marks[1:]
	}
	close(s.renewed)
	s.renewed = make(chan struct{})
	signal(s.grown)
}

// dropStragglers cancels tries that a whole window has overtaken. Those merely
// overtaken are left to finish, because cancelling costs their connection.
func (s *sender) dropStragglers() {
	for slot, cancel := range s.tries {
		if slot+s.pipe.window <= s.pipe.won {
			cancel()
		}
	}
}

package quota

import (
	"container/list"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

// WaitLimit is how long a statement waits for its turn.
const WaitLimit = 10 * time.Second

// ErrOverloaded means that a statement got no turn, and has not been run.
var ErrOverloaded = errors.New("the database has had more than its share of the node's processors")

// gate counts a tenant's running statements, and holds back those over its limit.
type gate struct {
	running atomic.Int64
	limit   atomic.Int64 // none if zero, which it nearly always is

	mu      sync.Mutex
	waiting list.List // of chan struct{}, closed once the statement counts as running
}

func (g *gate) enter(ctx context.Context) error {
	if g.limit.Load() == 0 {
		g.running.Add(1)
		return nil
	}
	admitted := make(chan struct{})
	g.mu.Lock()
	place := g.waiting.PushBack(admitted)
	g.admitLocked()
	g.mu.Unlock()
	err := ErrOverloaded
	select {
	case <-admitted:
		return nil
	case <-time.After(WaitLimit):
	case <-ctx.Done():
		err = ctx.Err()
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	select {
	case <-admitted:
		return nil
	default:
		g.waiting.Remove(place)
		return err
	}
}

func (g *gate) leave() {
	g.running.Add(-1)
	if g.limit.Load() != 0 {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.admitLocked()
	}
}

func (g *gate) setLimit(limit int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.limit.Store(limit)
	g.admitLocked()
}

func (g *gate) admitLocked() {
	for limit := g.limit.Load(); g.waiting.Len() > 0 && (limit == 0 || g.running.Load() < limit); {
		g.running.Add(1)
		close(g.waiting.Remove(g.waiting.Front()).(chan struct{}))
	}
}

func (g *gate) backlog() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.waiting.Len()
}

type seatState int

const (
	idle seatState = iota
	running
	stalled
)

// Begin counts a statement as running until End. If mayWait, it first waits for
// its turn. One that holds locks must not: those ahead may be waiting for them.
func (s *Seat) Begin(ctx context.Context, mayWait bool) error {
	t := s.tenant
	if !t.active.Load() {
		t.active.Store(true)
	}
	if !mayWait {
		t.gate.running.Add(1)
	} else if err := t.gate.enter(ctx); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.state = running
	return nil
}

// End ends the statement.
func (s *Seat) End() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.state == running {
		s.tenant.gate.leave()
	}
	s.state = idle
}

// StallBegan implements base.StallObserver. Waiting for the store takes no processor.
func (s *Seat) StallBegan() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.state == running {
		s.state = stalled
		s.tenant.gate.leave()
	}
}

// StallEnded implements base.StallObserver.
func (s *Seat) StallEnded() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.state == stalled {
		s.state = running
		s.tenant.gate.running.Add(1)
	}
}

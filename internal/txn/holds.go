package txn

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/varvedb/varve/internal/txn/lock"
)

// holds lists the work that would fail, and not just start over, if its database were handed to another node.
type holds struct {
	mu       sync.Mutex
	held     map[*Hold]time.Time // when each began
	refusals int
	resumed  chan struct{} // closed when refusals returns to zero
}

// Hold is one such piece of work.
type Hold struct {
	all     *holds
	ended   chan struct{}
	urgency lock.Urgency
}

// hurryLimit is how long awaited work may pass others. Procedures that loop could otherwise keep a row to themselves.
const hurryLimit = 10 * time.Second

// minDrained tells a backlog that is draining from a few long statements that happen to end.
const minDrained = 8

// urgencyPoll is how often the holders of its rows inherit that right. Polling spares every other wait the bookkeeping.
const urgencyPoll = 50 * time.Millisecond

// Hold has AwaitHolds wait until its Release. While holds are being refused, it holds nothing and returns nil.
func (m *Manager) Hold() *Hold {
	h := m.holds
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.refusals > 0 {
		return nil
	}
	if h.held == nil {
		h.held = map[*Hold]time.Time{}
	}
	hold := &Hold{all: h, ended: make(chan struct{})}
	h.held[hold] = time.Now()
	return hold
}

// Release ends the hold.
func (h *Hold) Release() {
	h.all.mu.Lock()
	defer h.all.mu.Unlock()
	delete(h.all.held, h)
	close(h.ended)
}

// Urgency returns Statement.Holding for the work's transactions. h may be nil.
func (h *Hold) Urgency() *lock.Urgency {
	if h == nil {
		return nil
	}
	return &h.urgency
}

// Held reports whether there is a hold.
func (m *Manager) Held() bool { return m.Holds() > 0 }

// Holds returns how many there are.
func (m *Manager) Holds() int {
	m.holds.mu.Lock()
	defer m.holds.mu.Unlock()
	return len(m.holds.held)
}

// LongestHold returns the age of the oldest hold, or zero if there is none.
func (m *Manager) LongestHold() (longest time.Duration) {
	m.holds.mu.Lock()
	defer m.holds.mu.Unlock()
	for _, began := range m.holds.held {
		longest = max(longest, time.Since(began))
	}
	return longest
}

// AwaitHolds returns nil once the holds that exist now have ended, or the database has stopped.
// They go ahead of other transactions meanwhile, or else it would wait for the whole of a flooded database's backlog.
func (m *Manager) AwaitHolds(ctx context.Context) error {
	m.holds.mu.Lock()
	held := slices.Collect(maps.Keys(m.holds.held))
	m.holds.mu.Unlock()
	var urgencies []*lock.Urgency
	for _, hold := range held {
		urgencies = append(urgencies, hold.Urgency())
	}
	calm := sync.OnceFunc(m.contention.Hurry(urgencies))
	defer calm()
	defer time.AfterFunc(hurryLimit, calm).Stop()
	polls := time.Tick(urgencyPoll)
	for len(held) > 0 {
		select {
		case <-polls:
			m.contention.AdvanceUrgent()
		case <-held[0].ended:
			held = held[1:]
		case <-m.db.Done():
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// DrainHolds is AwaitHolds while holds are being refused. It waits out a backlog of short ones, however many
// there are. It fails with context.DeadlineExceeded once fewer than minDrained have ended within patience.
func (m *Manager) DrainHolds(ctx context.Context, patience time.Duration) error {
	for {
		before := m.Holds()
		brief, cancel := context.WithTimeout(ctx, patience)
		err := m.AwaitHolds(brief)
		cancel()
		if err == nil || ctx.Err() != nil || before-m.Holds() < minDrained {
			return err
		}
	}
}

// RefuseHolds has Hold refuse until resume is called. Transactions go on meanwhile. The caller
// must soon either resume or close the database, as those who were refused wait for that.
func (m *Manager) RefuseHolds() (resume func()) {
	h := m.holds
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.refusals == 0 {
		h.resumed = make(chan struct{})
	}
	h.refusals++
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.refusals--
		if h.refusals == 0 {
			close(h.resumed)
		}
	}
}

// AwaitHandover follows a Hold that was refused. It returns nil once the database has stopped, or takes holds again.
func (m *Manager) AwaitHandover(ctx context.Context) error {
	m.holds.mu.Lock()
	resumed := m.holds.resumed
	m.holds.mu.Unlock()
	select {
	case <-resumed:
	case <-m.db.Done():
	case <-ctx.Done():
		return ctx.Err()
	}
	return nil
}

package txn

import (
	"context"
	"sync"
)

// holds counts the work that would fail, and not just start over, if its database were handed to another node.
type holds struct {
	mu      sync.Mutex
	count   int
	drained chan struct{} // made by Drain, and closed once count is zero
}

// Hold has Drain wait until Unhold is called. It returns false, and holds nothing, once Drain has been called.
func (m *Manager) Hold() bool {
	h := m.holds
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.drained != nil {
		return false
	}
	h.count++
	return true
}

// Unhold ends a Hold.
func (m *Manager) Unhold() {
	h := m.holds
	h.mu.Lock()
	defer h.mu.Unlock()
	h.count--
	if h.count == 0 && h.drained != nil {
		close(h.drained)
	}
}

// Drain refuses new holds, and returns once the others have ended, or ctx has, or the database has stopped.
// Transactions go on meanwhile. The caller must then close the database, as those who were refused wait for that.
func (m *Manager) Drain(ctx context.Context) {
	h := m.holds
	h.mu.Lock()
	if h.drained == nil {
		h.drained = make(chan struct{})
		if h.count == 0 {
			close(h.drained)
		}
	}
	drained := h.drained
	h.mu.Unlock()
	select {
	case <-drained:
	case <-m.db.Done():
	case <-ctx.Done():
	}
}

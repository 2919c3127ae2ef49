package namedlock

import (
	"context"
	"time"

	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/tablelock"
	"github.com/varvedb/varve/internal/txn"
	"github.com/varvedb/varve/internal/txn/lock"
)

// rowCyclePoll is how often a transaction that waits for a named lock looks for a cycle through row locks.
const rowCyclePoll = 100 * time.Millisecond

// Deadlock returns the error of a GET_LOCK that would wait for ever.
func Deadlock() error {
	return sqlerr.UserLockDeadlock.New("Deadlock found when trying to get user-level lock; try rolling back transaction/releasing locks and restarting lock acquisition")
}

// await returns false if it times out.
//
// A cycle that passes through row locks too may be completed by a wait for a row, of which this table is not told.
// But every such cycle has a transaction that waits for a named lock. So that one polls, and row locks pay nothing.
func (h *Holder) await(ctx context.Context, wanted *entry, timeout <-chan time.Time, rows *txn.Manager) (released bool, _ error) {
	for suspected := false; ; {
		var poll <-chan time.Time
		if rows != nil {
			poll = time.After(rowCyclePoll)
		}
		select {
		case <-wanted.released:
			return true, nil
		case <-timeout:
			return false, nil
		case <-ctx.Done():
			return false, ctx.Err()
		case <-poll:
		}
		// The search reads one wait at a time, so it may join waits that were never there together. A deadlock lasts.
		found := h.table.WaitsFor(h.session, h.session, rows, nil)
		if found && suspected {
			return false, Deadlock()
		}
		suspected = found
	}
}

// WaitsFor follows a session's waits for named locks, and for the rows and tables of one database. tables may be nil.
func (t *Table) WaitsFor(origin, target lock.Label, rows *txn.Manager, tables *tablelock.Manager) bool {
	visited := map[lock.Label]bool{}
	for queue := []lock.Label{origin}; len(queue) > 0; queue = queue[1:] {
		blockers := append(rows.Blockers(queue[0]), t.blockers(queue[0])...)
		if tables != nil {
			blockers = append(blockers, tables.Blockers(queue[0])...)
		}
		for _, blocker := range blockers {
			if blocker == target {
				return true
			}
			if !visited[blocker] {
				visited[blocker], queue = true, append(queue, blocker)
			}
		}
	}
	return false
}

// blockers returns the holder of the named lock that a session waits for, if there is one.
func (t *Table) blockers(waiter lock.Label) []lock.Label {
	t.mu.Lock()
	defer t.mu.Unlock()
	if wanted := t.awaited[waiter]; wanted != nil && !wanted.given {
		return []lock.Label{wanted.owner}
	} else if rival, waits := t.behind[waiter]; waits {
		return []lock.Label{rival}
	}
	return nil
}

// WaitFor records whose claim the session is waiting for, or with 0 that it no longer is.
func (h *Holder) WaitFor(rival lock.Label) {
	t := h.table
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.behind == nil {
		t.behind = map[lock.Label]lock.Label{}
	}
	t.behind[h.session] = rival
	if rival == 0 {
		delete(t.behind, h.session)
	}
}

// beginWait records that a session waits for a named lock, unless that would complete a cycle of such waits.
func (t *Table) beginWait(waiter lock.Label, wanted *entry) (ok bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	// A session waits for one lock at most, and no cycle is ever recorded, so this ends.
	for lock := wanted; lock != nil && !lock.given; lock = t.awaited[lock.owner] {
		if lock.owner == waiter {
			return false
		}
	}
	if t.awaited == nil {
		t.awaited = make(map[lock.Label]*entry)
	}
	t.awaited[waiter] = wanted
	return true
}

func (t *Table) endWait(waiter lock.Label) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.awaited, waiter)
}

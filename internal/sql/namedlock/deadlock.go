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

func errDeadlock() error {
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
		found := h.table.WaitsForItself(h.connection, rows, nil)
		if found && suspected {
			return false, errDeadlock()
		}
		suspected = found
	}
}

// WaitsForItself follows a connection's waits for named locks, and for the rows and tables of one database. tables may be nil.
func (t *Table) WaitsForItself(connection uint32, rows *txn.Manager, tables *tablelock.Manager) bool {
	origin := lock.Label(connection)
	visited := map[lock.Label]bool{}
	for queue := []lock.Label{origin}; len(queue) > 0; queue = queue[1:] {
		blockers := append(rows.Blockers(queue[0]), t.blockers(queue[0])...)
		if tables != nil {
			for _, blocker := range tables.Blockers(uint32(queue[0])) {
				blockers = append(blockers, lock.Label(blocker))
			}
		}
		for _, blocker := range blockers {
			if blocker == origin {
				return true
			}
			if !visited[blocker] {
				visited[blocker], queue = true, append(queue, blocker)
			}
		}
	}
	return false
}

// blockers returns the holder of the named lock that a connection waits for, if there is one.
func (t *Table) blockers(waiter lock.Label) []lock.Label {
	t.mu.Lock()
	defer t.mu.Unlock()
	if wanted := t.awaited[uint32(waiter)]; wanted != nil && !wanted.isReleased() {
		return []lock.Label{lock.Label(wanted.owner)}
	}
	return nil
}

// beginWait records that a connection waits for a named lock, unless that would complete a cycle of such waits.
func (t *Table) beginWait(waiter uint32, wanted *entry) (ok bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	// A connection waits for one lock at most, and no cycle is ever recorded, so this ends.
	for lock := wanted; lock != nil && !lock.isReleased(); lock = t.awaited[lock.owner] {
		if lock.owner == waiter {
			return false
		}
	}
	if t.awaited == nil {
		t.awaited = make(map[uint32]*entry)
	}
	t.awaited[waiter] = wanted
	return true
}

func (t *Table) endWait(waiter uint32) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.awaited, waiter)
}

func (l *entry) isReleased() bool {
	select {
	case <-l.released:
		return true
	default:
		return false
	}
}

package session

// beginWait records that a connection waits for a named lock, unless that would complete a cycle
// of such waits. As in MySQL, a cycle that also passes through a row lock is not seen here, and
// ends when that lock's wait times out.
func (t *namedLocks) beginWait(waiter uint32, wanted *namedLock) (ok bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	// A connection waits for one lock at most, and no cycle is ever recorded, so this ends.
	for lock := wanted; lock != nil && !lock.isReleased(); lock = t.awaited[lock.owner] {
		if lock.owner == waiter {
			return false
		}
	}
	if t.awaited == nil {
		t.awaited = make(map[uint32]*namedLock)
	}
	t.awaited[waiter] = wanted
	return true
}

func (t *namedLocks) endWait(waiter uint32) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.awaited, waiter)
}

func (l *namedLock) isReleased() bool {
	select {
	case <-l.released:
		return true
	default:
		return false
	}
}

package session

import (
	"math"
	"sync"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
)

const (
	maxLockNameBytes = 256 // 64 characters, as in MySQL
	namedLockBytes   = 512
)

// namedLocks is the table behind GET_LOCK. go-mysql-server's keeps every name
// that was ever locked, of any length.
type namedLocks struct {
	mu      sync.Mutex
	held    map[lockName]*namedLock
	awaited map[uint32]*namedLock // by the connection that waits
}

// lockName is private to a database, or one tenant could hold up another by using the same framework.
type lockName struct{ database, name string }

type namedLock struct {
	owner    uint32
	released chan struct{}
}

// take returns the lock that is in the way, if there is one.
func (t *namedLocks) take(name lockName, owner uint32) *namedLock {
	t.mu.Lock()
	defer t.mu.Unlock()
	other := t.held[name]
	if other == nil {
		t.held[name] = &namedLock{owner, make(chan struct{})}
	}
	return other
}

func (t *namedLocks) find(name lockName) *namedLock {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.held[name]
}

func (t *namedLocks) free(name lockName) {
	t.mu.Lock()
	defer t.mu.Unlock()
	close(t.held[name].released)
	delete(t.held, name)
}

// getLock waits for ever if seconds is negative.
func (s *Session) getLock(ctx *sql.Context, name lockName, seconds float64) (any, error) {
	if err := s.afford(ctx, namedLockBytes); err != nil {
		return nil, err
	}
	if seconds < 0 || seconds > math.MaxInt32 {
		seconds = math.MaxInt32
	}
	timeout := time.After(time.Duration(seconds * float64(time.Second)))
	defer s.engine.namedLocks.endWait(s.conn.ID)
	s.tracker.StallBegan()
	defer s.tracker.StallEnded()
	for s.heldLocks[name] == 0 {
		other := s.engine.namedLocks.take(name, s.conn.ID)
		if other == nil {
			s.memory.Keep(namedLockBytes)
			break
		}
		if seconds > 0 && !s.engine.namedLocks.beginWait(s.conn.ID, other) {
			return nil, errNamedLockDeadlock()
		}
		released, err := s.awaitNamedLock(ctx, other, timeout)
		if err != nil {
			return nil, err
		}
		if !released {
			return int8(0), nil
		}
	}
	s.heldLocks[name]++
	return int8(1), nil
}

// releaseLock gives up some of the times that the session has taken a lock.
func (s *Session) releaseLock(name lockName, times int32) {
	s.heldLocks[name] -= times
	if s.heldLocks[name] == 0 {
		delete(s.heldLocks, name)
		s.engine.namedLocks.free(name)
		s.memory.Keep(-namedLockBytes)
	}
}

func (s *Session) releaseAllLocks() (released int32) {
	for name, times := range s.heldLocks {
		s.releaseLock(name, times)
		released += times
	}
	return released
}

var lockFunctions = []lockFunction{
	{"get_lock", 2, types.Int8, func(ctx *sql.Context, s *Session, name lockName, seconds float64) (any, error) {
		return s.getLock(ctx, name, seconds)
	}},
	{"release_lock", 1, types.Int8, func(_ *sql.Context, s *Session, name lockName, _ float64) (any, error) {
		if s.heldLocks[name] > 0 {
			s.releaseLock(name, 1)
			return int8(1), nil
		} else if s.engine.namedLocks.find(name) != nil {
			return int8(0), nil
		}
		return nil, nil
	}},
	{"is_free_lock", 1, types.Int8, func(_ *sql.Context, s *Session, name lockName, _ float64) (any, error) {
		if s.engine.namedLocks.find(name) != nil {
			return int8(0), nil
		}
		return int8(1), nil
	}},
	{"is_used_lock", 1, types.Uint32, func(_ *sql.Context, s *Session, name lockName, _ float64) (any, error) {
		if lock := s.engine.namedLocks.find(name); lock != nil {
			return lock.owner, nil
		}
		return nil, nil
	}},
	{"release_all_locks", 0, types.Int32, func(_ *sql.Context, s *Session, _ lockName, _ float64) (any, error) {
		return s.releaseAllLocks(), nil
	}},
}

// lockFunction is GET_LOCK or one of its kin. It takes a name and then a timeout, or fewer.
type lockFunction struct {
	name   string
	args   int
	result sql.Type
	eval   func(ctx *sql.Context, s *Session, name lockName, seconds float64) (any, error)
}

package simstore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/varvedb/varve/internal/objstore"
)

// The failures that a Store injects, besides objstore.ErrThrottled. Like their
// real counterparts, none tells the caller whether the request took effect.
var (
	ErrConflict = errors.New("simstore: 409 conditional request conflict")
	ErrInternal = errors.New("simstore: 500 internal error")
	ErrReset    = errors.New("simstore: connection reset")
)

// ErrForbidden is what a missing object gets under ForbidMissing.
var ErrForbidden = fmt.Errorf("%w: 403 access denied", objstore.ErrRejected)

// Store puts faults between its clients and a reliable bucket. It starts no
// goroutine except for a write that outlives its call, and so runs on virtual
// time if it is made inside a synctest bubble.
type Store struct {
	backing objstore.Bucket
	dice    dice
	writing nameLocks // makes a write, its accounts and its staleness one step
	limits  prefixLimits
	ranges  partitions
	link    link
	stale   staleness
	meter   meter
	closing chan struct{}
	late    sync.WaitGroup
	// emptying is held for reading by each request while it takes effect, so that none sees a part of the objects gone.
	emptying sync.RWMutex

	mu      sync.Mutex
	faults  *Faults       // never modified, only replaced
	changed chan struct{} // closed and replaced along with faults
	closed  bool
}

// New returns a Store with no faults and no latency. From now on, backing
// should change only through it, or Stats will miscount what is stored.
func New(backing objstore.Bucket, seed uint64) *Store {
	s := &Store{
		backing: backing,
		dice:    dice{seed: seed},
		closing: make(chan struct{}),
		faults:  &Faults{},
		changed: make(chan struct{}),
	}
	s.meter.takeInventory(backing)
	return s
}

// Bucket returns the store as the named client sees it. The result is a *Conn.
func (s *Store) Bucket(client string) objstore.Bucket { return s.Connect(client) }

// SetFaults replaces the faults, and panics if they are not valid. Turning a
// kind of staleness off ends it at once; late writes still land.
func (s *Store) SetFaults(f Faults) {
	if err := f.Validate(); err != nil {
		panic(fmt.Sprintf("simstore: %v", err))
	}
	f.ClientOutages = maps.Clone(f.ClientOutages)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.replaceFaultsLocked(&f)
}

// SetOutage cuts off one client or, given NoOutage, lets it back. The other
// faults stay as they are.
func (s *Store) SetOutage(client string, outage Outage) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f := *s.faults
	f.ClientOutages = map[string]Outage{}
	maps.Copy(f.ClientOutages, s.faults.ClientOutages)
	f.ClientOutages[client] = outage
	s.replaceFaultsLocked(&f)
}

func (s *Store) replaceFaultsLocked(f *Faults) {
	maps.DeleteFunc(f.ClientOutages, func(_ string, o Outage) bool { return o == NoOutage })
	s.faults = f
	close(s.changed)
	s.changed = make(chan struct{})
}

// Faults returns a copy of the faults in force.
func (s *Store) Faults() Faults {
	current, _ := s.current()
	f := *current
	f.ClientOutages = maps.Clone(f.ClientOutages)
	return f
}

func (s *Store) current() (f *Faults, changed <-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.faults, s.changed
}

// Stats returns what has been counted since New.
func (s *Store) Stats() Stats { return s.meter.snapshot() }

// Empty removes every object in one step, as if the store had lost its disks and come back.
// Writes that are still on their way land afterwards.
func (s *Store) Empty() error {
	s.emptying.Lock()
	defer s.emptying.Unlock()
	s.meter.countFault("emptied")
	for {
		entries, err := s.backing.List(context.Background(), "", "", objstore.MaxBatch)
		if err != nil || len(entries) == 0 {
			return err
		}
		for _, entry := range entries {
			if err := s.backing.Delete(context.Background(), []string{entry.Name}); err != nil {
				return err
			}
			s.meter.countStored(entry.Name, -1, -entry.Bytes) // not as a delete: whoever uses the name again is not to blame
		}
	}
}

// apply lets a request take effect.
func (s *Store) apply(effect func() error) error {
	s.emptying.RLock()
	defer s.emptying.RUnlock()
	return effect()
}

// Close fails waiting and future requests, and drops the late writes that are
// not yet due. It leaves the backing bucket open.
func (s *Store) Close() {
	s.mu.Lock()
	if !s.closed {
		s.closed = true
		close(s.closing)
	}
	s.mu.Unlock()
	s.late.Wait()
}

// later runs effect at the given time, with nobody waiting for the result.
func (s *Store) later(at time.Time, effect func() error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return
	}
	s.late.Go(func() {
		if s.sleepUntil(context.Background(), at) == nil {
			_ = s.apply(effect)
		}
	})
}

func (s *Store) sleepUntil(ctx context.Context, at time.Time) error {
	if wait := time.Until(at); wait > 0 {
		timer := time.NewTimer(wait)
		defer timer.Stop()
		select {
		case <-timer.C:
		case <-ctx.Done():
		case <-s.closing:
		}
	}
	// Checked after the wait, in a fixed order, because select breaks ties at random.
	return s.interrupted(ctx)
}

func (s *Store) interrupted(ctx context.Context) error {
	select {
	case <-s.closing:
		return ErrReset
	default:
		return ctx.Err()
	}
}

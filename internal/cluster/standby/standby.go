// Package standby keeps a node's standbys, each of which follows a database that another node owns.
// A replica is a standby to which reads are sent. The package also serves the standbys of the node's own databases.
package standby

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/tenant/hosting"
	"github.com/varvedb/varve/internal/txn"
)

// prepare has an owner store what its successor needs to be warm.
const prepare rpc.Method[base.DatabaseID, struct{}] = "prepare/1"

// Config is what a Set needs.
type Config struct {
	Env     *db.Env
	Options db.Options
	Node    *hosting.Node
	Peers   *rpc.Network
	// Owner returns the node that seems to have a database, or "".
	Owner func(base.DatabaseID) rpc.ID
	// AskLease finds the owner, and opens the database if it has none.
	AskLease db.LeaseAsker
}

// Set is the standbys of one node.
type Set struct {
	cfg      Config
	running  context.Context
	replicas atomic.Pointer[map[base.DatabaseID][]rpc.ID]

	mu    sync.Mutex
	all   map[base.DatabaseID]*standby
	ended db.ReplicaStats // of those that have left all
}

// standby is a db.Standby that may still be starting.
type standby struct {
	wanted context.Context // ends when it leaves Set.all
	unwant context.CancelFunc
	moves  int // that are waiting for it; guarded by Set.mu

	started   chan struct{}
	following *db.Standby
	reads     *txn.Manager
	err       error
}

// NewSet returns a set with no standby. Close it after running has ended.
func NewSet(running context.Context, cfg Config) *Set {
	s := &Set{cfg: cfg, running: running, all: map[base.DatabaseID]*standby{}}
	s.replicas.Store(new(map[base.DatabaseID][]rpc.ID))
	cfg.Peers.Handle(streamService, s.serve)
	prepare.Serve(cfg.Peers, func(ctx context.Context, _ rpc.ID, id base.DatabaseID) (_ struct{}, err error) {
		if manager := cfg.Node.Opened(id); manager != nil {
			err = manager.DB().PrepareHandover(ctx)
		}
		return struct{}{}, err
	})
	return s
}

// Close ends every standby. No other call may be running.
func (s *Set) Close() {
	for id := range s.all {
		s.drop(id)
	}
}

// followLocked returns the standby for a database, which it starts if need be.
func (s *Set) followLocked(id base.DatabaseID) *standby {
	b := s.all[id]
	if b == nil {
		b = &standby{started: make(chan struct{})}
		b.wanted, b.unwant = context.WithCancel(s.running)
		s.all[id] = b
		go func() {
			b.following, b.err = db.Follow(b.wanted, s.cfg.Env, id, s.cfg.Options)
			if b.err == nil {
				b.following.Replica().AskLeaseWith(s.cfg.AskLease)
				b.reads = txn.NewReplicaManager(b.following.Replica())
			}
			close(b.started)
			if b.err == nil {
				s.listen(b.wanted, id, b.following)
			}
		}()
	}
	return b
}

// Keep follows these databases, and no others but those on their way here. It also takes note of where the cluster's replicas are.
func (s *Set) Keep(followed map[base.DatabaseID]bool, replicas map[base.DatabaseID][]rpc.ID) {
	s.replicas.Store(&replicas)
	var unwanted []base.DatabaseID
	s.mu.Lock()
	for id, b := range s.all {
		if b.moves == 0 && !s.opening(id) && (!followed[id] || b.failed()) {
			unwanted = append(unwanted, id)
		}
	}
	for id := range followed {
		if !s.cfg.Node.Holds(id) {
			s.followLocked(id)
		}
	}
	s.mu.Unlock()
	for _, id := range unwanted {
		s.drop(id)
	}
}

func (s *Set) opening(id base.DatabaseID) bool {
	return s.cfg.Node.Holds(id) && s.cfg.Node.Opened(id) == nil
}

func (b *standby) failed() bool { return b.hasStarted() && b.err != nil }

func (b *standby) hasStarted() bool {
	select {
	case <-b.started:
		return true
	default:
		return false
	}
}

// Replicas returns the nodes to which a database's reads can be sent. The caller must not change the list.
func (s *Set) Replicas(id base.DatabaseID) []rpc.ID { return (*s.replicas.Load())[id] }

// Replica returns the reader of a database's standby, or nil if it has none here.
func (s *Set) Replica(id base.DatabaseID) *txn.Manager {
	s.mu.Lock()
	defer s.mu.Unlock()
	if b := s.all[id]; b != nil && b.hasStarted() {
		return b.reads
	}
	return nil
}

// Stats counts what all replicas have ever done here.
func (s *Set) Stats() db.ReplicaStats {
	s.mu.Lock()
	defer s.mu.Unlock()
	stats := s.ended
	for _, b := range s.all {
		b.addTo(&stats)
	}
	return stats
}

func (b *standby) addTo(total *db.ReplicaStats) {
	if b != nil && b.hasStarted() && b.err == nil {
		own := b.following.Replica().Stats()
		total.Reads, total.Passed, total.Questions = total.Reads+own.Reads, total.Passed+own.Passed, total.Questions+own.Questions
	}
}

// Has reports whether a database has a standby here.
func (s *Set) Has(id base.DatabaseID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.all[id] != nil
}

// Claim returns a database's standby, if it has one here, for the caller to promote or close.
func (s *Set) Claim(id base.DatabaseID) *db.Standby {
	s.mu.Lock()
	b := s.all[id]
	delete(s.all, id)
	b.addTo(&s.ended)
	s.mu.Unlock()
	if b == nil {
		return nil
	}
	b.unwant()
	<-b.started
	return b.following
}

func (s *Set) drop(id base.DatabaseID) {
	if following := s.Claim(id); following != nil {
		following.Close()
	}
}

// Warm has a standby catch up, for at most limit, and keeps it until done is called.
func (s *Set) Warm(ctx context.Context, id base.DatabaseID, limit time.Duration) (done func(), _ error) {
	s.mu.Lock()
	b := s.followLocked(id)
	b.moves++
	s.mu.Unlock()
	done = func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		b.moves--
	}
	select {
	case <-b.started:
	case <-ctx.Done():
		return done, ctx.Err()
	}
	if b.err != nil {
		return done, b.err
	}
	warming, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	defer context.AfterFunc(b.wanted, cancel)()
	if err := s.catchUp(warming, id, b.following); err != nil && ctx.Err() == nil {
		s.cfg.Env.Logger.Warn("taking a database before it is warm", "db", id, "err", err)
	}
	return done, ctx.Err()
}

// catchUp warms a standby, and repeats that if it took so long that the owner has moved on.
func (s *Set) catchUp(ctx context.Context, id base.DatabaseID, following *db.Standby) error {
	const mostRounds, closeEnough = 3, 4 * time.Second
	for round := 1; ; round++ {
		s.askToPrepare(ctx, id)
		began := time.Now()
		if err := following.Warm(ctx); err != nil || round == mostRounds || time.Since(began) < closeEnough {
			return err
		}
	}
}

// askToPrepare leaves half of the time for warming. The move can do without its answer.
func (s *Set) askToPrepare(ctx context.Context, id base.DatabaseID) {
	deadline, _ := ctx.Deadline()
	ctx, cancel := context.WithTimeout(ctx, time.Until(deadline)/2)
	defer cancel()
	if owner, remote := s.owner(id); remote {
		prepare.Call(ctx, s.cfg.Peers, owner, id)
	}
}

// owner also reports whether that is some other node.
func (s *Set) owner(id base.DatabaseID) (_ rpc.ID, remote bool) {
	owner := s.cfg.Owner(id)
	return owner, owner != "" && owner != s.cfg.Peers.Self()
}

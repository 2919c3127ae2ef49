package db

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/engine/wal"
)

const (
	followEvery = time.Second
	// followTimeout bounds one look at the store, and slotTimeout the reading of its
	// slots. Those may have been deleted since they were listed, and are then in an archive.
	followTimeout, slotTimeout = 20 * time.Second, 3 * time.Second
	// A node's standbys may together hold 1/allStandbysShare as much log as its own databases, and one may hold half of that.
	allStandbysShare = 2
)

// errStandbyFull says that a standby has no room for the log. Only the owner's checkpoints could
// make some, and the owner may have far more memory than this node, or be unable to checkpoint.
var errStandbyFull = errors.New("the log does not fit in the memory for standbys")

// Standby follows a database that another node writes, so that taking it over
// finds the log replayed and the cache warm. It only reads, and Promote
// is a whole takeover. What it has learned can only keep that from ending the log too early.
type Standby struct {
	opts    Options
	clock   clock.Clock
	witness *wal.Witness
	advice  atomic.Pointer[advice]
	own     func() (release func()) // ranks what it has cached as an owner's
	stop    context.CancelFunc
	workers sync.WaitGroup
	asked   chan chan error // requests for a look at the store
	warming chan warmUp     // the latest only
	updates chan *update    // from the owner: see listen.go
	reader  *Replica

	queuedBytes atomic.Int64 // of the log in updates

	// These belong to followLoop while it runs.
	replayer *replayer
	newest   *manifest.Manifest
	epoch    base.Epoch // and the last of its slots that was followed
	slot     base.Slot
	full     bool // the log after the replayer's checkpoint did not fit, so it waits for the next
	behind   bool // it could not apply the last update

	changeover changeover
}

// warmUp asks for the cache to be warmed for a manifest's tree.
type warmUp struct {
	manifest *manifest.Manifest
	waiting  []chan error
}

// Follow starts a standby. End it with Promote or Close.
func Follow(ctx context.Context, env *Env, id base.DatabaseID, opts Options) (*Standby, error) {
	m, err := find(ctx, env, id, &opts)
	if err != nil {
		return nil, err
	}
	s := &Standby{opts: opts, clock: env.Clock, witness: env.witness, asked: make(chan chan error), warming: make(chan warmUp, 1), replayer: newReplayer(env, m), newest: m}
	s.updates, s.reader = make(chan *update, maxUpdates), &Replica{env: env, log: s.replayer.log, wanted: newSignal(), done: make(chan struct{})}
	s.replayer.standby = true
	s.replayer.room.countIn(&env.standbyBytes)
	s.warming <- warmUp{manifest: m}
	s.own = func() func() { return env.Cache.Own(m.Lineage) }
	ctx, s.stop = context.WithCancel(context.Background())
	s.workers.Go(func() { s.followLoop(ctx) })
	s.workers.Go(func() { s.warmLoop(ctx, newStandbyWarmer(env, m.Lineage)) })
	return s, nil
}

// Replica returns the standby's reader.
func (s *Standby) Replica() *Replica { return s.reader }

// Warm prepares for a move. It returns once the standby has loaded what the heat map names, as an owner would, and has
// nearly caught up with the log. Do not call it after Promote or Close.
func (s *Standby) Warm(ctx context.Context) error {
	done := make(chan error, 1)
	for asked := s.asked; ; asked = nil {
		select {
		case asked <- done:
		case err := <-done:
			return err
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// Promote ends the standby and opens its database, as OpenGuarded would. The zero HandoverState will do.
func (s *Standby) Promote(ctx context.Context, p HandoverState, guard Guard) (*DB, error) {
	defer s.own()()
	s.stop()
	s.workers.Wait()
	r := s.replayer
	s.replayer, r.given, r.standby = nil, p.Archive, false
	r.room.countIn(&r.env.openingBytes)
	return open(ctx, r, p.after(s.newest), s.advised(), s.opts, guard)
}

// Close ends the standby. After Promote it does nothing.
func (s *Standby) Close() {
	s.stop()
	s.workers.Wait()
	if s.replayer != nil {
		s.replayer.room.close()
	}
}

// followLoop applies the owner's updates. It looks at the store when it is asked to, or none comes.
func (s *Standby) followLoop(ctx context.Context) {
	defer func() {
		s.reader.losePatience()
		s.reader.retire()
		s.settle()
		close(s.reader.done)
	}()
	for wait := time.Duration(0); ; wait = followEvery {
		var done chan error
		var err error
		before := s.newest
		select {
		case u := <-s.updates:
			s.take(ctx, u)
		case <-s.changeover.warm:
			s.stepChangeover(ctx)
		case <-time.After(wait):
			err = s.follow(ctx, nil, false)
		case done = <-s.asked:
			err = s.follow(ctx, nil, true)
		case <-ctx.Done():
			return
		}
		s.settle()
		switch {
		case done != nil && err != nil:
			done <- err
		case done != nil:
			s.requestWarmUp(done)
		case s.newest.Checkpoint.Data != before.Checkpoint.Data || s.newest.Heat != before.Heat:
			s.requestWarmUp()
		}
	}
}

// follow catches up, from the store and from an update, which may be nil. If it was asked
// for, the owner may have just made a manifest that it has not yet told of.
func (s *Standby) follow(ctx context.Context, u *update, asked bool) (err error) {
	ctx, cancel := context.WithTimeout(ctx, followTimeout)
	defer cancel()
	r, hint := s.replayer, s.advised()
	if u != nil {
		hint = u.Position
	}
	if err := s.followManifests(ctx, hint, asked); err != nil {
		return err
	}
	if s.full && s.newest.Checkpoint.Commit.Seq == r.checkpoint.Seq {
		return nil
	}
	if u != nil {
		err = s.followStream(ctx, u)
	} else {
		err = s.followLog(ctx, hint)
	}
	if s.full = errors.Is(err, errStandbyFull); s.full {
		// It still keeps the cache warm, and a takeover reads the log as it would with no standby.
		r.forget()
		s.slot = 0
		return nil
	}
	return err
}

// followLog replays the archives of the newest manifest, and the slots after them.
func (s *Standby) followLog(ctx context.Context, hint Position) error {
	r := s.replayer
	r.forgetUnlessFollowing(s.newest.Epoch)
	if err := r.catchUp(ctx, s.newest); err != nil || len(s.newest.Epochs) != 1 {
		return err // several mean a takeover or a change of logs, which will soon be archived
	}
	e := s.newest.Epochs[0]
	r.followed = e.Number
	if e.Stay.Shared() {
		return s.followShared(ctx, e.Stay)
	}
	if e.Number == s.epoch {
		e.Floor = max(e.Floor, s.slot)
	}
	reading, cancel := context.WithTimeout(ctx, slotTimeout)
	defer cancel()
	groups, slot, err := s.followSlots(reading, e, hint)
	if reading.Err() != nil {
		return ctx.Err()
	} else if err != nil {
		return err
	}
	s.epoch, s.slot = e.Number, slot
	return r.extend(ctx, groups)
}

func (s *Standby) followManifests(ctx context.Context, hint Position, alsoList bool) error {
	id, store := s.newest.DB, s.replayer.log.Store
	if hint.Manifest > s.newest.Number {
		if m, err := manifest.Peek(ctx, store, id, hint.Manifest); err == nil {
			s.newest = m
		}
	}
	if hint.Manifest == s.newest.Number && !alsoList {
		return nil
	}
	m, err := manifest.Listed(ctx, store, id)
	if err == nil && m.Number > s.newest.Number {
		s.newest = m
	}
	return err
}

// followSlots is wal.Log.Follow, but goes as far as the owner says rather than a listing.
func (s *Standby) followSlots(ctx context.Context, e wal.Epoch, hint Position) ([]wal.Group, base.Slot, error) {
	r := s.replayer
	if hint.Epoch != e.Number {
		return r.log.Follow(ctx, e, r.held())
	}
	e.Ended, e.Last = true, max(e.Floor, hint.slotIn(e))
	groups, err := r.log.Tail(ctx, []wal.Epoch{e}, r.held())
	return groups, e.Last, err
}

// followShared takes the database's part of what the node has lately read of a shared log.
func (s *Standby) followShared(ctx context.Context, stay wal.Stay) error {
	r := s.replayer
	reading, cancel := context.WithTimeout(ctx, slotTimeout)
	defer cancel()
	tail, err := r.env.sharedLogs.Follow(reading, s.newest.DB, stay, followEvery)
	if reading.Err() != nil {
		return ctx.Err()
	} else if err != nil {
		return err
	}
	groups, err := tail.After(r.held())
	if err != nil {
		return nil // the rest is in an archive, which a later manifest will name
	}
	return r.extend(ctx, groups)
}

// requestWarmUp replaces any request that has not begun, and keeps its waiters.
func (s *Standby) requestWarmUp(waiting ...chan error) {
	select {
	case old := <-s.warming:
		waiting = append(waiting, old.waiting...)
	default:
	}
	s.warming <- warmUp{s.newest, waiting}
}

func (s *Standby) warmLoop(ctx context.Context, warmer *standbyWarmer) {
	defer warmer.close()
	for {
		select {
		case w := <-s.warming:
			err := warmer.warm(ctx, w.manifest, len(w.waiting) > 0)
			for _, done := range w.waiting {
				done <- err
			}
		case <-ctx.Done():
			return
		}
	}
}

package lifecycle

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/gc"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/tenant/system"
)

// unfinishedLimit is how long a copy may take before it is taken to have crashed.
const unfinishedLimit = 24 * time.Hour

// parallelDropped is how many dropped databases the GC scheduler opens at once to collect them, and how many expired
// ones to remove them. An open database takes memory, and a tenant can leave thousands that all fall due together.
const parallelDropped = 32

const (
	// parallelLooks is how many closed databases it looks at at once, and parallelIdle how many of the named ones it opens.
	parallelLooks = 16
	parallelIdle  = 256
	// recordEvery is how often it records rests.
	recordEvery = 30 * time.Second
)

// roundEvery is both the time between a database's rounds and the grace of its
// dead objects: ten minutes, unless its whole retention is under a few hours.
func roundEvery(retention time.Duration) time.Duration {
	return min(max(retention/20, 5*time.Second), 10*time.Minute)
}

// gcScheduler starts a round of GC for every database at intervals. Each node has one, and the one that
// can open a database does the work.
type gcScheduler struct {
	stop    context.CancelFunc
	woken   chan struct{}
	workers sync.WaitGroup
	targets map[base.DatabaseID]*target // belongs to runScheduler
	logs    target                      // stands for all shared logs

	collecting, dismantling chan struct{} // semaphores of parallelDropped
	looking, reopening      chan struct{} // and of parallelLooks and parallelIdle
	pending                 pendingRests

	objects, bytes, failures atomic.Int64
}

// target is what the GC scheduler remembers of a database. Its fields belong to whoever set busy.
type target struct {
	id        base.DatabaseID
	busy      atomic.Bool
	collector *gc.Collector
	lookedAt  clock.Instant
	postponed bool   // the last look found work, but too many databases were open
	untidy    bool   // the last look found leftovers, or could not tell
	endTurn   func() // lets another be looked at; it must come before any long wait
}

// look reports whether it is time to look again at a database that nobody is using.
func (w *target) look(now clock.Instant, p gc.Policy) bool {
	if w.lookedAt != 0 && now.Sub(w.lookedAt) < p.Retention/gc.LooksPerRetention {
		return false
	}
	w.lookedAt = now
	return true
}

func (s *Manager) startGCScheduler() {
	ctx, stop := context.WithCancel(context.Background())
	s.gcScheduler.stop, s.gcScheduler.woken = stop, make(chan struct{}, 1)
	s.gcScheduler.collecting = make(chan struct{}, parallelDropped)
	s.gcScheduler.dismantling = make(chan struct{}, parallelDropped)
	s.gcScheduler.looking, s.gcScheduler.reopening = make(chan struct{}, parallelLooks), make(chan struct{}, parallelIdle)
	s.gcScheduler.pending.rests = map[base.DatabaseID]system.Rest{}
	s.gcScheduler.workers.Go(func() { s.runScheduler(ctx) })
}

// Close stops the GC scheduler. A round that it cuts short loses nothing.
func (s *Manager) Close() {
	s.gcScheduler.stop()
	s.gcScheduler.workers.Wait()
}

// Deleted returns what this node's collectors have deleted since it started.
func (s *Manager) Deleted() (objects, bytes int64) {
	return s.gcScheduler.objects.Load(), s.gcScheduler.bytes.Load()
}

// Failures returns how many of their rounds have failed.
func (s *Manager) Failures() int64 { return s.gcScheduler.failures.Load() }

// wake has the GC scheduler read the retentions again.
func (g *gcScheduler) wake() {
	select {
	case g.woken <- struct{}{}:
	default:
	}
}

func (s *Manager) runScheduler(ctx context.Context) {
	var current agenda
	for every := roundEvery(s.Retention); s.workThrough(ctx, current, every); {
		known := s.now()
		state, err := s.System.Refresh(ctx)
		current = (agenda{})
		if err != nil {
			continue
		}
		every = roundEvery(state.ClusterRetention(s.Retention))
		for id := range state.AllSettings() {
			every = min(every, roundEvery(state.Retention(id, s.Retention)))
		}
		current = s.startRounds(ctx, state, known)
	}
}

// agenda is the work of one interval.
type agenda struct {
	state  *system.State
	known  base.Timestamp    // the state includes every change made before this
	closed []base.DatabaseID // which wait for their turns to be looked at
}

// startRounds starts a round for each open database that has none under way, and lists the closed ones that are not resting.
// Rounds mostly wait, and the store client keeps their requests behind all others.
func (s *Manager) startRounds(ctx context.Context, state *system.State, known base.Timestamp) agenda {
	a, earlier := agenda{state: state, known: known}, s.gcScheduler.targets
	s.gcScheduler.targets = make(map[base.DatabaseID]*target)
	consider := func(id base.DatabaseID, mayRest bool) {
		w, open := earlier[id], s.Host.Opened(id) != nil
		resting := mayRest && !open && state.Rest(id).Holds(known, state.Retention(id, s.Retention))
		if (w == nil || !w.busy.Load()) && (resting || s.Placed != nil && !s.Placed(id)) {
			return
		}
		if w != nil {
			s.gcScheduler.targets[id] = w
		}
		if open {
			s.startRound(ctx, a, id, func() {})
		} else {
			a.closed = append(a.closed, id)
		}
	}
	consider(base.SystemDatabase, false)
	if s.Placed == nil || s.Placed(base.SystemDatabase) {
		s.startLogPass(ctx, state.ClusterRetention(s.Retention))
	}
	for _, t := range state.Tombstones() {
		// A request that was sent twice may have left a tombstone for a copy that has since got its name.
		if _, named := state.Named(t.ID); !named {
			consider(t.ID, t.Stage == system.Dropped && known <= retentionEnd(t, state.Retention(t.ID, s.Retention)))
		}
	}
	for _, d := range state.Databases() {
		consider(d.ID, true)
	}
	return a
}

// workThrough gives closed databases their turns until the interval ends. It returns false if ctx has.
func (s *Manager) workThrough(ctx context.Context, a agenda, interval time.Duration) bool {
	end := time.After(interval)
	for recording := time.Tick(recordEvery); ; {
		var looking chan struct{}
		if len(a.closed) > 0 {
			looking = s.gcScheduler.looking
		}
		select {
		case looking <- struct{}{}:
			s.startRound(ctx, a, a.closed[0], sync.OnceFunc(func() { <-looking }))
			a.closed = a.closed[1:]
		case <-recording:
			s.recordRests(ctx)
		case <-end:
			s.recordRests(ctx)
			return true
		case <-s.gcScheduler.woken:
			return true
		case <-ctx.Done():
			return false
		}
	}
}

// startRound does nothing but call endTurn if the database has a round under way.
func (s *Manager) startRound(ctx context.Context, a agenda, id base.DatabaseID, endTurn func()) {
	w := s.gcScheduler.targets[id]
	if w == nil {
		w = &target{id: id, collector: gc.New(s.Env, id)}
		s.gcScheduler.targets[id] = w
	}
	if !w.busy.CompareAndSwap(false, true) {
		endTurn()
		return
	}
	w.endTurn = endTurn
	retention := a.state.Retention(id, s.Retention)
	work := s.collectNamed
	_, named := a.state.Named(id)
	t, _ := a.state.Tombstone(id)
	if id == base.SystemDatabase {
		work = s.collectSystem
	} else if !named {
		work = func(ctx context.Context, w *target, p gc.Policy) (gc.Report, error) {
			return s.collectTombstone(ctx, w, p, t)
		}
	}
	open := func(ctx context.Context) (*db.DB, error) { return s.open(ctx, id) }
	policy := gc.Policy{Retention: retention, Known: a.known, Grace: roundEvery(retention), Open: open, Gone: s.gone}
	s.gcScheduler.workers.Go(func() {
		defer w.busy.Store(false)
		defer endTurn()
		r, err := work(ctx, w, policy)
		if errors.Is(err, base.ErrClosed) || r.Unfinished {
			w.lookedAt = 0 // the work is half done, perhaps because it was closed for being idle
		}
		s.report(ctx, slog.Any("db", id), r, err)
	})
}

func (s *Manager) report(ctx context.Context, subject slog.Attr, r gc.Report, err error) {
	s.gcScheduler.objects.Add(r.Objects)
	s.gcScheduler.bytes.Add(r.Bytes)
	if r.Objects > 0 {
		s.Env.Logger.Info("collected", subject, "objects", r.Objects, "bytes", r.Bytes, "orphans", r.Orphans)
	}
	if err != nil && ctx.Err() == nil && !belongsElsewhere(err) {
		s.gcScheduler.failures.Add(1)
		s.Env.Logger.Warn("collection failed, and will be tried again", subject, "err", err)
	}
}

// belongsElsewhere reports whether err only means that the work has fallen to somebody else.
func belongsElsewhere(err error) bool {
	_, elsewhere := errors.AsType[*base.Elsewhere](err)
	return elsewhere || errors.Is(err, base.ErrFenced) || errors.Is(err, base.ErrClosed) || errors.Is(err, system.ErrStale)
}

// collectNamed is collect for a database that has a name, and so can also be cleaned.
func (s *Manager) collectNamed(ctx context.Context, w *target, p gc.Policy) (gc.Report, error) {
	if s.HasLeftovers == nil {
		return s.collect(ctx, w, p)
	}
	var failure error // which must not keep the database from being collected
	p.Inspect = func(ctx context.Context, state db.Reader) {
		found, err := s.HasLeftovers(ctx, state)
		if found {
			err = cmp.Or(s.Clean(ctx, w.id), err)
		}
		failure, w.untidy = err, found || err != nil
	}
	r, err := s.collect(ctx, w, p)
	return r, cmp.Or(err, failure)
}

// collect collects a database that can still be restored. It opens one only if a
// look at the store suggests that there is work.
func (s *Manager) collect(ctx context.Context, w *target, p gc.Policy) (r gc.Report, _ error) {
	postponed := w.postponed
	w.postponed = false
	if m := s.Host.Opened(w.id); m != nil {
		return w.collector.Round(ctx, m.DB(), p)
	}
	if !postponed {
		if !w.look(s.Env.Clock.Now(), p) {
			return r, nil
		}
		if wanted, err := w.collector.Wanted(ctx, p); err != nil || !wanted && w.untidy {
			return r, err
		} else if !wanted {
			return r, s.planRest(ctx, w, p)
		}
	}
	w.endTurn()
	turns, dropped := s.gcScheduler.reopening, s.System.Last().IsDropped(w.id)
	if dropped {
		turns = s.gcScheduler.collecting
	}
	select {
	case turns <- struct{}{}:
		defer func() { <-turns }()
	default: // It does not wait, since its retention might be raised meanwhile.
		w.postponed = true
		return r, nil
	}
	if dropped {
		defer func() { s.Host.ReleaseNameless(s.System.Last(), w.id) }()
	}
	d, err := p.Open(ctx)
	if err != nil {
		return r, err
	}
	return w.collector.Round(ctx, d, p)
}

// collectTombstone does the next step for a database that has no name: see the stages in the package comment.
func (s *Manager) collectTombstone(ctx context.Context, w *target, p gc.Policy, t system.Tombstone) (r gc.Report, err error) {
	switch t.Stage {
	case system.Unfinished:
		if _, err := s.Env.CheckClock(); err != nil || s.now().Time().Sub(t.Dropped.Time()) < unfinishedLimit {
			return r, err
		}
		return r, s.advance(ctx, t, system.Expired, s.now())
	case system.Expired:
		return s.remove(ctx, w, p, t)
	case system.Erased:
		// If its only manifest was written while the clock was far ahead, that was believed.
		if t.Dropped.Time().Sub(s.now().Time()) > p.Retention {
			return r, s.advance(ctx, t, system.Erased, s.now())
		}
	}
	over, err := s.retentionIsOver(ctx, w, p, t)
	switch {
	case err != nil, t.Stage == system.Erased && !over:
		return r, err
	case !over, t.Stage == system.Dropped && s.awaitsLastRound(ctx, t):
		return s.collect(ctx, w, p)
	case t.Stage == system.Dropped:
		w.lookedAt = 0
		return r, s.advance(ctx, t, system.Expired, s.now())
	}
	w.endTurn()
	if r, err = w.collector.Erase(ctx, p); err != nil {
		return r, err
	}
	return r, s.apply(ctx, system.Change{Exhume: []system.Tombstone{t}, Configure: map[base.DatabaseID]system.Settings{t.ID: {}}})
}

// retentionEnd counts from when the drop ended, since commits may have gone on until then.
func retentionEnd(t system.Tombstone, retention time.Duration) base.Timestamp {
	return base.TimestampOf(max(t.Dropped, t.Until).Time().Add(retention))
}

// retentionIsOver reports whether it had ended by when it was read, since it may have been raised after that.
// That goes by the local clock, which costs nothing, so it then checks the time that the collector trusts.
func (s *Manager) retentionIsOver(ctx context.Context, w *target, p gc.Policy, t system.Tombstone) (bool, error) {
	end := retentionEnd(t, p.Retention)
	if p.Known <= end {
		return false, nil
	}
	now, err := w.collector.Now(ctx, p)
	return now > end, err
}

// remove deletes what it can of an expired database, which is everything once it has no pins.
func (s *Manager) remove(ctx context.Context, w *target, p gc.Policy, t system.Tombstone) (r gc.Report, _ error) {
	if !w.look(s.Env.Clock.Now(), p) || w.collector.Dormant(ctx, p) {
		return r, nil
	}
	// An unfinished copy may have objects but no manifest to declare them dead.
	if s.Host.Opened(w.id) == nil {
		if err := db.Create(ctx, s.Env, w.id); err != nil {
			return r, err
		}
	}
	w.endTurn()
	purged, r, err := s.dismantle(ctx, w, p)
	if !purged {
		return r, err
	}
	erased, err := w.collector.Erase(ctx, p)
	r.Objects, r.Bytes = r.Objects+erased.Objects, r.Bytes+erased.Bytes
	if err != nil {
		return r, err
	}
	held, swept, err := s.logs.pass(ctx, p)
	r.Objects, r.Unfinished = r.Objects+swept.Objects, held[w.id]
	if err != nil || r.Unfinished {
		return r, err // some of its last commits may still be in a shared log
	}
	now, err := w.collector.Now(ctx, p)
	if err != nil {
		return r, err
	}
	return r, s.advance(ctx, t, system.Erased, now)
}

// dismantle waits for its turn to open an expired database, and closes it afterwards.
func (s *Manager) dismantle(ctx context.Context, w *target, p gc.Policy) (purged bool, r gc.Report, _ error) {
	select {
	case s.gcScheduler.dismantling <- struct{}{}:
		defer func() { <-s.gcScheduler.dismantling }()
	case <-ctx.Done():
		return false, r, ctx.Err()
	}
	d, err := p.Open(ctx)
	if err != nil {
		return errors.Is(err, manifest.ErrPurged), r, err
	}
	defer func() { s.Host.ReleaseNameless(s.System.Last(), w.id) }()
	return w.collector.Dismantle(ctx, d, p)
}

// gone returns those of the databases that are erased or forgotten.
// Each was entered there before it was pinned, so the state must be read now.
func (s *Manager) gone(ctx context.Context, pinning []base.DatabaseID) ([]base.DatabaseID, error) {
	state, err := s.System.Refresh(ctx)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(pinning, func(id base.DatabaseID) bool {
		_, named := state.Named(id)
		t, buried := state.Tombstone(id)
		return named || buried && t.Stage != system.Erased
	}), nil
}

// apply reads first. A change that was sent into an outage would stay in doubt, and so stop every node's copy from being extended.
func (s *Manager) apply(ctx context.Context, change system.Change) error {
	if _, err := s.System.Refresh(ctx); err != nil {
		return err
	}
	return s.System.Apply(ctx, change)
}

// advance moves a tombstone on, for good, if it is still as it was read.
func (s *Manager) advance(ctx context.Context, t system.Tombstone, to system.Stage, now base.Timestamp) error {
	next := system.Tombstone{Database: t.Database, Dropped: now, Stage: to}
	return s.apply(ctx, system.Change{Exhume: []system.Tombstone{t}, Bury: []system.Tombstone{next}})
}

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

	objects, bytes, failures atomic.Int64
}

// target is what the GC scheduler remembers of a database. Its fields belong to whoever set busy.
type target struct {
	id        base.DatabaseID
	busy      atomic.Bool
	collector *gc.Collector
	lookedAt  clock.Instant
	postponed bool // the last look found work, but too many dropped databases were open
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
	for every := roundEvery(s.Retention); ; {
		select {
		case <-time.After(every):
		case <-s.gcScheduler.woken:
		case <-ctx.Done():
			return
		}
		known := s.now()
		state, err := s.System.Refresh(ctx)
		if err != nil {
			continue
		}
		every = roundEvery(state.ClusterRetention(s.Retention))
		for id := range state.AllSettings() {
			every = min(every, roundEvery(state.Retention(id, s.Retention)))
		}
		s.startRounds(ctx, state, known)
	}
}

// startRounds starts a round for each database that has none under way. Rounds mostly wait,
// and the store client keeps their requests behind all others. The state includes every change made before known.
func (s *Manager) startRounds(ctx context.Context, state *system.State, known base.Timestamp) {
	earlier, targets := s.gcScheduler.targets, make(map[base.DatabaseID]*target)
	startRound := func(id base.DatabaseID, work func(context.Context, *target, gc.Policy) (gc.Report, error)) {
		w := earlier[id]
		if s.Placed != nil && !s.Placed(id) && (w == nil || !w.busy.Load()) {
			return
		}
		if w == nil {
			w = &target{id: id, collector: gc.New(s.Env, id)}
		}
		targets[id] = w
		if !w.busy.CompareAndSwap(false, true) {
			return
		}
		retention := state.Retention(id, s.Retention)
		s.gcScheduler.workers.Go(func() {
			defer w.busy.Store(false)
			open := func(ctx context.Context) (*db.DB, error) { return s.open(ctx, id) }
			r, err := work(ctx, w, gc.Policy{Retention: retention, Known: known, Grace: roundEvery(retention), Open: open, Gone: s.gone})
			if errors.Is(err, base.ErrClosed) || r.Unfinished {
				w.lookedAt = 0 // the work is half done, perhaps because it was closed for being idle
			}
			s.report(ctx, slog.Any("db", id), r, err)
		})
	}
	startRound(base.SystemDatabase, s.collectSystem)
	if s.Placed == nil || s.Placed(base.SystemDatabase) {
		s.startLogPass(ctx, state.ClusterRetention(s.Retention))
	}
	named := make(map[base.DatabaseID]bool, 0)
	for _, d := range state.Databases() {
		named[d.ID] = true
		startRound(d.ID, s.collectNamed)
	}
	for _, t := range state.Tombstones() {
		if named[t.ID] {
			continue // a request that was sent twice has left a tombstone for a copy that has since got its name
		}
		startRound(t.ID, func(ctx context.Context, w *target, p gc.Policy) (gc.Report, error) {
			return s.collectTombstone(ctx, w, p, t)
		})
	}
	s.gcScheduler.targets = targets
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
		failure = err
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
		if wanted, err := w.collector.Wanted(ctx, p); !wanted || err != nil {
			return r, err
		}
	}
	if s.System.Last().IsDropped(w.id) {
		select {
		case s.gcScheduler.collecting <- struct{}{}:
		default: // It does not wait, since its retention might be raised meanwhile.
			w.postponed = true
			return r, nil
		}
		defer func() {
			s.Host.ReleaseNameless(s.System.Last(), w.id)
			<-s.gcScheduler.collecting
		}()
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
	case !over:
		return s.collect(ctx, w, p)
	case t.Stage == system.Dropped:
		w.lookedAt = 0
		return r, s.advance(ctx, t, system.Expired, s.now())
	}
	if r, err = w.collector.Erase(ctx, p); err != nil {
		return r, err
	}
	return r, s.System.Apply(ctx, system.Change{Exhume: []system.Tombstone{t}, Configure: map[base.DatabaseID]system.Settings{t.ID: {}}})
}

// retentionIsOver reports whether it had ended by when it was read, since it may have been raised after that.
// That goes by the local clock, which costs nothing, so it then checks the time that the collector trusts.
func (s *Manager) retentionIsOver(ctx context.Context, w *target, p gc.Policy, t system.Tombstone) (bool, error) {
	end := base.TimestampOf(max(t.Dropped, t.Until).Time().Add(p.Retention)) // commits may have gone on until the drop ended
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
	exists := make(map[base.DatabaseID]bool)
	for _, d := range state.Databases() {
		exists[d.ID] = true
	}
	for _, t := range state.Tombstones() {
		exists[t.ID] = t.Stage != system.Erased
	}
	return slices.DeleteFunc(pinning, func(id base.DatabaseID) bool { return exists[id] }), nil
}

// advance moves a tombstone on, for good, if it is still as it was read.
func (s *Manager) advance(ctx context.Context, t system.Tombstone, to system.Stage, now base.Timestamp) error {
	next := system.Tombstone{Database: t.Database, Dropped: now, Stage: to}
	return s.System.Apply(ctx, system.Change{Exhume: []system.Tombstone{t}, Bury: []system.Tombstone{next}})
}

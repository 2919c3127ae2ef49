package activity

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/histogram"
	"github.com/varvedb/varve/internal/base/invariants"
)

const (
	// MaxShapesPerDatabase bounds what one tenant can have a node keep.
	MaxShapesPerDatabase = 500
	// ShapeBytes is the most that a shape takes: 1 KiB of text, and three histograms that have every bucket.
	ShapeBytes = 8 << 10
	// MaxSlowPerDatabase is how many of a database's slow statements a node keeps.
	MaxSlowPerDatabase = 50

	// A tenant can make every statement slow by its own definition, and so can an outage of the store.
	slowLinesPerDatabase, slowLinesPerNode = 1, 20 // a second
	burstSeconds                           = 10
)

// Call is one statement that has ended.
type Call struct {
	DB    base.DatabaseID
	Shape string
	Ended time.Time
	Session
	Work
	Error int // MySQL's code, or zero
	Slow  bool
}

// Recorder keeps a node's statistics of statements. It is safe for concurrent use, and calls of
// different shapes share no lock.
type Recorder struct {
	log       *slog.Logger
	slowLines *rate.Limiter
	maxShapes int
	entries   sync.Map // entryKey to *entry, for lookups; changed only under mu

	mu        sync.Mutex
	databases map[base.DatabaseID]*database
	shapes    int // Invariant: it is the sum of len(entries) over databases, and at most maxShapes.
}

type entryKey struct {
	db    base.DatabaseID
	shape string
}

// database is guarded by Recorder.mu.
type database struct {
	entries map[string]*entry
	other   entry // the shapes that were evicted

	slow      []SlowStatement // the oldest first
	slowLines *rate.Limiter
	unlogged  int // slow statements since the last that was logged
}

type entry struct {
	mu       sync.Mutex
	recent   histogram.Window[Totals]
	earlier  Totals
	lastSeen time.Time
	evicted  bool
}

// NewRecorder returns a Recorder that keeps at most so many shapes, and logs slow statements.
func NewRecorder(maxShapes int, log *slog.Logger) *Recorder {
	return &Recorder{
		log: log, slowLines: rate.NewLimiter(slowLinesPerNode, burstSeconds*slowLinesPerNode),
		maxShapes: max(maxShapes, 1), databases: map[base.DatabaseID]*database{},
	}
}

// Record counts a call.
func (r *Recorder) Record(c *Call) {
	found, ok := r.entries.Load(entryKey{c.DB, c.Shape})
	if !ok || !found.(*entry).count(c) {
		r.recordNew(c)
	}
	if c.Slow {
		r.recordSlow(c)
	}
}

// count fails if the entry has been evicted.
func (e *entry) count(c *Call) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.evicted {
		return false
	}
	e.recent.Advance(c.Ended, e.earlier.add)
	e.lastSeen = c.Ended
	t := &e.recent.Current
	t.Calls++
	if c.Error != 0 {
		t.Errors++
	}
	t.Work.add(&c.Work)
	t.Longest = max(t.Longest, c.Time)
	t.Latencies.Observe(c.Time)
	return true
}

func (r *Recorder) recordNew(c *Call) {
	r.mu.Lock()
	defer r.mu.Unlock()
	d := r.databaseLocked(c.DB)
	e := d.entries[c.Shape]
	if e == nil {
		r.makeRoomLocked(c.DB, c.Ended)
		e = new(entry)
		d.entries[c.Shape] = e
		r.entries.Store(entryKey{c.DB, c.Shape}, e)
		r.shapes++
		if invariants.Enabled {
			invariants.Must("activity", r.checkLocked())
		}
	}
	e.count(c)
}

func (r *Recorder) databaseLocked(id base.DatabaseID) *database {
	if r.databases[id] == nil {
		r.databases[id] = &database{entries: map[string]*entry{}, slowLines: rate.NewLimiter(slowLinesPerDatabase, burstSeconds*slowLinesPerDatabase)}
	}
	return r.databases[id]
}

// makeRoomLocked evicts from the database that has the most shapes, so a tenant whose statements
// are all different pushes out only its own.
func (r *Recorder) makeRoomLocked(id base.DatabaseID, now time.Time) {
	if len(r.databases[id].entries) < MaxShapesPerDatabase {
		if r.shapes < r.maxShapes {
			return
		}
		for other, d := range r.databases {
			if len(d.entries) > len(r.databases[id].entries) {
				id = other
			}
		}
	}
	r.evictLocked(id, now)
}

// evictLocked folds an eighth of a database's shapes into its OtherShapes. It takes those that have
// had the least time, and of those first the ones that have not run lately. Taking many at once
// spreads the cost of choosing over a flood of new shapes.
func (r *Recorder) evictLocked(id base.DatabaseID, now time.Time) {
	const inUseFor = 10 * time.Minute
	type candidate struct {
		shape string
		inUse int
		time  time.Duration
	}
	d := r.databases[id]
	candidates := make([]candidate, 0, len(d.entries))
	for shape, e := range d.entries {
		e.mu.Lock()
		c := candidate{shape: shape, time: e.earlier.Time + e.recent.Previous.Time + e.recent.Current.Time}
		if now.Sub(e.lastSeen) < inUseFor {
			c.inUse = 1
		}
		e.mu.Unlock()
		candidates = append(candidates, c)
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Or(cmp.Compare(a.inUse, b.inUse), cmp.Compare(a.time, b.time)) })
	for _, c := range candidates[:(len(candidates)+7)/8] {
		d.other.absorb(d.entries[c.shape], now)
		r.removeLocked(id, c.shape)
	}
}

func (r *Recorder) removeLocked(id base.DatabaseID, shape string) {
	delete(r.databases[id].entries, shape)
	r.entries.Delete(entryKey{id, shape})
	r.shapes--
}

// absorb takes over the counts of an entry that is being evicted.
func (e *entry) absorb(victim *entry, now time.Time) {
	e.mu.Lock()
	defer e.mu.Unlock()
	victim.mu.Lock()
	defer victim.mu.Unlock()
	victim.evicted = true
	victim.recent.Advance(now, victim.earlier.add)
	e.recent.Advance(now, e.earlier.add)
	e.earlier.add(victim.earlier)
	e.recent.Previous.add(victim.recent.Previous)
	e.recent.Current.add(victim.recent.Current)
	if victim.lastSeen.After(e.lastSeen) {
		e.lastSeen = victim.lastSeen
	}
}

func (r *Recorder) recordSlow(c *Call) {
	r.mu.Lock()
	d := r.databaseLocked(c.DB)
	d.slow = append(d.slow[max(0, len(d.slow)+1-MaxSlowPerDatabase):],
		SlowStatement{DB: c.DB, Ended: c.Ended, Session: c.Session, Shape: c.Shape, Work: c.Work, Error: c.Error})
	unlogged := d.unlogged
	logged := d.slowLines.AllowN(c.Ended, 1) && r.slowLines.AllowN(c.Ended, 1)
	if logged {
		d.unlogged = 0
	} else {
		d.unlogged++
	}
	r.mu.Unlock()
	if !logged {
		return
	}
	log := r.log
	if c.DB != NoDatabase {
		log = log.With("db", c.DB)
	}
	log.Info("slow statement", "statement", c.Shape, "took", c.Time.Round(time.Microsecond), "user", c.User, "connection", c.Connection,
		"rows_examined", c.RowsExamined, "rows_returned", c.RowsReturned, "rows_affected", c.RowsAffected, "store_trips", c.StoreTrips,
		"lock_time", c.LockTime.Round(time.Microsecond), "retries", c.Retries, "error", c.Error, "others_not_logged", unlogged)
}

// Forget drops all that is kept of the databases that no longer exist.
func (r *Recorder) Forget(exists func(base.DatabaseID) bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for id, d := range r.databases {
		if id == NoDatabase || exists(id) {
			continue
		}
		for shape := range d.entries {
			r.removeLocked(id, shape)
		}
		delete(r.databases, id)
	}
}

// Report returns the statements, and the slow statements, that a request asks for. They are not yet trimmed.
func (r *Recorder) Report(request Request, now time.Time) (report Report) {
	entries := map[base.DatabaseID]map[string]*entry{}
	r.mu.Lock()
	for id, d := range r.databases {
		if request.Covers(id) && request.Wants(Statements|RecentStatements) {
			entries[id] = maps.Clone(d.entries)
			entries[id][OtherShapes] = &d.other
		}
		if request.Covers(id) && request.Wants(SlowStatements) {
			report.SlowStatements = append(report.SlowStatements, d.slow...)
		}
	}
	r.mu.Unlock()
	for id, shapes := range entries {
		for shape, e := range shapes {
			e.report(Statement{DB: id, Shape: shape}, request, now, &report)
		}
	}
	return report
}

func (e *entry) report(s Statement, request Request, now time.Time, into *Report) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.evicted || e.lastSeen.IsZero() {
		return
	}
	e.recent.Advance(now, e.earlier.add)
	s.LastSeen = e.lastSeen
	s.add(e.recent.Previous)
	s.add(e.recent.Current)
	if request.Wants(Statements) {
		all := Statement{DB: s.DB, Shape: s.Shape, LastSeen: s.LastSeen}
		all.add(e.earlier)
		all.add(s.Totals)
		into.Statements = append(into.Statements, all)
	}
	if request.Wants(RecentStatements) && s.Calls > 0 {
		// A statement is counted when it ends, so the first call of a long one may have begun before the window did.
		seconds := max(e.recent.Covers(now), s.Longest).Seconds()
		s.CallsPerSecond, s.Load = float64(s.Calls)/seconds, s.Time.Seconds()/seconds
		into.RecentStatements = append(into.RecentStatements, s)
	}
}

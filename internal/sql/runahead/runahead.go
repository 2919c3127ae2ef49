// Package runahead keeps a statement from waiting for the store one page at a time. The technique is speculative
// prefetching, as in a processor's runahead execution.
//
// When a statement waits for the store, a shadow of it starts beside it. The shadow runs the same text on what is cached. Where
// it misses it finds no row, and goes on. Then all that it missed is fetched at once, and if the statement is still
// waiting, the shadow makes another pass. So the statement's trips to the store come to the depth of its chain of
// dependent reads, whatever joins, subqueries, cascades, triggers or routines those reads are in.
//
// Invariant: a shadow changes nothing but the cache of pages. That holds because of what it is given, and not because of checks:
//   - Its transaction has no Manager (txn.Shadow), so it cannot lock, upload or commit.
//   - Its database, its plans and its variables are its own (storage.Database.NewShadow, session.go).
//   - Lower layers act on the world only through their sql.Session. Its session (session.go) draws no number, drops
//     warnings, does not sleep, and has no named locks, files, other databases or administrative statements.
//   - Nothing returns from it: no rows, no error and no count.
//
// It has the privileges of the statement's account, since the time that a later read takes tells what is cached.
// See journal/run-ahead.md.
package runahead

import (
	"context"
	"errors"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base/contain"
	"github.com/varvedb/varve/internal/sql/optimize"
	"github.com/varvedb/varve/internal/sql/planner"
	"github.com/varvedb/varve/internal/sql/workmem"
)

// These are a shadow's budget. The requests of one pass are bounded by txn.Shadow.
const (
	maxPasses = 64
	// A long INSERT fetches its own keys in one batch. A shadow that took most of those from it made it up to six times slower.
	maxMissesOfInsert = 512
	// All passes together may take freeTime, and half of the time for which the shadow has existed. Each has from minPassTime to maxPassTime.
	freeTime, minPassTime, maxPassTime = 100 * time.Millisecond, 10 * time.Millisecond, time.Second
	// A step of a loop counts as at least stepTime, so that a pass ends on a test's virtual clock too.
	stepTime = 2 * time.Microsecond
	// maxIdleTime frees the place of a shadow whose statement is held up by something else, such as a slow client.
	maxIdleTime = 10 * time.Second
	// shadowBytes is about the most that a shadow keeps between its passes.
	shadowBytes = 2 << 20
)

// Pool is what a node's shadows share. They take none of the memory of statements, and few of the processors.
type Pool struct {
	memory  *workmem.Pool
	shadows chan struct{} // has an element for each that exists
	passes  chan struct{} // and for each that is computing

	rehearsing atomic.Bool
	// Passes counts those that have been made.
	Passes atomic.Uint64
}

// NewPool returns a pool whose shadows use about so much memory in all.
func NewPool(bytes int64) *Pool {
	return &Pool{
		memory:  workmem.NewPool(bytes / 2),
		shadows: make(chan struct{}, max(bytes/2/shadowBytes, 1)),
		passes:  make(chan struct{}, max(runtime.GOMAXPROCS(0)/2, 1)),
	}
}

// Rehearse is for tests. Every statement then has a shadow, which runs to its end before the statement's reply. If
// that meets a bug, the statement fails. Clients should notice nothing.
func (p *Pool) Rehearse() { p.rehearsing.Store(true) }

// A Host is the session whose statements are shadowed.
type Host interface {
	// RunningStatement returns nil if that is of a kind which has no shadow.
	RunningStatement() *Statement
}

// Runner starts and ends the shadows of one session's statements. It is for that session's goroutine.
type Runner struct {
	Pool *Pool
	Host Host

	inStatement bool
	waited      bool
	query       *planner.Query // the statement's plan, or nil
	running     *running       // nil unless the statement has a shadow
}

type running struct {
	waited chan struct{} // has an element if the statement has waited since the last pass began
	cancel context.CancelFunc
	done   chan error
}

// Begin comes before a statement is planned. End must follow.
func (r *Runner) Begin() { r.inStatement, r.waited = true, false }

// Planned is given the plan of the statement, if it has one, before that runs.
func (r *Runner) Planned(q *planner.Query) { r.query = q }

// Missed implements txn.MissObserver.
func (r *Runner) Missed() {
	if r.running != nil {
		select {
		case r.running.waited <- struct{}{}:
		default:
		}
	} else if r.inStatement && (r.waited || !isLookup(r.query)) {
		r.start()
	}
	r.waited = true
}

// isLookup reports whether a plan, which may be nil, reads or changes one row that it finds by a unique key. Most
// cold statements are such, and wait only once. So they are spared the cost of a shadow until they wait again.
func isLookup(q *planner.Query) bool {
	return q != nil && !q.CallsFunctions() && optimize.IsLookup(q.Statement)
}

func (r *Runner) start() {
	select {
	case r.Pool.shadows <- struct{}{}:
	default:
		return // the next wait asks again
	}
	st := r.Host.RunningStatement()
	if st == nil {
		<-r.Pool.shadows
		return
	}
	// It does not inherit the statement's context, through which it could reach the session.
	ctx, cancel := context.WithCancel(context.Background())
	s, run := newSession(r.Pool, st), &running{make(chan struct{}, 1), cancel, make(chan error, 1)}
	r.running = run
	go func() {
		err := contain.Run(func() error { return s.makePasses(ctx, run.waited) })
		<-r.Pool.shadows
		run.done <- err
	}()
}

// End stops the statement's shadow, and waits for that, since it reads the statement's arguments.
// It returns an error only in a rehearsal.
func (r *Runner) End() error {
	r.inStatement, r.query = false, nil
	if r.Pool.rehearsing.Load() {
		return r.rehearse()
	} else if run := r.running; run != nil {
		run.cancel()
		<-run.done
		r.running = nil
	}
	return nil
}

func (r *Runner) rehearse() error {
	if r.running == nil {
		r.start()
	}
	run := r.running
	r.running = nil
	if run == nil {
		return nil
	}
	defer run.cancel()
	close(run.waited)
	if err := <-run.done; errors.Is(err, contain.ErrPanicked) {
		return err
	}
	return nil
}

// makePasses makes a pass each time that the statement has waited again, for as long as passes find something to fetch.
// One that finds nothing is followed by a pause of ever more waits: pages may leave the cache before the statement comes to them.
// Each pass starts from the beginning, so one that runs out of time first is made again only when there is twice as much.
func (s *session) makePasses(ctx context.Context, waited <-chan struct{}) error {
	defer s.memory.Close()
	began, needed, pause := time.Now(), minPassTime, 1
	for passes := 0; passes < maxPasses && needed <= maxPassTime; {
		waits := 1
		s.allowed = min(freeTime+time.Since(began)/2-s.spent, maxPassTime)
		if s.allowed >= needed {
			passes++
			switch fetched, err := s.reads.Pass(ctx, s.Afford, s.pass); {
			case err != nil:
				return err
			case fetched && s.pool.rehearsing.Load():
				waits = 0
			case fetched:
			case s.cutShort:
				needed = 2 * s.allowed
			default:
				pause *= 2
				waits = pause
			}
		}
		if !await(ctx, waited, waits) {
			break
		}
	}
	return nil
}

// await reports whether the statement has waited so many more times, and has not ended.
func await(ctx context.Context, waited <-chan struct{}, waits int) (goesOn bool) {
	for goesOn = true; goesOn && waits > 0; waits-- {
		select {
		case _, goesOn = <-waited:
		case <-time.After(maxIdleTime):
			return false
		case <-ctx.Done():
			return false
		}
	}
	return goesOn
}

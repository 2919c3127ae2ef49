package run

import (
	cryptorand "crypto/rand"
	"math/rand/v2"
	"time"

	"github.com/varvedb/varve/internal/sql/forward"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/procedure"
	"github.com/varvedb/varve/internal/sql/rerun"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/sql/zone"
	"github.com/varvedb/varve/internal/tenant/activity"
	"github.com/varvedb/varve/internal/tenant/system"
)

// execution is the state of one run of a request.
type execution struct {
	frame
	request   *Request
	number    uint64 // the request's, or zero between requests
	replaying bool
	rowsOf    *storage.Database // the one database whose rows it has used, past or present, in any of its transactions
	step      *parse.Statement  // the latest of a procedure's statements or expressions, or nil
	fatal     error             // ended the transaction, so no handler may swallow it

	draws   int            // how many of request.draws a replay has used
	steps   int            // and of request.times
	overran time.Time      // when a replay had used them all
	skipped map[string]int // how much of request.skipped a replay has used
	random  *rand.ChaCha8
	zone    *zone.Zone // made on first use

	signalled procedure.Signalled
	functions []*calledFunction
	retries   []*procedureRetry // those that can still be returned to, the oldest first; at most one for each running body

	tookSnapshot bool // and its transaction has done nothing else
	dataless     bool // its own plan says that it uses no data
	plainOK      bool // it is a plain write that has changed something: see witness.go
	opening      opening
	inherited    *characteristics // by a BEGIN from the transaction that it has ended, in case it must start over

	standIns map[string]*storage.Database // by folded name
	listed   map[*storage.Database]bool   // those on this node that it has read for information_schema
	named    *system.State                // when it first listed databases
	unopened map[string]bool              // the folded names of those that it has listed without opening them
	activity map[activity.Topic]activity.Report
}

// idle is the execution between statements.
var idle = execution{frame: frame{statement: parse.Evaluating(nil)}}

// frame is the innermost of what is running: the request's statement, a routine, or one of a routine's statements.
// A nested frame starts as a copy of its caller's, which waits on Go's stack:
//
//	defer run.leave(run.frame)
type frame struct {
	statement *parse.Statement
	phase     phase
	rerun.Effects

	depth    int            // how many routines it is in
	enclosed bool           // one of them is a trigger or a function, so nothing may commit
	forWrite bool           // and a write has set that off
	inView   bool           // or a view has
	strict   bool           // it is part of a strict write, or of a value for a variable: see failsOnBadValue
	counts   forward.Counts // of the step before, in the innermost routine

	routineIn *storage.Database // where that was found, or nil
}

// phase is how far a statement has got.
type phase uint8

const (
	// enlisting has no transaction yet, or acts on the session and needs none. Only a client's statement has this phase.
	enlisting phase = iota
	// planning may read the schema of any database.
	planning
	// findingCollation is planning that reads only the current database's default collation.
	findingCollation
	// executing makes a database that it reads the transaction's main one.
	executing
)

// leave returns to the caller's frame. The effects stay.
func (e *execution) leave(caller frame) {
	caller.Add(e.Effects)
	e.frame = caller
}

// midStatement reports whether a transaction that begins or ends now does so inside a CALL or a SET.
func (f *frame) midStatement() bool { return f.phase != enlisting }

// writes reports whether the frame is a statement that writes, or a routine that one has set off.
func (f *frame) writes() bool { return f.forWrite || f.statement.Is(parse.Writes) }

// usesRows reports whether a read of a database is one of its rows, and not only of its schema.
func (f *frame) usesRows() bool { return f.phase == executing && !f.Has(rerun.ReadCatalog) }

// usedNoData reports whether a reply need not be confirmed. That takes the word of the statement's
// plan or, for a kind of statement that has none, of its syntax. And no database may have been touched all the same.
func (e *execution) usedNoData() bool {
	return !e.Has(rerun.Touched) && (e.dataless || !e.request.Statement.Is(parse.Selects|parse.Shows|parse.UsesRows))
}

// noteListed comes before the execution reads a database that is not its transaction's main one.
func (e *execution) noteListed(d *storage.Database) {
	if !e.Has(rerun.ReadCatalog) {
		return
	} else if e.listed == nil {
		e.listed = map[*storage.Database]bool{}
	}
	e.listed[d] = true
}

// noteUse comes before the execution uses a database.
func (e *execution) noteUse(ofRows bool) {
	e.Add(rerun.Touched)
	e.tookSnapshot = false
	if ofRows && e.opening == mayOpen {
		e.opening = cannotOpen
	}
}

// addIrreversible says that the execution has done what no rollback can reach.
func (e *execution) addIrreversible() {
	e.Add(rerun.Irreversible)
	e.retries = nil
}

// fail returns err, which then ends the statement whatever a handler or go-mysql-server makes of it. It may be nil.
func (e *execution) fail(err error) error {
	if err != nil {
		e.fatal = err
	}
	return err
}

// maxStepTimes bounds the memory that a procedure's loop takes for the sake of a replay.
const maxStepTimes = 1 << 17

// stepTime returns NOW() for the next step of a procedure. In a replay, that is what it was the first time.
func (e *execution) stepTime(now time.Time, logged bool) time.Time {
	req := e.request
	switch {
	case e.replaying && e.steps < len(req.times):
		e.steps++
		return time.Unix(0, req.times[e.steps-1])
	case e.replaying && len(req.times) > 0: // it has taken a longer path, which may wait for the clock
		if e.overran.IsZero() {
			e.overran = now
		}
		return time.Unix(0, req.times[len(req.times)-1]).Add(now.Sub(e.overran))
	case e.replaying, !logged:
	case len(req.times) < maxStepTimes:
		req.times = append(req.times, now.UnixNano())
	case e.Has(rerun.Crossed):
		e.opening = cannotOpen
	default:
		e.Add(rerun.Unrepeatable)
	}
	return now
}

// randomSource gives the same values each time that the request runs.
func (e *execution) randomSource() *rand.ChaCha8 {
	if req := e.request; e.random == nil {
		if req.seed == nil {
			req.seed = new([32]byte)
			cryptorand.Read(req.seed[:])
		}
		e.random = rand.NewChaCha8(*req.seed)
	}
	return e.random
}

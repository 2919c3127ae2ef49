package run

import (
	"slices"
	"time"

	"github.com/dolthub/vitess/go/vt/sqlparser"
	"golang.org/x/sync/semaphore"

	"github.com/varvedb/varve/internal/sql/output"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/rerun"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// record is what a run of a request has drawn or been told, so that a replay can do the same, and the digest of its reply.
type record struct {
	time time.Time // for NOW()
	surroundings
	seed  *[32]byte // for RAND() and UUID(), once either is called
	draws []draw
	// skipped says how often SKIP LOCKED has left out each key. A routine may skip one, and later take it.
	skipped map[string]int
	// positions has Query.Positions for each of its statements, in a routine too. Most have one at most.
	positions   []positions
	onePosition [1]positions
	times       []int64 // for NOW() in each step of a procedure, in Unix nanoseconds

	opener *parse.Begin  // by which its procedure began the transaction, or nil: see opening.go
	digest output.Digest // of its reply
}

type positions struct {
	of     sqlparser.Statement
	digest output.Digest
}

type draw struct{ counter, value uint64 }

// clone returns a copy that outlasts the next NewRequest.
func (r *Request) clone() *Request {
	kept := *r
	if len(r.positions) == 1 {
		kept.positions = append(kept.onePosition[:0], r.positions[0])
	}
	return &kept
}

// bytes estimates the memory that keeping r takes. A syntax tree is several times its text.
func (r *Request) bytes() int64 {
	n := 512 + 4*len(r.Statement.Text) + 16*len(r.draws) + 8*len(r.times) + 24*len(r.positions)
	for key := range r.skipped {
		n += 48 + len(key)
	}
	for _, arg := range r.Args {
		n += 32 + arg.Len()
	}
	return int64(n)
}

// replayLog is what it takes to run a transaction again.
type replayLog struct {
	requests  []*Request
	variables firstValues // those that it has set
	locked    bool        // the client has been told that it holds a row's lock
	lost      bool        // it cannot be run again
	restarts  int
	bytes     int64
	reserved  int64 // from the engine's budget

	variableBytes int64 // of the values in variables, which the session pays for
}

func (log *replayLog) forget(budget *semaphore.Weighted) {
	if log.reserved > 0 {
		budget.Release(log.reserved)
	}
	*log = replayLog{lost: true}
}

// forgetLogIf is for a statement that is never replayed. It takes whether that uses a variable, which a replay could set.
func (tx *txnManager) forgetLogIf(usesVariable bool) {
	if usesVariable && len(tx.log.requests) > 0 {
		tx.log.forget(tx.engine.replayBudget)
	}
}

// Draw implements storage.Session.
func (s *host) Draw(counter uint64, next func() (uint64, error)) (uint64, error) {
	req, i := s.run.request, s.run.draws
	if s.run.replaying && i < len(req.draws) && req.draws[i].counter == counter {
		s.run.draws++
		return req.draws[i].value, nil
	}
	value, err := next()
	s.run.Add(rerun.Drew)
	if err == nil && !s.run.replaying && s.tx.mode().Open() {
		req.draws = append(req.draws, draw{counter, value})
	}
	return value, err
}

// maxSkipped bounds request.skipped. A replay may find any other key free, and so fail.
const maxSkipped = 4096

// Skipped implements txn.Skips.
func (e *execution) Skipped(key []byte) {
	counts := &e.request.skipped
	if e.replaying {
		counts = &e.skipped
	}
	if *counts == nil {
		*counts = map[string]int{}
	}
	if len(*counts) < maxSkipped || e.SkippedBefore(key) {
		(*counts)[string(key)]++
	}
}

// SkippedBefore implements txn.Skips.
func (e *execution) SkippedBefore(key []byte) bool {
	return e.replaying && e.skipped[string(key)] < e.request.skipped[string(key)]
}

var errColumnsMoved = sqlerr.Conflict.New("Another transaction changed what this one read; try restarting transaction (the order of a table's columns)")

// keepPositions fails a replay that would put a value in another column than the first run did. The reply would not show that.
func (e *execution) keepPositions(of sqlparser.Statement, now output.Digest) error {
	req := e.request
	switch i := slices.IndexFunc(req.positions, func(p positions) bool { return p.of == of }); {
	case i >= 0 && e.replaying && req.positions[i].digest != now:
		return e.fail(errColumnsMoved)
	case i < 0 && req.positions == nil:
		req.positions = append(req.onePosition[:0], positions{of, now})
	case i < 0 && len(req.positions) < maxPositions:
		req.positions = append(req.positions, positions{of, now})
	case i < 0:
		e.Add(rerun.Unrepeatable)
	}
	return nil
}

// maxPositions bounds the search, since dynamic SQL can make any number of statements.
const maxPositions = 256

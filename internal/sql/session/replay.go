package session

import (
	"context"
	cryptorand "crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/semaphore"

	"github.com/varvedb/varve/internal/sql/forward"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/procedure"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/variable"
	"github.com/varvedb/varve/internal/txn"
)

// A transaction that loses a conflict has usually done nothing wrong: it read a
// row that another then changed, and most often the part that the client saw is
// still true. So its statements are run again on the newer state. If every
// reply comes out as before, the client would have sent the same statements,
// and cannot tell this run from the first. If not, it gets error 1213.

const (
	// maxRestarts is a backstop. Each restart locks more, so a few are enough.
	maxRestarts = 100
	// freeReplayBytes is what any transaction may keep. Beyond it, the replay log
	// counts against Config.ReplayBytes.
	freeReplayBytes = 128 << 10
)

// request is a statement with all that running it depends on, other than the
// database and the session's variables.
type request struct {
	statement *parse.Statement
	args      []sqltypes.Value
	using     []string            // the variables of an EXECUTE, in place of args
	locals    procedure.Variables // of the routine that it is part of, or nil
	describe  bool

	forward.Progress
	followed int // how often Follows has changed

	time     time.Time // for NOW()
	database string
	previous previous
	seed     *[32]byte // for RAND() and UUID(), once either is called
	draws    []draw

	digest digest // of its reply
}

// previous is what a statement can learn about those before it.
type previous struct{ rowCount, foundRows, insertID int64 }

type draw struct{ counter, value uint64 }

func (r *request) pin(s *Session) {
	info := s.GetLastQueryInfo()
	r.database = s.GetCurrentDatabase()
	r.previous = previous{info.RowCount.Load(), info.FoundRows.Load(), info.LastInsertId.Load()}
}

func (r *request) restore(s *Session) {
	if s.GetCurrentDatabase() != r.database {
		s.SetCurrentDatabase(r.database)
	}
	info := s.GetLastQueryInfo()
	info.RowCount.Store(r.previous.rowCount)
	info.FoundRows.Store(r.previous.foundRows)
	info.LastInsertId.Store(r.previous.insertID)
}

// bytes estimates the memory that keeping r takes. A syntax tree is several times its text.
func (r *request) bytes() int64 {
	n := 512 + 4*len(r.statement.Text) + 16*len(r.draws)
	for _, arg := range r.args {
		n += 32 + arg.Len()
	}
	return int64(n)
}

// Draw implements storage.Session.
func (s *Session) Draw(counter uint64, next func() (uint64, error)) (uint64, error) {
	req, i := s.run.request, s.run.draws
	if s.run.replaying && i < len(req.draws) && req.draws[i].counter == counter {
		s.run.draws++
		return req.draws[i].value, nil
	}
	value, err := next()
	if err == nil && !s.run.replaying && s.tx.open {
		req.draws = append(req.draws, draw{counter, value})
	}
	return value, err
}

// random returns a source that gives the same values each time the statement runs.
func (s *Session) random() *rand.ChaCha8 {
	if req := s.run.request; s.run.random == nil {
		if req.seed == nil {
			req.seed = new([32]byte)
			cryptorand.Read(req.seed[:])
		}
		s.run.random = rand.NewChaCha8(*req.seed)
	}
	return s.run.random
}

// replayLog is what it takes to run a transaction again.
type replayLog struct {
	requests  []*request
	variables map[variable.Name]variable.Value // each that it has set, as it was before
	lost      bool                             // it cannot be run again
	restarts  int
	bytes     int64
	borrowed  int64 // from the engine's budget
}

func (h *replayLog) forget(budget *semaphore.Weighted) {
	if h.borrowed > 0 {
		budget.Release(h.borrowed)
	}
	*h = replayLog{lost: true}
}

// record adds a statement that has run, and is about to be answered, to the replay log.
func (s *Session) record(req *request, out *output, err error) {
	h, budget := &s.tx.log, s.engine.replayBudget
	transient := err != nil && isTransient(err)
	switch {
	case h.lost:
		return
	case s.run.irreversible, s.run.procedures.crossedBoundary, err != nil && s.run.streamed, transient && s.run.assigned:
		h.forget(budget)
		return
	case transient, !s.run.touched && len(h.variables) == 0:
		return // its reply did not depend on the database, and it changed nothing
	}
	h.bytes += req.bytes()
	if more := h.bytes - freeReplayBytes - h.borrowed; more > 0 {
		if !budget.TryAcquire(more) {
			h.forget(budget)
			return
		}
		h.borrowed += more
	}
	req.digest = s.digestOf(out, err)
	h.requests = append(h.requests, req)
}

// digestOf covers the reply, and what later statements could reveal of this one
// without reading the database.
func (s *Session) digestOf(out *output, err error) digest {
	d := out.digest
	if err != nil {
		d = 0
		d.addString(sqlerr.Translate(err).Error())
	}
	if s.WarningCount() > 0 {
		for _, warning := range s.Warnings() { // SHOW WARNINGS reads no table, so is not itself replayed
			d.addNumber(uint64(warning.Code))
			d.addString(warning.Message)
		}
	}
	var after request
	after.pin(s)
	d.addNumber(uint64(after.previous.rowCount))
	d.addNumber(uint64(after.previous.foundRows))
	d.addNumber(uint64(after.previous.insertID))
	return d
}

// restart puts the transaction, which has lost a conflict, back where it was
// before the running statement, but on newer data. Otherwise it returns an error
// that ends the transaction.
func (s *Session) restart(ctx context.Context, cause error) error {
	h := &s.tx.log
	// A deadlock between clients' own statements is reported at once, as they
	// expect. A replay would queue behind the winner, whose client may well be
	// waiting for this one to fail. After a restart, though, some locks are ours.
	if errors.Is(sqlerr.Cause(cause), txn.ErrDeadlock) && len(h.requests) > 0 && h.restarts == 0 {
		return cause
	}
	// A client that has lost a FOR UPDATE lock is told, as it may be using that as a mutex.
	if errors.Is(sqlerr.Cause(cause), txn.ErrGaveWay) && len(h.requests) > 0 {
		s.replayFailed = true // so that its retry keeps the lock for longer
		return cause
	}
	for isConflict(cause) && !h.lost && h.restarts < maxRestarts {
		h.restarts++
		s.engine.restarts.Add(1)
		s.meter.work.Retries++
		if main := s.tx.main; main != nil {
			main.Restart()
			main.origin = main.Savepoint()
		}
		cause = s.replay(ctx)
	}
	if h.lost && isConflict(cause) && s.tx.main != nil && s.tx.main.Pipelined() {
		s.replayFailed = true // or a slow leader that cannot be replayed would be evicted on every try
	}
	return cause
}

// upgrade turns a transaction that has only read a snapshot into one that may write.
func (s *Session) upgrade(ctx context.Context) error {
	if s.tx.log.lost {
		return sqlerr.Conflict.New("This transaction has read too much from its snapshot to write now; try restarting it with BEGIN")
	}
	if s.tx.main != nil {
		s.tx.main.Abort()
	}
	s.tx.main, s.tx.readOnly, s.tx.upgradable = nil, false, false
	return s.restart(ctx, s.replay(ctx))
}

// replay runs the logged statements in a transaction that has done nothing yet.
func (s *Session) replay(ctx context.Context) error {
	var seen request
	seen.pin(s)
	defer seen.restore(s)
	defer s.ClearWarnings()

	s.tx.savepoints = nil
	h := &s.tx.log
	seenVariables := s.vars.Swap(h.variables)
	for _, req := range h.requests {
		if err := s.replayOne(ctx, req); err != nil {
			s.vars.Swap(h.variables)
			s.vars.Swap(seenVariables)
			return err
		}
	}
	return nil
}

func (s *Session) replayOne(ctx context.Context, req *request) error {
	req.restore(s)
	s.ClearWarnings()
	s.beginExecution(execution{request: req, statement: req.statement, replaying: true})
	out := output{session: s, hashing: true, discard: true, wireOnly: true}
	err := s.step(ctx, &out)
	s.memory.Release(int64(out.reserved))
	s.tx.endAuxiliary()
	switch {
	case sqlerr.EndsTransaction(err):
		return err
	case s.digestOf(&out, err) == req.digest:
		return nil
	}
	s.replayFailed = true
	why := "its result has changed"
	if err != nil {
		why = fmt.Sprintf("it failed with error %d", sqlerr.Translate(err).Num)
	}
	return sqlerr.Conflict.New("Another transaction changed what this one read; try restarting transaction (running %.100q again, %s)",
		req.statement.Text, why)
}

// digest is a running hash.
type digest uint64

func (d *digest) addString(s string) { *d = digest(xxh3.HashStringSeed(s, uint64(*d))) }

func (d *digest) addNumber(n uint64) {
	var b [8]byte
	binary.LittleEndian.PutUint64(b[:], n)
	*d = digest(xxh3.HashSeed(b[:], uint64(*d)))
}

func (d *digest) addValue(v sqltypes.Value) {
	if v.IsNull() {
		*d++
	}
	*d = digest(xxh3.HashSeed(v.Raw(), uint64(*d)))
}

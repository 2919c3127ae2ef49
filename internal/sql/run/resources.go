package run

import (
	"errors"
	"sync/atomic"

	"github.com/varvedb/varve/internal/sql/exec"
	"github.com/varvedb/varve/internal/sql/spill"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/workmem"
	"github.com/varvedb/varve/internal/tenant/system"
)

var _ exec.Session = (*host)(nil)

// operatorsInWorkBytes is how many of the largest sorts or hash tables fill a node's working memory.
const operatorsInWorkBytes = 8

// SetOperatorBytes changes how much a sort, a hash table or a list of rows holds before
// it spills. Tests make that tiny, so that small tables take the paths that large ones do.
func (e *Engine) SetOperatorBytes(bytes int64) {
	if e.spill != nil {
		e.operatorBytes.Store(bytes)
	}
}

// Spill returns Config.Spill.
func (e *Engine) Spill() *spill.Dir { return e.spill }

// Memory implements exec.Session.
func (s *host) Memory() *workmem.Account { return s.memory.Account }

// OperatorBytes implements exec.Session.
func (s *host) OperatorBytes() int64 { return s.engine.operatorBytes.Load() }

// CreateSpillFile implements exec.Session.
func (s *Session) CreateSpillFile() (*spill.File, error) {
	database := s.state.GetCurrentDatabase()
	if s.tx.main != nil {
		database = s.tx.main.database.Name()
	}
	return s.engine.spill.Create(system.Fold(database))
}

// Trips implements exec.Session.
func (s *host) Trips() int64 { return s.waits.trips.Load() }

// readObserver is told when a read by one of the session's transactions fails.
//
// Invariant: once a read has failed, its statement fails with that error and commits nothing more.
// A library function may turn the error into NULL, and IGNORE or a handler may pass over it, so
// it is latched here, where reads happen, and step looks for it.
type readObserver struct {
	failed atomic.Pointer[error] // the first of the running statement
}

// ReadFailed implements txn.FailureObserver.
func (o *readObserver) ReadFailed(err error) { o.failed.CompareAndSwap(nil, &err) }

func (o *readObserver) failure() error {
	if err := o.failed.Load(); err != nil {
		return *err
	}
	return nil
}

// overrule returns the error to report for a statement that ended with err. That stands if it
// is the failed read's own, perhaps better explained, or says what became of the transaction.
func (o *readObserver) overrule(err error) error {
	failure := o.failure()
	if failure == nil || errors.Is(sqlerr.Cause(err), failure) || sqlerr.EndsTransaction(err) {
		return err
	}
	return failure
}

// ReadFailed is called by package row when a large value cannot be fetched.
func (s *host) ReadFailed(err error) { s.reads.ReadFailed(err) }

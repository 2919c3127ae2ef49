package session

import (
	"sync/atomic"

	"github.com/varvedb/varve/internal/fair"
	"github.com/varvedb/varve/internal/sql/exec"
	"github.com/varvedb/varve/internal/sql/spill"
	"github.com/varvedb/varve/internal/sql/workmem"
	"github.com/varvedb/varve/internal/system"
)

var _ exec.Session = (*Session)(nil)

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
func (s *Session) Memory() *workmem.Account { return s.memory }

// OperatorBytes implements exec.Session.
func (s *Session) OperatorBytes() int64 { return s.engine.operatorBytes.Load() }

// CreateSpillFile implements exec.Session.
func (s *Session) CreateSpillFile() (*spill.File, error) {
	database := s.GetCurrentDatabase()
	if s.tx.home != nil {
		database = s.tx.home.database.Name()
	}
	return s.engine.spill.Create(system.Fold(database))
}

// Trips implements exec.Session.
func (s *Session) Trips() int64 { return s.reads.trips.Load() }

// readObserver hears how the reads of a session's transactions fare.
type readObserver struct {
	*fair.Seat
	trips atomic.Int64
}

// StallBegan implements base.StallObserver.
func (o *readObserver) StallBegan() {
	o.trips.Add(1)
	o.Seat.StallBegan()
}

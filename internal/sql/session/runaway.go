package session

import (
	"runtime"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// Go cannot stop a goroutine from outside, and go-mysql-server looks at its context
// in little but table scans. So every call that it makes back to the session is
// taken as a chance to stop it: for a node, a name or a procedure's statement.

const (
	// maxPlannerFrames stops a view that is defined by itself before the stack
	// overflows, which no process survives.
	maxPlannerFrames = 4000
	// maxViews stops views that each use the one before twice.
	maxViews = 2000
)

// unwinding is a panic that ends a statement, past any handler that would
// swallow an error and carry on. step recovers it.
type unwinding struct{ err error }

func unwindIf(err error) {
	if err != nil {
		panic(unwinding{err})
	}
}

// EnterView implements storage.Session.
func (s *Session) EnterView(ctx *sql.Context) error {
	var frame [1]uintptr
	// A listing of the catalog plans every view, one after another.
	if s.run.views++; s.run.views > maxViews && !s.run.executing || runtime.Callers(maxPlannerFrames, frame[:]) > 0 {
		return sqlerr.TooDeep.New("Views refer to each other in a circle, or too often")
	}
	return ctx.Err()
}

package session

import (
	"context"

	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/sql/variable"
)

// pipelines reports whether a transaction that is open on d may lead and follow. The session's
// choice comes first, then the database's, and then that of the node which serves it.
func (s *Session) pipelines(d *storage.Database) bool {
	switch {
	case s.vars.KeepLocks: // a leader may be evicted while it uploads
		return false
	case s.vars.DurableReads:
		return false
	case s.run.procedures.crossedBoundary: // a procedure's own transaction has no client to replay it for, nor to wait for
		return false
	case s.vars.Pipeline != variable.PipelineInherit:
		return s.vars.Pipeline == variable.PipelineOn
	}
	return s.engine.system.Last().Settings[d.Manager().DB().ID()].PipelineHotRows.Or(s.engine.pipelineHotRows)
}

// endStatement ends a statement that has succeeded. It may have been a SET that turned pipelining off.
func (s *Session) endStatement(ctx context.Context) error {
	main := s.tx.main
	if main.Pipelined() && !s.pipelines(main.database) {
		if err := main.StopPipelining(ctx); err != nil {
			return err
		}
	}
	return main.EndStatement(ctx)
}

// validateError returns a statement's error once it is known not to rest on a leader's write that will
// never commit, and otherwise a conflict. A client retries after a conflict, but takes a duplicate
// key or a failed CHECK for a fact.
func (s *Session) validateError(ctx context.Context, err error) error {
	if s.tx.main == nil || !s.tx.main.Follows() || isTransient(err) {
		return err
	}
	if unsettled := s.tx.main.SettleReads(ctx); unsettled != nil {
		return s.withhold(unsettled)
	}
	return err
}

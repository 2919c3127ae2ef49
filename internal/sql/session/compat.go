package session

import (
	"context"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/sql/forward"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/planner"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/variable"
)

// This file has all that a peer of release 0.2.0 needs. Delete it, and the calls of it, once no such peer may join.

func isPreviousRelease(node rpc.ID) bool { return !node.Supports(version.Release030) }

// forgetsLosses reports whether the client's node would let the rest of a transaction commit after the error of a plain SELECT.
func (c *core) forgetsLosses() bool { return c.origin != "" && isPreviousRelease(c.origin) }

// ShownVariable implements expr.AccountVariables.
func (s *Session) ShownVariable(name string) any { return s.vars.Shown(name) }

// These stand for a statement that the node with the transaction has not seen. The first always fails in a
// transaction, and the second is empty. Neither changes anything but ROW_COUNT() and the warnings.
const failingStandIn, succeedingStandIn = "set transaction isolation level serializable", "/* */"

// prepareForPreviousRelease comes before a request is sent. It refuses what this build would, as the other
// may answer OK and ignore a part. It also does the work of forward.Request.RowCount, which is -1 or 0.
func (r *router) prepareForPreviousRelease(ctx context.Context, req *request) error {
	s := r.local
	s.vars.ExportToPreviousRelease()
	if s.tx.moment != 0 {
		s.released = true // see atMoment
		return sqlerr.Unsupported.New("A dump cannot go on with its snapshot on node %s, until that is upgraded", r.remote.link.Peer().Address())
	}
	if err := refuseIgnoredClauses(s.prepared.named(req.Statement)); err != nil {
		return err
	}
	count := s.GetLastQueryInfo().RowCount.Load()
	if count == r.remote.rowCount || req.Statement.Kind == parse.Control || req.Statement.KeepsWarnings() { // those set it, and cannot read it
		return nil
	} else if !r.inRemoteTransaction() {
		r.remote.stale = true
		return nil
	}
	text := succeedingStandIn
	if count < 0 {
		text = failingStandIn
	}
	standIn, _, err := parse.Parse(text, sqlparser.ParserOptions{})
	if err != nil {
		return err
	}
	if _, err = r.runRemotely(ctx, &request{Input: planner.Input{Statement: standIn}}, nil); sqlerr.InTransaction.Is(err) {
		s.ClearWarnings()
		return nil
	}
	return err
}

// tellBySQL does the work of forward.Adopt, for which any statement would do, or of forward.Release.
func (r *router) tellBySQL(link *forward.Link, request forward.Request) (reply forward.Reply, ok bool) {
	s, texts := r.local, []string{"rollback"}
	if request.Op == forward.Release && link == r.remote.link && r.remote.flags.Has(forward.Locking) {
		texts = append(texts, "unlock tables", "select release_all_locks()")
	}
	for _, text := range texts {
		st, err := s.engine.plans.Statements.Prepare(text, s.ParserOptions())
		if err == nil {
			reply, err = link.Run(s.process.Context(), &forward.Request{State: request.State, Statement: st}, forward.Client{})
		}
		if err != nil || reply.Err != nil {
			return reply, false
		}
	}
	return reply, true
}

// guessProvisional does the work of forward.Provisional, from the settings that this node knows of.
func (r *router) guessProvisional() {
	r.local.tx.showedProvisional = r.inRemoteTransaction() && r.local.hotRows.mayReadProvisionally()
}

// mayReadProvisionally reports whether the settings that this node knows of could let a transaction, on any database, read what is not durable.
func (h *hotRowPolicy) mayReadProvisionally() bool {
	switch {
	case h.vars.DurableReads != variable.DurableReadsAuto:
		return h.vars.DurableReads == variable.DurableReadsOff
	case h.vars.Pipeline != variable.PipelineInherit:
		return h.vars.Pipeline == variable.PipelineOn
	}
	return h.engine.system.Last().AnyPipelined() || h.engine.hotRows.Policy().Pipelined
}

// IsUpgraded implements expr.Upgraded.
func (s *Session) IsUpgraded() bool { return s.engine.system.Last().Active(version.Release030) }

package session

import (
	"github.com/varvedb/varve/internal/sql/rerun"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/sql/variable"
	"github.com/varvedb/varve/internal/txn"
)

// hotRowPolicy decides how the session's transactions treat contended rows: whether they take part in
// pipelining, and whether load shedding may turn them away. See docs/hot-rows.md.
type hotRowPolicy struct {
	*core
	client txn.Client
}

// pipelines reports whether a transaction that is open on d may be pipelined, as a leader or a follower. The session's
// choice comes first, then the database's, and then that of the node which serves it.
func (h *hotRowPolicy) pipelines(d *storage.Database) bool {
	switch {
	case h.vars.KeepLocks: // a leader may be evicted while it uploads
		return false
	case h.vars.DurableReads == variable.DurableReadsOn:
		return false
	case h.run.Has(rerun.Crossed): // a procedure's own transaction has no client to replay it for, nor to wait for
		return false
	case h.vars.Pipeline != variable.PipelineInherit:
		return h.vars.Pipeline == variable.PipelineOn
	}
	return h.engine.system.Last().Settings[d.Manager().DB().ID()].PipelineHotRows.Or(h.engine.pipelineHotRows)
}

// shedClient returns what tells load shedding about this connection, as its settings are now.
func (h *hotRowPolicy) shedClient() *txn.Client {
	if h.client.Connections == nil {
		h.client.Connections = h.admission.Neighbours
	}
	// A procedure's own transaction holds the row for no round trip, and its CALL may have committed others already.
	h.client.Patient = h.engine.queueHotRows || !h.vars.ShedHotRows || h.run.Has(rerun.Crossed)
	return &h.client
}

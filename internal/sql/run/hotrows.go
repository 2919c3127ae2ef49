package run

import (
	"cmp"

	"github.com/varvedb/varve/internal/sql/rerun"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/sql/variable"
	"github.com/varvedb/varve/internal/txn"
	"github.com/varvedb/varve/internal/txn/hotrows"
)

// hotRowPolicy decides how the session's transactions treat contended rows: what they give up
// for speed, and whether load shedding may turn them away. See docs/hot-rows.md.
type hotRowPolicy struct {
	*core
	client txn.Client
}

// on returns what the settings now come to, for a transaction that is open on d. The session's
// choice comes first, then the database's, and then that of the node which serves it.
func (h *hotRowPolicy) on(d *storage.Database) (policy hotrows.Policy) {
	switch {
	case h.vars.DurableReads == variable.DurableReadsOn:
		return hotrows.Policy{}
	case h.vars.Pipeline == variable.PipelineOn:
		policy = hotrows.Policy{Provisional: hotrows.AllReads, Pipelined: true}
	case h.vars.Pipeline == variable.PipelineInherit:
		own := h.engine.system.Last().Settings(d.ID()).HotRows
		policy = cmp.Or(own.Level(), h.engine.hotRows).Policy()
	}
	// A leader may be evicted while it uploads. A procedure's own transaction has no client to replay it for, nor to wait for.
	if policy.Pipelined && (h.vars.KeepLocks || h.run.Has(rerun.Crossed)) {
		policy = hotrows.Policy{}
	}
	if h.vars.DurableReads == variable.DurableReadsOff {
		policy.Provisional = hotrows.AllReads
	}
	return policy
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

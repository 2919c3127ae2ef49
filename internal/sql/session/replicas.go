package session

import (
	"cmp"
	"errors"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/sql/feed"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/run"
	"github.com/varvedb/varve/internal/sql/variable"
)

// The router marks each request that a replica may answer, and sends it to one. If that cannot
// answer, the request loses its mark and goes to the owner. A transaction stays where it has begun.

// aim marks a request if it should be. It then returns a replica of the current database, or "".
func (r *router) aim(req *run.Request, t *trail) rpc.ID {
	if req.OnReplica = r.suitsReplica(req); !req.OnReplica || !r.local.Named(req.Statement).Is(parse.UsesRows) {
		return ""
	}
	entry, _ := r.local.Engine().System().Last().Lookup(r.local.CurrentDatabase())
	return r.chooseReplica(t, entry.ID)
}

// suitsReplica reports whether a request should be marked.
func (r *router) suitsReplica(req *run.Request) bool {
	from := r.local.Variables().ReadFrom
	wanted := from == variable.ReadFromReplica || from == variable.ReadFromAccount && r.local.Principal().ReadsReplicas()
	if !wanted || r.staysWithOwner() {
		return false
	}
	st := r.local.Named(req.Statement)
	if st.Is(parse.Begins) {
		return st.Is(parse.SaysReadOnly) && st.Is(parse.TakesSnapshot)
	}
	return st.Is(parse.Selects) && st.Kind == parse.Read && !st.Is(parse.UsesNamedLocks) && r.local.NeedsOneSnapshot()
}

// staysWithOwner reports whether the session is in the middle of something that ties it to a node.
func (r *router) staysWithOwner() bool {
	s := r.local
	holds := r.owner().Bound() || r.remote.holdsLocks() || s.Locks().HoldsTables() || s.Locks().KeepsOthers()
	return holds || s.IsDump() || s.Staging() || *r.pin != feed.Unpinned || s.Variables().Temporary != nil
}

// chooseReplica gives a request one try at a replica of the database that it needs, and then returns "".
func (r *router) chooseReplica(t *trail, id base.DatabaseID) rpc.ID {
	if t.triedReplicaOf == id {
		return ""
	}
	t.triedReplicaOf = id
	return r.local.Engine().Replicas().Choose(id, r.local.Process().ID)
}

// redirect sends a marked request that needs another node to a replica, or else to the owner.
func (r *router) redirect(req *run.Request, t *trail, err error) error {
	elsewhere, ok := errors.AsType[*base.Elsewhere](err)
	if !ok || !req.OnReplica {
		return err
	}
	at := r.chooseReplica(t, elsewhere.DB)
	req.OnReplica = at != ""
	return &base.Elsewhere{DB: elsewhere.DB, Node: cmp.Or(string(at), elsewhere.Node, string(r.local.Engine().Replicas().Self)), JustLeft: elsewhere.JustLeft}
}

package session

import (
	"cmp"
	"errors"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/cluster/rpc"
	"github.com/varvedb/varve/internal/sql/feed"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/rerun"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/sql/txnmode"
	"github.com/varvedb/varve/internal/sql/variable"
)

// The client's node marks each request that a replica may answer, and sends it to one. If that
// cannot answer, the request loses its mark and goes to the owner. A transaction stays where it has begun.

// suitsReplica reports whether a request should be marked.
func (r *router) suitsReplica(req *request) bool {
	s := r.local
	if !s.readsFromReplicas() || r.staysWithOwner() {
		return false
	}
	st := s.prepared.named(req.Statement)
	switch ast := st.AST.(type) {
	case *parse.Begin:
		return ast.ReadOnly && ast.Snapshot
	case sqlparser.SelectStatement:
		return st.Kind == parse.Read && !st.Is(parse.UsesNamedLocks) && s.tx.needsOneSnapshot()
	}
	return false
}

func (s *Session) readsFromReplicas() bool {
	return s.vars.ReadFrom == variable.ReadFromReplica || s.vars.ReadFrom == variable.ReadFromAccount && s.Principal().ReadsReplicas()
}

// staysWithOwner reports whether the session is in the middle of something that ties it to a node.
func (r *router) staysWithOwner() bool {
	s := r.local
	return s.tx.main != nil || r.inRemoteTransaction() || r.remote.holdsLocks() || s.locks.HoldsTables() || s.locks.KeepsOthers() ||
		s.dumping() || s.Staging() || s.pin != feed.Unpinned || s.vars.Temporary != nil
}

// needsOneSnapshot reports whether the transaction of the next query will neither write, nor ask about later commits.
func (tx *txnManager) needsOneSnapshot() bool {
	mode := tx.mode
	if !mode.Open() {
		mode = txnmode.Default(tx.vars.Autocommit, tx.defaultReadOnly())
	}
	return !mode.Open() || mode.SaidReadOnly() && !tx.asksReadCommitted() && tx.asked.At.IsZero()
}

// aim marks a request if it should be. It then returns a replica of the current database, or "".
func (r *router) aim(req *request) rpc.ID {
	s := r.local
	if req.onReplica = r.suitsReplica(req); !req.onReplica || !s.prepared.named(req.Statement).Is(parse.UsesRows) {
		return ""
	}
	entry, _ := s.engine.system.Last().Lookup(s.GetCurrentDatabase())
	return r.chooseReplica(req, entry.ID)
}

// chooseReplica gives a request one try at a replica of the database that it needs, and then returns "".
func (r *router) chooseReplica(req *request, id base.DatabaseID) rpc.ID {
	if req.triedReplicaOf == id {
		return ""
	}
	req.triedReplicaOf = id
	return r.local.engine.replicas.Choose(id, r.local.process.ID)
}

// redirect sends a marked request that needs another node to a replica, or else to the owner.
func (r *router) redirect(req *request, err error) error {
	elsewhere, ok := errors.AsType[*base.Elsewhere](err)
	if !ok || !req.onReplica {
		return err
	}
	at := r.chooseReplica(req, elsewhere.DB)
	req.onReplica = at != ""
	return &base.Elsewhere{DB: elsewhere.DB, Node: cmp.Or(string(at), elsewhere.Node, string(r.local.engine.replicas.Self)), JustLeft: elsewhere.JustLeft}
}

// onReplica reports whether the running statement reads a replica, if its database has any.
func (tx *txnManager) onReplica() bool {
	if tx.main != nil {
		return tx.main.database.OnReplica()
	}
	return tx.run.request != nil && tx.run.request.onReplica
}

// open returns the owner's or a replica's copy of a database, as suits the running statement, if that is on this node.
func (tx *txnManager) open(ctx *sql.Context, name string) (*storage.Database, error) {
	entry, err := tx.engine.catalog.Find(ctx, name)
	switch {
	case err != nil && tx.run.enclosed: // no function's handler may give a value in place of its own database's rows
		return nil, tx.run.fail(err)
	case err != nil:
		return nil, err
	case !tx.onReplica():
	case tx.main != nil && tx.main.database.ID() == entry.ID && tx.main.database.Name() == entry.Name:
		return tx.main.database, nil
	case tx.main == nil && len(tx.engine.replicas.Standbys.Replicas(entry.ID)) > 0:
		return tx.engine.replicas.Open(entry)
	}
	if d := tx.engine.catalog.Serving(entry); d != nil {
		return d, nil
	}
	tx.waits.admission.StallBegan()
	defer tx.waits.admission.Rejoin()
	if err := tx.catchUp(tx.process.Context()); err != nil { // or it might take a database over by a name that has lapsed
		return nil, tx.run.fail(err)
	}
	return tx.engine.catalog.OpenEntry(ctx, entry)
}

// needOwner comes before the running statement does something with d that a replica cannot.
func (tx *txnManager) needOwner(d *storage.Database, what string) error {
	switch {
	case !d.OnReplica():
		return nil
	case tx.run.request.onReplica && !tx.run.Has(rerun.Streamed): // so no earlier statement has read it
		return tx.run.fail(&base.Elsewhere{DB: d.ID()})
	}
	return sqlerr.Unsupported.New("%s cannot be used in a transaction that has read from a replica; use it first, or SET varve_read_from = 'owner'", what)
}

// OnReplica implements planner.Databases.
func (l *locator) OnReplica() bool { return l.tx.onReplica() }

// OpenHere implements planner.Databases.
func (l *locator) OpenHere(ctx *sql.Context, name string) (*storage.Database, error) {
	return l.tx.open(ctx, name)
}

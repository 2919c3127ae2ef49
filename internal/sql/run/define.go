package run

import (
	"context"
	"fmt"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/account"
	"github.com/varvedb/varve/internal/sql/bind"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/ddl"
	"github.com/varvedb/varve/internal/sql/output"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/planner"
	"github.com/varvedb/varve/internal/sql/privilege"
	"github.com/varvedb/varve/internal/sql/procedure"
	"github.com/varvedb/varve/internal/sql/rerun"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/tenant/system"
)

// definitionHost runs DDL, and implements ddl.Host.
type definitionHost struct {
	*core
	req *Request // set only in the copy that one statement uses

	tx        *txnManager
	databases *locator
	planner   *planner.Planner
	queries   *queryRunner
}

func (h *definitionHost) WorkBytes() int64 { return h.engine.workMemory.Bytes() }

// define runs a statement that defines something.
func (h *definitionHost) define(ctx *sql.Context, req *Request, out *output.Buffer) error {
	out.Begin(nil, nil)
	if req.Describe {
		return nil
	}
	result, err := ddl.Run(ctx, h.of(req), req.Statement)
	if err == nil {
		h.state.GetLastQueryInfo().RowCount.Store(int64(result.RowsAffected))
		out.AddOK(result)
	}
	return err
}

// of returns a host for one request. A procedure's DDL has its own, so none is shared.
func (h definitionHost) of(req *Request) *definitionHost {
	h.req = req
	return &h
}

func (h *definitionHost) Authorize(ctx *sql.Context, also catalog.Account, needed ...plan.Privilege) error {
	err := h.access.Authorize(ctx, needed)
	if err != nil || also == (catalog.Account{}) || also == h.access.Actor() {
		return err
	}
	defer h.access.ActAs(also)()
	return h.access.Authorize(ctx, needed)
}

func (h *definitionHost) Account(other catalog.Account) (own catalog.Account, exists bool) {
	_, exists = h.access.PrivilegesOf(other)
	return h.access.Actor(), exists
}

// MadeIn passes over an import's staging name, on which nobody has a grant. The import is a copy of the dump's original
// database if the definer has a grant on that. A tenant could name any database of its own, so only an administrator is believed.
func (h *definitionHost) MadeIn(ctx *sql.Context, database string, definer catalog.Account) string {
	staging := h.vars.Staging
	if staging.Database == "" || !h.access.HasGlobal(ctx, sql.PrivilegeType_Super) {
		return database
	}
	if granted, _ := h.access.PrivilegesOf(definer); granted.Database(staging.Original).HasPrivileges() {
		return staging.Original
	}
	return ""
}

func (h *definitionHost) Open(ctx *sql.Context, name string) (*storage.Database, error) {
	d, err := h.Enter(ctx, name)
	if err != nil {
		return nil, err
	}
	return d, h.tx.refuseWrite(d)
}

// Enter makes the database the transaction's main one.
func (h *definitionHost) Enter(ctx *sql.Context, name string) (*storage.Database, error) {
	d, err := h.Look(ctx, name)
	if err != nil {
		return nil, err
	}
	h.run.phase = planning
	_, err = h.tx.on(d, true)
	return d, err
}

func (h *definitionHost) Look(ctx *sql.Context, name string) (*storage.Database, error) {
	if !privilege.IsStored(name) {
		return nil, sql.ErrDatabaseAccessDeniedForUser.New("'"+h.process.Client.User+"'", name)
	}
	if err := h.access.CheckVisible(ctx, name, ""); err != nil {
		return nil, err
	}
	return h.databases.Open(ctx, name)
}

func (h *definitionHost) Sources(ctx *sql.Context) (storage.Sources, error) {
	state, err := h.engine.system.Get(ctx)
	return storage.Sources{State: state, Outline: func(ctx context.Context, source system.Database) (o *storage.Outline, _ error) {
		d, err := h.engine.reach(ctx, source)
		if err == nil {
			o, err = d.Outline(ctx, nil)
		}
		if err != nil { // Not %w: the session would take it for a failure of its own database, or follow it to another node.
			return nil, fmt.Errorf("reading the schema of the database that this one is a copy of: %v", err)
		}
		return o, nil
	}}, err
}

func (h *definitionHost) CreateDatabase(ctx *sql.Context, name string) (err error) {
	req := h.run.request
	if h.access.ConfinedTo() != "" {
		return ddl.ErrDatabaseInRoutine
	} else if !req.Created {
		err = h.engine.catalog.Create(ctx, name)
	}
	req.Created = err == nil // so the statement can go on where the new database is placed
	h.run.AddIf(err == nil, rerun.TookEffect)
	return err
}

func (h *definitionHost) DropDatabase(ctx *sql.Context, name string) error {
	if h.access.ConfinedTo() != "" {
		return ddl.ErrDatabaseInRoutine
	}
	if sessionOf(ctx).locks.EndsWith(name) {
		return sqlerr.Unsupported.New("Release this session's named locks in database '%s' before it drops that database", name)
	}
	if err := sessionOf(ctx).locks.awaitUnlocked(ctx, name); err != nil {
		return err
	}
	err := h.engine.catalog.Drop(ctx, name)
	if !sql.ErrDatabaseNotFound.Is(err) {
		h.run.addIrreversible()
	}
	h.run.AddIf(err == nil, rerun.TookEffect)
	if err == nil && system.SameName(h.state.GetCurrentDatabase(), name) {
		h.state.SetCurrentDatabase("")
	}
	return err
}

func (h *definitionHost) RevokeRoutine(ctx *sql.Context, database string, of parse.Object, name string) error {
	revoked, err := account.RevokeRoutine(ctx, h.engine.system, database, name, of == parse.FunctionObject)
	h.run.AddIf(revoked, rerun.TookEffect)
	if revoked && h.access.Authorize(ctx, []plan.Privilege{{Type: sql.PrivilegeType_AlterRoutine, Database: database}}) != nil {
		h.run.addIrreversible() // it has revoked the grant that a second run would need
	}
	return err
}

func (h *definitionHost) Bind(ctx *sql.Context, ast sqlparser.Statement, options bind.Options, in procedure.Variables) (*plan.Statement, error) {
	return h.planner.Bind(ctx, &h.req.Input, ast, options, in)
}

func (h *definitionHost) Catalog(presentOnly bool) bind.Catalog {
	return h.planner.Catalog(presentOnly)
}

func (h *definitionHost) Insert(ctx *sql.Context, ast *sqlparser.Insert) (types.OkResult, error) {
	q, env, err := h.planner.Plan(ctx, &h.req.Input, ast, -1)
	if err != nil {
		return types.OkResult{}, err
	}
	if q.CallsWriter {
		return types.OkResult{}, sqlerr.Code{Number: 1746, State: "HY000"}.New("A stored function cannot write while a table is being created")
	}
	err = h.queries.execute(q, env, func() error { return nil })
	return env.OK, err
}

// ImportChunk implements storage.Session.
func (s *host) ImportChunk() int64 { return s.vars.ImportChunk }

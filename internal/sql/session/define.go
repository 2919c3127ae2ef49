package session

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/bind"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/ddl"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/procedure"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/tenant/system"
)

// define runs a statement that defines something.
func (s *Session) define(ctx *sql.Context, req *request, out *output) error {
	out.begin(nil, nil)
	if req.describe {
		return nil
	}
	result, err := ddl.Run(ctx, definitionHost{s, req}, req.statement)
	if err == nil {
		s.GetLastQueryInfo().RowCount.Store(int64(result.RowsAffected))
		out.addOK(result)
	}
	return err
}

// ImportChunk implements storage.Session.
func (s *Session) ImportChunk() int64 { return s.vars.ImportChunk }

// definitionHost implements ddl.Host.
type definitionHost struct {
	s   *Session
	req *request
}

func (h definitionHost) Authorize(ctx *sql.Context, also catalog.Account, needed ...plan.Privilege) error {
	err := h.s.access.Authorize(ctx, needed)
	if err != nil || also == (catalog.Account{}) || also == h.s.access.Actor() {
		return err
	}
	defer h.s.access.ActAs(also)()
	return h.s.access.Authorize(ctx, needed)
}

func (h definitionHost) Account(other catalog.Account) (own catalog.Account, exists bool) {
	_, exists = h.s.access.PrivilegesOf(other)
	return h.s.access.Actor(), exists
}

// Open makes the database the transaction's main one.
func (h definitionHost) Open(ctx *sql.Context, name string) (*storage.Database, error) {
	d, err := h.Look(ctx, name)
	if err != nil {
		return nil, err
	}
	h.s.run.executing = true
	_, err = h.s.txnOn(d, true)
	h.s.run.executing = false
	return d, err
}

func (h definitionHost) Look(ctx *sql.Context, name string) (*storage.Database, error) {
	if !storedDatabase(name) {
		return nil, sql.ErrDatabaseAccessDeniedForUser.New("'"+h.s.Client().User+"'", name)
	}
	if err := h.s.access.CheckVisible(ctx, name, ""); err != nil {
		return nil, err
	}
	return h.s.open(ctx, name)
}

func (h definitionHost) CreateDatabase(ctx *sql.Context, name string) (err error) {
	req := h.s.run.request
	if h.s.access.ConfinedTo() != "" {
		return ddl.ErrDatabaseInRoutine
	} else if !req.Created {
		err = h.s.engine.catalog.Create(ctx, name)
	}
	req.Created = err == nil // so the statement can go on where the new database is placed
	return err
}

func (h definitionHost) DropDatabase(ctx *sql.Context, name string) error {
	s := h.s
	if s.access.ConfinedTo() != "" {
		return ddl.ErrDatabaseInRoutine
	}
	err := s.engine.catalog.Drop(ctx, name)
	s.run.irreversible = s.run.irreversible || !sql.ErrDatabaseNotFound.Is(err)
	if err == nil && system.SameName(s.GetCurrentDatabase(), name) {
		s.SetCurrentDatabase("")
	}
	return err
}

func (h definitionHost) Bind(ctx *sql.Context, ast sqlparser.Statement, options bind.Options, in procedure.Variables) (*plan.Statement, error) {
	src, err := h.s.sourceOf(ctx, h.req, ast)
	if err != nil {
		return nil, err
	}
	src.key.database = options.Database
	if options.Confined {
		src.key.confined, src.locals = true, in
	}
	src.more = func(all *bind.Options) { all.Star = options.Star }
	q, _, err := h.s.resolve(ctx, src)
	if err != nil {
		return nil, err
	}
	return q.Statement, nil
}

func (h definitionHost) Insert(ctx *sql.Context, ast *sqlparser.Insert) (types.OkResult, error) {
	src, err := h.s.sourceOf(ctx, h.req, ast)
	if err != nil {
		return types.OkResult{}, err
	}
	q, env, err := h.s.plan(ctx, src)
	if err != nil {
		return types.OkResult{}, err
	}
	err = h.s.execute(q, env, func() error { return nil })
	return env.OK, err
}

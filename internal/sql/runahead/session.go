package runahead

import (
	"context"
	"errors"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/sql/exec"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/lockset"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/planner"
	"github.com/varvedb/varve/internal/sql/privilege"
	"github.com/varvedb/varve/internal/sql/procedure"
	"github.com/varvedb/varve/internal/sql/sequence"
	"github.com/varvedb/varve/internal/sql/spill"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/sql/tablelock"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/sql/variable"
	"github.com/varvedb/varve/internal/sql/workmem"
	"github.com/varvedb/varve/internal/sql/zone"
	"github.com/varvedb/varve/internal/tenant/system"
	"github.com/varvedb/varve/internal/txn"
)

// Statement is a running statement, with what its shadow is made from.
type Statement struct {
	Input    planner.Input
	Time     time.Time
	Database *storage.Database // whose rows it uses

	// The shadow takes copies of these, and keeps neither.
	Session *sql.BaseSession
	Vars    *variable.Set

	Access    *privilege.Checker     // a new one, for the statement's account
	Plans     *planner.Cache         // a private one
	WasCalled func(name string) bool // see privilege.Checker.ActAsProcedureDefiner
}

// session is all that the layers below can reach of the world while they run a shadow.
type session struct {
	*sql.BaseSession
	pool      *Pool
	input     planner.Input
	template  *sql.Context
	database  *storage.Database
	reads     *txn.Shadow
	memory    *workmem.Account
	vars      *variable.Set
	zone      *zone.Zone
	planner   *planner.Planner
	wasCalled func(string) bool
	spent     time.Duration

	// These are of the running pass.
	tx           *txn.Txn
	stop         context.CancelFunc
	allowed      time.Duration
	steps, depth int
	cutShort     bool // it ran out of time
	signalled    procedure.Signalled
}

var _ interface {
	storage.Session
	exec.Session
	expr.Provider
	expr.Sharer
	expr.SpatialGuard
	planner.Databases
	planner.FunctionCaller
} = (*session)(nil)

var errNotInShadow = errors.New("a shadow cannot do this")

// newSession is called on the goroutine of the statement's own session.
func newSession(pool *Pool, st *Statement) *session {
	s := &session{
		BaseSession: sql.NewBaseSessionWithClientServer("", st.Session.Client(), st.Session.ID()),
		pool:        pool, input: st.Input, wasCalled: st.WasCalled,
		memory: pool.memory.NewAccount(func(bool) {}), // a pass soon ends anyway
	}
	s.SetCurrentDatabase(st.Session.GetCurrentDatabase())
	s.GetLastQueryInfo().LastInsertId.Store(st.Session.GetLastQueryInfo().LastInsertId.Load())
	s.database, s.reads = st.Database.NewShadow()
	if _, inserts := st.Input.Statement.AST.(*sqlparser.Insert); inserts {
		s.reads.MaxMisses = maxMissesOfInsert
	}
	s.template = sql.NewContext(context.Background(), sql.WithSession(s))
	s.template.SetQueryTime(st.Time)
	s.vars = variable.NewSet(variable.Config{Base: s.BaseSession, Context: s.template, Memory: s.memory, OnChange: func() {}})
	st.Vars.CopyTo(s.vars)
	if s.vars.Location != nil {
		s.zone = zone.New(s.vars.Location, st.Time)
	}
	parser := &planner.Parser{Cache: st.Plans, Vars: s.vars, Memory: s.memory}
	s.planner = &planner.Planner{Parser: parser, Databases: s, Session: s.BaseSession, Access: st.Access}
	return s
}

// pass runs the statement once, until it ends, fails or has used its budget.
func (s *session) pass(ctx context.Context, tx *txn.Txn) {
	select {
	case s.pool.passes <- struct{}{}:
		defer func() { <-s.pool.passes }()
	case <-ctx.Done():
		return
	}
	s.pool.Passes.Add(1)
	began := time.Now()
	ctx, s.stop = context.WithTimeout(ctx, s.allowed)
	defer s.stop()
	changed, forget := s.vars.Mark()
	s.tx, s.steps = tx, 0

	_, _ = s.run(s.template.WithContext(ctx), &s.input, nil) // its errors may come of rows that only seem absent

	forget()
	s.vars.Swap(changed)
	s.planner.FinishStatement()
	s.memory.FinishStatement()
	s.tx, s.cutShort = nil, ctx.Err() != nil
	s.spent += max(time.Since(began), time.Duration(s.steps)*stepTime)
}

// Yield implements expr.Sharer. Every long loop calls it.
func (s *session) Yield(ctx context.Context) error {
	s.steps++
	if time.Duration(s.steps)*stepTime > s.allowed {
		s.stop()
	}
	return ctx.Err()
}

// It has one database, as that is now.

func (s *session) Open(_ *sql.Context, name string) (*storage.Database, error) {
	if !system.SameName(name, s.database.Name()) {
		return nil, errNotInShadow
	}
	return s.database, nil
}

func (s *session) OpenHere(ctx *sql.Context, name string) (*storage.Database, error) {
	return s.Open(ctx, name)
}

func (s *session) OpenPast(*sql.Context, *storage.Database, any) (*storage.Database, *plan.Past, error) {
	return nil, nil, errNotInShadow
}

func (s *session) Past(*sql.Context, *storage.Database, base.Timestamp) (*storage.Database, error) {
	return nil, errNotInShadow
}

func (s *session) Txn(*sql.Context, *storage.Database) (*txn.Txn, error) { return s.tx, nil }
func (s *session) InPast() bool                                          { return false }
func (s *session) OnReplica() bool                                       { return false }

// Its variables are copies.

func (s *session) Zone() *zone.Zone               { return s.zone }
func (s *session) GetCollation() sql.CollationID  { return s.vars.Collation() }
func (s *session) AutoIncrement() sequence.Series { return s.vars.AutoIncrement }

func (s *session) GetSessionVariable(ctx *sql.Context, name string) (any, error) {
	return s.vars.GetSystem(ctx, name)
}

func (s *session) SetUserVariable(ctx *sql.Context, name string, v any, t sql.Type) error {
	if err := s.vars.Afford(ctx, variable.User(name), expr.BoxedBytes(v)); err != nil {
		return err
	}
	return s.vars.Put(variable.User(name), variable.NewValue(v, t))
}

// Its memory is the Pool's, and it has no files to spill to.

func (s *session) Memory() *workmem.Account                      { return s.memory }
func (s *session) Afford(ctx context.Context, bytes int64) error { return s.memory.Afford(ctx, bytes) }
func (s *session) Pass(ctx context.Context, bytes int64) error   { return s.memory.Pass(ctx, bytes) }
func (s *session) Hold(ctx context.Context, bytes int64) error   { return s.memory.Hold(ctx, bytes) }
func (s *session) Unhold(bytes int64)                            { s.memory.Release(bytes) }
func (s *session) HoldSpare(int64) int64                         { return 0 }
func (s *session) OperatorBytes() int64                          { return 0 }
func (s *session) CreateSpillFile() (*spill.File, error)         { return nil, errNotInShadow }

// Whatever else a statement may ask of its session has no effect.

func (s *session) Draw(uint64, func() (uint64, error)) (uint64, error)             { return 0, nil }
func (s *session) UseTable(*sql.Context, *storage.Database, tablelock.Claim) error { return nil }
func (s *session) PermitSpatial(*sql.Context) error                                { return errNotInShadow }
func (s *session) Warn(*sql.Warning)                                               {}
func (s *session) BeginRoutineWork() (end func())                                  { return func() {} }
func (s *session) ImportChunk() int64                                              { return -1 }
func (s *session) Staging() bool                                                   { return false }
func (s *session) Ended() bool                                                     { return false }
func (s *session) Trips() int64                                                    { return 0 }

// BeginSleep ends the pass, and with it the sleep. SLEEP itself does not come here: see Function.
func (s *session) BeginSleep() (end func()) {
	s.stop()
	return func() {}
}

// Function implements expr.Provider. SLEEP and the functions of named locks succeed at once, so that the pass goes on.
func (s *session) Function(name string) *expr.Function { return standIns[name] }

var standIns = func() map[string]*expr.Function {
	returning := func(name, operands string, n int64) *expr.Function {
		return &expr.Function{Name: name, Operands: operands, Result: expr.Returns(types.Int64), Traits: expr.Varies,
			Eval: func(*expr.Arguments) value.Value { return value.Int(n) }}
	}
	all := map[string]*expr.Function{"sleep": returning("sleep", "n", 0)}
	for _, f := range lockset.Functions() {
		all[f.Name] = returning(f.Name, f.Operands, 1)
	}
	return all
}()

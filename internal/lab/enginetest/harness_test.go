package enginetest

import (
	"errors"
	"fmt"
	"regexp"
	"testing"

	"github.com/dolthub/go-mysql-server/enginetest"
	"github.com/dolthub/go-mysql-server/enginetest/scriptgen/setup"
	"github.com/dolthub/go-mysql-server/memory"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/session"
	"github.com/varvedb/varve/internal/sql/sqltest"
)

// harness runs enginetest's statements through real sessions, down to a store in memory.
type harness struct {
	t       *testing.T
	setup   []setup.SetupScript
	engine  *engine
	session *session.Session
}

var (
	_ enginetest.IndexHarness            = (*harness)(nil)
	_ enginetest.ForeignKeyHarness       = (*harness)(nil)
	_ enginetest.KeylessTableHarness     = (*harness)(nil)
	_ enginetest.ResultEvaluationHarness = (*harness)(nil)
	_ enginetest.TransactionHarness      = (*harness)(nil)
)

func (*harness) SupportsNativeIndexCreation() bool { return true }
func (*harness) SupportsForeignKeys() bool         { return true }
func (*harness) SupportsKeylessTables() bool       { return true }

func (h *harness) Setup(groups ...[]setup.SetupScript) {
	h.setup = nil
	for _, scripts := range groups {
		h.setup = append(h.setup, scripts...)
	}
}

// lifetime gathers the cleanups of an engine, so that thousands do not pile up until the test ends.
type lifetime struct {
	testing.TB
	cleanups []func()
}

func (l *lifetime) Cleanup(f func()) { l.cleanups = append(l.cleanups, f) }

func (l *lifetime) end() {
	for ; len(l.cleanups) > 0; l.cleanups = l.cleanups[:len(l.cleanups)-1] {
		l.cleanups[len(l.cleanups)-1]()
	}
}

func (h *harness) NewEngine(*testing.T) (enginetest.QueryEngine, error) {
	life := &lifetime{TB: h.t}
	h.t.Cleanup(life.end)
	h.engine = &engine{Engine: sqltest.NewEngine(life), life: life}
	scripts := h.setup
	if len(scripts) == 0 {
		scripts = setup.MydbData
	}
	h.NewSession()
	for _, script := range scripts {
		for _, query := range script {
			if _, err := execute(h.session, query, nil); err != nil {
				return nil, fmt.Errorf("%s: %w", query, err)
			}
		}
	}
	h.NewSession()
	return h.engine, nil
}

func (h *harness) NewSession() *sql.Context {
	h.session = h.engine.NewSession(sql.Client{User: "root", Address: "localhost"}, session.Conn{})
	h.engine.life.Cleanup(h.session.Close)
	h.session.Library().SetCurrentDatabase("mydb")
	for _, name := range []string{"collation_server", "collation_connection"} { // the suites expect go-mysql-server's
		h.session.Library().SetSessionVariable(h.NewContext(), name, sql.Collation_Default.Name())
	}
	return h.NewContext()
}

func (h *harness) NewContext() *sql.Context {
	if h.session == nil {
		return sql.NewEmptyContext()
	}
	return sql.NewContext(h.t.Context(), sql.WithSession(client{h.session.Library(), h.session}))
}

// client lets a context say which session is to run a query.
type client struct {
	sql.Session
	session *session.Session
}

type engine struct {
	*session.Engine
	life *lifetime
}

// EngineAnalyzer returns an analyzer that runs nothing. Some suites must have one to configure.
func (e *engine) EngineAnalyzer() *analyzer.Analyzer {
	return analyzer.NewDefault(memory.NewDBProvider(memory.NewDatabase("mydb")))
}

func (e *engine) EngineEventScheduler() sql.EventScheduler { return nil }

func (e *engine) Close() error {
	e.life.end()
	return nil
}

func (e *engine) PrepareQuery(*sql.Context, string) (sql.Node, error) { return nil, nil }

func (e *engine) AnalyzeQuery(*sql.Context, string) (sql.Node, error) {
	return nil, errors.New("a plan of Varve's is not a node of the library")
}

func (e *engine) Query(ctx *sql.Context, query string) (sql.Schema, sql.RowIter, *sql.QueryFlags, error) {
	return e.QueryWithBindings(ctx, query, nil, nil, nil)
}

func (e *engine) QueryWithBindings(ctx *sql.Context, query string, _ sqlparser.Statement, bindings map[string]sqlparser.Expr, _ *sql.QueryFlags) (sql.Schema, sql.RowIter, *sql.QueryFlags, error) {
	result, err := execute(ctx.Session.(client).session, query, bindings)
	if err != nil {
		return nil, nil, nil, err
	} else if len(result.Wire.Fields) == 0 {
		return types.OkResultSchema, sql.RowsToRowIter(sql.Row{result.OK}), nil, nil
	}
	return result.Schema, sql.RowsToRowIter(result.Rows...), nil, nil
}

// steersPlans matches what Varve refuses, and the suites set up only to change the library's plans.
var steersPlans = regexp.MustCompile(`(?i)^create vector index|^analyze table \w+ update histogram .* using data`)

func execute(s *session.Session, query string, bindings map[string]sqlparser.Expr) (*session.Result, error) {
	if steersPlans.MatchString(query) {
		return &session.Result{}, nil
	} else if len(bindings) == 0 {
		return s.Query(query)
	}
	st, err := parse.Prepare(query, s.ParserOptions())
	if err != nil {
		return nil, err
	}
	args := make([]sqltypes.Value, len(bindings))
	for i := range args {
		if args[i], err = argument(bindings[fmt.Sprint("v", i+1)]); err != nil {
			return nil, err
		}
	}
	return s.Execute(st, args, nil)
}

func argument(e sqlparser.Expr) (sqltypes.Value, error) {
	if _, null := e.(*sqlparser.NullVal); null {
		return sqltypes.NULL, nil
	}
	v, ok := e.(*sqlparser.SQLVal)
	if !ok {
		return sqltypes.NULL, fmt.Errorf("the protocol cannot bind %v", e)
	}
	switch v.Type {
	case sqlparser.IntVal:
		return sqltypes.MakeTrusted(sqltypes.Int64, v.Val), nil
	case sqlparser.FloatVal:
		return sqltypes.MakeTrusted(sqltypes.Float64, v.Val), nil
	}
	return sqltypes.MakeTrusted(sqltypes.VarChar, v.Val), nil
}

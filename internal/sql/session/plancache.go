package session

import (
	"cmp"
	"errors"
	"slices"
	"strconv"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/statement"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/system"
)

// cachedPlan is a point statement's plan, with parameters that are read as it runs.
//
// go-mysql-server did not design its plans to run twice. Many nodes keep results,
// and many rules look at the values of literals. So both the statement and the
// plan must be of a few shapes that are known to do neither.
type cachedPlan struct {
	queryPlan // it has no node if planning under the same conditions is no use

	// It holds only while all of these stay the same.
	database *storage.Database
	schema   uint64
	context  planContext
	types    []sql.Type
}

// planContext covers names, privileges and the session's variables.
type planContext struct {
	catalog  system.Version
	settings uint64
	database string
}

// reusePlan returns a plan from the statement's cache, after filling that if need
// be. It returns no plan if the statement has to be planned for these arguments.
func (s *Session) reusePlan(ctx *sql.Context, st *statement.Statement, args []*expression.Literal) queryPlan {
	cached, _ := st.Plan.(*cachedPlan)
	if st.Plan == nil {
		st.Plan = ranOnce{} // many never run again
		return queryPlan{}
	}
	if cached == nil || !cached.takes(args) || !cached.holds(ctx, s) {
		if cached = s.makePlan(ctx, st, args); cached == nil {
			return queryPlan{}
		}
		st.Plan = cached
	}
	s.run.args = args
	return cached.queryPlan
}

type ranOnce struct{}

func (s *Session) planContext() planContext {
	return planContext{s.engine.catalog.Version(), s.settings.generation, s.GetCurrentDatabase()}
}

func (c *cachedPlan) takes(args []*expression.Literal) bool {
	return slices.EqualFunc(c.types, args, func(t sql.Type, arg *expression.Literal) bool { return t.Equals(arg.Typ) })
}

func (c *cachedPlan) holds(ctx *sql.Context, s *Session) bool {
	if c.context != s.planContext() || c.database.Manager().DB().Err() != nil {
		return false
	}
	schema, err := c.database.SchemaVersion(ctx)
	return err == nil && schema == c.schema
}

// makePlan returns nil after any error, which ordinary planning will meet and report.
func (s *Session) makePlan(ctx *sql.Context, st *statement.Statement, args []*expression.Literal) *cachedPlan {
	table, ok := st.PointTable()
	if !ok {
		return nil
	}
	c := &cachedPlan{context: s.planContext()}
	late := make([]sql.Expression, len(args))
	for i, arg := range args {
		if c.types = append(c.types, arg.Typ); arg.Val == nil {
			late[i] = arg
		} else if types.IsInteger(arg.Typ) || types.IsText(arg.Typ) || types.IsFloat(arg.Typ) {
			late[i] = &parameter{i, arg.Typ, &s.run}
		} else {
			return nil
		}
	}
	var err error
	name := cmp.Or(table.DbQualifier.String(), c.context.database)
	if !storedDatabase(name) {
		return nil
	}
	if c.database, err = s.engine.catalog.Open(ctx, name); err != nil {
		return nil
	}
	if c.schema, err = c.database.SchemaVersion(ctx); err != nil {
		return nil
	}
	made, err := s.analyze(ctx, st, late)
	if err != nil {
		return nil
	}
	// Planning writes to the schema when it resolves a foreign key, and that may yet be rolled back.
	if schema, err := c.database.SchemaVersion(ctx); err != nil || schema != c.schema {
		return nil
	}
	if s.WarningCount() == 0 && !s.run.irreversible && reusable(ctx, made.node) {
		c.queryPlan = made
		c.direct = s.compile(ctx, made.node)
	}
	s.ClearWarnings()
	return c
}

func storedDatabase(name string) bool {
	name = system.Fold(name)
	return name != system.Name && name != sql.InformationSchemaDatabaseName
}

// reusable allows a bare table only as the destination of an INSERT. Anywhere else
// it is a scan, which the planner might have avoided had it seen the values.
func reusable(ctx *sql.Context, node sql.Node) bool {
	if write, ok := node.(*storage.Write); ok {
		node = write.Node
	}
	insert, inserts := node.(*plan.InsertInto)
	ok := !inserts || reusable(ctx, insert.Source)
	transform.InspectWithOpaque(ctx, node, func(_ *sql.Context, n sql.Node) bool {
		switch n.(type) {
		case nil, *plan.Project, *plan.Filter, *plan.IndexedTableAccess, *plan.TableAlias, *plan.Values,
			*plan.InsertInto, *plan.Update, *plan.UpdateSource, *plan.DeleteFrom, *plan.InsertDestination, *plan.ForeignKeyHandler:
		case *plan.ResolvedTable:
			ok = ok && inserts
		default:
			ok = false
		}
		return ok
	})
	transform.InspectExpressions(ctx, node, func(_ *sql.Context, e sql.Expression) bool {
		ok = ok && reusableExpression(ctx, e)
		return ok
	})
	return ok
}

func reusableExpression(ctx *sql.Context, e sql.Expression) bool {
	switch e := e.(type) {
	case *expression.Equals: // an index can serve a parameter only of its own kind
		if p, ok := e.Right().(*parameter); ok {
			column := e.Left().Type(ctx)
			whole := types.IsInteger(column) || column.Equals(types.InternalDecimalType) // as mend compares BIGINT UNSIGNED
			return whole && types.IsInteger(p.t) || types.IsTextOnly(column) && types.IsTextOnly(p.t)
		}
	case *expression.Arithmetic: // the precision of a decimal result comes from its literals
		return types.IsInteger(e.Type(ctx))
	case *plan.Subquery, sql.Closer, sql.Disposable: // these keep state
		return false
	}
	return true
}

// parameter is a placeholder in a cached plan.
type parameter struct {
	index int
	t     sql.Type
	run   *execution // the session's
}

var errNotYetBound = errors.New("a parameter has no value until its plan runs")

// Eval fails during planning, so that no rule can fold one value into the plan.
func (p *parameter) Eval(*sql.Context, sql.Row) (any, error) {
	if p.run.executing {
		return p.run.args[p.index].Val, nil
	}
	return nil, errNotYetBound
}

// LateBound tells storage that it can search an index for the value.
func (*parameter) LateBound() {}

// String gives an error's message the value, as a plan that was not cached would.
func (p *parameter) String() string {
	if p.run.executing {
		return p.run.args[p.index].String()
	}
	return ":v" + strconv.Itoa(p.index+1)
}

func (p *parameter) Type(*sql.Context) sql.Type { return p.t }
func (*parameter) IsNullable(*sql.Context) bool { return false }
func (*parameter) Resolved() bool               { return true }

// Children holds a placeholder, which is how the planner knows that p is no constant.
func (*parameter) Children() []sql.Expression { return placeholder }

var placeholder = []sql.Expression{expression.NewBindVar("v")}

func (p *parameter) WithChildren(*sql.Context, ...sql.Expression) (sql.Expression, error) {
	return p, nil
}

// CollationCoercibility is that of a literal, which gives way to a column's.
func (p *parameter) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	return expression.NewLiteral(p.t.Zero(), p.t).CollationCoercibility(ctx)
}

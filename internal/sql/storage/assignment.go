package storage

import (
	"context"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/zone"
)

// go-mysql-server skips the update of a row that compares equal to its new self.
// In a case-insensitive collation that loses a change from 'a' to 'A', and to
// compare a large value is to fetch it. So updates get types that compare exactly.

type exactString struct{ sql.StringType }

type exactJSON struct{ types.JsonType }

func (t exactString) Compare(ctx context.Context, a, b any) (int, error) {
	x, isText := a.(string)
	if y, ok := b.(string); ok && isText && t.Type() == sqltypes.Char { // which keeps no trailing spaces
		a, b = strings.TrimRight(x, " "), strings.TrimRight(y, " ")
	}
	return differ(ctx, a, b), nil
}

func (exactJSON) Compare(ctx context.Context, a, b any) (int, error) { return differ(ctx, a, b), nil }

func differ(ctx context.Context, a, b any) int {
	if row.Same(ctx, a, b) {
		return 0
	}
	return 1
}

func exactSchema(schema sql.Schema) sql.Schema {
	exact := slices.Clone(schema)
	for i, c := range schema {
		switch t := c.Type.(type) {
		case sql.StringType:
			exact[i] = new(*c)
			exact[i].Type = exactString{t}
		case types.JsonType:
			exact[i] = new(*c)
			exact[i].Type = exactJSON{t}
		}
	}
	return exact
}

// updatedRows stands in for the rows that an UPDATE reads, and for their table.
type updatedRows struct {
	sql.Node
	sql.UpdatableTable
	schema    sql.Schema
	readFirst bool
}

func (u *updatedRows) Schema(*sql.Context) sql.Schema { return u.schema }
func (u *updatedRows) String() string                 { return u.Node.String() }

func (u *updatedRows) BuildRowIter(ctx *sql.Context, b sql.NodeExecBuilder, r sql.Row) (sql.RowIter, error) {
	return b.Build(ctx, u.Node, r)
}

// sourceOf returns nil if n has not been corrected.
func sourceOf(n *plan.UpdateSource) *updatedRows {
	child := n.Child
	if join, ok := child.(*plan.JoinNode); ok {
		child = join.Left()
	}
	rows, _ := child.(*updatedRows)
	return rows
}

// destination stands in for the table of an INSERT.
type destination struct {
	sql.Node
	sql.InsertableTable
	schema sql.Schema
}

func (d *destination) Schema(*sql.Context) sql.Schema { return d.schema }
func (d *destination) String() string                 { return d.Node.String() }

func (d *destination) Updater(ctx *sql.Context) sql.RowUpdater {
	return d.InsertableTable.(sql.UpdatableTable).Updater(ctx)
}

func (d *destination) Replacer(ctx *sql.Context) sql.RowReplacer {
	return d.InsertableTable.(sql.ReplaceableTable).Replacer(ctx)
}

func (d *destination) Underlying() sql.Table { return d.InsertableTable }

// correctAssignments has them round and refuse as INSERT does. Left alone they store a
// number that does not fit as some other number: an unsigned 0 minus 1 becomes the
// largest there is. It also keeps documents exact.
func correctAssignments(ctx *sql.Context, assignments *plan.UpdateExprs, ignore bool) *plan.UpdateExprs {
	all := slices.Clone(assignments.AllExpressions())
	for i, e := range all {
		if set, ok := e.(*expression.SetField); ok {
			if value := fit(set.RightChild, set.LeftChild.Type(ctx), ignore); value != nil {
				all[i] = expression.NewSetField(set.LeftChild, value)
			}
		}
	}
	return plan.NewUpdateExprs(all, len(assignments.ExplicitUpdateExprs()))
}

// correctValues returns the source of an INSERT with its values fitted to their columns,
// or nil if it needs no change. go-mysql-server converts them only after checks,
// triggers and generated columns have read them, so 0.001 would pass for over 0.00.
func correctValues(ctx *sql.Context, n *plan.InsertInto, source sql.Node) sql.Node {
	schema := n.Destination.Schema(ctx)
	project, ok := source.(*plan.Project)
	if !ok || len(project.Projections) != len(schema) {
		return nil
	}
	early := n.Ignore || len(n.Checks()) > 0 || source != n.Source || slices.ContainsFunc(schema, isComputed)
	zoned := zone.Of(ctx) != nil // so a time with an offset must not be read as UTC
	var corrected *plan.Project
	for i, e := range project.Projections {
		if _, given := e.(*expression.GetField); !given || !early && !types.IsJSON(schema[i].Type) && !(zoned && types.IsTime(schema[i].Type)) {
			continue
		}
		if value := fit(e, schema[i].Type, n.Ignore); value != nil {
			if corrected == nil {
				corrected = new(*project)
				corrected.Projections = slices.Clone(project.Projections)
			}
			corrected.Projections[i] = value
		}
	}
	if corrected == nil {
		return nil
	}
	return corrected
}

func isComputed(c *sql.Column) bool {
	return c.Generated != nil || c.Default != nil && !c.Default.IsLiteral()
}

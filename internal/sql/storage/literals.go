package storage

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"github.com/varvedb/varve/internal/sql/statement"
)

// Supply gives all its rows to the plan of an abridged INSERT. It returns false if the plan has no place for them.
func Supply(n sql.Node, rows *statement.Rows) bool {
	insert, ok := n.(*plan.InsertInto)
	if !ok {
		return false
	}
	project, ok := insert.Source.(*plan.Project)
	if !ok {
		return false
	}
	values, ok := project.Child.(*plan.Values)
	if ok {
		project.Child = literals{values, rows}
	}
	return ok
}

func positionOf(c *sql.Column, names []string) int {
	return slices.IndexFunc(names, func(name string) bool { return strings.EqualFold(name, c.Name) })
}

// literals stands in for the VALUES of an abridged INSERT.
type literals struct {
	sql.Node
	rows *statement.Rows
}

func (l literals) WithChildren(*sql.Context, ...sql.Node) (sql.Node, error) { return l, nil }

func (l literals) BuildRowIter(ctx *sql.Context, _ sql.NodeExecBuilder, _ sql.Row) (sql.RowIter, error) {
	return l.rows.Read(ctx), nil
}

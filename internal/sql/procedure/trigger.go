package procedure

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/value"
)

// triggerRows are OLD and NEW. A column becomes a variable when it is first named.
type triggerRows struct {
	columns  []plan.TableColumn
	old, now value.Row
	named    map[triggerColumn]*Variable
	owner    *call
}

type triggerColumn struct {
	isNew   bool
	ordinal int
}

func (r *triggerRows) find(qualifier, name string) *Variable {
	ordinal := slices.IndexFunc(r.columns, func(c plan.TableColumn) bool { return strings.EqualFold(c.Name, name) })
	column, row := triggerColumn{strings.EqualFold(qualifier, "new"), ordinal}, r.old
	if column.isNew {
		row = r.now
	}
	if row == nil || column.ordinal < 0 || !column.isNew && !strings.EqualFold(qualifier, "old") {
		return nil
	}
	if r.named[column] == nil {
		c := &r.columns[ordinal]
		r.named[column] = &Variable{name: name, Type: c.Type, Padding: c.Padding, bounds: c.Bounds, Value: row[column.ordinal], ofRow: true, owner: r.owner}
	}
	return r.named[column]
}

// Fire runs the body of a trigger. Either row may be nil. It may change now.
func Fire(ctx *sql.Context, host Host, body sqlparser.Statement, collation sql.CollationID, columns []plan.TableColumn, old, now value.Row) error {
	c := &call{ctx: ctx, host: host, collation: collation, memory: memory{host: host}}
	defer c.memory.close()
	rows := &triggerRows{columns, old, now, map[triggerColumn]*Variable{}, c}
	if err := c.run(&scope{rows: rows}, body); err != nil {
		return cause(err)
	}
	for column, v := range rows.named {
		if column.isNew && v.assigned {
			now[column.ordinal] = v.Value
		}
	}
	return nil
}

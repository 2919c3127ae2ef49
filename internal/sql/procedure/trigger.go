package procedure

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// triggerRows are OLD and NEW. A column becomes a variable when it is first named.
type triggerRows struct {
	schema   sql.Schema
	old, now sql.Row
	named    map[triggerColumn]*Variable
}

type triggerColumn struct {
	isNew   bool
	ordinal int
}

func (r *triggerRows) find(qualifier, name string) *Variable {
	column, row := triggerColumn{strings.EqualFold(qualifier, "new"), r.schema.IndexOfColName(name)}, r.old
	if column.isNew {
		row = r.now
	}
	if row == nil || column.ordinal < 0 || !column.isNew && !strings.EqualFold(qualifier, "old") {
		return nil
	}
	if r.named[column] == nil {
		r.named[column] = &Variable{name: name, Type: r.schema[column.ordinal].Type, Value: row[column.ordinal]}
	}
	return r.named[column]
}

// Fire runs the body of a trigger. Either row may be nil. It may change now.
func Fire(ctx *sql.Context, host Host, body sqlparser.Statement, collation sql.CollationID, schema sql.Schema, old, now sql.Row) error {
	rows := &triggerRows{schema, old, now, map[triggerColumn]*Variable{}}
	c := &call{ctx: ctx, host: host, collation: collation}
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

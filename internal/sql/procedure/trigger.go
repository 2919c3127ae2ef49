package procedure

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// Trigger is the body of a trigger, with the text that it was parsed from.
type Trigger struct {
	Body      sqlparser.Statement
	Text      string
	Collation sql.CollationID // of its database
}

// Fire runs a trigger, to which the columns of OLD and NEW are variables. Either row may be nil. It may change now.
func Fire(ctx *sql.Context, t Trigger, schema sql.Schema, old, now sql.Row, runner Runner) (err error) {
	rows, text := newScope(nil), strings.ToLower(t.Text)
	for i, column := range schema {
		name := strings.ToLower(column.Name)
		if !strings.Contains(text, name) && !strings.ContainsAny(name, "`\"") {
			continue // it may be a large value, which would have to be fetched
		}
		for qualifier, r := range map[string]sql.Row{"old.": old, "new.": now} {
			if r != nil {
				v := &variable{name: column.Name, t: column.Type}
				if v.value, err = sql.UnwrapAny(ctx, r[i]); err != nil {
					return err
				}
				rows.variables[qualifier+name] = v
			}
		}
	}
	c := &call{ctx, runner, t.Collation, plainOK()}
	if err := c.run(rows, t.Body); err != nil {
		return cause(err)
	}
	for i, column := range schema {
		if v := rows.variable("new." + column.Name); v != nil && v.assigned {
			now[i] = v.value
		}
	}
	return nil
}

package storage

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/statement"
)

// go-mysql-server runs triggers. This file has what it leaves undone.

func readTrigger(text, sqlMode string) statement.Trigger {
	return statement.ReadTrigger(text, sql.NewSqlModeFromString(sqlMode).ParserOptions())
}

// moveTriggers keeps triggers on a table that is renamed. Only their text says which is theirs.
func (d *Database) moveTriggers(ctx *sql.Context, from, to string) error {
	var routines []catalog.Routine
	if err := d.read(ctx, catalog.TriggersKey, &routines); err != nil || len(routines) == 0 {
		return err
	}
	for i, r := range routines {
		if t := readTrigger(r.Create, r.SQLMode); strings.EqualFold(t.Table, from) {
			routines[i].Create = t.On(to)
		}
	}
	return d.write(ctx, catalog.TriggersKey, routines, catalog.RoutineVersionKey)
}

// hasTrigger reports whether the table has one for any of these moments, such as "after insert".
func (t *table) hasTrigger(ctx *sql.Context, moments ...string) (bool, error) {
	all, err := t.db.GetTriggers(ctx)
	return slices.ContainsFunc(all, func(def sql.TriggerDefinition) bool {
		trigger := readTrigger(def.CreateStatement, def.SqlMode)
		return strings.EqualFold(trigger.Table, t.Name()) && slices.Contains(moments, trigger.When)
	}), err
}

// refuseWrongTriggers refuses an INSERT that may do more than insert, if a trigger would
// notice. Only those of an insert are run, whatever becomes of the row.
func refuseWrongTriggers(ctx *sql.Context, n *plan.InsertInto) error {
	var what string
	var moments []string
	switch {
	case n.IsReplace:
		what, moments = "REPLACE on a table with a DELETE trigger", []string{"before delete", "after delete"}
	case n.OnDupExprs.HasUpdates():
		what = "ON DUPLICATE KEY UPDATE on a table with an UPDATE or AFTER INSERT trigger"
		moments = []string{"before update", "after update", "after insert"}
	default:
		return nil
	}
	t := destinationOf(ctx, n)
	if t == nil {
		return nil
	}
	if has, err := t.hasTrigger(ctx, moments...); !has {
		return err
	}
	return errUnsupported("%s", what)
}

// regenerate returns r with its stored generated columns computed again, if a trigger may have changed what they read.
func (e *editor) regenerate(ctx *sql.Context, r sql.Row, moment string) (sql.Row, error) {
	if !slices.ContainsFunc(e.w.schema, isStored) {
		return r, nil
	}
	if has, err := e.table.hasTrigger(ctx, moment); !has {
		return r, err
	}
	r = r.Copy()
	return r, e.w.generate(ctx, r, func(*sql.Column) bool { return true })
}

func isStored(c *sql.Column) bool { return c.Generated != nil && !c.Virtual }

// correctSet has SET NEW.x refuse a number that does not fit, as an UPDATE does. It returns nil if n needs no change.
func correctSet(ctx *sql.Context, n *plan.Set) sql.Node {
	corrected, changed := *n, false
	corrected.Exprs = slices.Clone(n.Exprs)
	for i, e := range n.Exprs {
		set, ok := e.(*expression.SetField)
		if !ok {
			continue
		}
		_, toColumn := set.LeftChild.(*expression.GetField)
		_, done := set.RightChild.(rounded)
		if value, ok := fit(set.RightChild, set.LeftChild.Type(ctx), false).(rounded); ok && toColumn && !done {
			corrected.Exprs[i], changed = expression.NewSetField(set.LeftChild, value), true
		}
	}
	if !changed {
		return nil
	}
	return &corrected
}

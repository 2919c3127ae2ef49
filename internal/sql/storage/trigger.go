package storage

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/statement"
)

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

// Trigger is a trigger, parsed. Sessions share it.
type Trigger struct {
	*sqlparser.TriggerSpec
	Text  string
	table string
}

// parseTriggers returns them in the order in which they fire.
func parseTriggers(ctx *sql.Context, definitions []sql.TriggerDefinition) (all []*Trigger, _ error) {
	for _, def := range definitions {
		st, err := statement.ParseOne(def.CreateStatement, sql.NewSqlModeFromString(def.SqlMode).ParserOptions())
		if err != nil {
			return nil, err
		}
		ddl, at := st.AST.(*sqlparser.DDL), len(all)
		if order := ddl.TriggerSpec.Order; order != nil {
			if i := slices.IndexFunc(all, func(t *Trigger) bool { return t.TrigName.Name.EqualString(order.OtherTriggerName) }); i >= 0 {
				if at = i; order.PrecedesOrFollows == sqlparser.FollowsStr {
					at++
				}
			}
		}
		all = slices.Insert(all, at, &Trigger{ddl.TriggerSpec, def.CreateStatement, ddl.Table.Name.String()})
	}
	return all, nil
}

// tableTriggers implements plan.Triggers.
type tableTriggers struct {
	table    *Table
	byMoment map[plan.Moment][]*Trigger
}

var triggerEvents = map[string]plan.WriteKind{sqlparser.InsertStr: plan.Insert, sqlparser.UpdateStr: plan.Update, sqlparser.DeleteStr: plan.Delete}

// Triggers implements plan.Writable. They are good for as long as the SchemaVersion is.
func (t *Table) Triggers(ctx *sql.Context) (plan.Triggers, error) {
	list, err := t.db.loadTriggers(ctx)
	own := &tableTriggers{t, map[plan.Moment][]*Trigger{}}
	for _, trigger := range list.parsed {
		if strings.EqualFold(trigger.table, t.Table.Name) {
			at := plan.Moment{After: trigger.Time == sqlparser.AfterStr, Event: triggerEvents[trigger.Event]}
			own.byMoment[at] = append(own.byMoment[at], trigger)
		}
	}
	if len(own.byMoment) == 0 {
		return nil, err
	}
	return own, err
}

func (t *tableTriggers) Has(at plan.Moment) bool { return len(t.byMoment[at]) > 0 }

func (t *tableTriggers) Fire(ctx *sql.Context, at plan.Moment, old, row sql.Row) error {
	for _, trigger := range t.byMoment[at] {
		if err := session(ctx).Fire(ctx, t.table.db, trigger, t.table.layout.schema, old, row); err != nil {
			return err
		}
	}
	return nil
}

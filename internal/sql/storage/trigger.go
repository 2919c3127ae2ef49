package storage

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/plan"
)

// Trigger is a trigger, parsed. Sessions share it.
type Trigger struct {
	catalog.Routine
	*sqlparser.TriggerSpec
	Table string
}

// triggerList is a database's triggers, decoded. Planning any write asks for them all.
type triggerList struct {
	stamp    uint64
	triggers []*Trigger
}

// Triggers returns all the database's triggers, in the order in which they fire. The caller must not modify them.
func (d *Database) Triggers(ctx *sql.Context) ([]*Trigger, error) {
	stored, err := d.get(ctx, catalog.TriggersKey)
	if err != nil || !stored.Exists() {
		return nil, err
	}
	list := d.triggers.Load()
	if list == nil || list.stamp != catalog.Stamp(stored) {
		var routines []catalog.Routine
		if err := catalog.Decode(stored, &routines); err != nil {
			return nil, err
		}
		list = &triggerList{stamp: catalog.Stamp(stored)}
		if list.triggers, err = parseTriggers(routines); err != nil {
			return nil, err
		}
		d.triggers.Store(list)
	}
	return list.triggers, nil
}

func parserOptions(sqlMode string) sqlparser.ParserOptions {
	return sql.NewSqlModeFromString(sqlMode).ParserOptions()
}

// parseTriggers follows FOLLOWS and PRECEDES, which release 0.1.0 left in the text.
func parseTriggers(routines []catalog.Routine) (all []*Trigger, _ error) {
	for _, r := range routines {
		st, err := parse.ParseOne(r.Create, parserOptions(r.SQLMode))
		if err != nil {
			return nil, err
		}
		ddl, at := st.AST.(*sqlparser.DDL), len(all)
		if order := ddl.TriggerSpec.Order; order != nil {
			if i := slices.IndexFunc(all, func(t *Trigger) bool { return strings.EqualFold(t.Name, order.OtherTriggerName) }); i >= 0 {
				at = i
				if order.PrecedesOrFollows == sqlparser.FollowsStr {
					at++
				}
			}
		}
		all = slices.Insert(all, at, &Trigger{r, ddl.TriggerSpec, ddl.Table.Name.String()})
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
	all, err := t.db.Triggers(ctx)
	own := &tableTriggers{t, map[plan.Moment][]*Trigger{}}
	for _, trigger := range all {
		if catalog.SameName(trigger.Table, t.Table.Name) {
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

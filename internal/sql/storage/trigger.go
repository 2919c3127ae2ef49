package storage

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/value"
)

// Trigger describes a trigger. Sessions share it, for as long as its database is open. So it lacks the
// tree of its body, which can be a hundred times its text, and is kept within the node's budget by whoever fires it.
type Trigger struct {
	catalog.Routine
	*sqlparser.TriggerSpec // without its Body; nil if it is Unparsable
	Table                  string
	Privileges             []sql.PrivilegeType // see TriggerPrivileges
	// Unparsable is the error for a stored text that does not parse, which earlier builds could leave.
	// Such a trigger stops writes to its own table until it is dropped, and nothing else.
	Unparsable error
	// TreeBytes estimates the memory of its whole tree.
	TreeBytes int64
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
		if meter, ok := ctx.Session.(row.Meter); ok { // which never refuses outright, so that a trigger can always be dropped
			var bytes int64
			for _, r := range routines {
				bytes = max(bytes, parse.TreeBytes(r.Create, parserOptions(r.SQLMode)))
			}
			if err := meter.Pass(ctx, bytes); err != nil {
				return nil, err
			}
		}
		list = &triggerList{stamp: catalog.Stamp(stored), triggers: parseTriggers(routines)}
		d.triggers.Store(list)
	}
	return list.triggers, nil
}

func parserOptions(sqlMode string) sqlparser.ParserOptions {
	return sql.NewSqlModeFromString(sqlMode).ParserOptions()
}

// parseDefinition parses the stored text of a view or a trigger.
func parseDefinition(text, sqlMode string) (_ *sqlparser.DDL, treeBytes int64, _ error) {
	st, err := parse.ParseOne(text, parserOptions(sqlMode))
	if err != nil {
		return nil, 0, err
	}
	ddl, ok := st.AST.(*sqlparser.DDL)
	if !ok || ddl.TriggerSpec == nil && ddl.ViewSpec == nil {
		return nil, 0, sqlerr.Syntax.New("The text defines no view or trigger")
	}
	return ddl, st.Bytes(), nil
}

var (
	errUnparsableTrigger   = sqlerr.Code{Number: 1602, State: "HY000"}
	errUnparsableProcedure = sqlerr.Code{Number: 1457, State: "HY000"}
	errUnparsableView      = sqlerr.Code{Number: 1356, State: "HY000"}
)

// UnparsableRoutine returns the error for a procedure, a function or a view whose stored text the parser has refused.
func UnparsableRoutine(of parse.Object, name string, refusal error) error {
	code := errUnparsableProcedure
	if of == parse.ViewObject {
		code = errUnparsableView
	}
	return code.New("The stored text of %s %s does not parse; run DROP %s %s, and create it again (%s)",
		of, name, strings.ToUpper(string(of)), quoteName(name), sqlerr.Translate(refusal).Message)
}

// IsUnparsable reports whether an error is an UnparsableRoutine.
func IsUnparsable(err error) bool { return errUnparsableView.Is(err) || errUnparsableProcedure.Is(err) }

func parseTrigger(r catalog.Routine) *Trigger {
	ddl, treeBytes, err := parseDefinition(r.Create, r.SQLMode)
	if err == nil {
		head := *ddl.TriggerSpec
		head.Body = nil
		return &Trigger{Routine: r, TriggerSpec: &head, Table: ddl.Table.Name.String(), Privileges: TriggerPrivileges(ddl.TriggerSpec), TreeBytes: treeBytes}
	}
	table := parse.Skim(r.Create, r.SQLMode).Table
	return &Trigger{Routine: r, Table: table, Unparsable: errUnparsableTrigger.New(
		"The stored text of trigger %s on table %s does not parse; run DROP TRIGGER %s, and create it again (%s)",
		r.Name, table, quoteName(r.Name), sqlerr.Translate(err).Message)}
}

// TriggerPrivileges returns those that a trigger needs on its own table: TRIGGER, SELECT if it reads OLD or NEW, and UPDATE if it may set NEW.
func TriggerPrivileges(spec *sqlparser.TriggerSpec) []sql.PrivilegeType {
	of := func(c *sqlparser.ColName, row string) bool {
		return c != nil && strings.EqualFold(c.Qualifier.Name.String(), row)
	}
	reads, sets := 0, false
	parse.Inspect(spec, func(node any) {
		switch node := node.(type) {
		case sqlparser.ColName:
			if of(&node, "old") || of(&node, "new") {
				reads++
			}
		case sqlparser.SetVarExpr:
			if of(node.Name, "new") {
				reads, sets = reads-1, true // its name is a ColName too
			}
		case sqlparser.Call:
			for _, argument := range node.Params { // which may be for an OUT parameter
				column, _ := argument.(*sqlparser.ColName)
				sets = sets || of(column, "new") && spec.Time == sqlparser.BeforeStr
			}
		}
	})
	needed := []sql.PrivilegeType{sql.PrivilegeType_Trigger}
	if reads > 0 {
		needed = append(needed, sql.PrivilegeType_Select)
	}
	if sets {
		needed = append(needed, sql.PrivilegeType_Update)
	}
	return needed
}

// parseTriggers follows FOLLOWS and PRECEDES, which release 0.1.0 left in the text.
func parseTriggers(routines []catalog.Routine) (all []*Trigger) {
	for _, r := range routines {
		trigger, at := parseTrigger(r), len(all)
		if trigger.Unparsable == nil && trigger.Order != nil {
			if i := slices.IndexFunc(all, func(t *Trigger) bool { return strings.EqualFold(t.Name, trigger.Order.OtherTriggerName) }); i >= 0 {
				at = i
				if trigger.Order.PrecedesOrFollows == sqlparser.FollowsStr {
					at++
				}
			}
		}
		all = slices.Insert(all, at, trigger)
	}
	return all
}

// toStore returns the trigger with its table in its text. It refuses an edit after which the text does not parse.
func (t *Trigger) toStore() (catalog.Routine, error) {
	edited := t.Routine
	if t.Unparsable != nil && t.Table == parse.Skim(t.Create, t.SQLMode).Table {
		return edited, nil
	}
	edited.Create = parse.TriggerOn(t.Table, t.Create, parserOptions(t.SQLMode))
	if edited.Create == t.Create {
		return edited, nil
	}
	if now := parseTrigger(edited); now.Unparsable != nil || now.Table != t.Table {
		return edited, cmp.Or(t.Unparsable, error(sqlerr.Syntax.New("Trigger %s cannot be stored on table %s, since its text would not parse", t.Name, t.Table)))
	}
	return edited, nil
}

// tableTriggers implements plan.Triggers.
type tableTriggers struct {
	table    *Table
	byMoment map[plan.Moment][]*Trigger
}

var triggerEvents = map[string]plan.WriteKind{sqlparser.InsertStr: plan.Insert, sqlparser.UpdateStr: plan.Update, sqlparser.DeleteStr: plan.Delete}

// Triggers implements plan.Writable. They are good for as long as the SchemaVersion is.
func (t *Table) Triggers(ctx *sql.Context) (plan.Triggers, error) {
	if isImporter(ctx) { // what they did at the source is among its rows
		return nil, nil
	}
	all, err := t.db.Triggers(ctx)
	own := &tableTriggers{t, map[plan.Moment][]*Trigger{}}
	for _, trigger := range all {
		switch {
		case trigger.Table != "" && !catalog.SameName(trigger.Table, t.Table.Name): // one whose table is not known may be on any
		case trigger.Unparsable != nil:
			return nil, trigger.Unparsable
		default:
			at := plan.Moment{After: trigger.Time == sqlparser.AfterStr, Event: triggerEvents[trigger.Event]}
			firing := *trigger
			firing.Table = t.Table.Name // its text may spell that otherwise than its definer's grants
			own.byMoment[at] = append(own.byMoment[at], &firing)
		}
	}
	if len(own.byMoment) == 0 {
		return nil, err
	}
	return own, err
}

func (t *tableTriggers) Has(at plan.Moment) bool { return len(t.byMoment[at]) > 0 }

func (t *tableTriggers) Fire(ctx *sql.Context, at plan.Moment, old, now value.Row) (err error) {
	for i := 0; i < len(t.byMoment[at]) && err == nil; i++ {
		err = session(ctx).Fire(ctx, t.table.db, t.byMoment[at][i], t.table.layout.planned.Columns, old, now)
	}
	return err
}

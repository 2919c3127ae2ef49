package describe

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/bind"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/sql/zone"
)

// settings returns the client's character set, the connection's collation and the database's, which
// a dump sets before it makes stored code again. The text is always UTF-8.
func (d *database) settings(stored catalog.Collations) (row, error) {
	own, err := d.collation()
	connection := catalog.DefaultCollation
	if own.CharacterSet() == connection.CharacterSet() {
		connection = own // which another server knows too, if the dump is to load there at all
	}
	return row{connection.CharacterSet().Name(), stored.OfLiterals(connection).Name(), stored.OfVariables(own).Name()}, err
}

// dumpedCollation returns the database's collation as SHOW CREATE gives it. If that differs from the present one, mariadb-dump
// looks both up, and ends the dump if it lacks either. It lacks the utf8mb4_0900 collations, so for those it is told the present one.
func (r *routine) dumpedCollation() string {
	made := r.settings[2].(string)
	present, err := r.in.collation()
	if err == nil && strings.Contains(made+present.Name(), "_0900_") {
		return present.Name()
	}
	return made
}

// keepCollation has the variables of the shown text name their collation, if a dump would otherwise give them another.
func (r *routine) keepCollation() error {
	made := r.settings[2].(string)
	if made == r.dumpedCollation() || r.unparsed != "" {
		return nil
	}
	collation, err := catalog.ParseCollation(made)
	if err != nil {
		return err
	}
	defer r.in.session.ReleaseStored()
	st, err := r.in.session.ParseStored(r.Create, r.SQLMode)
	if err == nil {
		st, err = r.in.session.ParseStored(st.DeclaringCollation(collation), r.SQLMode)
	}
	if err == nil {
		r.parts = st.Parts()
	}
	return err
}

// routine is a trigger, a procedure or a function that is being described. It keeps no tree of its body, since a listing has many.
type routine struct {
	catalog.Routine
	in       *database
	of       parse.Object
	settings row

	trigger   *sqlparser.TriggerSpec
	table     string // the trigger's
	procedure *sqlparser.ProcedureSpec
	parts     parse.Parts
	// unparsed is its whole statement, if that does not parse. It then has no parameters, and its body is the same text.
	unparsed string
}

// routines returns the triggers, procedures or functions that the account may know of.
// One that does not parse comes with a warning. To leave it out would leave it out of dumps.
func (d *database) routines(kinds ...parse.Object) (all []*routine, _ error) {
	for _, of := range kinds {
		stored, err := d.storedRoutines(of)
		if err != nil {
			return nil, err
		}
		for _, s := range stored {
			r := &routine{Routine: s, in: d, of: of}
			if r.settings, err = d.settings(s.Collations); err != nil {
				return nil, err
			}
			switch err := r.parse(); {
			case err != nil && !d.blamesText(err):
				return nil, err
			case !r.isKnown():
			case err == nil:
				all = append(all, r)
			default:
				all = append(all, r)
				d.warn(storage.UnparsableRoutine(of, s.Name, err))
			}
		}
	}
	return all, nil
}

func (d *database) storedRoutines(of parse.Object) (stored []catalog.Routine, _ error) {
	if d.stored == nil {
		return nil, nil
	} else if of != parse.TriggerObject {
		return d.stored.Routines(d.ctx, of)
	}
	inOrder, err := d.stored.Triggers(d.ctx)
	for _, t := range inOrder {
		stored = append(stored, t.Routine)
	}
	return stored, err
}

func (r *routine) parse() error {
	defer r.in.session.ReleaseStored()
	st, err := r.in.session.ParseStored(r.Create, r.SQLMode)
	if err != nil {
		if r.in.blamesText(err) {
			r.skim()
		}
		return err
	}
	ddl := st.AST.(*sqlparser.DDL)
	r.table, r.parts = ddl.Table.Name.String(), st.Parts()
	if spec := ddl.TriggerSpec; spec != nil {
		r.trigger = &sqlparser.TriggerSpec{Time: spec.Time, Event: spec.Event}
	} else if spec := ddl.ProcedureSpec; spec != nil {
		r.procedure = &sqlparser.ProcedureSpec{Params: spec.Params, Characteristics: spec.Characteristics}
	}
	return nil
}

func (r *routine) skim() {
	u := parse.Skim(r.Create, r.SQLMode)
	r.unparsed = u.Shown(r.of, definerClause(r.Definer))
	r.table, r.parts.Body = u.Table, r.unparsed
	r.trigger, r.procedure = &sqlparser.TriggerSpec{Time: u.Time, Event: u.Event}, &sqlparser.ProcedureSpec{}
}

func (d *database) warn(err error) {
	told := sqlerr.Translate(err)
	d.ctx.Warn(told.Num, "%s", told.Message)
}

// isKnown reports whether the account may know of it.
func (r *routine) isKnown() bool {
	if r.of == parse.TriggerObject {
		return r.in.has(r.in.name, r.table, sql.PrivilegeType_Trigger)
	}
	return r.showsBody() || r.allows(routinePrivileges...)
}

func (r *routine) allows(anyOf ...sql.PrivilegeType) bool {
	own := r.in.privileges.Database(r.in.name).Routine(r.Name, r.of == parse.ProcedureObject)
	return r.in.has(r.in.name, "", anyOf...) || slices.ContainsFunc(anyOf, func(p sql.PrivilegeType) bool { return own.Has(p) })
}

// showsBody reports whether the account may read a procedure. Release 0.1.0 recorded no
// definer, so whoever may replace one of its procedures stands in for that. A reader of the feed must be able to dump them.
func (r *routine) showsBody() bool {
	return r.in.is(r.Definer) || r.in.privileges.Has(sql.PrivilegeType_Select) || r.in.privileges.Has(sql.PrivilegeType_Super) ||
		r.in.privileges.Database(r.in.name).Has(sql.PrivilegeType_ReplicationSlave) || r.Definer == catalog.Account{} && r.allows(sql.PrivilegeType_AlterRoutine)
}

func listedDefiner(a catalog.Account) string {
	return choose(a == catalog.Account{}, "", a.User+"@"+a.Host)
}

func definerClause(a catalog.Account) string {
	return choose(a == catalog.Account{}, "", "DEFINER="+quoteName(a.User)+"@"+quoteName(a.Host))
}

// shownTime returns an instant in the session's time zone.
func (r *reader) shownTime(t time.Time, unit time.Duration) any {
	t = t.UTC().Truncate(unit)
	if z := zone.Of(r.ctx); z != nil {
		return z.Show(t)
	}
	return t
}

func (r *routine) createTrigger() string {
	if r.unparsed != "" {
		return r.unparsed
	}
	return words("CREATE", definerClause(r.Definer), "TRIGGER", quoteName(r.Name), strings.ToUpper(r.trigger.Time+" "+r.trigger.Event),
		"ON", quoteName(r.table), "FOR EACH ROW", r.parts.Body)
}

var triggers = &listing{
	columns: columns(`TRIGGER_CATALOG TRIGGER_SCHEMA TRIGGER_NAME EVENT_MANIPULATION EVENT_OBJECT_CATALOG EVENT_OBJECT_SCHEMA EVENT_OBJECT_TABLE
		ACTION_ORDER:int ACTION_CONDITION ACTION_STATEMENT:text ACTION_ORIENTATION ACTION_TIMING ACTION_REFERENCE_OLD_TABLE ACTION_REFERENCE_NEW_TABLE
		ACTION_REFERENCE_OLD_ROW ACTION_REFERENCE_NEW_ROW CREATED:time.2 SQL_MODE:text DEFINER CHARACTER_SET_CLIENT COLLATION_CONNECTION DATABASE_COLLATION`),
	ofDatabase: func(d *database) (rows []row, _ error) {
		all, err := d.routines(parse.TriggerObject)
		slices.SortStableFunc(all, func(a, b *routine) int { return strings.Compare(a.occasion(), b.occasion()) })
		order := map[string]int{}
		for _, r := range all {
			order[r.occasion()]++
			rows = append(rows, row{theCatalog, d.name, r.Name, strings.ToUpper(r.trigger.Event), theCatalog, d.name, r.table,
				order[r.occasion()], nil, r.parts.Body, "ROW", strings.ToUpper(r.trigger.Time), nil, nil,
				"OLD", "NEW", r.in.shownTime(r.Created, 10*time.Millisecond), r.SQLMode, listedDefiner(r.Definer), r.settings[0], r.settings[1], r.settings[2]})
		}
		return rows, err
	},
}

// occasion is the same for triggers that fire one after another, and sorts as MySQL lists them.
func (r *routine) occasion() string {
	rank := map[string]string{"insert": "1", "update": "2", "delete": "3", "before": "1", "after": "2"}
	return strings.ToLower(r.table) + "\x00" + rank[strings.ToLower(r.trigger.Event)] + rank[strings.ToLower(r.trigger.Time)]
}

// characteristics has the Security that is meant, even if the stored text says nothing.
func (r *routine) characteristics() parse.Characteristics {
	c := parse.CharacteristicsOf(r.procedure.Characteristics)
	c.Security = cmp.Or(c.Security, "INVOKER")
	return c
}

func (r *routine) kind() string { return strings.ToUpper(string(r.of)) }

// declared returns a parameter or a result as if it were a column.
func (r *routine) declared(as sqlparser.ColumnType) (column, error) {
	collation, _ := catalog.ParseCollation(r.settings[2].(string))
	t, err := bind.DeclaredType(as, collation)
	if err != nil {
		return column{}, err
	}
	padding, bounds := bind.DeclaredNumber(as, t)
	c := column{t: t, Column: catalog.Column{Zerofill: padding.Width > 0}}
	if types.IsInteger(t) {
		c.Width = padding.Width
	} else {
		c.Extra = "[" + choose(bounds.Digits > 0, fmt.Sprintf("(%d,%d)", bounds.Digits, bounds.Places), "") + choose(bounds.Unsigned, " unsigned", "") + "]"
	}
	return c, nil
}

// returns gives a function's RETURNS clause. It names the character set, so it means the same in any database.
func (r *routine) returns() (string, error) {
	_, result := parse.Signature(r.procedure)
	if result == nil {
		return "", nil
	}
	c, err := r.declared(*result)
	if err != nil {
		return "", err
	}
	text := " RETURNS " + c.declaration()
	if c.isText() {
		charset := c.collation().CharacterSet()
		text += " CHARSET " + charset.Name() + choose(c.collation() != charset.DefaultCollation(), " COLLATE "+c.collation().Name(), "")
	}
	return text, nil
}

func (r *routine) create() (string, error) {
	if r.unparsed != "" {
		return r.unparsed, nil
	}
	c := r.characteristics()
	if c.AsDefiner() {
		c.Security = ""
	}
	returns, err := r.returns()
	return words("CREATE", definerClause(r.Definer), r.kind(), quoteName(r.Name)+"("+r.parts.Parameters+")"+returns+"\n") + c.Text() + r.parts.Body, err
}

const typeColumns = `DATA_TYPE CHARACTER_MAXIMUM_LENGTH:int CHARACTER_OCTET_LENGTH:int NUMERIC_PRECISION:int NUMERIC_SCALE:int
	DATETIME_PRECISION:int CHARACTER_SET_NAME COLLATION_NAME DTD_IDENTIFIER:text `

var procedures = &listing{
	columns: columns(`SPECIFIC_NAME ROUTINE_CATALOG ROUTINE_SCHEMA ROUTINE_NAME ROUTINE_TYPE ` + typeColumns + `ROUTINE_BODY ROUTINE_DEFINITION:text
		EXTERNAL_NAME EXTERNAL_LANGUAGE PARAMETER_STYLE IS_DETERMINISTIC SQL_DATA_ACCESS SQL_PATH SECURITY_TYPE CREATED:time LAST_ALTERED:time
		SQL_MODE:text ROUTINE_COMMENT:text DEFINER CHARACTER_SET_CLIENT COLLATION_CONNECTION DATABASE_COLLATION`),
	ofDatabase: func(d *database) (rows []row, _ error) {
		all, err := d.routines(parse.FunctionObject, parse.ProcedureObject)
		for _, r := range all {
			c, returned := r.characteristics(), append(row{""}, make(row, 8)...)
			if _, result := parse.Signature(r.procedure); result != nil {
				declared, err := r.declared(*result)
				if err != nil {
					return nil, err
				}
				returned = declared.typeValues()
			}
			rows = append(rows, slices.Concat(row{r.Name, theCatalog, d.name, r.Name, r.kind()}, returned, row{"SQL", when(r.showsBody(), r.parts.Body),
				nil, "SQL", "SQL", yesOrNo(c.Deterministic), cmp.Or(c.Access, "CONTAINS SQL"), nil, c.Security,
				r.in.shownTime(r.Created, time.Second), r.in.shownTime(cmp.Or(r.Modified, r.Created), time.Second),
				r.SQLMode, c.Comment, listedDefiner(r.Definer), r.settings[0], r.settings[1], r.settings[2]}))
		}
		return rows, err
	},
}

var parameters = &listing{
	columns: columns(`SPECIFIC_CATALOG SPECIFIC_SCHEMA SPECIFIC_NAME ORDINAL_POSITION:int PARAMETER_MODE PARAMETER_NAME ` + typeColumns + `ROUTINE_TYPE`),
	ofDatabase: func(d *database) (rows []row, _ error) {
		all, err := d.routines(parse.FunctionObject, parse.ProcedureObject)
		for _, r := range all {
			first := len(rows)
			for i, p := range r.procedure.Params {
				declared, err := r.declared(p.Type)
				if err != nil {
					return nil, err
				}
				at, place := len(rows), row{i + 1, strings.ToUpper(string(p.Direction)), p.Name}
				if p.Direction == parse.Returns {
					at, place = first, row{0, nil, nil}
				}
				rows = slices.Insert(rows, at, slices.Concat(row{theCatalog, d.name, r.Name}, place, declared.typeValues(), row{r.kind()}))
			}
		}
		return rows, err
	},
}

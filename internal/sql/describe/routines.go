package describe

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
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
	if made == r.dumpedCollation() {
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

// routine is a trigger or a procedure that is being described. It keeps no tree of its body, since a listing has many.
type routine struct {
	catalog.Routine
	in       *database
	settings row

	trigger   *sqlparser.TriggerSpec
	table     string // the trigger's
	procedure *sqlparser.ProcedureSpec
	parts     parse.Parts
}

// routines returns the triggers or the procedures that the account may know of. It passes over
// one that does not parse with a warning, unless that is the procedure whose name is wanted.
func (d *database) routines(triggers bool, wanted string) (all []*routine, err error) {
	if d.stored == nil {
		return nil, nil
	}
	var stored []catalog.Routine
	if triggers {
		var inOrder []*storage.Trigger
		inOrder, err = d.stored.Triggers(d.ctx)
		for _, t := range inOrder {
			if t.Unparsable == nil {
				stored = append(stored, t.Routine)
			} else if d.has(d.name, t.Table, sql.PrivilegeType_Trigger) {
				d.warn(t.Unparsable)
			}
		}
	} else {
		stored, err = d.stored.Procedures(d.ctx)
	}
	if err != nil {
		return nil, err
	}
	for _, s := range stored {
		settings, err := d.settings(s.Collations)
		if err != nil {
			return nil, err
		}
		r := &routine{Routine: s, in: d, settings: settings}
		st, err := d.session.ParseStored(s.Create, s.SQLMode)
		if err != nil && (triggers || !d.blamesText(err)) {
			return nil, err
		} else if err != nil && r.isKnown() && strings.EqualFold(s.Name, wanted) {
			return nil, storage.UnparsableProcedure(s.Name, err)
		} else if err != nil {
			if r.isKnown() {
				d.warn(storage.UnparsableProcedure(s.Name, err))
			}
			continue
		}
		ddl := st.AST.(*sqlparser.DDL)
		r.table, r.parts = ddl.Table.Name.String(), st.Parts()
		if spec := ddl.TriggerSpec; spec != nil {
			r.trigger = &sqlparser.TriggerSpec{Time: spec.Time, Event: spec.Event}
		} else if spec := ddl.ProcedureSpec; spec != nil {
			r.procedure = &sqlparser.ProcedureSpec{Params: spec.Params, Characteristics: spec.Characteristics}
		}
		d.session.ReleaseStored()
		if triggers && d.has(d.name, r.table, sql.PrivilegeType_Trigger) || !triggers && r.isKnown() {
			all = append(all, r)
		}
	}
	return all, nil
}

func (d *database) warn(err error) {
	told := sqlerr.Translate(err)
	d.ctx.Warn(told.Num, "%s", told.Message)
}

// isKnown reports whether the account may know of a procedure.
func (r *routine) isKnown() bool { return r.showsBody() || r.allows(routinePrivileges...) }

func (r *routine) allows(anyOf ...sql.PrivilegeType) bool {
	own := r.in.privileges.Database(r.in.name).Routine(r.Name, true)
	return r.in.has(r.in.name, "", anyOf...) || slices.ContainsFunc(anyOf, func(p sql.PrivilegeType) bool { return own.Has(p) })
}

// showsBody reports whether the account may read a procedure. Release 0.1.0 recorded no
// definer, so whoever may replace one of its procedures stands in for that.
func (r *routine) showsBody() bool {
	return r.in.is(r.Definer) || r.in.privileges.Has(sql.PrivilegeType_Select) || r.in.privileges.Has(sql.PrivilegeType_Super) ||
		r.Definer == catalog.Account{} && r.allows(sql.PrivilegeType_AlterRoutine)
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
	return words("CREATE", definerClause(r.Definer), "TRIGGER", quoteName(r.Name), strings.ToUpper(r.trigger.Time+" "+r.trigger.Event),
		"ON", quoteName(r.table), "FOR EACH ROW", r.parts.Body)
}

var triggers = &listing{
	columns: columns(`TRIGGER_CATALOG TRIGGER_SCHEMA TRIGGER_NAME EVENT_MANIPULATION EVENT_OBJECT_CATALOG EVENT_OBJECT_SCHEMA EVENT_OBJECT_TABLE
		ACTION_ORDER:int ACTION_CONDITION ACTION_STATEMENT:text ACTION_ORIENTATION ACTION_TIMING ACTION_REFERENCE_OLD_TABLE ACTION_REFERENCE_NEW_TABLE
		ACTION_REFERENCE_OLD_ROW ACTION_REFERENCE_NEW_ROW CREATED:time.2 SQL_MODE:text DEFINER CHARACTER_SET_CLIENT COLLATION_CONNECTION DATABASE_COLLATION`),
	ofDatabase: func(d *database) (rows []row, _ error) {
		all, err := d.routines(true, "")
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

// characteristics is what a procedure says of itself.
type characteristics struct {
	access, comment string
	deterministic   bool
	security        string // INVOKER or DEFINER. Stored text that says neither is from an earlier release, and means INVOKER.
}

const containsSQL = "CONTAINS SQL"

func (r *routine) characteristics() characteristics {
	c := characteristics{access: containsSQL, security: "INVOKER"}
	for _, said := range r.procedure.Characteristics {
		switch said.Type {
		case sqlparser.CharacteristicValue_Comment:
			c.comment = said.Comment
		case sqlparser.CharacteristicValue_Deterministic, sqlparser.CharacteristicValue_NotDeterministic:
			c.deterministic = said.Type == sqlparser.CharacteristicValue_Deterministic
		case sqlparser.CharacteristicValue_SqlSecurityInvoker, sqlparser.CharacteristicValue_SqlSecurityDefiner:
			c.security = strings.TrimPrefix(strings.ToUpper(string(said.Type)), "SQL SECURITY ")
		case sqlparser.CharacteristicValue_LanguageSql:
		default:
			c.access = strings.ToUpper(string(said.Type))
		}
	}
	return c
}

func (r *routine) createProcedure() string {
	c := r.characteristics()
	return words("CREATE", definerClause(r.Definer), "PROCEDURE", quoteName(r.Name)+"("+r.parts.Parameters+")\n") +
		choose(c.access != containsSQL, "    "+c.access+"\n", "") +
		choose(c.deterministic, "    DETERMINISTIC\n", "") +
		choose(c.security == "INVOKER", "    SQL SECURITY INVOKER\n", "") +
		choose(c.comment != "", "    COMMENT "+quoteString(c.comment)+"\n", "") + r.parts.Body
}

const typeColumns = `DATA_TYPE CHARACTER_MAXIMUM_LENGTH:int CHARACTER_OCTET_LENGTH:int NUMERIC_PRECISION:int NUMERIC_SCALE:int
	DATETIME_PRECISION:int CHARACTER_SET_NAME COLLATION_NAME DTD_IDENTIFIER:text `

var procedures = &listing{
	columns: columns(`SPECIFIC_NAME ROUTINE_CATALOG ROUTINE_SCHEMA ROUTINE_NAME ROUTINE_TYPE ` + typeColumns + `ROUTINE_BODY ROUTINE_DEFINITION:text
		EXTERNAL_NAME EXTERNAL_LANGUAGE PARAMETER_STYLE IS_DETERMINISTIC SQL_DATA_ACCESS SQL_PATH SECURITY_TYPE CREATED:time LAST_ALTERED:time
		SQL_MODE:text ROUTINE_COMMENT:text DEFINER CHARACTER_SET_CLIENT COLLATION_CONNECTION DATABASE_COLLATION`),
	ofDatabase: func(d *database) (rows []row, _ error) {
		all, err := d.routines(false, "")
		for _, r := range all {
			c := r.characteristics()
			rows = append(rows, slices.Concat(row{r.Name, theCatalog, d.name, r.Name, "PROCEDURE", ""}, make(row, 8), row{"SQL", when(r.showsBody(), r.parts.Body),
				nil, "SQL", "SQL", yesOrNo(c.deterministic), c.access, nil, c.security,
				r.in.shownTime(r.Created, time.Second), r.in.shownTime(cmp.Or(r.Modified, r.Created), time.Second),
				r.SQLMode, c.comment, listedDefiner(r.Definer), r.settings[0], r.settings[1], r.settings[2]}))
		}
		return rows, err
	},
}

var parameters = &listing{
	columns: columns(`SPECIFIC_CATALOG SPECIFIC_SCHEMA SPECIFIC_NAME ORDINAL_POSITION:int PARAMETER_MODE PARAMETER_NAME ` + typeColumns + `ROUTINE_TYPE`),
	ofDatabase: func(d *database) (rows []row, _ error) {
		all, err := d.routines(false, "")
		for _, r := range all {
			collation, _ := catalog.ParseCollation(r.settings[2].(string))
			for i, p := range r.procedure.Params {
				t, err := bind.DeclaredType(p.Type, collation)
				if err != nil {
					return nil, err
				}
				rows = append(rows, slices.Concat(row{theCatalog, d.name, r.Name, i + 1, strings.ToUpper(string(p.Direction)), p.Name},
					column{t: t}.typeValues(), row{"PROCEDURE"}))
			}
		}
		return rows, err
	},
}

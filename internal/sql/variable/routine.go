package variable

import (
	"slices"
	"strings"
	"unique"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// RoutineSettings are the variables that a running trigger or procedure has for itself. They hide the session's,
// which stay as they are, so nothing that exports the session or runs a statement again has to know of them.
type RoutineSettings struct {
	SQLMode   string
	Collation sql.CollationID // of the connection; zero outside any routine
}

// As in MySQL, what any routine assigns to the first of these ends when it returns, and so does what a trigger or a function assigns to the second.
var (
	endWithRoutine   = []string{"sql_select_limit", "character_set_client"}
	endWithEnclosing = []string{
		"foreign_key_checks", "unique_checks", "sql_safe_updates", "sql_notes", "sql_warnings", "sql_quote_show_create", "sql_big_selects", "sql_buffer_result",
	}
)

// callersValues has what those variables held before the running routines set them. Each points to nil until one is set, and is nil outside such a routine.
type callersValues struct{ ofRoutine, ofEnclosing *map[Name]Value }

// Outer is what LeaveRoutine puts back.
type Outer struct {
	routine RoutineSettings
	callers callersValues
}

// EnterRoutine puts a routine's sql_mode and collation_connection in force, until LeaveRoutine is called.
// Whatever the routine assigns to those two ends then as well. It takes whether that is a trigger or a function.
func (s *Set) EnterRoutine(settings RoutineSettings, encloses bool) Outer {
	outer := Outer{s.routine, s.callers}
	s.routine, s.callers.ofRoutine = settings, new(map[Name]Value)
	if encloses {
		s.callers.ofEnclosing = s.callers.ofRoutine
	}
	s.loadDialect()
	return outer
}

// LeaveRoutine takes what EnterRoutine returned.
func (s *Set) LeaveRoutine(outer *Outer) {
	s.Swap(*s.callers.ofRoutine)
	s.routine, s.callers = outer.routine, outer.callers
	s.loadDialect()
}

// keepForCaller comes before a variable is changed.
func (s *Set) keepForCaller(x Name) {
	var kept *map[Name]Value
	if x.system && slices.Contains(endWithRoutine, x.name) {
		kept = s.callers.ofRoutine
	} else if x.system && slices.Contains(endWithEnclosing, x.name) {
		kept = s.callers.ofEnclosing
	}
	if kept == nil {
		return
	} else if *kept == nil {
		*kept = map[Name]Value{}
	}
	if _, has := (*kept)[x]; !has {
		(*kept)[x] = s.Get(x)
	}
}

// MarkRoutine returns a function that gives the running routine's variables the values that they have now.
func (s *Set) MarkRoutine() (restore func()) {
	marked := s.routine
	return func() {
		s.routine = marked
		s.loadDialect()
	}
}

// OfRoutine reports whether a variable is, for now, a routine's and not the session's.
func (s *Set) OfRoutine(x Name) bool {
	_, hidden := s.routine.get(x.name)
	return x.system && hidden
}

// Collation returns the value of @@collation_connection.
func (s *Set) Collation() sql.CollationID {
	if s.routine.inForce() {
		return s.routine.Collation
	}
	return s.collation
}

func (r *RoutineSettings) inForce() bool { return r.Collation != sql.Collation_Unspecified }

func (r *RoutineSettings) get(name string) (value string, ok bool) {
	switch {
	case !r.inForce():
	case strings.EqualFold(name, sql.SqlModeSessionVar):
		return r.SQLMode, true
	case strings.EqualFold(name, "collation_connection"):
		return r.Collation.Name(), true
	case strings.EqualFold(name, "character_set_connection"):
		return r.Collation.CharacterSet().Name(), true
	}
	return "", false
}

// putInRoutine assigns to a variable of the running routine. The session's variable checks the value and spells it out.
func (s *Set) putInRoutine(name string, v any) (err error) {
	own, _ := s.base.GetSessionVariable(s.ctx, name)
	if err := s.base.SetSessionVariable(s.ctx, name, v); err != nil {
		return err
	}
	switch v, _ = s.base.GetSessionVariable(s.ctx, name); name {
	case "collation_connection": // SET assigns this along with the character set
		s.routine.Collation = s.base.GetCollation()
	case "sql_mode":
		s.routine.SQLMode, _ = v.(string)
	}
	s.loadDialect()
	return s.base.SetSessionVariable(s.ctx, name, own)
}

// dialect is the Settings that depend on sql_mode and collation_connection.
type dialect struct {
	Planning unique.Handle[string] // the values of all the variables that a plan depends on
	Parser   sqlparser.ParserOptions
	TextType sql.Type // of a string constant
	Strict   bool
}

// dialects are those that have been decoded since a variable of the session changed. A trigger enters its own for every row.
type dialects struct {
	own, ofRoutine dialect
	routine        RoutineSettings
}

// loadDialect puts in force the running routine's, or else the session's.
func (s *Set) loadDialect() {
	known := &s.dialects
	if !s.routine.inForce() {
		s.dialect = known.own
		return
	}
	if known.routine != s.routine || known.ofRoutine.TextType == nil {
		known.routine, known.ofRoutine = s.routine, s.routine.dialect(known.own.Planning.Value())
	}
	s.dialect = known.ofRoutine
}

func (r RoutineSettings) dialect(planning string) dialect {
	return dialect{
		Planning: unique.Make(planning + r.SQLMode + "\x00" + r.Collation.Name()),
		Parser:   sql.NewSqlModeFromString(r.SQLMode).ParserOptions(),
		TextType: types.CreateLongText(r.Collation),
		Strict:   sql.NewSqlModeFromString(r.SQLMode).Strict(),
	}
}

package variable

import (
	"strings"
	"unique"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// routineSettings are the variables that a running trigger or procedure has for itself. They hide the session's,
// which stay as they are, so nothing that exports the session or runs a statement again has to know of them.
type routineSettings struct {
	sqlMode   string
	collation sql.CollationID // of the connection
}

// EnterRoutine puts a trigger's or a procedure's sql_mode and collation_connection in force, until leave is called.
// Whatever the routine assigns to those two, or to sql_select_limit, ends then as well.
func (s *Set) EnterRoutine(sqlMode string, collation sql.CollationID) (leave func()) {
	outer, limit := s.routine, s.SelectLimit
	s.routine = &routineSettings{sqlMode, collation}
	s.loadDialect()
	return func() {
		s.routine = outer
		if s.SelectLimit != limit {
			s.Put(System("sql_select_limit"), Value{v: limit})
		}
		s.loadDialect()
	}
}

// MarkRoutine returns a function that gives the running routine's variables the values that they have now.
func (s *Set) MarkRoutine() (restore func()) {
	routine, marked := s.routine, *s.routine
	return func() {
		*routine = marked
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
	if s.routine != nil {
		return s.routine.collation
	}
	return s.collation
}

// get may be called on nil.
func (r *routineSettings) get(name string) (value string, ok bool) {
	switch {
	case r == nil:
	case strings.EqualFold(name, sql.SqlModeSessionVar):
		return r.sqlMode, true
	case strings.EqualFold(name, "collation_connection"):
		return r.collation.Name(), true
	case strings.EqualFold(name, "character_set_connection"):
		return r.collation.CharacterSet().Name(), true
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
		s.routine.collation = s.base.GetCollation()
	case "sql_mode":
		s.routine.sqlMode, _ = v.(string)
	}
	s.loadDialect()
	return s.base.SetSessionVariable(s.ctx, name, own)
}

// loadDialect decodes the Settings that depend on sql_mode and collation_connection.
func (s *Set) loadDialect() {
	s.Planning = s.sessionPlanning
	if r := s.routine; r != nil {
		s.Planning = unique.Make(s.Planning.Value() + r.sqlMode + "\x00" + r.collation.Name())
	}
	s.TextType = types.CreateLongText(s.Collation())
	s.Parser = sql.LoadSqlMode(s.ctx).ParserOptions()
}

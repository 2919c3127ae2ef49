// Package variable holds a session's system variables, user variables and statements from PREPARE, and
// copies them to the node that the session's statements are forwarded to. Only changes are sent: each
// variable has the number of its last change, and the session remembers the last number that it exported.
//
// Invariants:
//   - Every change goes through Put or SetPrepared, so it is exported, and Settings is never out of date.
//   - A user variable or a prepared statement is charged to the session's memory account.
//   - A node is never sent a system variable that its release does not know.
package variable

import (
	"bytes"
	"context"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/sqlmode"
	"github.com/varvedb/varve/internal/sql/temporary"
	"github.com/varvedb/varve/internal/sql/workmem"
	"github.com/varvedb/varve/internal/sql/zone"
)

const maxSettingBytes = 4 << 10

// Config is what a Set needs of its session.
type Config struct {
	Base     *sql.BaseSession // where go-mysql-server looks for the values
	Context  *sql.Context     // one that belongs to no statement
	Memory   *workmem.Account
	Exported bool   // the node is in a cluster, so changes must be tracked
	OnChange func() // is called after Settings has been decoded again
}

// Set is the variables of one session. It is for that session's goroutine.
type Set struct {
	Settings
	// Temporary is the value of the variable TemporaryTables.
	Temporary *temporary.Tables

	base     *sql.BaseSession
	ctx      *sql.Context
	onChange func()
	prepared map[string]*parse.Statement
	routine  RoutineSettings // zero outside any routine
	callers  callersValues

	underHints []map[Name]Value // what the hints of each running statement have replaced, outermost first
	marks      []map[Name]Value // see Mark

	memory  *workmem.Account
	charged map[Name]int64

	exported bool
	changes  changes
}

// NewSet returns a set on which Start must be called, once its session can be reached through cfg.Context.
func NewSet(cfg Config) *Set {
	return &Set{base: cfg.Base, ctx: cfg.Context, memory: cfg.Memory, exported: cfg.Exported, onChange: cfg.OnChange, prepared: map[string]*parse.Statement{}}
}

// Start takes the collation that the client logged in with, if any, and whether it is a person's. It chooses its roles, and decodes the Settings.
func (s *Set) Start(collation sql.CollationID, interactive bool) {
	if interactive {
		s.base.SetSessionVariable(s.ctx, "wait_timeout", s.Get(System("interactive_timeout")).v)
	}
	s.adoptCollation(collation)
	if _, all, _ := sql.SystemVariables.GetGlobal("activate_all_roles_on_login"); all == int8(1) {
		s.base.SetSessionVariable(s.ctx, parse.RolesVariable, parse.Roles{AllBut: true}.String())
	}
	s.load()
}

// Name names a user variable, a system variable or a prepared statement.
type Name struct {
	name      string
	system    bool
	prepared  bool // it is the name of a statement
	temporary bool
}

// TemporaryTables names a variable that no statement can, whose value is a *temporary.Tables.
var TemporaryTables = Name{temporary: true}

// User returns the name of a user variable, which is given without its @.
func User(name string) Name { return Name{name: strings.ToLower(name)} }

// System returns the name of a system variable.
func System(name string) Name { return Name{name: strings.ToLower(name), system: true} }

// Prepared returns the name of a statement from PREPARE, whose value is a *parse.Statement.
func Prepared(name string) Name { return Name{name: strings.ToLower(name), prepared: true} }

// IsPrepared reports whether x is such a name.
func (x Name) IsPrepared() bool { return x.prepared }

// NewValue returns a value. Only a user variable has a type.
func NewValue(v any, t sql.Type) Value { return Value{v, t} }

// Stock returns the value that a system variable has before any SET.
func Stock(x Name) Value { return Value{v: defaultVariables[x.name]} }

// Raw returns the value without its type.
func (v Value) Raw() any { return v.v }

// Value is what a variable holds.
type Value struct {
	v any
	t sql.Type // of a user variable
}

// Bytes estimates the memory that the value holds.
func (v Value) Bytes() int64 { return expr.BoxedBytes(v.v) }

// Get returns a variable's value.
func (s *Set) Get(x Name) (current Value) {
	if x.temporary {
		current.v = s.Temporary
	} else if x.prepared {
		current.v = s.prepared[x.name]
	} else if !x.system {
		current.t, current.v, _ = s.base.GetUserVariable(s.ctx, x.name)
	} else {
		current.v, _ = s.GetSystem(s.ctx, x.name)
	}
	return current
}

// Put changes a variable.
func (s *Set) Put(x Name, to Value) (err error) {
	if x.prepared {
		s.SetPrepared(x.name, to.v.(*parse.Statement))
		return nil
	}
	x.name = strings.Clone(x.name) // or it would keep the whole text of its statement
	s.keepForCaller(x)
	for _, marked := range s.marks {
		if _, kept := marked[x]; !kept && !s.OfRoutine(x) {
			marked[x] = s.Get(x)
		}
	}
	defer func() {
		if err == nil && !s.OfRoutine(x) && x != System(terminologyVariable) {
			s.noteChange(x)
		}
	}()
	switch v := to.v.(type) { // it may have been cut from a longer string, which nothing would account for
	case string:
		to.v = strings.Clone(v)
	case []byte:
		to.v = bytes.Clone(v)
	case *temporary.Tables:
		s.Temporary.GiveWayTo(v)
		s.Temporary = v
		s.charge(x, v.Bytes())
		return nil
	}
	if !x.system {
		s.charge(x, expr.BoxedBytes(to.v))
		return s.base.SetUserVariable(s.ctx, x.name, to.v, to.t)
	}
	if err := CheckCharacterSet(x.name, to.v); err != nil {
		return err
	}
	to.v = spelledOut(s.ctx, x.name, to.v)
	if s.OfRoutine(x) {
		return s.putInRoutine(x.name, to.v)
	}
	defer s.load()
	return s.base.SetSessionVariable(s.ctx, x.name, to.v)
}

// spelledOut returns a value as a system variable is to hold it.
func spelledOut(ctx *sql.Context, name string, v any) any {
	if v == nil || !strings.EqualFold(name, sql.SqlModeSessionVar) {
		return v
	}
	mode, _, _ := sql.SystemVariables.GetGlobal(name)
	bits, _, err := mode.GetType().Convert(ctx, v)
	if err != nil {
		return v // for the assignment to refuse
	}
	text, _ := textOf(mode.GetType(), bits)
	return sqlmode.Expand(text)
}

// Swap gives variables values that they have had before, and returns the values that it replaced.
func (s *Set) Swap(values map[Name]Value) map[Name]Value {
	if len(values) == 0 {
		return nil
	}
	current := make(map[Name]Value, len(values))
	for x, to := range values {
		current[x] = s.Get(x)
		s.Put(x, to)
	}
	return current
}

// Mark returns a map which, until forget is called, gains the present value of each variable that is changed.
// Marks must be forgotten in the reverse of their order.
func (s *Set) Mark() (marked map[Name]Value, forget func()) {
	marked, outer := map[Name]Value{}, s.marks
	s.marks = append(slices.Clip(outer), marked)
	return marked, func() { s.marks = outer }
}

// SetPrepared names a statement, or with nil frees the name.
func (s *Set) SetPrepared(name string, st *parse.Statement) {
	name = strings.Clone(name) // as in Put
	if s.prepared[name] == st {
		return
	}
	s.noteChange(Name{name: name, prepared: true})
	s.charge(Name{name: name, prepared: true}, st.Bytes())
	s.prepared[name] = st
	if st == nil {
		delete(s.prepared, name)
	}
}

// Prepared returns the statement that PREPARE gave a lower-case name, or nil.
func (s *Set) Prepared(name string) *parse.Statement { return s.prepared[name] }

// PreparedCount returns how many statements have names.
func (s *Set) PreparedCount() int { return len(s.prepared) }

// GetSystem returns a system variable. The planner asks for sql_mode many times a statement,
// and the base session spells it out from its bits each time, so that one comes from Settings.
func (s *Set) GetSystem(ctx *sql.Context, name string) (any, error) {
	if value, hidden := s.routine.get(name); hidden {
		return value, nil
	}
	if strings.EqualFold(name, sql.SqlModeSessionVar) {
		return s.sqlMode, nil
	}
	if isReadOnlyVariable(name) {
		_, value, _ := sql.SystemVariables.GetGlobal(name)
		return value, nil
	}
	return s.base.GetSessionVariable(ctx, name)
}

// GlobalAutocommit returns the value of @@autocommit with which a new session starts.
func GlobalAutocommit() bool {
	_, value, _ := sql.SystemVariables.GetGlobal(sql.AutoCommitSessionVar)
	return value == int8(1)
}

// AllSystem returns the system variables, for SHOW VARIABLES.
func (s *Set) AllSystem() map[string]any {
	all := withReadOnly(s.base.GetAllSessionVariables())
	for name := range all {
		if value, hidden := s.routine.get(name); hidden {
			all[name] = value
		}
	}
	return all
}

// CheckSystem refuses values for a system variable that go-mysql-server would accept, and Varve cannot.
func CheckSystem(name string, v any) error {
	text, isText := v.(string)
	switch {
	case isText && len(text) > maxSettingBytes:
		return sql.ErrInvalidSystemVariableValue.New(name, text)
	case isText && strings.EqualFold(name, timeZoneVariable):
		_, err := zone.Parse(text)
		return err
	case strings.EqualFold(name, "timestamp"): // in MySQL even its present value stops the session's clock
		return sqlerr.Unsupported.New("Changing timestamp is not supported: it would be ignored, and answers would differ from MySQL's")
	}
	return nil
}

func (x Name) entryBytes() int64 { return 256 + int64(len(x.name)) }

// Afford waits for room for a variable's next value. A small one does not ask if the variable does not grow, or if there are few.
// So after memory has run out, a handler can still note that, and a client can still clear a variable.
func (s *Set) Afford(ctx context.Context, x Name, bytes int64) error {
	const smallBytes, few = 512, 256
	if bytes <= smallBytes && (len(s.charged) < few || bytes+x.entryBytes() <= s.charged[x]) {
		return nil
	}
	return s.memory.Afford(ctx, bytes)
}

// charge tells the memory account that a variable's value now takes so many bytes.
func (s *Set) charge(x Name, bytes int64) {
	bytes += x.entryBytes()
	s.memory.Keep(bytes - s.charged[x])
	if s.charged == nil {
		s.charged = map[Name]int64{}
	}
	s.charged[x] = bytes
}

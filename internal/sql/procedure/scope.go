package procedure

import (
	"cmp"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/bind"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/value"
)

// scope is what the latest run of a block has declared. Names are in lower case.
type scope struct {
	outer      *scope
	rows       *triggerRows         // nil outside a trigger
	variables  []*Variable          // in order. Beyond its length are those that an earlier run went on to declare.
	named      map[string]*Variable // those too
	cursors    map[string]*cursor
	conditions map[string]string // to SQLSTATE
	handlers   []*sqlparser.DeclareHandler
	handling   error // it is the scope of a handler of outer, which was run for this
	handled    *area // as it was when that handler began

	reservedBytes int64 // see memory.reserve
}

func newScope(outer *scope) *scope { return &scope{outer: outer, rows: outer.rows} }

// enter returns an empty scope for a block or a handler. Neither can be entered again while it runs.
func (c *call) enter(of any, outer *scope) *scope {
	s := c.scopes[of]
	if s != nil {
		s.empty()
		return s
	}
	if c.scopes == nil {
		c.scopes = map[any]*scope{}
	}
	s = newScope(outer)
	c.scopes[of] = s
	return s
}

// empty takes back the declarations of an earlier run. The next makes the same ones, in the same order.
func (s *scope) empty() {
	s.variables, s.handlers, s.reservedBytes = s.variables[:0], s.handlers[:0], 0
}

// forgetValues follows a run of a block.
func (s *scope) forgetValues() {
	for _, v := range s.variables {
		v.Value, v.bytes = value.Null, 0
	}
	if s.cursors != nil { // which is quicker than to range over no map
		for _, found := range s.cursors {
			found.rest = nil
		}
	}
}

// put makes a scope's map when it is first needed, as a trigger makes its scopes for every row.
func put[T any](in *map[string]T, name string, v T) {
	if *in == nil {
		*in = map[string]T{}
	}
	(*in)[strings.ToLower(name)] = v
}

// innermost returns what a name means in s, or the zero value.
func innermost[T any](s *scope, name string, in func(*scope) map[string]T) (found T) {
	for ok := false; s != nil && !ok; s = s.outer {
		found, ok = in(s)[strings.ToLower(name)]
	}
	return found
}

// Find implements Variables.
func (s *scope) Find(qualifier, name string) *Variable {
	if qualifier != "" && s.rows != nil {
		return s.rows.find(qualifier, name)
	}
	for name = strings.ToLower(name); s != nil && qualifier == ""; s = s.outer {
		if v := s.named[name]; v != nil && v.position < len(s.variables) {
			return v
		}
	}
	return nil
}

// Variable is a local variable, a parameter, or a column of OLD or NEW.
type Variable struct {
	Type     sql.Type
	Value    value.Value
	Padding  expr.Padding
	bounds   expr.Bounds
	name     string
	assigned bool
	ofRow    bool // it is a column of OLD or NEW
	position int  // in its scope
	owner    *call
	bytes    int64 // what memory has been charged for it
}

// set converts a value as for a column.
func (v *Variable) set(ctx *sql.Context, from *Variable) error {
	env := v.owner.env(ctx)
	exact, t := from.Padding.Assigned(from.Value, from.Type, v.Type)
	stored, err := v.bounds.Store(env, exact, t, v.Type)
	if misfit, ok := err.(*expr.Misfit); ok {
		if sql.LoadSqlMode(ctx).Strict() {
			return v.failed(misfit.At(v.name, 1))
		}
		misfit.Warn(env, v.name, 1)
	} else if err != nil {
		return v.failed(err)
	} else {
		expr.NoteRounding(env, exact, t, stored, v.name, 1)
	}
	bytes := ChargeFor(stored)
	if err := v.owner.memory.replace(ctx, v.bytes, bytes); err != nil {
		return v.failed(err)
	}
	v.Value, v.assigned, v.bytes = stored, true, bytes
	return nil
}

// failed returns the error of an assignment, which leaves a variable NULL for a handler to see, as in MySQL. A column keeps its value.
func (v *Variable) failed(err error) error {
	if !v.ofRow {
		v.Value = value.Null
	}
	return err
}

func (c *call) declare(s *scope, name string, declared *sqlparser.ColumnType) (*Variable, error) {
	position := len(s.variables)
	if earlier := s.variables[:cap(s.variables)]; position < len(earlier) && earlier[position] != nil {
		s.variables = earlier[:position+1]
		return earlier[position], nil
	}
	t, err := bind.DeclaredType(*declared, c.collation)
	if err != nil {
		return nil, err
	}
	v := &Variable{name: name, Type: t, position: position, owner: c}
	v.Padding, v.bounds = bind.DeclaredNumber(*declared, t)
	s.variables = append(s.variables, v)
	put(&s.named, name, v)
	return v, nil
}

func (c *call) declareAny(s *scope, d *sqlparser.Declare) (err error) {
	switch {
	case d.Condition != nil && d.Condition.MysqlErrorCode != nil:
		put(&s.conditions, d.Condition.Name, numbered+string(d.Condition.MysqlErrorCode.Val))
	case d.Condition != nil:
		put(&s.conditions, d.Condition.Name, d.Condition.SqlStateValue)
	case d.Cursor != nil:
		if s.cursors[strings.ToLower(d.Cursor.Name)] == nil {
			put(&s.cursors, d.Cursor.Name, &cursor{query: d.Cursor.SelectStmt, scope: s})
		}
	case d.Handler != nil:
		s.handlers = append(s.handlers, d.Handler)
	default:
		first := len(s.variables)
		for _, name := range d.Variables.Names {
			if _, err = c.declare(s, name.String(), &d.Variables.VarType); err != nil {
				return err
			}
			if err = c.memory.reserve(c.ctx, s); err != nil {
				return cmp.Or[error](c.handle(s, err), jump{block: s}) // even a CONTINUE handler leaves a block that lacks its variables
			}
		}
		if initial := &d.Variables.VarType.Default; *initial != nil {
			c.host.ClearWarnings()
			return c.orWarning(s, c.assign(s, initial, s.variables[first:]...))
		}
	}
	return nil
}

type cursor struct {
	query sqlparser.SelectStatement
	scope *scope
	rest  *Result // nil unless it is open
}

func (s *scope) cursor(name string) (*cursor, error) {
	if found := innermost(s, name, func(s *scope) map[string]*cursor { return s.cursors }); found != nil {
		return found, nil
	}
	return nil, code(1324, "42000").New("Undefined CURSOR: %s", name)
}

func (s *scope) openCursor(name string) (*cursor, error) {
	found, err := s.cursor(name)
	if err == nil && found.rest == nil {
		err = code(1326, "24000").New("Cursor is not open")
	}
	return found, err
}

func (c *call) open(s *scope, name string) error {
	found, err := s.cursor(name)
	if err != nil {
		return err
	} else if found.rest != nil {
		return code(1325, "24000").New("Cursor is already open")
	}
	c.host.ClearWarnings()
	count := &c.ctx.GetLastQueryInfo().RowCount
	before := count.Load()
	r, err := c.host.Run(c.ctx, found.query, found.scope)
	count.Store(before) // the query has no reply of its own
	if err == nil {
		err = c.memory.replace(c.ctx, 0, r.Bytes)
	}
	if err == nil {
		found.rest = &r
	}
	return c.orWarning(s, err)
}

func (c *call) fetch(s *scope, fetch *sqlparser.FetchCursor) error {
	c.host.ClearWarnings()
	found, err := s.openCursor(fetch.Name)
	switch {
	case err != nil:
		return err
	case len(fetch.Variables) != len(found.rest.Schema):
		return code(1328, "HY000").New("Incorrect number of FETCH variables")
	case len(found.rest.Rows) == 0:
		return errNoData
	}
	fetched := found.rest.Rows[0]
	found.rest.Rows = found.rest.Rows[1:]
	for i := 0; i < len(fetched) && err == nil; i++ {
		err = Assign(c.ctx, s, fetch.Variables[i], Variable{Value: row.Unbox(fetched[i]), Type: found.rest.Schema[i].Type, Padding: found.rest.Paddings[i]})
	}
	return c.orWarning(s, err)
}

func (c *call) close(s *scope, name string) error {
	found, err := s.openCursor(name)
	if err == nil {
		c.memory.drop(found.rest.Bytes)
		found.rest = nil
	}
	return err
}

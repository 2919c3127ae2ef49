package procedure

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/mend"
)

// scope is what one run of a block has declared. Names are in lower case.
type scope struct {
	outer      *scope
	variables  map[string]*variable
	cursors    map[string]*cursor
	conditions map[string]string // to SQLSTATE
	handlers   []*sqlparser.DeclareHandler
	handling   error // it is the scope of a handler of outer, which was run for this
}

func newScope(outer *scope) *scope {
	return &scope{outer: outer, variables: map[string]*variable{}, cursors: map[string]*cursor{}, conditions: map[string]string{}}
}

// innermost returns what a name means in s, or the zero value.
func innermost[T any](s *scope, name string, in func(*scope) map[string]T) (found T) {
	for ok := false; s != nil && !ok; s = s.outer {
		found, ok = in(s)[strings.ToLower(name)]
	}
	return found
}

func (s *scope) variable(name string) *variable {
	return innermost(s, name, func(s *scope) map[string]*variable { return s.variables })
}

// named returns the variable that hides a column, if any does.
func (s *scope) named(column *sqlparser.ColName) *variable {
	if !column.Qualifier.IsEmpty() { // OLD or NEW, in a trigger
		return s.variable(column.Qualifier.Name.String() + "." + column.Name.String())
	}
	return s.variable(column.Name.String())
}

type variable struct {
	name     string
	t        sql.Type
	value    any
	assigned bool
}

func (v *variable) set(ctx *sql.Context, value any, from sql.Type) error {
	value, err := mend.Assign(ctx, value, from, v.t)
	if err == nil {
		v.value, v.assigned = value, true
	}
	return err
}

func (v *variable) literal() *expression.Literal {
	if text, ok := v.t.(sql.StringType); ok && types.IsTextOnly(text) { // or what it is compared with would have to fit it
		return expression.NewLiteral(v.value, types.CreateLongText(text.Collation()))
	}
	if decimal, ok := v.t.(sql.DecimalType); ok { // or what it is compared with would be rounded
		return expression.NewLiteral(v.value, types.CreateLiteralDecimalType(decimal.Precision(), decimal.Scale()))
	}
	return expression.NewLiteral(v.value, v.t)
}

func (c *call) declare(s *scope, name string, declared sqlparser.ColumnType) (*variable, error) {
	t, err := mend.DeclaredType(declared)
	if err != nil {
		return nil, err
	}
	described, err := catalog.TypeOf(t, c.collation)
	if err != nil {
		return nil, err
	}
	v := &variable{name: name}
	s.variables[strings.ToLower(name)] = v
	v.t, err = described.SQL()
	return v, err
}

func (c *call) declareAny(s *scope, d *sqlparser.Declare) (err error) {
	switch {
	case d.Condition != nil:
		s.conditions[strings.ToLower(d.Condition.Name)] = d.Condition.SqlStateValue
	case d.Cursor != nil:
		s.cursors[strings.ToLower(d.Cursor.Name)] = &cursor{query: d.Cursor.SelectStmt, scope: s}
	case d.Handler != nil:
		s.handlers = append(s.handlers, d.Handler)
	default:
		declared := make([]*variable, len(d.Variables.Names))
		for i, name := range d.Variables.Names {
			if declared[i], err = c.declare(s, name.String(), d.Variables.VarType); err != nil {
				return err
			}
		}
		if initial := d.Variables.VarType.Default; initial != nil {
			return c.assign(s, initial, declared...)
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
	return nil, sql.ErrCursorNotFound.New(name)
}

func (s *scope) openCursor(name string) (*cursor, error) {
	found, err := s.cursor(name)
	if err == nil && found.rest == nil {
		err = sql.ErrCursorNotOpen.New(name)
	}
	return found, err
}

func (c *call) open(s *scope, name string) error {
	found, err := s.cursor(name)
	if err != nil {
		return err
	} else if found.rest != nil {
		return sql.ErrCursorAlreadyOpen.New(name)
	}
	r, err := c.query(found.scope, found.query)
	if err == nil {
		found.rest = &r
	}
	return err
}

func (c *call) fetch(s *scope, fetch *sqlparser.FetchCursor) error {
	found, err := s.openCursor(fetch.Name)
	switch {
	case err != nil:
		return err
	case len(fetch.Variables) != len(found.rest.Schema):
		return sql.ErrFetchIncorrectCount.New()
	case len(found.rest.Rows) == 0:
		return errNoData
	}
	row := found.rest.Rows[0]
	found.rest.Rows = found.rest.Rows[1:]
	return c.store(s, fetch.Variables, found.rest.Schema, row)
}

func (s *scope) close(name string) error {
	found, err := s.openCursor(name)
	if err == nil {
		found.rest = nil
	}
	return err
}

package procedure

import (
	"context"
	"reflect"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/mend"
)

// bind returns a copy of a statement, with the present values of variables in place of their names.
func (s *scope) bind(statement sqlparser.Statement) sqlparser.Statement {
	s.bindWithin(reflect.ValueOf(&statement).Elem())
	return statement
}

// bindWithin replaces what v holds. It goes by reflection, as sqlparser.Walk skips clauses and cannot replace.
func (s *scope) bindWithin(v reflect.Value) {
	switch kind := v.Kind(); {
	case !v.CanSet():
	case kind == reflect.Struct:
		for i := range v.NumField() {
			s.bindWithin(v.Field(i))
		}
	case kind == reflect.Slice && !v.IsNil() && v.Type().Elem().Kind() != reflect.Uint8:
		v.Set(reflect.AppendSlice(reflect.MakeSlice(v.Type(), 0, v.Len()), v))
		for i := range v.Len() {
			s.bindWithin(v.Index(i))
		}
	case kind == reflect.Pointer && !v.IsNil():
		v.Set(s.bound(v.Elem()).Addr())
	case kind == reflect.Interface && !v.IsNil():
		s.bindNode(v)
	}
}

func (s *scope) bound(v reflect.Value) reflect.Value {
	copied := reflect.New(v.Type()).Elem()
	copied.Set(v)
	s.bindWithin(copied)
	return copied
}

func (s *scope) bindNode(v reflect.Value) {
	switch node := v.Interface().(type) {
	case sqlparser.InjectedExpr:
		return
	case *sqlparser.DDL, *sqlparser.AlterTable:
		if ddl, ok := node.(*sqlparser.DDL); !ok || ddl.OptSelect == nil { // its names are those of columns, and are stored
			s = nil
		}
	case *sqlparser.ColName:
		if found := s.named(node); found != nil && reflect.TypeFor[sqlparser.InjectedExpr]().AssignableTo(v.Type()) {
			v.Set(reflect.ValueOf(inject(mend.Argument(found.literal()))))
			return
		}
	}
	before := v.Interface()
	v.Set(s.bound(v.Elem()))
	switch before := before.(type) {
	case *sqlparser.Select:
		s.keepNames(before.SelectExprs, v.Interface().(*sqlparser.Select).SelectExprs)
	case *sqlparser.Call:
		for i, argument := range before.Params {
			if name, ok := argument.(*sqlparser.ColName); ok && s.named(name) != nil {
				v.Interface().(*sqlparser.Call).Params[i] = inject(reference{s.named(name).literal(), s.named(name)})
			}
		}
	}
}

// keepNames has a column that is a variable called after it.
func (s *scope) keepNames(before, after sqlparser.SelectExprs) {
	for i, item := range before {
		if item, ok := item.(*sqlparser.AliasedExpr); ok && item.As.IsEmpty() {
			if name, ok := item.Expr.(*sqlparser.ColName); ok && s.named(name) != nil {
				after[i].(*sqlparser.AliasedExpr).As = name.Name
			}
		}
	}
}

// injected is an expression that is ready, in a statement that has yet to be planned.
type injected struct{ sql.Expression }

func inject(e sql.Expression) sqlparser.Expr {
	return sqlparser.InjectedExpr{Expression: injected{e}, Auth: sqlparser.AuthInformation{AuthType: sqlparser.AuthType_IGNORE}}
}

func (i injected) WithResolvedChildren(context.Context, []any) (any, error) { return i.Expression, nil }

// reference is a variable as the argument of a CALL, which may set it.
type reference struct {
	*expression.Literal
	variable *variable
}

func (r reference) WithChildren(*sql.Context, ...sql.Expression) (sql.Expression, error) {
	return r, nil
}

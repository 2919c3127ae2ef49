// Package wording takes apart the text of definitions, for a tool that compares or follows another server's.
package wording

import (
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/bind"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/parse"
)

// Code is a view, a trigger or a routine.
type Code struct {
	parse.Parts
	Definer string // without the host
	Heading string // a view's options, a trigger's event, or a routine's characteristics
	Result  string // of a function
	SQLMode string // empty for a view, which keeps none
}

// Read edits the text as Varve does when it stores or shows it. The collation is that of the variables.
func Read(create, database, sqlMode, collation string) (Code, error) {
	mode := sql.NewSqlModeFromString(sqlMode)
	ofVariables, err := catalog.ParseCollation(collation)
	if err != nil {
		return Code{}, err
	}
	st, err := parse.ParseOne(create, mode.ParserOptions())
	for _, edit := range []func() (string, error){
		func() (string, error) { return st.Unqualified(database) },
		func() (string, error) { return st.Normalize().Apply(st.Text), nil },
		func() (string, error) { return st.DeclaringCollation(ofVariables), nil },
	} {
		if err == nil {
			create, err = edit()
		}
		if err == nil {
			st, err = parse.ParseOne(create, mode.ParserOptions())
		}
	}
	if err != nil {
		return Code{}, err
	}
	code := Code{Parts: st.Parts(), Definer: st.Header().User, SQLMode: mode.String()}
	switch ddl := st.AST.(*sqlparser.DDL); {
	case ddl.ViewSpec != nil:
		code.Heading, code.SQLMode = fmt.Sprintln(ddl.ViewSpec.Algorithm, ddl.ViewSpec.Security, ddl.ViewSpec.Columns, code.CheckOption), ""
	case ddl.TriggerSpec != nil:
		code.Heading = ddl.TriggerSpec.Time + " " + ddl.TriggerSpec.Event
	default:
		code.Heading = parse.CharacteristicsOf(ddl.ProcedureSpec.Characteristics).Text()
		if _, result := parse.Signature(ddl.ProcedureSpec); result != nil {
			var t sql.Type
			t, err = bind.DeclaredType(*result, ofVariables)
			code.Result = fmt.Sprint(t)
		}
	}
	return code, err
}

// ReadsCurrentDatabase reports whether a statement makes a view that names a table with no database. Only in a view does that mean the session's.
func ReadsCurrentDatabase(text, sqlMode string) bool {
	st, err := parse.ParseOne(text, sql.NewSqlModeFromString(sqlMode).ParserOptions())
	if err != nil || st.Header().Object != parse.ViewObject { // Varve will say what is wrong with it
		return false
	}
	defined, unqualified := []string{"dual"}, []string{}
	parse.Inspect(st.AST, func(node any) {
		switch node := node.(type) {
		case sqlparser.CommonTableExpr:
			defined = append(defined, node.As.String())
		case sqlparser.AliasedTableExpr:
			if table, ok := node.Expr.(sqlparser.TableName); ok && table.DbQualifier.IsEmpty() {
				unqualified = append(unqualified, table.Name.String())
			}
		}
	})
	return slices.ContainsFunc(unqualified, func(name string) bool { return !slices.Contains(defined, name) })
}

// Decode returns text of a character set in UTF-8. It leaves alone what is not valid there.
func Decode(text, charset string) string {
	if set, _ := sql.ParseCharacterSet(charset); set.Encoder() != nil {
		if decoded, ok := set.Encoder().Decode([]byte(text)); ok {
			return string(decoded)
		}
	}
	return text
}

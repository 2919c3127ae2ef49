package parse

import (
	"strconv"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// Returns is the direction of a stored function's result. The tree of CREATE FUNCTION
// is that of a CREATE PROCEDURE whose last parameter has this direction, and no name.
const Returns sqlparser.ProcedureParamDirection = "returns"

// FunctionObject is a stored function.
const FunctionObject Object = "function"

// Signature returns a routine's parameters, and the type of its result if it is a function.
func Signature(spec *sqlparser.ProcedureSpec) (_ []sqlparser.ProcedureParam, result *sqlparser.ColumnType) {
	if last := len(spec.Params) - 1; last >= 0 && spec.Params[last].Direction == Returns {
		return spec.Params[:last], &spec.Params[last].Type
	}
	return spec.Params, nil
}

// ObjectOf says whether a routine is a procedure or a function.
func ObjectOf(spec *sqlparser.ProcedureSpec) Object {
	if _, result := Signature(spec); result != nil {
		return FunctionObject
	}
	return ProcedureObject
}

// Placeholder returns the number, from 1, of the placeholder that an expression is, or else 0.
func Placeholder(e sqlparser.Expr) (n int) {
	if v, ok := e.(*sqlparser.SQLVal); ok && v.Type == sqlparser.ValArg {
		n, _ = strconv.Atoi(strings.TrimPrefix(string(v.Val), ":v"))
	}
	return n
}

// Characteristics is what a routine says of itself, in capitals. What it leaves out is empty.
type Characteristics struct {
	Access, Security, Comment string
	Deterministic             bool
}

// CharacteristicsOf goes by the last of each kind.
func CharacteristicsOf(list []sqlparser.Characteristic) (c Characteristics) {
	for _, said := range list {
		switch said.Type {
		case sqlparser.CharacteristicValue_Comment:
			c.Comment = said.Comment
		case sqlparser.CharacteristicValue_Deterministic, sqlparser.CharacteristicValue_NotDeterministic:
			c.Deterministic = said.Type == sqlparser.CharacteristicValue_Deterministic
		case sqlparser.CharacteristicValue_SqlSecurityInvoker:
			c.Security = "INVOKER"
		case sqlparser.CharacteristicValue_SqlSecurityDefiner:
			c.Security = "DEFINER"
		case sqlparser.CharacteristicValue_ContainsSql:
			c.Access = ""
		case sqlparser.CharacteristicValue_LanguageSql:
		default:
			c.Access = strings.ToUpper(string(said.Type))
		}
	}
	return c
}

// AsDefiner is false for stored text that says neither, which is from release 0.2.0 or before.
func (c Characteristics) AsDefiner() bool { return c.Security == "DEFINER" }

// Text returns the clauses, each on a line, as SHOW CREATE has them.
func (c Characteristics) Text() (text string) {
	add := func(said bool, clause string) {
		if said {
			text += "    " + clause + "\n"
		}
	}
	add(c.Access != "", c.Access)
	add(c.Deterministic, "DETERMINISTIC")
	add(c.Security != "", "SQL SECURITY "+c.Security)
	add(c.Comment != "", "COMMENT '"+strings.NewReplacer(`\`, `\\`, "'", "''", "\x00", `\0`, "\n", `\n`, "\r", `\r`).Replace(c.Comment)+"'")
	return text
}

// AlterRoutine is ALTER PROCEDURE or ALTER FUNCTION.
type AlterRoutine struct {
	definition
	Object          Object
	Name            ObjectName
	Characteristics []sqlparser.Characteristic
}

// Do is DO, which runs a SELECT of its list and discards the row.
type Do struct {
	sqlparser.Commit // only to make it a sqlparser.Statement
	Query            *sqlparser.Select
}

// GetDiagnostics is GET DIAGNOSTICS.
type GetDiagnostics struct {
	sqlparser.Commit // as in Do
	Stacked          bool
	Condition        sqlparser.Expr // its number, or nil for the items of the statement
	Items            []DiagnosticsItem
}

// DiagnosticsItem assigns an item, whose name is in lower case, to a variable. That of a user variable begins with @.
type DiagnosticsItem struct{ Variable, Name string }

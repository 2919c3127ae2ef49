package parse

import (
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// declare parses what follows DECLARE.
func (g *grammar) declare() sqlparser.Statement {
	switch second := g.ahead(1); {
	case second.Is("handler"):
		handler := &sqlparser.DeclareHandler{Action: sqlparser.DeclareHandlerAction(g.expect("continue", "exit", "undo"))}
		g.expect("handler for")
		handler.ConditionValues, handler.Statement = separated(g, g.handledCondition), g.routineStatement()
		return &sqlparser.Declare{Handler: handler}
	case second.Is("cursor"):
		first, name := g.next, g.identifier()
		g.expect("cursor for")
		return &sqlparser.Declare{Cursor: &sqlparser.DeclareCursor{Name: name, SelectStmt: g.hinted(g.query(), first).(sqlparser.SelectStatement)}}
	case second.Is("condition"):
		condition := &sqlparser.DeclareCondition{Name: g.identifier()}
		g.expect("condition for")
		if g.sees("sqlstate") {
			condition.SqlStateValue = g.sqlState()
		} else {
			condition.MysqlErrorCode = g.wholeNumber()
		}
		return &sqlparser.Declare{Condition: condition}
	}
	variables := &sqlparser.DeclareVariables{Names: separated(g, g.anyColumnIdent), VarType: g.variableType()}
	if g.take("default") {
		g.skipLiteralType()
		variables.VarType.Default = g.expr()
	}
	return &sqlparser.Declare{Variables: variables}
}

func (g *grammar) sqlState() string {
	g.expect("sqlstate value", "sqlstate")
	return g.quoted()
}

var conditionClasses = []phrase[sqlparser.DeclareHandlerConditionValue]{
	{"sqlexception", sqlparser.DeclareHandlerCondition_SqlException},
	{"sqlwarning", sqlparser.DeclareHandlerCondition_SqlWarning},
	{"not found", sqlparser.DeclareHandlerCondition_NotFound},
}

func (g *grammar) handledCondition() sqlparser.DeclareHandlerCondition {
	switch class, ok := takePhrase(g, conditionClasses); {
	case ok:
		return sqlparser.DeclareHandlerCondition{ValueType: class}
	case g.sees("sqlstate"):
		return sqlparser.DeclareHandlerCondition{ValueType: sqlparser.DeclareHandlerCondition_SqlState, String: g.sqlState()}
	case g.peek().Kind == Number:
		return sqlparser.DeclareHandlerCondition{ValueType: sqlparser.DeclareHandlerCondition_MysqlErrorCode, MysqlErrorCode: g.wholeNumber()}
	}
	return sqlparser.DeclareHandlerCondition{ValueType: sqlparser.DeclareHandlerCondition_ConditionName, String: g.identifier()}
}

// signal parses what follows SIGNAL or RESIGNAL.
func (g *grammar) signal() (s sqlparser.Signal) {
	if g.sees("sqlstate") {
		s.SqlStateValue = g.sqlState()
	} else if g.atIdentifier() {
		s.ConditionName = g.identifier()
	}
	if g.take("set") {
		s.Info = separated(g, g.signalItem)
	}
	return s
}

// conditionItems are what a SIGNAL may say of its condition.
var conditionItems = []string{
	"message_text", "mysql_errno", "class_origin", "subclass_origin", "constraint_catalog", "constraint_schema", "constraint_name",
	"catalog_name", "schema_name", "table_name", "column_name", "cursor_name",
}

func (g *grammar) signalItem() sqlparser.SignalInfo {
	name := g.expect(conditionItems...)
	g.expect("=")
	return sqlparser.SignalInfo{ConditionItemName: sqlparser.SignalConditionItemName(name), Value: g.variableOrLiteral()}
}

func (g *grammar) variableOrLiteral() sqlparser.Expr {
	if g.atIdentifier() && !g.atText() {
		return &sqlparser.ColName{Name: g.columnIdent()}
	}
	return g.literal()
}

// diagnostics parses what follows GET.
func (g *grammar) diagnostics() sqlparser.Statement {
	get, items := &GetDiagnostics{Stacked: g.takeOne("current", "stacked") == "stacked"}, []string{"number", "row_count"}
	g.expect("diagnostics")
	if g.take("condition") {
		get.Condition, items = g.variableOrLiteral(), append([]string{"returned_sqlstate"}, conditionItems...)
	}
	get.Items = separated(g, func() DiagnosticsItem {
		g.require(!strings.HasPrefix(g.peek().Text, "@@"))
		variable := g.identifier()
		g.expect("=")
		return DiagnosticsItem{variable, g.expect(items...)}
	})
	return get
}

package parse

import (
	"slices"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// storedCode parses a statement that makes a view, a trigger, a procedure or a function, and gives the statement its Header.
func (g *grammar) storedCode() sqlparser.Statement {
	h, view := &Header{}, &sqlparser.ViewSpec{}
	g.statement.header = h
	verb := g.expect("create or replace", "create", "alter")
	if g.take("algorithm =") {
		view.Algorithm = g.spelling("undefined", "merge", "temptable")
	}
	definer := g.definer(h)
	if g.take("sql security") {
		view.Security = g.spelling("definer", "invoker")
	}
	if g.take("event") {
		return g.event(verb)
	}
	g.require(g.sees("view") || verb == "create" && view.Algorithm == "" && view.Security == "")
	h.Object = Object(g.expect("view", "trigger", "procedure", "function"))
	if g.inRoutine && h.Object != ViewObject {
		sqlerr.Abort(sqlerr.Code{Number: 1303, State: "2F003"}.New("Can't create a %s from within another stored routine", strings.ToUpper(string(h.Object))))
	}
	if first := g.next; g.take("if not exists") {
		h.IfNotExists = g.since(first)
	}
	ddl := &sqlparser.DDL{Action: sqlparser.CreateStr, OrReplace: verb != "create"}
	switch name := g.storedName(h); h.Object {
	case ViewObject:
		view.ViewName, view.Definer = tableNamed(name.Qualifier.String(), name.Name.String()).ToViewName(), definer
		g.view(ddl, view)
	case TriggerObject:
		g.trigger(ddl, &sqlparser.TriggerSpec{TrigName: sqlparser.TriggerName(name), Definer: definer})
	default:
		g.procedure(ddl, &sqlparser.ProcedureSpec{ProcName: name, Definer: definer})
	}
	return ddl
}

// definer returns "" for the current user.
func (g *grammar) definer(h *Header) (definer string) {
	first := g.next
	if !g.take("definer =") {
		return ""
	}
	if g.takeOne("current_user ( )", "current_user") == "" {
		account := g.user()
		h.User, h.Host = account.Name, account.Host
		if account.AnyHost {
			h.Host = "%"
		}
		definer = account.String()
	}
	h.Definer = g.since(first)
	return definer
}

func (g *grammar) storedName(h *Header) (name sqlparser.ProcedureName) {
	first := g.next
	if h.Object == TriggerObject && !g.ahead(1).Is(".") {
		name.Name = g.anyColumnIdent()
	} else {
		name = g.routineName()
	}
	h.Name = g.since(first)
	return name
}

// body records where a view's query, or a routine's body, is in the text.
func (g *grammar) body(ddl *sqlparser.DDL, parse func()) {
	h := g.statement.header
	h.body = g.next
	parse()
	h.afterBody = g.next
	extent := g.since(h.body)
	ddl.SubStatementPositionStart, ddl.SubStatementPositionEnd = extent.Start, extent.End
}

func (g *grammar) view(ddl *sqlparser.DDL, view *sqlparser.ViewSpec) {
	ddl.ViewSpec, view.Columns = view, g.optionalColumns(g.targetColumn)
	g.expect("as")
	g.statement.Places = map[sqlparser.SQLNode]Extent{}
	closing := g.closing(g.next)
	g.body(ddl, func() { view.ViewExpr = g.query() })
	if closing == g.next-1 {
		view.ViewExpr = &sqlparser.ParenSelect{Select: view.ViewExpr}
	}
	if g.take("with") {
		view.CheckOption = sqlparser.ViewCheckOptionCascaded
		if g.takeOne("local", "cascaded") == "local" {
			view.CheckOption = sqlparser.ViewCheckOptionLocal
		}
		g.expect("check option")
	}
}

func (g *grammar) inView() bool { return g.statement != nil && g.statement.Places != nil }

func (g *grammar) place(node sqlparser.SQLNode, at Extent) {
	if g.inView() {
		g.statement.Places[node] = at
	}
}

func (g *grammar) trigger(ddl *sqlparser.DDL, trigger *sqlparser.TriggerSpec) {
	ddl.TriggerSpec, trigger.Time, trigger.Event = trigger, g.expect("before", "after"), g.expect("insert", "update", "delete")
	g.expect("on")
	ddl.Table = g.tableName()
	g.expect("for each row")
	if order := g.takeOne("follows", "precedes"); order != "" {
		trigger.Order = &sqlparser.TriggerOrder{PrecedesOrFollows: order, OtherTriggerName: g.anyName()}
	}
	standsAlone := g.peek().Is("begin", "set", "call", "insert", "replace", "update", "delete")
	g.body(ddl, func() { trigger.Body = g.routineStatement() })
	if !standsAlone { // see Normalize
		trigger.Body = &sqlparser.BeginEndBlock{Statements: sqlparser.Statements{trigger.Body}}
	}
}

func (g *grammar) procedure(ddl *sqlparser.DDL, procedure *sqlparser.ProcedureSpec) {
	h := g.statement.header
	ddl.ProcedureSpec, procedure.Params = procedure, g.parameters()
	if h.Object == FunctionObject {
		g.expect("returns")
		procedure.Params = append(procedure.Params, sqlparser.ProcedureParam{Direction: Returns, Type: g.variableType()})
	}
	start := g.ahead(-1).End()
	procedure.Characteristics = g.characteristics()
	h.Characteristics = Extent{start, g.ahead(-1).End()}
	g.body(ddl, func() { procedure.Body = g.routineStatement() })
}

func (g *grammar) parameters() (all []sqlparser.ProcedureParam) {
	open := g.peek()
	if !g.take("( )") {
		all = enclosed(g, g.parameter)
	}
	g.statement.header.parameters = Extent{open.End(), g.ahead(-1).Start}
	return all
}

func (g *grammar) parameter() sqlparser.ProcedureParam {
	direction := sqlparser.ProcedureParamDirection_In
	if g.statement.header.Object == ProcedureObject && g.peek().Is("in", "out", "inout") {
		direction = sqlparser.ProcedureParamDirection(strings.ToLower(g.advance().Text))
	}
	return sqlparser.ProcedureParam{Direction: direction, Name: g.identifier(), Type: g.variableType()}
}

var textTypes = []string{"char", "varchar", "tinytext", "text", "mediumtext", "longtext", "enum", "set"}

// variableType is declaredType, and notes one that takes its character set from the database.
func (g *grammar) variableType() sqlparser.ColumnType {
	t, h := g.declaredType(), g.statement.header
	last := g.ahead(-1)
	if slices.Contains(textTypes, t.Type) && t.Charset == "" && t.Collate == "" {
		place := Extent{last.End(), last.End()}
		if last.Is("binary") {
			place.Start = last.Start
		}
		h.uncollated = append(h.uncollated, place)
	}
	return t
}

// declaredType parses the type of a parameter, of a variable or of a column of JSON_TABLE.
func (g *grammar) declaredType() sqlparser.ColumnType {
	if g.take("serial") {
		return sqlparser.ColumnType{Type: "bigint", Unsigned: true, NotNull: true, Autoincrement: true}
	}
	t := g.typeName()
	if g.take("( max )") { // as SQL Server writes it
		t.Length = g.constant(sqlparser.ValArg, "max")
	} else if !strings.Contains(t.Type, "var") || g.sees("(") {
		g.typeSize(&t)
	}
	for !g.sees("srid") && g.typeAttribute(&t) {
	}
	return t
}

// Type parses a text that is only a type, as a variable is declared with.
func Type(text string) (t sqlparser.ColumnType, err error) {
	defer sqlerr.Catch(&err)
	text += " ;" // so that there is a token
	g := &grammar{text: text, tokens: Lex(text), statement: &Statement{}}
	t = g.declaredType()
	for g.typeAttribute(&t) { // its SRID
	}
	g.expect(";")
	return t, nil
}

func (g *grammar) characteristics() (all []sqlparser.Characteristic) {
	for !g.atLabel() {
		c := sqlparser.Characteristic{Type: sqlparser.CharacteristicValue(g.takeOne("comment", "language sql", "deterministic", "not deterministic",
			"contains sql", "no sql", "reads sql data", "modifies sql data", "sql security definer", "sql security invoker"))}
		if c.Type == "" {
			break
		} else if c.Type == sqlparser.CharacteristicValue_Comment {
			c.Comment = g.quoted()
		}
		all = append(all, c)
	}
	return all
}

func (g *grammar) alterRoutine() sqlparser.Statement {
	g.expect("alter")
	alter := &AlterRoutine{Object: Object(g.expect("procedure", "function")), Name: g.objectName(), Characteristics: g.characteristics()}
	if slices.ContainsFunc(alter.Characteristics, func(c sqlparser.Characteristic) bool { return strings.HasSuffix(string(c.Type), "deterministic") }) {
		g.fail()
	}
	return alter
}

// event passes over a statement about an event, which is refused when it is run.
func (g *grammar) event(action string) sqlparser.Statement {
	g.takeOne("if exists", "if not exists")
	g.routineName()
	g.skipTo("do")
	if !g.inRoutine && g.take("do") { // only to find its end
		g.routineStatement()
	}
	g.skipTo()
	return &sqlparser.DDL{Action: action, EventSpec: &sqlparser.EventSpec{}}
}

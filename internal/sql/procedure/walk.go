package procedure

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/value"
)

// Visitor is shown all the SQL that a routine could hand to its Host, with the variables that are in scope there.
type Visitor interface {
	// Statement sees a cursor's query, and any expression, as a SELECT with an INTO.
	Statement(statement sqlparser.Statement, in Variables) error
	// Assignment sees each assignment of a SET, after its value.
	Assignment(to *sqlparser.SetVarExpr) error
}

// walker goes through every branch of a routine once. It finds the mistakes that MySQL reports when a routine is made.
type walker struct {
	call
	visitor Visitor
	labels  []label
	returns bool // it has met a RETURN
}

type label struct {
	name  string
	loops bool
}

// WalkProcedure checks a procedure or a function that is being made.
func WalkProcedure(ctx *sql.Context, spec *sqlparser.ProcedureSpec, collation sql.CollationID, visitor Visitor) error {
	w, parameters := &walker{call: call{ctx: ctx, collation: collation}, visitor: visitor}, &scope{}
	declared, result := parse.Signature(spec)
	for _, p := range declared {
		if parameters.Find("", p.Name) != nil {
			return code(1330, "42000").New("Duplicate parameter: %s", p.Name)
		}
		if _, err := w.declare(parameters, p.Name, &p.Type); err != nil {
			return err
		}
	}
	if result == nil {
		return w.walk(parameters, spec.Body)
	}
	var err error
	if w.returned, err = w.declare(&scope{}, "", result); err == nil {
		err = w.walk(parameters, spec.Body)
	}
	if err == nil && !w.returns {
		err = code(1320, "42000").New("No RETURN found in FUNCTION %s", spec.ProcName.Name)
	}
	return err
}

// WalkTrigger checks a trigger that is being made. It has both OLD and NEW, whatever its event.
func WalkTrigger(ctx *sql.Context, body sqlparser.Statement, collation sql.CollationID, schema sql.Schema, visitor Visitor) error {
	r := make(value.Row, len(schema))
	w := &walker{call: call{ctx: ctx, collation: collation}, visitor: visitor}
	var columns []plan.TableColumn
	for _, c := range schema {
		columns = append(columns, plan.TableColumn{Name: c.Name, Type: c.Type})
	}
	return w.walk(&scope{rows: &triggerRows{columns: columns, old: r, now: r, named: map[triggerColumn]*Variable{}}}, body)
}

// ReturnsRows reports whether a procedure has a statement that may return a result set. Those that it calls are not looked at.
func ReturnsRows(ctx *sql.Context, spec *sqlparser.ProcedureSpec, collation sql.CollationID) bool {
	var found resultFinder
	WalkProcedure(ctx, spec, collation, &found) // its mistakes are reported when it runs
	return bool(found)
}

type resultFinder bool

func (*resultFinder) Assignment(*sqlparser.SetVarExpr) error { return nil }

func (found *resultFinder) Statement(statement sqlparser.Statement, _ Variables) error {
	*found = *found || resultFinder(MayReturnRows(parse.FromAST(statement).AST))
	return nil
}

// MayReturnRows reports whether a statement other than a CALL may have a result set.
func MayReturnRows(ast sqlparser.Statement) bool {
	switch ast := ast.(type) {
	case sqlparser.SelectStatement:
		return ast.GetInto() == nil
	case *sqlparser.Insert:
		return len(ast.Returning) > 0
	case *sqlparser.Update:
		return len(ast.Returning) > 0
	case *sqlparser.Delete:
		return len(ast.Returning) > 0
	case *sqlparser.Execute, *sqlparser.Explain, *sqlparser.Analyze, *sqlparser.Show, *parse.Show, *parse.Maintain:
		return true
	}
	return false
}

func (w *walker) walk(s *scope, statements ...sqlparser.Statement) (err error) {
	for i := 0; i < len(statements) && err == nil; i++ {
		err = w.step(s, statements[i])
	}
	return err
}

func (w *walker) step(s *scope, statement sqlparser.Statement) (err error) {
	switch st := statement.(type) {
	case *sqlparser.BeginEndBlock:
		return cmp.Or(checkOrder(st.Statements), w.labelled(newScope(s), label{st.Label, false}, st.Statements))
	case *sqlparser.IfStatement:
		for _, branch := range st.Conditions {
			err = cmp.Or(err, w.expression(s, branch.Expr), w.walk(s, branch.Statements...))
		}
		return cmp.Or(err, w.walk(s, st.Else...))
	case *sqlparser.CaseStatement:
		for _, branch := range st.Cases {
			err = cmp.Or(err, w.expression(s, branch.Case), w.walk(s, branch.Statements...))
		}
		return cmp.Or(w.expression(s, st.Expr), err, w.walk(s, st.Else...))
	case *sqlparser.Loop:
		return w.labelled(s, label{st.Label, true}, st.Statements)
	case *sqlparser.While:
		return cmp.Or(w.expression(s, st.Condition), w.labelled(s, label{st.Label, true}, st.Statements))
	case *sqlparser.Repeat:
		return cmp.Or(w.labelled(s, label{st.Label, true}, st.Statements), w.expression(s, st.Condition))
	case *sqlparser.Leave:
		return w.jump("LEAVE", label{st.Label, false})
	case *sqlparser.Iterate:
		return w.jump("ITERATE", label{st.Label, true})
	case *sqlparser.Declare:
		return w.declaration(s, st)
	case *sqlparser.Set:
		return w.assignments(s, st)
	case *sqlparser.Return:
		return w.result(s, st)
	case *parse.GetDiagnostics:
		return checkTargets(s, st)
	case *sqlparser.Signal:
		return w.signal(s, st)
	case *sqlparser.Resignal:
		return w.signal(s, &st.Signal)
	}
	return w.other(s, statement)
}

func (w *walker) other(s *scope, statement sqlparser.Statement) (err error) {
	switch st := statement.(type) {
	case *sqlparser.OpenCursor:
		_, err = s.cursor(st.Name)
	case *sqlparser.CloseCursor:
		_, err = s.cursor(st.Name)
	case *sqlparser.FetchCursor:
		_, err = s.cursor(st.Name)
	default:
		err = w.visitor.Statement(parse.WithoutHints(statement), s)
	}
	return err
}

func (w *walker) assignments(s *scope, set *sqlparser.Set) (err error) {
	for _, assignment := range set.Exprs {
		if assignment.Scope == sqlparser.SetScope_User || !isWord(s, assignment.Expr) {
			err = cmp.Or(err, w.expression(s, assignment.Expr))
		}
		err = cmp.Or(err, w.visitor.Assignment(assignment))
	}
	return err
}

func (w *walker) result(s *scope, st *sqlparser.Return) error {
	if w.returned == nil {
		return errStrayReturn
	}
	w.returns = true
	return w.expression(s, st.Expr)
}

func checkTargets(s *scope, st *parse.GetDiagnostics) error {
	for _, item := range st.Items {
		if !strings.HasPrefix(item.Variable, "@") && s.Find("", item.Variable) == nil {
			return errUndeclared.New("Undeclared variable: %s", item.Variable)
		}
	}
	return nil
}

// isWord reports whether the value of a SET is one such as ON, which is no expression.
func isWord(s *scope, e sqlparser.Expr) bool {
	name, isName := e.(*sqlparser.ColName)
	_, isDefault := e.(*sqlparser.Default)
	return isDefault || isName && name.Qualifier.IsEmpty() && s.Find("", name.Name.String()) == nil
}

func (w *walker) expression(s *scope, e sqlparser.Expr) error {
	if e == nil {
		return nil
	}
	return w.visitor.Statement(&sqlparser.Select{Into: &sqlparser.Into{}, SelectExprs: sqlparser.SelectExprs{&sqlparser.AliasedExpr{Expr: e}}}, s)
}

func (w *walker) labelled(s *scope, l label, body sqlparser.Statements) error {
	if l.name = strings.ToLower(l.name); l.name != "" && slices.ContainsFunc(w.labels, func(outer label) bool { return outer.name == l.name }) {
		return code(1309, "42000").New("Redefining label %s", l.name)
	}
	defer func(outer []label) { w.labels = outer }(w.labels)
	w.labels = append(w.labels, l)
	return w.walk(s, body...)
}

func (w *walker) jump(verb string, to label) error {
	if !slices.ContainsFunc(w.labels, func(l label) bool { return strings.EqualFold(l.name, to.name) && (l.loops || !to.loops) }) {
		return code(1308, "42000").New("%s with no matching label: %s", verb, to.name)
	}
	return nil
}

func (w *walker) signal(s *scope, st *sqlparser.Signal) (err error) {
	if st.ConditionName != "" && innermost(s, st.ConditionName, func(s *scope) map[string]string { return s.conditions }) == "" {
		return code(1319, "42000").New("Undefined CONDITION: %s", st.ConditionName)
	}
	for _, item := range st.Info {
		err = cmp.Or(err, w.expression(s, item.Value))
	}
	return err
}

func (w *walker) declaration(s *scope, d *sqlparser.Declare) error {
	switch {
	case d.Condition != nil:
		if _, taken := s.conditions[strings.ToLower(d.Condition.Name)]; taken {
			return code(1332, "42000").New("Duplicate condition: %s", d.Condition.Name)
		}
		return w.declareAny(s, d)
	case d.Cursor != nil:
		if s.cursors[strings.ToLower(d.Cursor.Name)] != nil {
			return code(1333, "42000").New("Duplicate cursor: %s", d.Cursor.Name)
		}
		query := parse.WithoutHints(d.Cursor.SelectStmt).(sqlparser.SelectStatement)
		return cmp.Or(w.expression(s, &sqlparser.ExistsExpr{Subquery: &sqlparser.Subquery{Select: query}}), w.declareAny(s, d))
	case d.Handler != nil:
		return w.walk(s, d.Handler.Statement)
	}
	for _, name := range d.Variables.Names {
		if s.named[name.Lowered()] != nil {
			return code(1331, "42000").New("Duplicate variable: %s", name)
		}
		if _, err := w.declare(s, name.String(), &d.Variables.VarType); err != nil {
			return err
		}
	}
	return w.expression(s, d.Variables.VarType.Default)
}

// checkOrder holds a block to MySQL's order: variables and conditions, cursors, handlers, and then statements.
func checkOrder(block sqlparser.Statements) error {
	const variables, cursors, handlers, statements = 0, 1, 2, 3
	reached := variables
	for _, statement := range block {
		rank := statements
		if d, ok := statement.(*sqlparser.Declare); ok && d.Cursor != nil {
			rank = cursors
		} else if ok && d.Handler != nil {
			rank = handlers
		} else if ok {
			rank = variables
		}
		switch {
		case rank >= reached:
			reached = rank
		case reached == statements:
			return code(1064, "42000").New("DECLARE must come at the start of a BEGIN ... END")
		case rank == cursors:
			return code(1338, "42000").New("Cursor declaration after handler declaration")
		default:
			return code(1337, "42000").New("Variable or condition declaration after cursor or handler declaration")
		}
	}
	return nil
}

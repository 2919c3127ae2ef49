package procedure

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// jump is how LEAVE, ITERATE and an EXIT handler pass the statements between them and their target.
type jump struct {
	label string
	again bool
	block *scope // in place of a label
}

func (j jump) Error() string { return "LEAVE or ITERATE with no matching label: " + j.label }

func (j jump) reaches(label string) bool { return label != "" && strings.EqualFold(j.label, label) }

// run runs a statement, and the handler of any condition that it raises.
func (c *call) run(s *scope, statement sqlparser.Statement) error {
	switch err := c.step(s, statement); err.(type) {
	case nil, jump, unhandled:
		return err
	default:
		return c.handle(s, err)
	}
}

func (c *call) runAll(s *scope, statements sqlparser.Statements) error {
	err := c.ctx.Err() // a loop may have no statement that would look
	for i := 0; i < len(statements) && err == nil; i++ {
		err = c.run(s, statements[i])
	}
	return err
}

func (c *call) step(s *scope, statement sqlparser.Statement) error {
	switch st := statement.(type) {
	case *sqlparser.BeginEndBlock:
		inner := newScope(s)
		err := c.runAll(inner, st.Statements)
		if j, ok := err.(jump); ok && (j.block == inner || j.reaches(st.Label)) {
			return nil
		}
		return err
	case *sqlparser.IfStatement:
		return c.choose(s, st.Conditions, st.Else)
	case *sqlparser.CaseStatement:
		return c.runCase(s, st)
	case *sqlparser.Loop:
		return c.loop(s, st.Label, nil, st.Statements, nil)
	case *sqlparser.While:
		return c.loop(s, st.Label, st.Condition, st.Statements, nil)
	case *sqlparser.Repeat:
		return c.loop(s, st.Label, nil, st.Statements, st.Condition)
	case *sqlparser.Leave:
		return jump{label: st.Label}
	case *sqlparser.Iterate:
		return jump{label: st.Label, again: true}
	case *sqlparser.Declare:
		return c.declareAny(s, st)
	case *sqlparser.Set:
		return c.set(s, st)
	case *sqlparser.Signal:
		return c.signal(s, st, nil)
	case *sqlparser.Resignal:
		return c.resignal(s, st)
	case *sqlparser.OpenCursor:
		return c.open(s, st.Name)
	case *sqlparser.FetchCursor:
		return c.fetch(s, st)
	case *sqlparser.CloseCursor:
		return s.close(st.Name)
	case *sqlparser.Select:
		if query := *st; st.Into != nil && st.Into.Variables != nil {
			query.Into = nil
			return c.selectInto(s, &query, st.Into)
		}
	case *sqlparser.SetOp:
		if query := *st; st.Into != nil && st.Into.Variables != nil {
			query.Into = nil
			return c.selectInto(s, &query, st.Into)
		}
	}
	return c.execute(s, statement)
}

func (c *call) holds(s *scope, condition sqlparser.Expr) (bool, error) {
	v, _, err := c.evaluate(s, condition)
	if v == nil || err != nil {
		return false, err
	}
	return sql.ConvertToBool(c.ctx, v)
}

func (c *call) choose(s *scope, branches []sqlparser.IfStatementCondition, otherwise sqlparser.Statements) error {
	for _, b := range branches {
		if holds, err := c.holds(s, b.Expr); err != nil {
			return err
		} else if holds {
			return c.runAll(s, b.Statements)
		}
	}
	return c.runAll(s, otherwise)
}

func (c *call) runCase(s *scope, st *sqlparser.CaseStatement) (err error) {
	var operand variable // it is evaluated once
	if st.Expr != nil {
		if operand.value, operand.t, err = c.evaluate(s, st.Expr); err != nil {
			return err
		}
	}
	var branches []sqlparser.IfStatementCondition
	for _, when := range st.Cases {
		if st.Expr != nil {
			when.Case = &sqlparser.ComparisonExpr{Left: inject(operand.literal()), Operator: sqlparser.EqualStr, Right: when.Case}
		}
		branches = append(branches, sqlparser.IfStatementCondition{Expr: when.Case, Statements: when.Statements})
	}
	if len(st.Else) == 0 {
		return c.choose(s, branches, sqlparser.Statements{noCaseFound})
	}
	return c.choose(s, branches, st.Else)
}

// loop goes on while one condition holds before the body, and until the other does after it. Either may be nil.
func (c *call) loop(s *scope, label string, while sqlparser.Expr, body sqlparser.Statements, until sqlparser.Expr) error {
	for {
		if while != nil {
			if holds, err := c.holds(s, while); !holds {
				return err
			}
		}
		err := c.runAll(s, body)
		if j, ok := err.(jump); ok && j.reaches(label) {
			if j.again {
				continue
			}
			return nil
		} else if err != nil {
			return err
		}
		if until != nil {
			if holds, err := c.holds(s, until); holds || err != nil {
				return err
			}
		}
	}
}

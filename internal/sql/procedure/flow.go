package procedure

import (
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/value"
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
func (c *call) run(s *scope, statement sqlparser.Statement) (err error) {
	if set, ok := statement.(*sqlparser.Set); ok && len(set.Exprs) > 1 { // as in MySQL, a handler continues with the next assignment
		for i := 0; i < len(set.Exprs) && err == nil; i++ {
			err = c.run(s, &sqlparser.Set{Exprs: set.Exprs[i : i+1]})
		}
		return err
	}
	switch err := c.step(s, statement); err.(type) {
	case nil, jump, unhandled:
		return err
	default:
		return c.handle(s, err)
	}
}

// runAll runs a list of statements, unless a retry is on its way back to a place, which then says what to run.
func (c *call) runAll(s *scope, statements sqlparser.Statements) error {
	at := place{s, statements}
	if c.resuming() {
		at, c.wayBack = c.wayBack[0], c.wayBack[1:]
	}
	depth := len(c.path)
	err := expr.Proceed(c.ctx) // a loop may have no statement that would look
	for ; err == nil; at.rest = at.rest[1:] {
		c.path = append(c.path[:depth], at)
		c.markRetryPoint(at) // at the end of the list too, since a loop's condition may come next
		if len(at.rest) == 0 {
			break
		}
		err = c.run(at.scope, at.rest[0])
	}
	c.path = c.path[:depth]
	return err
}

func (c *call) step(s *scope, statement sqlparser.Statement) error {
	switch st := statement.(type) {
	case *sqlparser.BeginEndBlock:
		return c.runBlock(s, st)
	case *sqlparser.IfStatement:
		return c.runIf(s, st)
	case *sqlparser.CaseStatement:
		return c.runCase(s, st)
	case *sqlparser.Loop:
		return c.loop(s, st.Label, nil, st.Statements, nil)
	case *sqlparser.While:
		return c.loop(s, st.Label, &st.Condition, st.Statements, nil)
	case *sqlparser.Repeat:
		return c.loop(s, st.Label, nil, st.Statements, &st.Condition)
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
		return c.close(s, st.Name)
	case *sqlparser.Return:
		return c.runReturn(s, st)
	case *parse.GetDiagnostics:
		return c.getDiagnostics(s, st)
	}
	return c.execute(s, statement)
}

func (c *call) runBlock(s *scope, st *sqlparser.BeginEndBlock) error {
	var inner *scope
	if c.resuming() {
		inner = c.wayBack[0].scope
	} else {
		inner = c.enter(st, s)
	}
	err := c.runAll(inner, st.Statements)
	c.memory.drop(inner.bytes())
	inner.forgetValues()
	if j, ok := err.(jump); ok && (j.block == inner || j.reaches(st.Label)) {
		return nil
	}
	return err
}

func (c *call) literal(s *scope, e *sqlparser.Expr) (expr.Literal, error) {
	c.host.ClearWarnings()
	v, err := c.evaluate(s, e, Use{Tested: true})
	if err != nil {
		return expr.Literal{}, err
	}
	return expr.Literal{Value: v.take(), T: v.Type}, c.raiseWarning(s)
}

// holds tests a condition or, given an operand, whether that equals e.
func (c *call) holds(s *scope, operand expr.Expr, e *sqlparser.Expr) (_ bool, err error) {
	tested := &c.tested
	if *tested, err = c.literal(s, e); err != nil {
		return false, err
	}
	var condition expr.Expr
	if operand == nil && tested.Value.Form() == value.FormInt { // as that of a comparison is
		return expr.IsTrue(tested.Value), nil
	} else if operand == nil {
		condition, err = expr.Condition(tested)
	} else {
		condition, err = (&expr.Builder{Ctx: c.ctx}).Compare(expr.Equal, operand, tested)
	}
	if err != nil {
		return false, err
	}
	holds, err := expr.Holds(c.env(c.ctx), condition)
	tested.Value = value.Null
	return holds, err
}

func (c *call) runIf(s *scope, st *sqlparser.IfStatement) error {
	if c.resuming() {
		return c.runAll(s, nil)
	}
	for i, branch := range st.Conditions {
		if holds, err := c.holds(s, nil, &st.Conditions[i].Expr); err != nil {
			return err
		} else if holds {
			return c.runAll(s, branch.Statements)
		}
	}
	return c.runAll(s, st.Else)
}

func (c *call) runCase(s *scope, st *sqlparser.CaseStatement) error {
	if c.resuming() {
		return c.runAll(s, nil)
	}
	var operand expr.Expr // it is evaluated once
	if st.Expr != nil {
		value, err := c.literal(s, &st.Expr)
		if err != nil {
			return err
		}
		operand = &value
	}
	for i, when := range st.Cases {
		if holds, err := c.holds(s, operand, &st.Cases[i].Case); err != nil {
			return err
		} else if holds {
			return c.runAll(s, when.Statements)
		}
	}
	if len(st.Else) == 0 {
		return errNoCase
	}
	return c.runAll(s, st.Else)
}

// loop goes on while one condition holds before the body, and until the other does after it. Either may be nil.
func (c *call) loop(s *scope, label string, while *sqlparser.Expr, body sqlparser.Statements, until *sqlparser.Expr) error {
	for c.repeats = true; ; {
		if while != nil && !c.resuming() {
			if holds, err := c.holds(s, nil, while); !holds {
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
			if holds, err := c.holds(s, nil, until); holds || err != nil {
				return err
			}
		}
	}
}

package procedure

import (
	"cmp"
	"strconv"
	"strings"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

func code(number int, state string) sqlerr.Code { return sqlerr.Code{Number: number, State: state} }

var (
	errUndeclared = code(1327, "42000")
	errNoHandler  = code(1645, "0K000")
	errBadSignal  = code(1231, "42000")
	errNoData     = code(1329, "02000").New("No data - zero rows fetched, selected, or processed")
	errNoCase     = code(1339, "20000").New("Case not found for CASE statement")
)

// The classes of SQLSTATE that are not exceptions.
const warningClass, notFoundClass = "01", "02"

// warning is a condition after which a procedure goes on, unless a handler says otherwise.
type warning struct {
	error
	given bool // the client has it already
}

// unhandled is an error for which handlers have been sought already.
type unhandled struct{ error }

func cause(err error) error {
	switch wrapped := err.(type) {
	case unhandled:
		return wrapped.error
	case warning:
		return wrapped.error
	}
	return err
}

// handle runs the innermost handler of a condition. None sees an error that ends the statement or the transaction.
func (c *call) handle(s *scope, raised error) error {
	err := cause(raised)
	if c.ctx.Err() != nil || sqlerr.EndsTransaction(err) {
		return unhandled{err}
	}
	condition := sqlerr.Translate(err)
	for ; s != nil; s = s.outer {
		if s.handling != nil {
			s = s.outer // a handler is not covered by those declared beside it
		} else if h := s.handlerOf(condition); h != nil {
			inner := newScope(s)
			inner.handling = err
			if err := c.run(inner, h.Statement); err != nil || h.Action == sqlparser.DeclareHandlerAction_Continue {
				return err
			}
			return jump{block: s}
		}
	}
	if w, mild := raised.(warning); mild {
		if !w.given {
			c.ctx.Warn(condition.Num, "%s", condition.Message)
		}
		return nil
	}
	return unhandled{err}
}

func (s *scope) hasHandlers() bool { return s != nil && (len(s.handlers) > 0 || s.outer.hasHandlers()) }

// handlerOf prefers one that names the condition to one that names its class.
func (s *scope) handlerOf(condition *mysql.SQLError) (general *sqlparser.DeclareHandler) {
	class := sqlparser.DeclareHandlerCondition_SqlException
	if strings.HasPrefix(condition.State, warningClass) {
		class = sqlparser.DeclareHandlerCondition_SqlWarning
	} else if strings.HasPrefix(condition.State, notFoundClass) {
		class = sqlparser.DeclareHandlerCondition_NotFound
	}
	for _, h := range s.handlers {
		for _, wanted := range h.ConditionValues {
			if code := wanted.MysqlErrorCode; code != nil && string(code.Val) == strconv.Itoa(condition.Num) ||
				cmp.Or(s.state(wanted.String), wanted.String) == condition.State || s.state(wanted.String) == numbered+strconv.Itoa(condition.Num) {
				return h
			} else if wanted.ValueType == class {
				general = h
			}
		}
	}
	return general
}

// numbered begins the state of a condition that is declared for an error's number. SIGNAL takes it for no SQLSTATE.
const numbered = "error "

func (s *scope) state(condition string) string {
	return innermost(s, condition, func(s *scope) map[string]string { return s.conditions })
}

func (c *call) resignal(s *scope, st *sqlparser.Resignal) error {
	for handler := s; handler != nil; handler = handler.outer {
		if handler.handling != nil {
			return c.signal(s, &st.Signal, sqlerr.Translate(handler.handling))
		}
	}
	return errNoHandler.New("RESIGNAL when handler not active")
}

// signal raises a condition, which is a variant of caught unless that is nil.
func (c *call) signal(s *scope, st *sqlparser.Signal, caught *mysql.SQLError) error {
	code, message := sqlerr.Code{Number: 1644, State: cmp.Or(st.SqlStateValue, s.state(st.ConditionName))}, "Unhandled user-defined exception condition"
	switch {
	case code.State == "" && caught != nil:
		code = sqlerr.Code{Number: caught.Num, State: caught.State}
	case len(code.State) != len("45000") || strings.HasPrefix(code.State, "00"):
		return errBadSignal.New("Bad SQLSTATE: '%s'", code.State)
	case strings.HasPrefix(code.State, warningClass):
		code.Number, message = 1642, "Unhandled user-defined warning condition"
	case strings.HasPrefix(code.State, notFoundClass):
		code.Number, message = 1643, "Unhandled user-defined not found condition"
	}
	if caught != nil {
		message = caught.Message
	}
	for i, item := range st.Info {
		text, err := c.signalItem(s, &st.Info[i])
		if err != nil {
			return err
		}
		switch item.ConditionItemName {
		case sqlparser.SignalConditionItemName_MessageText:
			message = text
		case sqlparser.SignalConditionItemName_MysqlErrno:
			number, err := strconv.ParseUint(text, 10, 16)
			code.Number = int(number)
			if number == 0 || err != nil {
				return errBadSignal.New("Variable 'MYSQL_ERRNO' can't be set to the value of '%s'", text)
			}
		}
	}
	if strings.HasPrefix(code.State, warningClass) {
		return warning{error: code.New("%s", message)}
	}
	return code.New("%s", message)
}

func (c *call) signalItem(s *scope, item *sqlparser.SignalInfo) (text string, err error) {
	const longest = 128
	v, t, err := c.host.Evaluate(c.ctx, &item.Value, s, false)
	if v != nil && err == nil {
		text, err = expr.Text(&expr.Env{Ctx: c.ctx}, v, t)
	}
	if err == nil && (v == nil || len([]rune(text)) > longest) {
		err = errBadSignal.New("Variable '%s' can't be NULL, or longer than %d characters", strings.ToUpper(string(item.ConditionItemName)), longest)
	}
	return text, err
}

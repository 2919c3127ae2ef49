package procedure

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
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
	given  bool // the client has it already
	isNote bool
}

// warningStates has the SQLSTATE of each warning or note for which that is not HY000. A session keeps only their numbers.
var warningStates = map[int]string{
	1048: "23000", 1050: "42S01", 1051: "42S02", 1060: "42S21", 1061: "42000", 1062: "23000", 1091: "42000", 1146: "42S02", 1235: "42000",
	1261: "01000", 1262: "01000", 1263: "22004", 1264: "22003", 1265: "01000", 1292: "22007", 1305: "42000", 1329: "02000", 1365: "22012",
	1367: "22007", 1406: "22001", 1441: "22008", 1451: "23000", 1452: "23000", 1642: "01000", 1690: "22003", 1758: "35000",
}

// Signalled has what a session's list does not keep of the last condition that a routine gave, for the handlers of its callers too.
type Signalled struct {
	// Code may be set to that of the error which the client's previous statement has left.
	Code    sqlerr.Code
	warning *sql.Warning

	raised *mysql.SQLError   // nil unless the condition is from a SIGNAL
	items  map[string]string // those that the SIGNAL set, such as table_name
	chosen bool              // the routine has given raised its number or its message, and not merely passed it on
}

// Chose reports whether err is a routine's own, whatever number it has.
func (last *Signalled) Chose(err error) bool {
	return last.chosen && last.raised == sqlerr.Translate(err)
}

func (last *Signalled) stateOf(w *sql.Warning) string {
	if w == last.warning || w.Level == "Error" && w.Code == last.Code.Number {
		return last.Code.State
	}
	return cmp.Or(warningStates[w.Code], "HY000")
}

// give adds a condition to the session's, unless it is there already.
func (c *call) give(raised error) {
	w, mild := raised.(warning)
	if w.given {
		return
	}
	condition := sqlerr.Translate(cause(raised))
	given := &sql.Warning{Level: "Error", Code: condition.Num, Message: condition.Message}
	if w.isNote {
		given.Level = "Note"
	} else if mild {
		given.Level = "Warning"
	}
	c.ctx.Session.Warn(given)
	last := c.host.Signalled()
	if last.raised != condition {
		*last = Signalled{}
	}
	last.warning, last.Code = given, code(condition.Num, condition.State)
}

// runHandler lets the handler begin with the conditions that it is run for, so that it can show them. It does not leave them.
func (c *call) runHandler(h *sqlparser.DeclareHandler, block *scope, raised error) error {
	if listed := c.ctx.Warnings(); len(listed) == 0 || listed[0].Level != "Error" || listed[0].Code != sqlerr.Translate(cause(raised)).Num {
		c.give(raised) // unless a RESIGNAL has
	}
	inner := c.enter(h, block)
	inner.handling, inner.handled = raised, c.currentArea()
	err := c.runBody(inner, h.Statement)
	if left := c.ctx.Warnings(); len(left) > 0 && slices.Contains(inner.handled.conditions, left[0]) {
		c.ctx.Session.ClearWarnings()
	}
	return err
}

// raiseWarning returns the last of a statement's warnings and notes that has a handler, or nil.
func (c *call) raiseWarning(s *scope) error {
	if c.ctx.WarningCount() == 0 {
		return nil
	}
	for _, given := range c.ctx.Warnings() { // the last comes first
		if given.Level != "Warning" && given.Level != "Note" {
			continue
		}
		state := c.host.Signalled().stateOf(given)
		w := warning{error: code(given.Code, state).New("%s", given.Message), given: true, isNote: given.Level == "Note"}
		if h, _ := s.findHandler(w); h != nil {
			return w
		}
	}
	return nil
}

// orWarning returns a step's error or, if it has succeeded, a warning of its that has a handler.
func (c *call) orWarning(s *scope, err error) error {
	if err != nil {
		return err
	}
	return c.raiseWarning(s)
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

// handle runs the innermost handler of a condition. None sees an error that ends the statement, or can swallow one that ends the transaction.
func (c *call) handle(s *scope, raised error) error {
	err := cause(raised)
	if c.ctx.Err() != nil {
		return unhandled{err}
	}
	_, mild := raised.(warning)
	if !mild {
		c.ctx.GetLastQueryInfo().RowCount.Store(-1)
	}
	if h, block := s.findHandler(raised); h != nil {
		if sqlerr.EndsTransaction(err) {
			c.host.CleanUp(err, func() { c.runHandler(h, block, raised) })
			return unhandled{err}
		}
		if err := c.runHandler(h, block, raised); err != nil || h.Action == sqlparser.DeclareHandlerAction_Continue {
			return err
		}
		return jump{block: block}
	}
	if mild {
		c.give(raised)
		return nil
	}
	return unhandled{err}
}

// findHandler returns the innermost handler of a condition, if there is one, and the block that declares it.
func (s *scope) findHandler(raised error) (*sqlparser.DeclareHandler, *scope) {
	for ; s != nil; s = s.outer {
		if s.handling != nil {
			s = s.outer // a handler is not covered by those declared beside it
		} else if h := s.handlerOf(raised); h != nil {
			return h, s
		}
	}
	return nil, nil
}

// handlerOf prefers a handler for the condition's number, then one for its SQLSTATE, and then the first for a class that it is in.
func (s *scope) handlerOf(raised error) *sqlparser.DeclareHandler {
	if len(s.handlers) == 0 {
		return nil
	}
	condition := sqlerr.Translate(cause(raised))
	number := strconv.Itoa(condition.Num)
	var ofState, ofClass *sqlparser.DeclareHandler
	for _, h := range s.handlers {
		for _, wanted := range h.ConditionValues {
			switch code := wanted.MysqlErrorCode; {
			case code != nil && string(code.Val) == number, s.state(wanted.String) == numbered+number:
				return h
			case cmp.Or(s.state(wanted.String), wanted.String) == condition.State:
				ofState = cmp.Or(ofState, h)
			case isInClass(raised, condition.State, wanted.ValueType):
				ofClass = cmp.Or(ofClass, h)
			}
		}
	}
	return cmp.Or(ofState, ofClass)
}

// isInClass goes by a condition's level as well as by its SQLSTATE.
func isInClass(raised error, state string, class sqlparser.DeclareHandlerConditionValue) bool {
	w, mild := raised.(warning)
	switch class {
	case sqlparser.DeclareHandlerCondition_SqlWarning:
		return strings.HasPrefix(state, warningClass) || mild && !w.isNote
	case sqlparser.DeclareHandlerCondition_NotFound:
		return strings.HasPrefix(state, notFoundClass)
	case sqlparser.DeclareHandlerCondition_SqlException:
		return !mild && !strings.HasPrefix(state, warningClass) && !strings.HasPrefix(state, notFoundClass)
	}
	return false
}

// numbered begins the state of a condition that is declared for an error's number. SIGNAL takes it for no SQLSTATE.
const numbered = "error "

func (s *scope) state(condition string) string {
	return innermost(s, condition, func(s *scope) map[string]string { return s.conditions })
}

// activeHandler returns the scope of the innermost handler that is running, or nil.
func (s *scope) activeHandler() *scope {
	for s != nil && s.handling == nil {
		s = s.outer
	}
	return s
}

func (c *call) resignal(s *scope, st *sqlparser.Resignal) error {
	if handler := s.activeHandler(); handler != nil {
		return c.raiseAgain(s, &st.Signal, handler)
	}
	return errNoHandler.New("RESIGNAL when handler not active")
}

// raiseAgain brings back the conditions that a handler began with. An SQLSTATE adds one to them. Without that, the error is changed in place.
func (c *call) raiseAgain(s *scope, st *sqlparser.Signal, handler *scope) error {
	raised, earlier := c.signal(s, st, handler), handler.handled.conditions
	if st.SqlStateValue == "" && st.ConditionName == "" {
		if len(earlier) == 0 || earlier[0].Level != "Error" {
			return raised
		}
		earlier = earlier[1:]
	}
	for _, condition := range slices.Backward(earlier) {
		c.ctx.Session.Warn(condition)
	}
	if _, mild := raised.(warning); !mild {
		c.give(raised) // now, since later it could not be told from an earlier one of the same number
	}
	return raised
}

// signal raises a condition, which is a variant of the handler's unless that is nil.
func (c *call) signal(s *scope, st *sqlparser.Signal, handler *scope) error {
	c.host.ClearWarnings()
	var handled error
	var caught *mysql.SQLError
	var items map[string]string
	if handler != nil {
		handled, items = handler.handling, maps.Clone(handler.handled.signalled.items)
		caught = sqlerr.Translate(cause(handled))
	}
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
		default:
			put(&items, string(item.ConditionItemName), text)
		}
	}
	raised := code.New("%s", message)
	*c.host.Signalled() = Signalled{raised: raised, items: items, chosen: !handler.passesOn(raised)}
	// If it raises an error, handle changes this to -1.
	c.ctx.GetLastQueryInfo().RowCount.Store(0)
	if w, mild := handled.(warning); mild && st.SqlStateValue == "" && st.ConditionName == "" { // it keeps its level
		return warning{error: raised, isNote: w.isNote}
	}
	if strings.HasPrefix(code.State, warningClass) {
		return warning{error: raised}
	}
	return raised
}

// passesOn reports whether a handler, which may be nil, has raised an error of the server's as it was.
func (s *scope) passesOn(raised *mysql.SQLError) bool {
	return s != nil && !s.handled.signalled.Chose(cause(s.handling)) && *sqlerr.Translate(cause(s.handling)) == *raised
}

func (c *call) text(s *scope, e *sqlparser.Expr) (text string, isNull bool, _ error) {
	v, err := c.evaluate(s, e, Use{})
	if err != nil || v.Value.IsNull() {
		return "", true, err
	}
	text, err = expr.Text(c.env(c.ctx), v.take(), v.Type)
	return text, false, err
}

func (c *call) signalItem(s *scope, item *sqlparser.SignalInfo) (string, error) {
	const longest = 128
	text, isNull, err := c.text(s, &item.Value)
	if err == nil && (isNull || len([]rune(text)) > longest) {
		err = errBadSignal.New("Variable '%s' can't be NULL, or longer than %d characters", strings.ToUpper(string(item.ConditionItemName)), longest)
	}
	return text, err
}

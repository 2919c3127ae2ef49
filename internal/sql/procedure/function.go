package procedure

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/value"
)

// errReturned is the jump of RETURN, at which no block or loop stops.
var errReturned error = jump{}

// ErrResultInFunction is for a statement whose rows would have nowhere to go.
var ErrResultInFunction = code(1415, "0A000").New("Not allowed to return a result set from a function")

// Function is a stored function that one statement may call for each of many rows. So it keeps
// its variables and its formulas from one call to the next. It is for one call at a time.
type Function struct {
	call
	spec       *sqlparser.ProcedureSpec
	parameters scope
}

// NewFunction takes the collation of variables that declare none.
func NewFunction(host Host, spec *sqlparser.ProcedureSpec, collation sql.CollationID) (_ *Function, err error) {
	f := &Function{call: call{host: host, collation: collation, memory: memory{host: host}}, spec: spec}
	_, result := parse.Signature(spec)
	f.returned, err = f.declare(&scope{}, spec.ProcName.Name.String(), result)
	return f, err
}

// Begin gives the parameters their values, which MySQL assigns in the caller's sql_mode. Even if it fails, End must follow.
func (f *Function) Begin(ctx *sql.Context, args []Variable) error {
	f.ctx = ctx
	return f.pass(&f.parameters, f.spec, args)
}

// Run runs the body, and returns the result.
func (f *Function) Run() (value.Value, error) {
	switch err := f.run(&f.parameters, f.spec.Body); {
	case err != nil && err != errReturned:
		return value.Null, cause(err)
	case f.result.Schema != nil: // from a procedure
		return value.Null, ErrResultInFunction
	case !f.returned.assigned:
		return value.Null, code(1321, "2F005").New("FUNCTION %s ended without RETURN", f.spec.ProcName.Name)
	}
	return f.returned.Value, nil
}

// End lets go of the values of a call.
func (f *Function) End() {
	f.parameters.forgetValues()
	f.returned.Value, f.returned.bytes, f.returned.assigned = value.Null, 0, false
	f.result, f.repeats = Result{}, true
	f.memory.close()
}

func (c *call) runReturn(s *scope, st *sqlparser.Return) error {
	if c.returned == nil {
		return errStrayReturn
	}
	c.host.ClearWarnings()
	c.returned.assigned = true // with NULL, if it fails and a handler goes on
	if err := c.assign(s, &st.Expr, c.returned); err != nil {
		return err
	}
	return errReturned
}

var errStrayReturn = code(1313, "42000").New("RETURN is only allowed in a FUNCTION")

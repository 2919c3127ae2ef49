package procedure

import (
	"slices"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// A CALL that has committed cannot start over. If a later transaction of its procedure loses a conflict, the interpreter
// goes back to the statement at which that transaction began, and puts the variables and cursors back as they were. If that was in a
// procedure or a handler that has returned, the error passes to its caller, which goes back to an earlier point of its own.
// Nobody has seen what the transaction did, since a procedure's results are sent only when it ends.

// A Transaction is one that a procedure has begun, and can run again.
type Transaction interface {
	// Retry reports whether the transaction has lost a conflict, and the host has put itself back to the beginning.
	Retry() bool
	// Forget says that the procedure or handler has returned, or has marked a later point.
	Forget()
}

// place is a position in a list of statements.
type place struct {
	scope *scope
	rest  sqlparser.Statements // from the running one on
}

// progress is how far the body of a procedure or a handler has got. Loops and branches keep no
// state outside their scopes, so a path is enough to go back into one, even after it has ended.
type progress struct {
	path    []place // one for each list that it is in, from the outermost
	retry   *retryPoint
	wayBack []place // the part of retry's path that has yet to be entered again
}

// resuming reports whether the running statement is only to be entered, without testing its condition.
func (p *progress) resuming() bool { return len(p.wayBack) > 0 }

// runBody runs the body of a procedure or a handler, and runs again any transaction of its own that loses a conflict.
func (c *call) runBody(s *scope, body sqlparser.Statement) error {
	defer func(outer progress) { c.progress = outer }(c.progress)
	c.progress = progress{}
	err := c.run(s, body)
	for err != nil && c.retry != nil && c.retry.Retry() {
		c.retry.restore(c)
		err = c.run(s, body)
	}
	if c.retry != nil {
		c.retry.Forget()
	}
	return err
}

// retryPoint is a procedure's state at the beginning of a transaction.
type retryPoint struct {
	Transaction
	path      []place
	result    Result
	scopes    []scope // those around the end of the path, from the innermost
	variables map[*Variable]Variable
	cursors   map[*cursor]*Result
	liveBytes int64
}

// markRetryPoint notes the procedure's state, if a transaction may begin at the end of its path.
func (c *call) markRetryPoint(at place) {
	if len(at.rest) > 0 {
		if _, declares := at.rest[0].(*sqlparser.Declare); declares { // a scope cannot take a declaration back
			return
		}
	}
	tx := c.host.NewTransaction(c.ctx)
	if tx == nil {
		return
	} else if c.retry != nil {
		c.retry.Forget()
	}
	p := &retryPoint{Transaction: tx, path: slices.Clone(c.path), result: c.result, variables: map[*Variable]Variable{}}
	for s := at.scope; s != nil; s = s.outer {
		p.scopes = append(p.scopes, *s)
		for _, v := range s.variables {
			p.variables[v] = *v
		}
		for _, found := range s.cursors {
			if p.cursors == nil {
				p.cursors = map[*cursor]*Result{}
			}
			p.cursors[found] = copyOf(found.rest)
		}
	}
	p.liveBytes, c.memory.floorBytes = c.memory.liveBytes, c.memory.liveBytes
	c.retry = p
}

func (p *retryPoint) restore(c *call) {
	c.result, c.wayBack, c.memory.liveBytes = p.result, p.path, p.liveBytes
	s := p.path[len(p.path)-1].scope
	for _, was := range p.scopes {
		*s = was
		s = s.outer
	}
	for v, was := range p.variables {
		*v = was
	}
	for found, rest := range p.cursors {
		found.rest = copyOf(rest)
	}
}

func copyOf(r *Result) *Result {
	if r == nil {
		return nil
	}
	return new(*r)
}

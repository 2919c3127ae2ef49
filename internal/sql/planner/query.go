package planner

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	querypb "github.com/dolthub/vitess/go/vt/proto/query"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/bind"
	"github.com/varvedb/varve/internal/sql/exec"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/output"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/sql/value"
)

// Query is a SELECT or a write that is ready to run. It is immutable, and sessions share it.
type Query struct {
	*plan.Statement
	Program *exec.Program // nil if it has only been bound
	Schema  sql.Schema
	Fields  []*querypb.Field

	// locals are the variables of a routine that it reads. They are its last parameters.
	locals []localName

	meanings []meaning // of the names of its tables

	// Positions is a hash of the names of the columns that it assigns or reads by their places. It is zero if there are none.
	Positions output.Digest

	dependence
	RowSources   []*storage.Database // whose rows it reads or writes; more than one is an error
	ReadsCatalog bool                // it names a table of information_schema or mysql
	PlainWrite   bool                // see optimize.IsPlainWrite; it calls no stored function either

	// These are set only if it calls stored functions.
	CallsWriter bool         // one of them may write
	Tables      []plan.Table // those that it uses, which they may not write
	StackBytes  int64        // about the most that it can have on the stack when it calls one

	effects      bind.Effects // of its functions
	routineBytes int64        // of their text
	cached       bool         // it has been given to the Cache
}

type localName struct{ qualifier, name string }

// takes returns the values of all the plan's parameters, if it was made for such values, and such user variables.
func (q *Query) takes(ctx *sql.Context, src source) (params []value.Value, ok bool) {
	if !q.suitsVariables(ctx) {
		return nil, false
	}
	params = slices.Grow(slices.Clip(src.values), len(q.locals))
	copied := false
	for i, p := range q.Params {
		var t sql.Type
		if i < len(src.types) {
			t = src.types[i]
		} else {
			local := q.locals[i-len(src.types)]
			v := src.locals.Find(local.qualifier, local.name)
			if v == nil || v.Padding != p.Padding {
				return nil, false
			}
			params, t = append(params, v.Value), v.Type
		}
		v, changed, ok := p.Takes(ctx, params[i], t)
		if !ok {
			return nil, false
		} else if changed {
			if !copied { // the next plan may read them otherwise
				params, copied = slices.Clone(params), true
			}
			params[i] = v
		}
	}
	return params, true
}

func (q *Query) suitsVariables(ctx *sql.Context) bool {
	for _, variable := range q.Variables {
		if !variable.Holds(ctx) {
			return false
		}
	}
	return true
}

// bytes estimates the memory that a plan keeps alive.
func (q *Query) bytes(src source) int64 {
	const ofAny, perColumn, perParam, perTextByte = 2 << 10, 200, 400, 24
	bytes := q.routineBytes + int64(ofAny+perColumn*q.Columns+perTextByte*len(src.key.text))
	for _, p := range q.Params {
		bytes += perParam + expr.ValueBytes(p.Sample)
	}
	// The text says nothing of the views that it names, or of the conditions that the optimiser has copied.
	bytes += expressionBytes(q.Root)
	if src.key.node != nil {
		bytes += syntaxBytes(src.ast)
	}
	return bytes
}

const bytesPerNode = 160

func expressionBytes(root plan.Node) (bytes int64) {
	plan.Walk(root, func(n plan.Node) {
		for _, e := range n.Exprs() {
			expr.Walk(*e, func(e expr.Expr) bool {
				bytes += bytesPerNode
				if literal, ok := e.(*expr.Literal); ok {
					bytes += expr.ValueBytes(literal.Value)
				}
				return true
			})
		}
	})
	return bytes
}

// syntaxBytes is for the part of a routine's tree that a plan's key keeps alive.
func syntaxBytes(ast sqlparser.Statement) (bytes int64) {
	parse.Inspect(ast, func(node any) {
		bytes += bytesPerNode
		if literal, ok := node.(sqlparser.SQLVal); ok {
			bytes += int64(len(literal.Val))
		}
	})
	return bytes
}

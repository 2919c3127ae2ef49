package plan

import (
	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/expr"
)

// Values yields rows of expressions. One row of no columns stands for a missing FROM.
type Values struct {
	Columns []expr.ColumnID
	Rows    [][]expr.Expr
}

// Filter passes the rows for which all its conditions hold.
type Filter struct {
	Input      Node
	Conditions []expr.Expr
}

// Project adds computed columns to its input's. Each may read those before it.
type Project struct {
	Input    Node
	Computed []Assignment
}

// Assignment defines a column.
type Assignment struct {
	ID    expr.ColumnID
	Value expr.Expr
}

// JoinKind says what a join yields for each row of its left side.
type JoinKind uint8

const (
	InnerJoin JoinKind = iota // each match
	LeftJoin                  // each match or, if there is none, one row of NULLs
	FullJoin                  // the same, and at the end each right row that matched nothing
	SemiJoin                  // the left row, if it has a match
	AntiJoin                  // the left row, if it has none
)

// Join runs its right side for each row of its left side, whose columns that may read.
// So a lookup join is one whose right side has a Scan with ranges on those columns.
//
// With Keys it is a hash join, and the right side, which then reads nothing of the left,
// is run once. A hash join that spills does not keep the left side's order unless KeepsOrder is set.
type Join struct {
	Kind        JoinKind
	Left, Right Node
	On          []expr.Expr
	Keys        []JoinKey
	KeepsOrder  bool
	Straight    bool // STRAIGHT_JOIN: the left side's tables must be read first
	// Order, if there is one, is that of the rows of an inner or left join without Keys. The right side
	// has it for each left row, so they are sorted only if there turns out to be more than one of those.
	Order []SortKey
}

// JoinKey is an equality between the two sides of a hash join. It is not repeated in On.
type JoinKey struct {
	Left, Right expr.Expr
	Order       expr.Order
	MatchesNull bool
}

// Group yields one row for each distinct value of its keys or, with no keys, exactly one.
// The row has the aggregates, and the input's columns as they were in the group's first
// row, or NULL if there was none.
type Group struct {
	Input      Node
	Keys       []*expr.Column
	Aggregates []AggregateCall

	// Rollup, unless it is 0, asks for WITH ROLLUP: groups come in the order of their keys,
	// each followed by the totals that it ends, in which the last keys are NULL. This column
	// gets the number of those, as an int64.
	Rollup expr.ColumnID
	// Streaming says that the rows of a group come together. The groups then keep their order.
	Streaming bool
}

// AggregateCall defines a column as an aggregate.
type AggregateCall struct {
	ID expr.ColumnID
	*expr.Aggregate
	Distinct bool
	OrderBy  []SortKey
}

// Distinct passes the first row for each distinct value of its keys.
type Distinct struct {
	Input Node
	Keys  []*expr.Column
}

// Sort orders rows, and keeps the order of those that tie. NULL is least.
type Sort struct {
	Input Node
	Keys  []SortKey
	// Top, if it is not nil, is the Limit above, which takes only the first rows.
	Top *Limit
}

// SortKey is one expression of an ORDER BY.
type SortKey struct {
	Value      expr.Expr
	Descending bool
}

// Limit skips Offset rows, and passes Count. Each reads no column, and is an integer that is not
// negative. Offset may be nil.
type Limit struct {
	Input         Node
	Count, Offset expr.Expr
	// Advisory says that it passes every row, and only tells the optimiser how many are likely to be taken. See Write.Limit.
	Advisory bool
}

// SetKind is a set operation.
type SetKind uint8

const (
	UnionAll SetKind = iota // UNION is a Distinct over this
	Intersect
	IntersectAll
	Except
	ExceptAll
)

// SetOp combines the rows of two or, for UnionAll, more queries.
type SetOp struct {
	Kind     SetKind
	Branches []Branch
	Columns  []*expr.Column
}

// Branch is a query with the values that it gives to another node's columns, in their types.
type Branch struct {
	Input  Node
	Values []expr.Expr
}

// With is the scope of common table expressions. Each time that it runs, they are computed
// afresh, when first read. They may read outer columns.
type With struct {
	Input Node
	CTEs  []*CTE
}

// CTE is a common table expression.
type CTE struct {
	Name  string
	Types []sql.Type
	Seed  Branch
	// Steps, if there are any, make it recursive. They run again and again, with CTEScans of
	// the rows that the last round added, until a round adds none or Limit is reached.
	Steps    []Branch
	Distinct bool
	Limit    *Limit // it has no Input
}

// CTEScan reads a common table expression.
type CTEScan struct {
	CTE       *CTE
	Alias     string
	Columns   []expr.ColumnID
	LastRound bool // it is inside one of the CTE's Steps
}

// Materialize runs its input once, and yields the same rows each time that it is run, until
// one of the outer columns that the input reads has changed.
type Materialize struct {
	Input Node
}

// Prefetch is batched key access. It takes a batch of its input's rows, warms the cache for
// what the scans will read under each of them, and then passes them on. The scans stand
// elsewhere in the plan: on the right of a join above it, or in a subquery.
type Prefetch struct {
	Input Node
	Scans []*Scan
}

// JSONTable is JSON_TABLE.
type JSONTable struct {
	Document expr.Expr
	Alias    string
	Rows     JSONRows
}

// JSONRows makes a row for each match of a path, or several if a nested path has matches.
type JSONRows struct {
	Path    string
	Columns []JSONColumn
	Nested  []JSONRows
}

// JSONColumn is a column of a JSON_TABLE.
type JSONColumn struct {
	ID     expr.ColumnID
	Name   string
	Type   sql.Type
	Bounds expr.Bounds
	Path   string

	Ordinality, Exists       bool
	OnEmpty, OnError         expr.Expr // nil for NULL
	FailOnEmpty, FailOnError bool
}

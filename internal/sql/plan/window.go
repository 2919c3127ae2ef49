package plan

import (
	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/expr"
)

// Window adds the values of window functions that share a partitioning and an order. It
// sorts its input by those.
type Window struct {
	Input     Node
	Partition []expr.Expr
	OrderBy   []SortKey
	Calls     []WindowCall
}

// WindowCall defines a column as a window function.
type WindowCall struct {
	ID expr.ColumnID
	T  sql.Type
	// Name is in lower case. Unless there is an Aggregate, it is one of row_number, rank and
	// dense_rank, ntile(n), which are uint64; percent_rank and cume_dist, which are float64;
	// lag and lead(value, n, default), first_value and last_value(value), and nth_value(value, n).
	Name      string
	Args      []expr.Expr
	Aggregate *expr.Aggregate
	Frame     Frame
}

// Frame is the rows of a partition that a window function sees. The binder fills in the default.
type Frame struct {
	Range      bool // RANGE, and not ROWS
	Start, End FrameBound
}

// BoundKind is where a frame starts or ends.
type BoundKind uint8

const (
	UnboundedPreceding BoundKind = iota
	Preceding
	CurrentRow
	Following
	UnboundedFollowing
)

// FrameBound is one end of a frame.
type FrameBound struct {
	Kind BoundKind
	// For Preceding and Following. In ROWS it is the number of rows. In RANGE it is the current
	// row's sort key moved by the distance, and Key is that sort key in the type that Order compares.
	Value expr.Expr
	Key   expr.Expr
	Order expr.Order
}

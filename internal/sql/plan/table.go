package plan

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/fulltext"
	"github.com/varvedb/varve/internal/txn"
)

// Table is one version of a stored table, or a virtual table such as those of
// information_schema. Sessions share it, and it finds their transactions through the Env.
type Table interface {
	Schema() *Schema

	// Read yields the rows on a scan's path. Before each call of yield it writes the scan's
	// columns to env. It returns yield's error as it is. It sees none of the writes made during it.
	Read(env *expr.Env, scan *Scan, yield func() error) error

	// Prefetcher returns a way to warm the cache for many reads of a scan at once, or nil.
	Prefetcher(env *expr.Env, scan *Scan) Prefetcher

	// Statistics never fails. What cannot be learnt at once is guessed.
	Statistics() Statistics
}

// Preparer is a Table that can do ahead of time the work that all reads of a scan have in common.
type Preparer interface {
	// Prepare returns Read for a scan that will not change any more. It yields only the rows that pass the sieve. Sessions share the result.
	Prepare(scan *Scan, sieve Sieve) func(env *expr.Env, yield func() error) error
}

// Sieve is what decides on each row of a scan. The table need not decode the row's other columns unless it passes.
type Sieve struct {
	Reads  ColumnSet
	Passes func(env *expr.Env) (bool, error)
	// Exhaustive says that only an error can end the scan early, so that it may read and lock ahead.
	Exhaustive bool
}

// Screener is a Table that can spare itself work if it knows the conditions of the Filter directly above a scan.
type Screener interface {
	// Screen returns Read for that scan. It may leave out rows for which a condition does not hold. Sessions share the result.
	Screen(scan *Scan, conditions []expr.Expr) func(env *expr.Env, yield func() error) error
}

// Generator is a Table that may have generated columns.
type Generator interface {
	// Generated returns a column's expression, in which column i has the ID i+1. It is nil if that cannot
	// be bound, or may give this session another value than the column has.
	Generated(ctx *sql.Context, ordinal int) expr.Expr
	// RulesOf returns the rules of that expression. Even if Generated returns it, the column may exceed a query's value: see expr.ExceedsQuery.
	RulesOf(ordinal int) expr.Rules
	// Unkeyed returns the ordinals of the columns that may give this session other values than the keys of the
	// indexes have. No Path may rely on their keys for a range, an order or a group. None is in a unique index.
	Unkeyed(ctx *sql.Context) []int
	// Distrusts reports whether another release may have given an index other keys than its rows have now. No answer may depend on it.
	// sought returns the values of which a column must have one, or nil if it may have any. Only rows that have one count.
	Distrusts(ctx *sql.Context, index *Index, sought func(ordinal int) []any) bool
}

// Searcher is a Table that may have FullText indexes.
type Searcher interface {
	Corpus(index *Index) expr.Corpus
}

// Prefetcher gathers the keys that a scan would read under different outer rows. It adds
// nothing to the transaction's read set and takes no lock, so no answer depends on it.
type Prefetcher interface {
	// Add notes the scan's ranges for the outer row that is now in the Env. It gives no warning, and passes over an error.
	Add()
	// Fetch loads what has been noted, in parallel.
	Fetch() error
}

// Statistics estimates from the tree's interior pages and from small samples, never from a scan.
type Statistics interface {
	Rows(env *expr.Env) float64
	// RowsIn estimates the rows in ranges whose bounds can be evaluated in env.
	RowsIn(env *expr.Env, index *Index, ranges []Range) float64
	// RowsPerKey estimates how many rows share one value of an index's first parts.
	RowsPerKey(env *expr.Env, index *Index, parts int) float64
	// RowsPerPage estimates how many of an index's entries one trip to the store brings.
	RowsPerPage(env *expr.Env, index *Index) float64
}

// WarmStatistics is Statistics whose RowsIn may wait briefly for the store, with a way to ask that never does.
type WarmStatistics interface {
	RowsInIfWarm(env *expr.Env, index *Index, ranges []Range) (rows float64, known bool)
}

// Schema describes a table to the binder and the optimiser.
type Schema struct {
	Database, Name string
	Columns        []TableColumn
	// Indexes begins with the one that holds the rows. That has no parts if there is no primary key.
	Indexes []*Index
}

// TableColumn describes a column of a table.
type TableColumn struct {
	Name          string
	Type          sql.Type
	Nullable      bool
	AutoIncrement bool
	NoDefault     bool // it needs a value, even if it is Nullable
	Hidden        bool // * leaves it out
	Internal      bool // it exists for an index on an expression, and has no name that SQL can use
	Padding       expr.Padding
	Bounds        expr.Bounds
	Generated     string // the SQL that computes it, if any does

	HasConstantDefault bool
}

// IndexKind says what a Range of an index means.
type IndexKind uint8

const (
	// Ordinary indexes are searched for the values of their parts.
	Ordinary IndexKind = iota
	// FullText indexes take a Range of one Point, which is a query. A Read yields just
	// the rows that match it, with the most relevant first if the scan has no other Range.
	FullText
	// MultiValued indexes have a JSON array for one part. A Range must have one Point for it, which is a document.
	// A Read yields just the rows that have one of that document's elements, and each of them once.
	MultiValued
)

// Index describes an index.
type Index struct {
	Name string
	Kind IndexKind
	// Parts are the ordinals of the columns that a Range can constrain, in key order. For an
	// index that is not unique they go on past the Declared ones, into the primary key.
	Parts    []int
	Declared int
	// ArrayPart is the position of a MultiValued index's array. Such an index is never Unique, but may have UniqueElements.
	ArrayPart      int
	UniqueElements bool

	Unique bool // no two rows have the same Declared parts, unless one of them is NULL
	// Unproven says that the index was built under an older rule of equality, so rows from that time may break Unique.
	Unproven bool
	// MayRepeat says that it is on a prefix of text in which equal values can have different prefixes, as 'Straße' and
	// 'Strasse' have. What FindsOne reports is then good for choosing a plan, but no answer may depend on it.
	MayRepeat bool
	// Invisible says that no query is to use it.
	Invisible bool
	// Zoned says that a Declared part is a TIMESTAMP. When clocks are set back, two keys then read alike.
	Zoned bool
	// Exact says that a Read yields just the rows in its ranges, in the order of Parts. Otherwise,
	// as with an index on a prefix, it may yield others too, and has no useful order.
	Exact bool
	// SortedParts, unless it is nil, is the order of a Path that is Sorted. It is for an index whose keys,
	// or those of the rows that it leads to, are in an older format that is not in the order of their values.
	SortedParts []int
	// CanSkip says that a Read takes a Range with a Skip.
	CanSkip bool
	// Covered lists the columns that can be had without reading the row.
	Covered []int
}

// RefusesDuplicates reports whether a row may collide with another in the index.
func (index *Index) RefusesDuplicates() bool {
	return index.Unique && index.Declared > 0 || index.UniqueElements
}

// FindsOneForEachKey reports whether each combination of a range's values is a whole unique key.
func (index *Index) FindsOneForEachKey(r Range) bool {
	if !index.Unique || index.Unproven || index.Zoned || index.Declared == 0 || r.Skip > 0 || len(r.Equal) < index.Declared {
		return false
	}
	return !slices.ContainsFunc(r.Equal, func(points []Point) bool { return points[0].MatchesNull })
}

// FindsOne reports whether at most one row has the values of a range.
func (index *Index) FindsOne(r Range) bool {
	return index.FindsOneForEachKey(r) && !slices.ContainsFunc(r.Equal, func(points []Point) bool { return len(points) > 1 })
}

// Scan reads a table.
type Scan struct {
	Table   Table
	Alias   string
	Columns []ScanColumn
	// RowKey, unless it is 0, gets the []byte that identifies the row to a write.
	RowKey expr.ColumnID
	Access txn.Access // the lock that the client asked for, or that a write needs
	Hints  []IndexHint

	// Paths are read one after another, and a row that two of them reach is yielded once.
	// With none, the whole table is read.
	Paths []Path
	// Ordered says that something relies on the order of its one path.
	Ordered bool
	// Demand is how many rows the plan expects to take, to guide reading ahead. 0 means all.
	Demand int64
	// Considered lists the indexes that could have narrowed it, for EXPLAIN.
	Considered []*Index
	// Guards are among the conditions of the Filter above it.
	Guards []Guard
	Copies Copies
}

// Constrained reports whether the scan reads less than a whole index.
func (n *Scan) Constrained() bool {
	if len(n.Paths) == 0 {
		return false
	}
	r := n.Paths[0].Ranges[0]
	return len(r.Equal) > 0 || r.IsBounded()
}

// ScanColumn puts a column of the table, by its ordinal, into a column of the statement.
type ScanColumn struct {
	ID      expr.ColumnID
	Ordinal int
}

// IndexHint is USE, FORCE or IGNORE INDEX.
type IndexHint struct {
	Ignore, Force bool
	Indexes       []*Index
}

// Path is the part of an index that a scan reads: the union of some ranges, in key order.
type Path struct {
	Index      *Index
	Ranges     []Range // one with no constraint is the whole index
	Descending bool
	// Loose, unless it is 0, lets a Read leap over all but the first of the rows that share so many of the Declared parts.
	// With BothEnds it yields the last of them too.
	Loose    int
	BothEnds bool
	// Sorted asks for the rows in the order of Index.SortedParts. It is only for a scan that skips locked rows.
	Sorted bool
	// RankedBy, if it has a Value, is another query by whose relevance the rows of a FullText index are to come. It is constant.
	RankedBy Point
}

// Range gives values for an index's first parts, and then bounds for the next. Its
// expressions read only parameters and outer columns, and are evaluated as a Read begins.
type Range struct {
	// Skip is how many parts come before those, and may have any value. A Read seeks to the range anew for
	// each value that they have. Such a range is alone in its Path, and the Path alone in its Scan.
	Skip int
	// Equal lists for each of the first parts the values that it may have.
	Equal [][]Point
	// A row must be within all the bounds. If there is any, it is not NULL in that part.
	Low, High []Bound
	// NotNull leaves out NULL in the next part, even if that has no bound.
	NotNull bool
}

// IsBounded reports whether the range constrains the part after the Equal ones. NULL is then left out of that.
func (r Range) IsBounded() bool { return r.NotNull || len(r.Low)+len(r.High) > 0 }

// Point is one value of a part. A NULL matches no row, unless MatchesNull is set, as for <=>.
type Point struct {
	Value       expr.Expr
	MatchesNull bool
	Mode        fulltext.Mode // of a query
	// All asks for the rows that have all of a document's elements, and not just one.
	All bool
}

// Bound is one end of a range. If it is NULL, the range is empty.
type Bound struct {
	Value     expr.Expr
	Inclusive bool
}

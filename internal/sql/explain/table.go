package explain

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/txn"
)

var textType = types.MustCreateString(sqltypes.VarChar, 4096, sql.Collation_Information_Schema_Default)

// TreeSchema describes a result whose one value is the text of Tree.
var TreeSchema = sql.Schema{{Name: "EXPLAIN", Type: types.LongText}}

// TableSchema describes the rows of Table.
var TableSchema = sql.Schema{
	{Name: "id", Type: types.Uint64, Nullable: true},
	{Name: "select_type", Type: textType},
	{Name: "table", Type: textType, Nullable: true},
	{Name: "partitions", Type: textType, Nullable: true},
	{Name: "type", Type: textType, Nullable: true},
	{Name: "possible_keys", Type: textType, Nullable: true},
	{Name: "key", Type: textType, Nullable: true},
	{Name: "key_len", Type: textType, Nullable: true},
	{Name: "ref", Type: textType, Nullable: true},
	{Name: "rows", Type: types.Uint64, Nullable: true},
	{Name: "filtered", Type: types.Float64, Nullable: true},
	{Name: "Extra", Type: textType, Nullable: true},
}

// Table returns the rows of MySQL's traditional EXPLAIN.
func Table(st *plan.Statement) (rows []sql.Row) {
	t := &table{estimates: st.Estimates}
	t.query(st.Root, "SIMPLE")
	for i, q := range t.queries {
		if q.kind == "SIMPLE" && len(t.queries) > 1 {
			q.kind = "PRIMARY"
		}
		for _, r := range q.reads {
			rows = append(rows, r.row(uint64(i+1), q.kind))
		}
	}
	return rows
}

type table struct {
	estimates map[plan.Node]float64
	queries   []*query
}

// query is what MySQL gives an id: the tables of one SELECT, in the order in which they are joined.
type query struct {
	kind  string
	reads []*read
}

// read is a row of the result.
type read struct {
	kind        string // if it is not that of its query
	table, how  string
	scan        *plan.Scan
	rows, share float64
	extra       []string
}

func (r *read) note(extra string) {
	if !slices.Contains(r.extra, extra) {
		r.extra = append(r.extra, extra)
	}
}

// query adds the rows of a SELECT, and returns its id.
func (t *table) query(n plan.Node, kind string) int {
	q := &query{kind: kind}
	t.queries = append(t.queries, q)
	id := len(t.queries)
	t.walk(q, n, false)
	q.first()
	return id
}

// first returns the query's first row, which has the notes about the whole of it.
func (q *query) first() *read {
	if len(q.reads) == 0 {
		q.reads = append(q.reads, &read{extra: []string{"No tables used"}})
	}
	return q.reads[0]
}

// walk takes whether n is a side of a join, where only tables, filters and other joins are part of the same query.
func (t *table) walk(q *query, n plan.Node, joined bool) {
	switch n.(type) {
	case *plan.Group, *plan.Sort, *plan.Limit, *plan.Window, *plan.SetOp:
		if joined {
			derived := &read{how: "ALL", rows: t.estimates[n], share: 1}
			q.reads = append(q.reads, derived)
			derived.table = fmt.Sprintf("<derived%d>", t.query(n, "DERIVED"))
			return
		}
	}
	switch n := n.(type) {
	case *plan.Scan:
		q.reads = append(q.reads, t.readOf(n))
	case *plan.CTEScan:
		q.reads = append(q.reads, &read{table: n.Alias, how: "ALL", rows: t.estimates[n], share: 1})
	case *plan.JSONTable:
		q.reads = append(q.reads, &read{table: n.Alias, how: "ALL", rows: t.estimates[n], share: 1, extra: []string{"Table function: json_table"}})
	case *plan.Join:
		t.join(q, n)
	case *plan.Write:
		t.write(q, n)
	default:
		for i, input := range n.Inputs() {
			if _, isWith := n.(*plan.With); i == 0 {
				t.walk(q, *input, joined)
			} else {
				t.query(*input, either(isWith, "DERIVED", "UNION"))
			}
		}
		t.noteOperator(q, n)
	}
	for _, s := range subqueriesOf(n) {
		t.query(s.Plan, either(s.Cached, "SUBQUERY", "DEPENDENT SUBQUERY"))
	}
}

func (t *table) noteOperator(q *query, n plan.Node) {
	switch n := n.(type) {
	case *plan.Filter:
		if len(q.reads) == 0 {
			return
		}
		last := q.reads[len(q.reads)-1]
		last.note("Using where")
		if before := t.estimates[n.Input]; before > 0 {
			last.share *= min(t.estimates[n]/before, 1)
		}
	case *plan.Sort, *plan.Window:
		q.first().note("Using filesort")
	case *plan.Distinct:
		q.first().note("Using temporary")
	case *plan.Group:
		if len(n.Keys) > 0 && !n.Streaming {
			q.first().note("Using temporary")
		}
	}
}

func (t *table) join(q *query, n *plan.Join) {
	t.walk(q, n.Left, true)
	start := len(q.reads)
	t.walk(q, n.Right, true)
	if start == len(q.reads) {
		return
	}
	last := q.reads[len(q.reads)-1]
	if len(n.On)+len(n.Keys) > 0 {
		last.note("Using where")
	}
	switch n.Kind {
	case plan.SemiJoin:
		last.note("FirstMatch")
	case plan.AntiJoin:
		last.note("Not exists")
	}
	if _, kept := n.Right.(*plan.Materialize); kept || n.Keys != nil {
		q.reads[start].note("Using join buffer (hash join)")
	}
}

func (t *table) write(q *query, n *plan.Write) {
	if n.Kind != plan.Update && n.Kind != plan.Delete {
		q.reads = append(q.reads, &read{kind: n.Kind.String(), table: n.Targets[0].Alias, how: "ALL"})
	}
	if n.Input != nil {
		t.walk(q, n.Input, false)
	}
	for _, r := range q.reads {
		if r.scan != nil && r.scan.RowKey != 0 {
			r.kind = n.Kind.String()
		}
	}
}

func (t *table) readOf(n *plan.Scan) *read {
	r := &read{table: n.Alias, how: accessType(n), scan: n, rows: t.estimates[n], share: 1}
	if len(n.Paths) > 0 && n.Paths[0].Descending {
		r.note("Backward index scan")
	}
	if len(n.Paths) > 1 {
		r.note("Using union(" + list(n.Paths, ",", func(p plan.Path) string { return p.Index.Name }) + ")")
	}
	if len(n.Paths) > 0 && n.Paths[0].Loose > 0 {
		r.note("Using index for group-by")
	} else if len(n.Paths) > 0 && n.Paths[0].Ranges[0].Skip > 0 {
		r.note("Using index for skip scan")
	} else if isCovered(n) {
		r.note("Using index")
	}
	if n.Demand > 0 && r.how == "index" {
		r.rows = min(r.rows, float64(n.Demand))
	}
	return r
}

// accessType returns MySQL's name for the way that a table is read.
func accessType(n *plan.Scan) string {
	switch {
	case len(n.Paths) == 0:
		return "ALL"
	case len(n.Paths) > 1:
		return "index_merge"
	case n.Paths[0].Index.Kind == plan.FullText:
		return "fulltext"
	case !n.Constrained():
		return "index"
	}
	path := n.Paths[0]
	r := path.Ranges[0]
	switch {
	case len(path.Ranges) > 1 || r.Skip > 0 || r.IsBounded() || slices.ContainsFunc(r.Equal, func(points []plan.Point) bool { return len(points) > 1 }):
		return "range"
	case !path.Index.FindsOne(r):
		return "ref"
	case plan.OuterColumns(n).Empty():
		return "const"
	}
	return "eq_ref"
}

// isCovered reports whether a scan reads a secondary index and no rows.
func isCovered(n *plan.Scan) bool {
	if len(n.Paths) != 1 || n.Paths[0].Index == n.Table.Schema().Indexes[0] || n.Access.Mode != txn.Plain {
		return false
	}
	return !slices.ContainsFunc(n.Columns, func(c plan.ScanColumn) bool { return !slices.Contains(n.Paths[0].Index.Covered, c.Ordinal) })
}

func (r *read) row(id uint64, kind string) sql.Row {
	var possible, keys, lengths, refs []string
	if r.scan != nil {
		for _, index := range r.scan.Table.Schema().Indexes {
			if slices.Contains(r.scan.Considered, index) {
				possible = append(possible, index.Name)
			}
		}
		for _, path := range r.scan.Paths {
			keys, lengths = append(keys, path.Index.Name), append(lengths, strconv.Itoa(keyLength(r.scan.Table.Schema(), path)))
		}
	}
	if r.how == "const" || r.how == "eq_ref" || r.how == "ref" {
		for _, points := range r.scan.Paths[0].Ranges[0].Equal {
			refs = append(refs, refOf(points[0].Value))
		}
	}
	var rows, filtered any
	if r.rows > 0 {
		rows, filtered = uint64(wholeRows(r.rows)), math.Round(r.share*10000)/100
	}
	joined := func(texts []string, separator string) any { return orNull(strings.Join(texts, separator)) }
	return sql.Row{
		id, either(r.kind != "", r.kind, kind), orNull(r.table), nil, orNull(r.how),
		joined(possible, ","), joined(keys, ","), joined(lengths, ","), joined(refs, ","), rows, filtered, joined(r.extra, "; "),
	}
}

func orNull(text string) any {
	if text == "" {
		return nil
	}
	return text
}

func refOf(value expr.Expr) string {
	if column, ok := value.(*expr.Column); ok {
		return column.Name
	}
	return either(plan.Reads(value).Empty(), "const", "func")
}

// keyLength returns the bytes that MySQL would have in the parts that a path uses. People tell from it how many those are.
func keyLength(schema *plan.Schema, path plan.Path) (bytes int) {
	if path.Index.Kind == plan.FullText {
		return 0
	}
	parts := 0
	for _, r := range path.Ranges {
		used := r.Skip + len(r.Equal)
		if r.IsBounded() {
			used++
		}
		parts = max(parts, used)
	}
	if parts == 0 {
		parts = min(path.Index.Declared, len(path.Index.Parts))
	}
	for _, ordinal := range path.Index.Parts[:parts] {
		column := schema.Columns[ordinal]
		bytes += widthOf(column.Type)
		if column.Nullable {
			bytes++
		}
	}
	return bytes
}

func widthOf(t sql.Type) int {
	const lengthBytes, longestKey = 2, 3072
	switch t.Type() {
	case sqltypes.Int8, sqltypes.Uint8, sqltypes.Year, sqltypes.Enum:
		return 1
	case sqltypes.Int16, sqltypes.Uint16:
		return 2
	case sqltypes.Int24, sqltypes.Uint24, sqltypes.Date, sqltypes.Time:
		return 3
	case sqltypes.Int32, sqltypes.Uint32, sqltypes.Float32, sqltypes.Timestamp:
		return 4
	case sqltypes.Datetime:
		return 5
	case sqltypes.Char, sqltypes.Binary:
		return int(t.(sql.StringType).MaxByteLength())
	case sqltypes.VarChar, sqltypes.VarBinary, sqltypes.Text, sqltypes.Blob:
		return int(min(t.(sql.StringType).MaxByteLength(), longestKey)) + lengthBytes
	case sqltypes.Decimal:
		return int(t.(sql.DecimalType).Precision())/2 + 1
	}
	return 8
}

package storage

import (
	"bytes"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/kv"
)

var (
	_ sql.IndexSearchableTable = (*table)(nil)
	_ sql.IndexedTable         = (*table)(nil)
)

func (t *table) GetIndexes(*sql.Context) ([]sql.Index, error) {
	return slices.Clone(t.layout.listed), nil
}

func (t *table) IndexedAccess(*sql.Context, sql.IndexLookup) sql.IndexedTable { return t }

// PreciseMatch is false although our lookups are precise, because the ranges
// that the planner derives from a filter are not always. This keeps the filter.
func (t *table) PreciseMatch() bool { return false }

// partition is all that one scan reads. Tables are not split, so that rows come in order.
type partition struct {
	index  *index
	probes []probe
	dir    kv.Direction
}

func (*partition) Key() []byte { return nil }

func (t *table) Partitions(*sql.Context) (sql.PartitionIter, error) {
	if t.filled {
		return sql.PartitionsToPartitionIter(), nil
	}
	return sql.PartitionsToPartitionIter(&partition{dir: kv.Ascending}), nil
}

func (t *table) LookupPartitions(ctx *sql.Context, lookup sql.IndexLookup) (_ sql.PartitionIter, err error) {
	p := &partition{dir: kv.Ascending}
	ranges, _ := lookup.Ranges.(sql.MySQLRangeCollection)
	if search, ok := lookup.Index.(*equalitySearch); ok {
		p.index = search.index
		ranges, err = search.ranges(ctx)
	} else {
		p.index = lookup.Index.(*index)
	}
	if z := p.index.table.zone(ctx); z != nil {
		ranges = p.index.instantRanges(ctx, z, ranges, t.forConstraint)
	}
	if err == nil {
		p.probes, err = p.index.probes(ctx, ranges)
	}
	if err != nil {
		return nil, err
	}
	if lookup.IsReverse {
		p.dir = kv.Descending
		slices.Reverse(p.probes)
	}
	return sql.PartitionsToPartitionIter(p), nil
}

// parameter is an expression whose value is constant in each execution of a plan, but unknown to the planner.
type parameter interface {
	sql.Expression
	LateBound()
}

// equalitySearch is an index with the values that its first parts must have.
type equalitySearch struct {
	*index
	values []sql.Expression
	source sql.TableId // the mention of the table whose columns were compared
}

func (s *equalitySearch) ranges(ctx *sql.Context) (sql.MySQLRangeCollection, error) {
	r := make(sql.MySQLRange, len(s.values))
	for i, e := range s.values {
		v, err := e.Eval(ctx, nil)
		if err != nil || v == nil {
			return nil, err
		}
		r[i] = sql.ClosedRangeColumnExpr(v, v, s.table.schema[s.parts[i].ordinal].Type)
	}
	return sql.MySQLRangeCollection{r}, nil
}

// isPoint reports whether the values make the whole of a key that only one row can have.
func (s *equalitySearch) isPoint() bool {
	return s.def.Unique && len(s.values) == len(s.parts) && !s.coarse()
}

// point is a short way to the partition of a search that isPoint.
func (s *equalitySearch) point(ctx *sql.Context) (*partition, error) {
	part := &partition{index: s.index, dir: kv.Ascending}
	key := append(make([]byte, 0, len(s.prefix)+10*len(s.parts)), s.prefix...)
	for i, e := range s.values {
		v, err := e.Eval(ctx, nil)
		if err != nil {
			return nil, err
		}
		below, above, err := s.parts[i].Locate(ctx, v, 0)
		if err != nil || bytes.Equal(below, above) {
			return part, err
		}
		key = append(key, below...)
	}
	part.probes = []probe{{Span: kv.Span{Start: key, End: append(key, 0)}, point: true}}
	return part, nil
}

func (t *table) SkipIndexCosting() bool { return false }

// LookupForExpressions picks an index without costing any, if the filter gives
// all of a unique key. It also serves parameters, which costing cannot look at.
func (t *table) LookupForExpressions(ctx *sql.Context, filters ...sql.Expression) (sql.IndexLookup, *sql.FuncDepSet, sql.Expression, bool, error) {
	var best equalitySearch
	uncostable := comparesBytesTwice(ctx, filters) || slices.ContainsFunc(filters, func(e sql.Expression) bool {
		return transform.InspectExpr(ctx, e, comparesWithStranger)
	})
	for _, ix := range t.layout.listed {
		s := ix.(*index).search(ctx, filters)
		if s.def.Unique && len(s.values) == len(s.parts) {
			best = s
			break
		}
		if len(s.values) > len(best.values) && (uncostable || slices.ContainsFunc(s.values, isParameter)) {
			best = s
		}
	}
	if best.index == nil {
		return sql.IndexLookup{}, nil, nil, uncostable, nil
	}
	return sql.IndexLookup{Index: &best, Ranges: best.outline(ctx)}, &sql.FuncDepSet{}, nil, true, nil
}

// comparesBytesTwice reports whether two filters each fix the value of one binary
// column. Costing would panic on comparing those values.
func comparesBytesTwice(ctx *sql.Context, filters []sql.Expression) bool {
	var fixed []sql.ColumnId
	for _, filter := range filters {
		switch filter.(type) {
		case *expression.Or:
			for _, side := range filter.Children() {
				if comparesBytesTwice(ctx, expression.SplitConjunction(ctx, side)) {
					return true
				}
			}
		case *expression.Equals, *expression.NullSafeEquals, *expression.InTuple, *expression.HashInTuple:
			for _, side := range filter.Children() {
				if field, ok := side.(*expression.GetField); ok && types.IsBinaryType(field.Type(ctx)) {
					if slices.Contains(fixed, field.Id()) {
						return true
					}
					fixed = append(fixed, field.Id())
				}
			}
		}
	}
	return false
}

// comparesWithStranger reports whether e compares an ENUM, SET or YEAR column with
// a literal that is none of its values. Costing would fail the statement.
func comparesWithStranger(ctx *sql.Context, e sql.Expression) bool {
	comparison, ok := e.(expression.Comparer)
	if !ok {
		return false
	}
	column, other := comparison.Left(), comparison.Right()
	if _, ok := other.(*expression.GetField); ok {
		column, other = other, column
	}
	if _, ok := column.(*expression.GetField); !ok {
		return false
	}
	t := column.Type(ctx)
	return (types.IsEnum(t) || types.IsSet(t) || types.IsYear(t)) && transform.InspectExpr(ctx, other, func(ctx *sql.Context, e sql.Expression) bool {
		literal, ok := e.(*expression.Literal)
		if !ok {
			return false
		}
		_, _, err := t.Convert(ctx, literal.Value())
		return err != nil
	})
}

// outline returns ranges of the right shape, for the planner and for EXPLAIN.
func (s *equalitySearch) outline(ctx *sql.Context) sql.MySQLRangeCollection {
	r := make(sql.MySQLRange, len(s.parts))
	for i, p := range s.parts {
		typ := s.table.schema[p.ordinal].Type
		if r[i] = sql.AllRangeColumnExpr(typ); i < len(s.values) {
			v := typ.Zero()
			if literal, ok := s.values[i].(*expression.Literal); ok {
				v = literal.Value()
			}
			r[i] = sql.ClosedRangeColumnExpr(v, v, typ)
		}
	}
	return sql.MySQLRangeCollection{r}
}

func isParameter(e sql.Expression) bool {
	_, ok := e.(parameter)
	return ok
}

func (ix *index) search(ctx *sql.Context, filters []sql.Expression) equalitySearch {
	s := equalitySearch{index: ix}
	for i, p := range ix.parts {
		for _, filter := range filters {
			field, value := equality(ctx, filter, ix.table.schema[p.ordinal])
			if field != nil && (i == 0 || field.TableId() == s.source) {
				s.values, s.source = append(s.values, value), field.TableId()
				break
			}
		}
		if len(s.values) == i {
			break
		}
	}
	return s
}

// equality returns the sides of a filter that says that the column equals a constant.
func equality(ctx *sql.Context, filter sql.Expression, c *sql.Column) (*expression.GetField, sql.Expression) {
	equals, ok := filter.(*expression.Equals)
	if !ok {
		return nil, nil
	}
	column, value := equals.Left(), equals.Right()
	if _, ok := value.(*expression.GetField); ok {
		column, value = value, column
	}
	field, ok := column.(*expression.GetField)
	if !ok || !strings.EqualFold(field.Name(), c.Name) || !strings.EqualFold(field.Table(), c.Source) {
		return nil, nil
	}
	if !isLiteral(value) && !isParameter(value) || !comparesAsStored(c.Type, value.Type(ctx)) {
		return nil, nil
	}
	return field, value
}

// comparesAsStored reports whether comparing a column with a value of another
// type leaves the column's values as they are. With a number, strings become numbers.
func comparesAsStored(column, value sql.Type) bool {
	switch {
	case types.IsInteger(column):
		return types.IsInteger(value)
	case types.IsTextOnly(column):
		return types.IsTextOnly(value)
	}
	return types.IsText(column) && types.IsText(value)
}

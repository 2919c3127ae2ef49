package storage

import (
	"slices"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/zone"
)

// A TIMESTAMP is stored as an instant, and go-mysql-server sees it as the clocks
// of the session's time zone read. Whatever passes between the two is converted
// here: rows, the bounds of a search, and defaults. In UTC there is nothing to do.

// zone returns nil if the table's values need no conversion.
func (l *layout) zone(ctx *sql.Context) *zone.Zone {
	if !l.hasTimestamp {
		return nil
	}
	return zone.Of(ctx)
}

// show converts, in place, a row that has been read.
func show(z *zone.Zone, schema sql.Schema, r sql.Row) {
	for i, c := range schema {
		if t, ok := r[i].(time.Time); ok && types.IsTimestampType(c.Type) {
			r[i] = z.Show(t)
		}
	}
}

// zonedIter shows the rows that it reads.
type zonedIter struct {
	sql.RowIter
	zone   *zone.Zone
	schema sql.Schema
}

func (it *zonedIter) Next(ctx *sql.Context) (sql.Row, error) {
	r, err := it.RowIter.Next(ctx)
	if err == nil {
		show(it.zone, it.schema, r)
	}
	return r, err
}

// conform returns r as it is to be stored.
func (l *layout) conform(ctx *sql.Context, r sql.Row) (sql.Row, error) {
	r, err := l.format.Conform(ctx, r)
	z := l.zone(ctx)
	if err != nil || z == nil {
		return r, err
	}
	r = r.Copy()
	for i, c := range l.schema {
		if t, ok := r[i].(time.Time); ok && types.IsTimestampType(c.Type) && !c.Virtual {
			if r[i], err = z.Store(c.Name, t); err != nil {
				return nil, err
			}
		}
	}
	return r, nil
}

// suitsZone refuses a table with an index whose keys would depend on the session's time zone.
func (l *layout) suitsZone(ctx *sql.Context) error {
	if !l.indexVirtual || l.zone(ctx) == nil {
		return nil
	}
	var zoned []string // a generated column comes after those generated ones that it reads
	for _, virtual := range []bool{false, true} {
		for i, c := range l.def.Columns {
			reads := func(name string) bool { return virtual && strings.Contains(strings.ToLower(c.Generated), name) }
			if c.Virtual != virtual || !types.IsTimestampType(l.schema[i].Type) && !slices.ContainsFunc(zoned, reads) {
				continue
			}
			if virtual && slices.ContainsFunc(l.def.Indexes, func(ix catalog.Index) bool { return ix.Has(c.ID) }) {
				return errUnsupported("an index on an expression of a TIMESTAMP, as table %s has, unless time_zone is UTC", l.def.Name)
			}
			zoned = append(zoned, strings.ToLower(sql.DefaultMySQLSchemaFormatter.QuoteIdentifier(c.Name)))
		}
	}
	return nil
}

// instantRanges returns ranges of instants that hold all the readings in the given ones.
// Only where clocks were set back do they hold more, and never for an equality, which
// a join would not check again. A foreign key asks for the very instant that it has read.
func (ix *index) instantRanges(ctx *sql.Context, z *zone.Zone, ranges sql.MySQLRangeCollection, exact bool) sql.MySQLRangeCollection {
	for i, p := range ix.parts {
		if !types.IsTimestampType(ix.table.schema[p.ordinal].Type) {
			continue
		}
		var converted sql.MySQLRangeCollection
		for _, r := range ranges {
			if i >= len(r) {
				converted = append(converted, r)
				continue
			}
			for _, bounds := range instantBounds(ctx, z, r[i], exact) {
				converted = append(converted, slices.Concat(r[:i], sql.MySQLRange{bounds}, r[i+1:]))
			}
		}
		ranges = converted
	}
	return ranges
}

func instantBounds(ctx *sql.Context, z *zone.Zone, r sql.MySQLRangeColumnExpr, exact bool) []sql.MySQLRangeColumnExpr {
	low, hasLow := readingAt(ctx, r.LowerBound)
	high, hasHigh := readingAt(ctx, r.UpperBound)
	if first, last, _ := z.Instants(low); hasLow && hasHigh && low.Equal(high) && !first.Equal(last) {
		at := func(t time.Time) sql.MySQLRangeColumnExpr {
			return sql.MySQLRangeColumnExpr{LowerBound: moveCut(r.LowerBound, t, true), UpperBound: moveCut(r.UpperBound, t, true), Typ: r.Typ}
		}
		if exact {
			return []sql.MySQLRangeColumnExpr{at(z.Instant(low))}
		}
		return []sql.MySQLRangeColumnExpr{at(first), at(last)}
	}
	if first, _, shown := z.Instants(low); hasLow {
		r.LowerBound = moveCut(r.LowerBound, first, shown)
	}
	if _, last, shown := z.Instants(high); hasHigh {
		r.UpperBound = moveCut(r.UpperBound, last, shown)
	}
	return []sql.MySQLRangeColumnExpr{r}
}

// readingAt returns false for a cut that is beyond every TIMESTAMP in every zone.
func readingAt(ctx *sql.Context, cut sql.MySQLRangeCut) (time.Time, bool) {
	switch cut.(type) {
	case sql.Below, sql.Above:
		key := sql.GetMySQLRangeCutKey(cut)
		t, ok := key.(time.Time)
		if !ok {
			key, _, _ = types.DatetimeMaxPrecision.Convert(ctx, key)
			t, ok = key.(time.Time)
		}
		return t, ok && t.Year() >= 1969 && t.Year() <= 2038
	}
	return time.Time{}, false
}

// moveCut cuts below the instant if the clocks skipped the reading, as they then read later.
func moveCut(cut sql.MySQLRangeCut, instant time.Time, shown bool) sql.MySQLRangeCut {
	if _, above := cut.(sql.Above); above && shown {
		return sql.Above{Key: instant, Typ: types.DatetimeMaxPrecision}
	}
	return sql.Below{Key: instant, Typ: types.DatetimeMaxPrecision}
}

// shiftDefault converts the text of a column's default, if it is a constant TIMESTAMP.
func shiftDefault(ctx *sql.Context, t sql.Type, text string, shift func(time.Time) time.Time) string {
	if !types.IsTimestampType(t) || !strings.HasPrefix(text, "'") {
		return text
	}
	v, _, err := types.DatetimeMaxPrecision.Convert(ctx, strings.Trim(text, "'"))
	if err != nil || v == types.ZeroTime {
		return text
	}
	return "'" + shift(v.(time.Time)).Format(sql.TimestampDatetimeLayout) + "'"
}

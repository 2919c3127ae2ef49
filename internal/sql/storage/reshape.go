package storage

import (
	"math"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/kv"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/row"
)

// reshaper turns the rows of a table into those of its rewritten self.
type reshaper struct {
	from, to   *layout
	sources    []int // for each column of to, its ordinal in from, or -1
	converters map[row.ColumnID]converter
	generates  bool

	numbers  bool   // a column is becoming AUTO_INCREMENT
	lastAuto uint64 // its highest value so far
}

func newReshaper(from, to *layout, converters map[row.ColumnID]converter) *reshaper {
	s := &reshaper{from: from, to: to, converters: converters, numbers: to.auto >= 0 && to.def.Counter.ID == 0}
	for _, c := range to.def.Columns {
		s.sources = append(s.sources, from.def.ColumnWithID(c.ID))
	}
	s.generates = slices.ContainsFunc(to.schema, func(c *sql.Column) bool { return c.Generated != nil })
	return s
}

func (s *reshaper) reshape(ctx *sql.Context, stored kv.Value, blobs row.Blobs) (sql.Row, error) {
	old, err := s.from.decodeWhole(ctx, s.from.zone(ctx), stored, blobs)
	if err != nil {
		return nil, err
	}
	r := make(sql.Row, len(s.sources))
	for i, source := range s.sources {
		if source >= 0 {
			r[i] = old[source]
		}
	}
	for i, c := range s.to.def.Columns {
		if convert := s.converters[c.ID]; convert != nil && c.Generated == "" {
			if r[i], err = convert(ctx, r, r[i]); err != nil {
				return nil, err
			}
		}
	}
	if s.numbers {
		s.number(ctx, &r[s.to.auto])
	}
	if s.generates {
		var misfit error
		if misfit, err = s.to.generateIn(&expr.Env{Ctx: ctx}, r, s.to.generatedColumns, 1); misfit != nil {
			err = misfit
		}
	}
	if err == nil && len(s.converters) > 0 && len(s.to.def.Checks) > 0 {
		err = s.to.evalChecks(ctx, r)
	}
	return r, err
}

// number treats a value as INSERT would: NULL and 0 ask for the next one.
func (s *reshaper) number(ctx *sql.Context, v *any) {
	typ := s.to.schema[s.to.auto].Type
	if *v == nil || *v == typ.Zero() && !sql.LoadSqlMode(ctx).ModeEnabled(sql.NoAutoValueOnZero) {
		*v, _ = session(ctx).AutoIncrement().After(s.lastAuto, math.MaxUint64) // the column refuses one too large
	}
	s.lastAuto = max(s.lastAuto, counterValue(*v))
}

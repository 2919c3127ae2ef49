package storage

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/sqlmode"
	"github.com/varvedb/varve/internal/sql/value"
)

// reshaper turns the rows of a table into those of its rewritten self. A value that does
// not fit its new type fails the statement, whatever the sql_mode.
type reshaper struct {
	from, to *layout
	sources  []int          // for each column of to, its ordinal in from, or -1
	converts []bool         // by the same ordinal
	intact   []bool         // by the same ordinal: see preserve
	excused  []bool         // by the same ordinal: it is virtual, and reads as it did, whether or not its value fits
	paddings []expr.Padding // by the ordinal in from

	copiedByMySQL bool // see Alteration.Copies

	stale    bool   // another release computed the generated values
	numbers  bool   // a column is becoming AUTO_INCREMENT
	numbered bool   // some row has had no value of its own there
	lastAuto uint64 // its highest value so far

	roundings roundings
}

func newReshaper(from, to *layout, lastAuto uint64) *reshaper {
	s := &reshaper{from: from, to: to, numbers: to.auto >= 0 && to.def.Counter.ID == 0, lastAuto: lastAuto}
	for i := range from.def.Columns {
		s.paddings = append(s.paddings, paddingOf(&from.def.Columns[i], from.schema[i].Type))
	}
	for i, c := range to.def.Columns {
		source := from.def.ColumnWithID(c.ID)
		s.sources = append(s.sources, source)
		s.converts = append(s.converts, source >= 0 && c.Generated == "" && NeedsConversion(&from.def.Columns[source], &to.def.Columns[i]))
	}
	return s
}

// preserve marks the stored generated columns that the statement leaves alone, whose values may be kept: see kept.go.
func (s *reshaper) preserve(changed map[row.ColumnID]bool, stale bool) error {
	s.intact, s.excused, s.stale = make([]bool, len(s.sources)), make([]bool, len(s.sources)), stale
	for _, i := range s.to.generatedColumns {
		c, source := s.to.def.Columns[i], s.sources[i]
		s.excused[i] = c.Virtual && !stale && source >= 0 && !changed[c.ID] && !s.computesAnew(i)
		if c.Virtual || source < 0 || !isStored(s.from.schema[source]) {
			continue
		}
		s.intact[i] = !changed[c.ID]
		if !s.intact[i] && s.to.bound.Load().unrepeatable[i] {
			return errUnsupported("computing column %s again, as %s may not give the values that it holds; "+
				"first MODIFY it to be an ordinary column, which keeps them, or to have another expression", c.Name, c.Generated)
		}
	}
	return nil
}

// onlyCopies reports whether every value stays as it is, or is a whole number that stays exact. No two releases differ in that.
func (s *reshaper) onlyCopies() bool {
	for i, c := range s.to.schema {
		if s.sources[i] < 0 || s.converts[i] && !(types.IsInteger(s.from.schema[s.sources[i]].Type) && (types.IsInteger(c.Type) || types.IsDecimal(c.Type))) {
			return false
		}
	}
	return len(s.to.generatedColumns) == 0
}

// reshape may be called from several goroutines at once, unless it numbers the rows.
func (s *reshaper) reshape(ctx *sql.Context, stored kv.Value, rowNumber int, blobs row.Blobs) (value.Row, error) {
	old, err := s.from.decodeWhole(ctx, s.from.zone(ctx), stored, blobs)
	if err != nil {
		return nil, err
	}
	env, r := &expr.Env{Ctx: ctx}, make(value.Row, len(s.sources))
	for i, source := range s.sources {
		if s.converts[i] && !(value.Identical(old[source], value.Uint(0)) && types.IsEnum(s.to.schema[i].Type) && types.IsEnum(s.from.schema[source].Type)) { // that is no member of either
			r[i], err = s.convert(env, i, old[source], rowNumber)
		} else if source >= 0 {
			r[i] = old[source]
		}
		if err != nil {
			return nil, err
		}
	}
	if s.numbers {
		s.number(ctx, &r[s.to.auto])
	}
	return r, s.compute(env, r, rowNumber)
}

// convert gives a value the new type of its column.
func (s *reshaper) convert(env *expr.Env, ordinal int, v value.Value, rowNumber int) (value.Value, error) {
	source, column := s.sources[ordinal], s.to.schema[ordinal]
	v, from, err := s.paddings[source].Altered(env, v, s.from.schema[source].Type, column.Type)
	if misfit, ok := errors.AsType[*expr.Misfit](err); ok {
		return value.Null, misfit.At(column.Name, rowNumber)
	} else if err != nil {
		return value.Null, err
	}
	stored, misfit, err := s.to.convert(env, ordinal, v, from, rowNumber)
	if expr.WasRounded(v, from, stored) {
		s.roundings.add(rowNumber, ordinal)
	}
	return stored, cmp.Or(err, misfit)
}

// compute gives new columns and generated ones their values. Those with constant defaults
// come first, since an expression may read such a column wherever it stands.
func (s *reshaper) compute(env *expr.Env, r value.Row, rowNumber int) (err error) {
	defaults := s.to.bound.Load().defaults
	g := regeneration{layout: s.to, env: env, row: r, rowNumber: rowNumber, stale: s.stale, copies: s.copiedByMySQL,
		ofFirst: s.from.def.Semantics < version.OwnPlanner, local: make([]bool, len(r))}
	noteRounding := func(i int) {
		if s.computesAnew(i) && !s.to.def.Columns[i].ForIndex {
			s.roundings.add(rowNumber, i)
		}
	}
	for _, expressions := range []bool{false, true} {
		for i, c := range s.to.def.Columns {
			var misfit error
			switch isExpression := c.Generated != "" || defaults[i] != nil && variesByRow(defaults[i]); {
			case isExpression != expressions:
			case c.Generated != "":
				misfit, err = g.generate(i, s.intact[i], noteRounding)
				if s.excused[i] {
					misfit = nil
				}
			case s.sources[i] < 0 && !c.AutoIncrement:
				var rounded bool
				if rounded, err = s.to.initialize(env, r, i, rowNumber); rounded && isExpression {
					s.roundings.add(rowNumber, i)
				}
			}
			if bad := expr.StrictError(env); bad != nil && s.computesAnew(i) {
				misfit = bad
			}
			if err = cmp.Or(err, misfit); err != nil {
				return err
			}
			if expressions && (c.Generated != "" || s.sources[i] < 0) {
				if _, err := env.KeepComputed(r[i]); err != nil { // for as long as env, which is this row's
					return err
				}
			}
		}
	}
	return nil
}

// computesAnew reports whether the statement gives a column values that it did not have, which must be good enough for a
// write. Those that are only computed again are not judged, so that a lenient write cannot keep a table from being rebuilt.
func (s *reshaper) computesAnew(ordinal int) bool {
	c, source := s.to.def.Columns[ordinal], s.sources[ordinal]
	if c.Generated != "" && !keeps(s.to.def, c) {
		return false
	} else if source < 0 || s.from.def.Columns[source].Generated != c.Generated || !keeps(s.from.def, s.from.def.Columns[source]) {
		return true
	}
	return slices.ContainsFunc(ordinalsReadBy(s.to.bound.Load().generated[ordinal]), func(i int) bool { return s.converts[i] })
}

// evaluatedDefaults returns, by ordinal, the defaults of new columns that are not constants.
func (s *reshaper) evaluatedDefaults() map[int]expr.Expr {
	evaluated := map[int]expr.Expr{}
	for i, e := range s.to.bound.Load().defaults {
		switch e.(type) {
		case nil, *expr.Literal, instant:
		default:
			if s.sources[i] < 0 {
				evaluated[i] = e
			}
		}
	}
	return evaluated
}

// hasRepeatableKeys reports whether a row would be given the same keys again, whatever else is in
// the table. Only then can a rewrite find the keys of a row that has changed since it was copied.
func (s *reshaper) hasRepeatableKeys() bool {
	if s.numbers || s.to.keyless() && !s.from.keyless() {
		return false
	}
	volatile, computedKeys := false, false
	evaluated := s.evaluatedDefaults()
	for i, c := range s.to.def.Columns {
		indexed := slices.ContainsFunc(s.to.def.Indexes, func(ix catalog.Index) bool { return ix.Has(c.ID) })
		volatile = volatile || evaluated[i] != nil && expr.Volatile(evaluated[i])
		computedKeys = computedKeys || indexed && (evaluated[i] != nil || c.Generated != "")
	}
	return !volatile || !computedKeys
}

// initialize gives a row its value for a column that has been added, and reports whether that is a DECIMAL which it has rounded.
func (l *layout) initialize(env *expr.Env, r value.Row, ordinal, rowNumber int) (rounded bool, _ error) {
	byDefault := l.bound.Load().defaults[ordinal]
	if byDefault == nil {
		r[ordinal] = row.Unbox(implicitValue(env.Ctx, l.schema[ordinal]))
		return false, nil
	}
	defer leave(env, enter(env, r)) // with QueryRules: a default is never computed again, so it is what an INSERT would give
	v, err := byDefault.Eval(env)
	if err != nil {
		return false, err
	}
	exact, from := expr.AssignedPadding(byDefault).Assigned(v, byDefault.Type(), l.schema[ordinal].Type)
	v, misfit, err := l.convert(env, ordinal, exact, from, rowNumber)
	r[ordinal] = v
	return expr.WasRounded(exact, from, v), cmp.Or(err, misfit)
}

// implicitValue returns what the existing rows get in a new column that has no default. It is NULL if the column's type has no
// value to stand for "unknown", or if the sql_mode forbids that value. A NOT NULL column can then be added only to an empty table: see admit.
func implicitValue(ctx *sql.Context, c *sql.Column) any {
	mode := sql.LoadSqlMode(ctx)
	switch {
	case c.Nullable, types.IsGeometry(c.Type):
		return nil
	case types.IsTime(c.Type) && !types.IsTimestampType(c.Type) && mode.Strict() && mode.ModeEnabled(sqlmode.NoZeroDate):
		return nil // MySQL exempts a TIMESTAMP, and frameworks' migrations count on that
	case types.IsEnum(c.Type):
		return uint16(1)
	}
	return expr.ImplicitDefault(ctx, c.Type)
}

// number treats a value as INSERT would: NULL and 0 ask for the next one.
func (s *reshaper) number(ctx *sql.Context, v *value.Value) {
	if v.IsNull() || !expr.IsTrue(*v) && !sql.LoadSqlMode(ctx).ModeEnabled(sql.NoAutoValueOnZero) {
		next, _ := session(ctx).AutoIncrement().After(s.lastAuto, math.MaxUint64) // the column refuses one too large
		*v = value.Uint(next)
		s.numbered = true
	}
	s.lastAuto = max(s.lastAuto, counterValue(*v))
}

var (
	errNullInUse = sqlerr.Code{Number: 1138, State: "22004"}
	errZeroDate  = sqlerr.Code{Number: 1292, State: "22007"}
)

// admit fails if a row, with its generated columns, breaks a rule of the new description.
func (b *build) admit(ctx *sql.Context, r value.Row) error {
	for i, c := range b.to.schema {
		if r[i].IsNull() && !c.Nullable {
			return b.errNull(i)
		}
	}
	if err := b.to.requireKeysAsSeen(ctx, r); err != nil || !b.evaluatesChecks() {
		return err
	}
	env := &expr.Env{Ctx: ctx}
	if b.onlyComputed {
		return b.to.evalChecksIn(env, r, b.to.readsGenerated)
	}
	err := b.to.evalChecksIn(env, r, nil)
	return cmp.Or(err, expr.StrictError(env))
}

// errNull is the error for a row that has no value for a NOT NULL column.
func (b *build) errNull(ordinal int) error {
	c := b.to.def.Columns[ordinal]
	isNew, isComputed := b.from.def.ColumnWithID(c.ID) < 0, c.Default != "" || c.Generated != ""
	if isNew && !isComputed && types.IsTime(b.to.schema[ordinal].Type) {
		return errZeroDate.New("Incorrect %s value: '0000-00-00' for column '%s' at row 1; give the column a default, or allow NULL", strings.ToLower(c.Type.Name), c.Name)
	}
	return errNullInUse.New("Invalid use of NULL value in column '%s'", c.Name)
}

func (b *build) evaluatesChecks() bool { return b.checksRows && len(b.to.def.Checks) > 0 }

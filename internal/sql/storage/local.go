package storage

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/sql/zone"
)

// An index entry is removed by computing it again, so every session must compute it alike, on any day.
// The virtual columns that an index depends on therefore may not take a TIME for a time of today, and their
// keys are made from text with an offset as it reads in UTC. suitsZone does the like for those that read a TIMESTAMP.
//
// A session in another zone still sees such a column in its own, as it would without the index, and so cannot search
// by those keys. Nor can it add such text to a unique index, which would judge other values than the session sees.

// classify works out what depends on each generated column, and what its values depend on.
func (l *layout) classify(r *rules) {
	r.forIndex, r.local = make([]bool, len(l.schema)), make([]bool, len(l.schema))
	l.trace(r)
	kept, forUnique := make([]bool, len(l.schema)), make([]bool, len(l.schema))
	for _, i := range slices.Backward(l.generatedColumns) { // each reads only generated columns that come before it
		c, e, t := l.def.Columns[i], r.generated[i], l.schema[i].Type
		kept[i] = kept[i] || keeps(l.def, c)
		r.forIndex[i] = r.forIndex[i] || c.Virtual && keeps(l.def, c)
		forUnique[i] = forUnique[i] || c.Virtual && slices.ContainsFunc(l.def.Indexes, func(ix catalog.Index) bool { return ix.Unique && ix.Has(c.ID) })
		for _, read := range ordinalsReadBy(e) {
			if l.schema[read].Virtual {
				kept[read], r.forIndex[read] = kept[read] || kept[i], r.forIndex[read] || r.forIndex[i]
				forUnique[read] = forUnique[read] || forUnique[i]
			}
		}
		if at := r.rederived[e]; kept[i] && at != 0 {
			r.correctedAt = max(r.correctedAt, at)
		}
		if kept[i] && expr.SpellsAnew(e, t) {
			r.correctedAt = max(r.correctedAt, version.PlainNumbers)
		} else if kept[i] && expr.ConvertsAnew(e, t) {
			r.correctedAt = max(r.correctedAt, version.CorrectedConversions)
		} else if kept[i] && expr.CorrectedAgain(e, t) {
			r.correctedAt = max(r.correctedAt, version.CorrectedBytes)
		} else if kept[i] && expr.Corrected(e, t) || r.forIndex[i] && (expr.ReadsZone(e, t) || expr.ReadsToday(e, t)) {
			r.correctedAt = max(r.correctedAt, version.CorrectedValues)
		}
	}
	for _, i := range l.generatedColumns {
		e, t := r.generated[i], l.schema[i].Type
		r.local[i] = l.isLocal(r, e, t)
		if r.forIndex[i] && (expr.ShowsZone(e, t) || slices.ContainsFunc(ordinalsReadBy(e), r.isUnkeyed)) {
			r.unkeyed = append(r.unkeyed, i)
			if forUnique[i] {
				r.uniqueInUTC = append(r.uniqueInUTC, i)
			}
		}
	}
}

func (r *rules) isUnkeyed(ordinal int) bool { return slices.Contains(r.unkeyed, ordinal) }

// requireKeysAsSeen refuses a whole row whose key in a unique index would not be what the session sees.
func (l *layout) requireKeysAsSeen(ctx *sql.Context, r value.Row) error {
	bound, err := l.rules(ctx)
	if err != nil || len(bound.uniqueInUTC) == 0 || zone.Of(ctx) == nil {
		return err
	}
	seen, keyed := slices.Clone(r), slices.Clone(r)
	for inUTC, copied := range map[bool]value.Row{false: seen, true: keyed} {
		env := (&expr.Env{Ctx: ctx}).Quiet()
		env.InUTC = inUTC
		if _, err := l.generateIn(env, copied, l.generatedColumns, 0); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(bound.uniqueInUTC, func(i int) bool { return !row.Same(ctx, seen[i], keyed[i]) }) {
		return sqlerr.Unsupported.New("A unique index on a virtual column or an expression can take a time with an offset only in UTC; " +
			"SET time_zone = '+00:00', or index a STORED column")
	}
	return nil
}

// isLocal reports whether what one of the table's expressions gives as a type may depend on the time zone or on the date.
func (l *layout) isLocal(r *rules, e expr.Expr, to sql.Type) bool {
	return types.IsTimestampType(to) || expr.ReadsZone(e, to) || expr.ReadsToday(e, to) || !expr.Deterministic(e) ||
		slices.ContainsFunc(ordinalsReadBy(e), func(i int) bool {
			return types.IsTimestampType(l.schema[i].Type) || l.schema[i].Virtual && r.local[i]
		})
}

// trace follows each generated column through the virtual ones that it reads.
func (l *layout) trace(r *rules) {
	n := len(l.schema)
	r.steps, r.instants = make([][]int, n), make([][]int, n)
	r.unrepeatable, r.ofToday, r.ofWriter = make([]bool, n), make([]bool, n), make([]bool, n)
	set := func(ordinals []int) []int {
		slices.Sort(ordinals)
		return slices.Compact(ordinals)
	}
	for _, i := range l.generatedColumns {
		e, steps, instants := r.generated[i], []int{i}, []int(nil)
		r.unrepeatable[i], r.ofToday[i] = !expr.Deterministic(e), expr.ReadsToday(e, l.schema[i].Type)
		for _, read := range append(ordinalsReadBy(e), i) {
			if types.IsTimestampType(l.schema[read].Type) {
				instants = append(instants, read)
			}
			if l.schema[read].Virtual {
				steps, instants = append(steps, r.steps[read]...), append(instants, r.instants[read]...)
				r.unrepeatable[i], r.ofToday[i] = r.unrepeatable[i] || r.unrepeatable[read], r.ofToday[i] || r.ofToday[read]
			}
		}
		r.steps[i], r.instants[i] = set(steps), set(instants)
		r.ofWriter[i] = r.unrepeatable[i] || len(instants) > 0
	}
}

// refuseIndexOnToday is for a new description. What it cannot foresee is refused as each row is computed.
func (l *layout) refuseIndexOnToday(r *rules) error {
	for _, i := range l.virtualColumns {
		if r.forIndex[i] && expr.ReadsToday(r.generated[i], l.schema[i].Type) {
			return expr.ErrReadsToday
		}
	}
	return nil
}

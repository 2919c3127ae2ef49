package storage

import (
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/sql/zone"
)

// Nothing records the zone or the clock of a row's writer, so a stored generated value that depends on them is kept when
// its table is rewritten, unless MySQL would compute it again in the zone of the statement. In a stale table it may also be one that this release would not give, and that no new row
// would match. It is then kept only if some zone gives it, and replaced only if the zone makes no difference.
// Where that cannot tell a right value from a wrong one, the rebuild stops and asks.

// regeneration computes the generated columns of a stored row again, in their order.
type regeneration struct {
	*layout
	env       *expr.Env
	row       value.Row // as the session sees it
	rowNumber int
	stale     bool
	copies    bool   // see Alteration.Copies
	ofFirst   bool   // release 0.1.0 computed the values
	local     []bool // by ordinal: the column is virtual, and its value has depended on the time zone or on the date
}

// generate gives a column its value. If it is intact, which only a stored one can be, that may be the one that it has.
func (g *regeneration) generate(ordinal int, intact bool, rounded func(int)) (misfit, err error) {
	bound, stored := g.bound.Load(), g.row[ordinal]
	if intact && bound.ofWriter[ordinal] {
		if kept, err := g.keep(ordinal, stored); kept || err != nil {
			return nil, err
		}
	}
	g.env.ReadLocally = slices.Contains(g.local, true) && slices.ContainsFunc(ordinalsReadBy(bound.generated[ordinal]), func(i int) bool { return g.local[i] })
	misfit, err = g.generateNoting(g.env, g.row, []int{ordinal}, g.rowNumber, rounded)
	g.local[ordinal] = g.env.ReadLocally && g.schema[ordinal].Virtual
	if err == nil && intact && g.env.ReadLocally {
		if kept, err := g.keep(ordinal, stored); kept || err != nil {
			return nil, err
		}
	}
	if misfit != nil && intact && !g.differ(g.env.Ctx, ordinal, stored, g.row[ordinal]) {
		return nil, err // a lenient write has stored this very value
	}
	return misfit, err
}

// keep gives the row the value that it had, unless that is wrong and any zone will correct it.
func (g *regeneration) keep(ordinal int, stored value.Value) (kept bool, _ error) {
	bound, column := g.bound.Load(), g.schema[ordinal]
	if !g.stale && g.copies && !bound.unrepeatable[ordinal] && !bound.ofToday[ordinal] {
		return false, nil
	} else if !g.stale {
		g.row[ordinal] = stored
		return true, nil
	}
	stored, err := respell(g.env.Ctx, stored, bound.generated[ordinal].Type(), column.Type)
	if err != nil {
		return false, err
	} else if g.ofFirst && !stored.IsNull() && g.mayHaveOtherDigits(ordinal) {
		return false, errUnsupported("rebuilding column %s of table %s, as release 0.1.0 may have given row %d other digits than a new row would get, "+
			"and it cannot be computed again; MODIFY it to be an ordinary column, which keeps its values", column.Name, g.def.Name, g.rowNumber)
	} else if bound.unrepeatable[ordinal] || bound.ofToday[ordinal] {
		g.row[ordinal] = stored
		return true, nil
	} else if g.ofFirst && g.mayHaveIgnoredZone(ordinal, stored) {
		return false, g.requireStatedZone(ordinal)
	}
	return g.keepIfSomeZoneGives(ordinal, stored)
}

// mayHaveOtherDigits reports whether a value that reads the clock is made from a fraction, or from a DATE on its way to
// becoming text. Release 0.1.0 rounded and spelled those otherwise. A random value equals no other however it is spelled.
func (g *regeneration) mayHaveOtherDigits(ordinal int) bool {
	bound := g.bound.Load()
	whole, asText := bound.generated[ordinal], types.IsText(g.schema[ordinal].Type)
	return bound.unrepeatable[ordinal] && slices.ContainsFunc(bound.steps[ordinal], func(i int) bool {
		return !expr.Volatile(bound.generated[i]) && expr.Contains(bound.generated[i], func(e expr.Expr) bool {
			return types.IsDecimal(e.Type()) || types.IsFloat(e.Type()) || asText && types.IsDateType(e.Type()) && !types.IsDateType(whole.Type())
		})
	})
}

// mayHaveIgnoredZone reports whether a value is what text with an offset gives in UTC, and not in every zone.
// Release 0.1.0 read some such text in UTC whatever its writer's zone, so that value says nothing of the writer.
func (g *regeneration) mayHaveIgnoredZone(ordinal int, stored value.Value) bool {
	inUTC, readText, ok := g.valueIn(nil, ordinal)
	if !ok || !readText || g.differ(g.env.Ctx, ordinal, stored, inUTC) {
		return false
	}
	locations, offsets := writersLocations()
	return slices.ContainsFunc(locations[:offsets], func(l *time.Location) bool {
		v, _, ok := g.valueIn(zone.New(l, time.Time{}), ordinal)
		return !ok || g.differ(g.env.Ctx, ordinal, stored, v)
	})
}

// requireStatedZone fails unless somebody has chosen the session's zone, in which the value is then computed again.
func (g *regeneration) requireStatedZone(ordinal int) error {
	if name, err := g.env.Ctx.GetSessionVariable(g.env.Ctx, "time_zone"); err != nil || name != "SYSTEM" {
		return err
	}
	return errUnsupported("rebuilding column %s of table %s, as row %d has a value that release 0.1.0 may have computed in UTC, and its writer's time zone is unknown; "+
		"SET time_zone as the writers do, which is '+00:00' if they set none, and run %s", g.schema[ordinal].Name, g.def.Name, g.rowNumber, rebuildStatement(g.def))
}

func (g *regeneration) keepIfSomeZoneGives(ordinal int, stored value.Value) (kept bool, _ error) {
	bound, column := g.bound.Load(), g.schema[ordinal]
	own, instants := zone.Of(g.env.Ctx), len(bound.instants[ordinal])
	locations, offsets := writersLocations()
	alike := instants > 0
	var first value.Value
	for i := range 1 + len(locations) {
		z := own
		if i > offsets && alike && instants == 1 {
			break // only two instants can have a change of the clocks between them
		} else if i > 0 {
			z = zone.New(locations[i-1], time.Time{})
		}
		v, readText, ok := g.valueIn(z, ordinal)
		if ok && !g.differ(g.env.Ctx, ordinal, stored, v) {
			g.row[ordinal] = stored
			return true, nil
		} else if i == 0 {
			first = v
		}
		if readText { // which names one more instant
			instants++
			alike = alike && types.IsTimestampType(column.Type)
		}
		alike = alike && ok && !g.differ(g.env.Ctx, ordinal, first, v)
	}
	if alike {
		return false, nil
	}
	return false, errUnsupported("rebuilding column %s of table %s, as row %d has a value that this release gives in no usual zone, and its writer's time zone is unknown; "+
		"SET time_zone as the writers do, and try again. If that fails too, in one ALTER TABLE, MODIFY each such column to be an ordinary one, "+
		"which keeps its values, and then MODIFY it to be generated again", column.Name, g.def.Name, g.rowNumber)
}

// valueIn returns what a writer in a zone would store in a column, and whether that reads text with an offset.
func (g *regeneration) valueIn(z *zone.Zone, ordinal int) (_ value.Value, readText, ok bool) {
	env, own, r := g.env.Quiet(), zone.Of(g.env.Ctx), slices.Clone(g.row)
	env.AsIn = &expr.OtherZone{Zone: z}
	move := func(i int, from, to *zone.Zone) {
		if r[i].Form() == value.FormDatetime && r[i].Time().Year() > 0 && from != to && types.IsTimestampType(g.schema[i].Type) {
			r[i] = value.Time(to.Clock(from.Instant(r[i].Time())))
		}
	}
	for i := range r {
		move(i, own, z)
	}
	_, err := g.generateIn(env, r, g.bound.Load().steps[ordinal], 0)
	move(ordinal, z, own)
	if err == nil {
		clear(r[:ordinal]) // the others may not have their new types yet
		clear(r[ordinal+1:])
		r, err = g.fit(env.Ctx, r)
	}
	if err != nil {
		return value.Null, false, false
	}
	return r[ordinal], env.ReadLocally, true
}

// respell takes away the time of day that release 0.1.0 gave a DATE in a column of text.
func respell(ctx *sql.Context, stored value.Value, from, to sql.Type) (value.Value, error) {
	if !types.IsDateType(from) || !types.IsText(to) {
		return stored, nil
	}
	v, err := row.Stored(ctx, stored)
	if v.Form() == value.FormBytes {
		v = value.Text(strings.TrimSuffix(v.Text(), " 00:00:00"))
	}
	return v, err
}

// writersLocations are the zones in which a stale value is sought: some offsets, and then every zone whose clocks change.
// The first three give every date that an instant can have.
var writersLocations = sync.OnceValues(func() (all []*time.Location, offsets int) {
	add := func(minutes int) { all = append(all, time.FixedZone("", minutes*60)) }
	add(0)
	add(-12 * 60)
	add(14 * 60)
	for _, past := range []int{0, 30, 45} {
		for hour := -12; hour < 14; hour++ {
			add(hour*60 + past)
		}
	}
	add(7) // time_zone may be any number of minutes, so it must show if they matter
	offsets = len(all)
	for _, name := range zone.Changing {
		if location, err := zone.Parse(name); err == nil {
			all = append(all, location)
		}
	}
	return all, offsets
})

package nemesis

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/lab/simstore"
	store "github.com/varvedb/varve/internal/lab/simstore/service"
	"github.com/varvedb/varve/internal/lab/verify/record"
)

var outages = []simstore.Outage{simstore.Refuse, simstore.BlackHole, simstore.OneWay}

// patch changes the faults of the main store and of any log stores, even once the run has been interrupted.
func (r *round) patch(changes map[string]any) {
	for _, s := range r.stores() {
		r.err = cmp.Or(r.err, s.Patch(context.WithoutCancel(r.ctx), changes))
	}
}

func (b *blow) cutStoreSomehow() { b.cutStore(pick(b.random, outages)) }

func (b *blow) cutStore(way simstore.Outage) {
	name := b.hit().name
	b.say("%s", way)
	b.patch(map[string]any{"client-outages": map[string]any{name: way}})
	b.undo(func() { b.patch(map[string]any{"client-outages": map[string]any{name: nil}}) })
}

// shortOutage outlasts the lease, and sometimes the cached names and accounts too.
func (b *blow) shortOutage() {
	b.outageFor(pick(b.random, []time.Duration{4, 4, 8, 35}) * time.Second)
}

func (b *blow) outageFor(lasts time.Duration) {
	b.lasts = lasts
	b.outage(pick(b.random, outages))
}

func (b *blow) outage(way simstore.Outage) {
	b.say("%s", way)
	b.Outage = true
	b.patch(map[string]any{"outage": way})
	b.undo(func() { b.patch(map[string]any{"outage": simstore.NoOutage}) })
}

// narrowLink leaves all the nodes together less bandwidth to the store than their load needs.
func (b *blow) narrowLink() {
	before, err := b.Store.Faults(b.ctx)
	b.err = cmp.Or(b.err, err)
	bandwidth := pick(b.random, []string{"500KB", "2MB"})
	b.lasts = 10 * time.Second
	b.say("%s a second", bandwidth)
	b.patch(map[string]any{"total-bandwidth": bandwidth})
	b.undo(func() { b.patch(map[string]any{"total-bandwidth": before.TotalBandwidth}) })
}

// weathers are the store's lesser faults, each at a strength for use on its own.
var weathers = map[string]any{
	"slow": 0.1, "throttled": 0.25, "failed": 0.2, "conflicts": 0.2, "lost-replies": 0.2, "late": 0.1,
	"truncated": 0.1, "damaged": 0.1, "total-bandwidth": "40MB", "prefix-writes": 60,
	"stale-listings": "0s-10s", "cached-404s": "0s-5s",
}

// changeWeather makes the store unreliable in one way, or a little in every way, or
// leaves it alone. That lasts until the round's recovery is over.
func (r *round) changeWeather() (clear func()) {
	name, kind := pick(r.random, slices.Sorted(maps.Keys(weathers))), r.random.IntN(3)
	if kind == 0 {
		return func() {}
	}
	before := map[store.Control]simstore.Faults{}
	for _, s := range r.stores() {
		faults, err := s.Faults(r.ctx)
		if err != nil {
			r.err = cmp.Or(r.err, err)
			return func() {}
		}
		before[s] = faults
	}
	if kind == 1 {
		r.patch(map[string]any{name: weathers[name]})
	} else {
		name = "hostile"
		for s, fair := range before {
			hostile := simstore.Hostile()
			hostile.Latency, hostile.Skewed = fair.Latency, fair.Skewed
			r.err = cmp.Or(r.err, s.SetFaults(r.ctx, hostile))
		}
	}
	start := r.now()
	return func() {
		r.note(record.Fault{Name: "weather", Detail: name, Start: start, End: r.now(), Weather: true})
		for _, s := range r.stores() { // which leaves out a log store that has been lost meanwhile
			if fair, known := before[s]; known {
				r.err = cmp.Or(r.err, s.SetFaults(context.WithoutCancel(r.ctx), fair))
			}
		}
	}
}

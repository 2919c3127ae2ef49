package txn

import (
	"bytes"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
)

// A reply that tells only on which side of a bound a number is, as that of UPDATE ... WHERE stock > 0 does, need not wait
// for the commits that changed the number, if it was on that side in every state that a crash could leave. Those are the
// states from the visible one to the snapshot. The two ends would not do, since the number may have crossed and come back.

// A Meter finds one number in a value. Meters are compared with ==.
type Meter interface {
	// Measure returns false if the value, which exists, has no such number.
	Measure(kv.Value) (int64, bool)
}

// extremes bound a number in every state from some visible one to upTo. They never change.
type extremes struct {
	span        kv.Span
	meter       Meter
	upTo        base.Seq
	least, most int64
}

// knownExtremes lets each transaction go on from where the last stopped. Otherwise each would read every version that
// is not yet visible, at a cost of the square of their rate. Updates race, and a lost one only costs those reads.
type knownExtremes [256]atomic.Pointer[extremes]

// ShowsParts reports whether a reply waits only for those parts of values that have been used.
func (t *Txn) ShowsParts() bool { return !t.shown.all && !t.Pipelined() }

// UseUnlessSteady is Use for a part that is a number. The reply does not wait for it if steady says that
// it would be the same for any number from least to most.
func (t *Txn) UseUnlessSteady(key []byte, part Parts, meter Meter, steady func(least, most int64) bool) {
	t.noteLaggingKey(key, AllParts&^part)
	if _, own := t.writes.get(key); own || !t.ShowsParts() || !t.isSteady(key, part, meter, steady) {
		t.Use(key, part)
	}
}

func (t *Txn) isSteady(key []byte, part Parts, meter Meter, steady func(least, most int64) bool) bool {
	visible := t.m.db.Visible()
	if visible >= t.snap.Seq() || !t.m.recent.lastWrites.mayFollow(key, visible) {
		return true
	}
	slot := &t.m.recent.extremes[xxh3.HashSeed(key, part)%uint64(len(t.m.recent.extremes))]
	suffice := func(e extremes) bool {
		if !t.extend(&e) {
			return false
		}
		slot.Store(&e)
		return steady(e.least, e.most)
	}
	if e := slot.Load(); e != nil && e.upTo >= visible && e.meter == meter && bytes.Equal(e.span.Start, key) && suffice(*e) {
		return true
	}
	// Those may have been too wide only for the sake of states that no crash can bring back.
	first, ok := t.measureAt(visible, key, meter)
	return ok && suffice(extremes{kv.Point(key), meter, visible, first, first})
}

// extend takes e up to the snapshot.
func (t *Txn) extend(e *extremes) bool {
	for seq := t.snap.Seq(); ; seq-- {
		if seq = t.m.recent.lastChange(shownRead{span: e.span, anyWrite: true}, e.upTo, seq); seq == 0 {
			e.upTo = max(e.upTo, t.snap.Seq())
			return true
		}
		n, ok := t.measureAt(seq, e.span.Start, e.meter)
		if !ok {
			return false
		}
		e.least, e.most = min(e.least, n), max(e.most, n)
	}
}

// measureAt reads a state between the visible one and the snapshot, whose memtables still have all of those.
func (t *Txn) measureAt(seq base.Seq, key []byte, meter Meter) (int64, bool) {
	defer t.snap.MoveTo(t.snap.Seq())
	t.snap.MoveTo(seq)
	if value, ok := t.snap.GetCached(key); ok && value.Exists() {
		return meter.Measure(value)
	}
	return 0, false
}

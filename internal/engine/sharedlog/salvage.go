package sharedlog

import (
	"context"
	"math"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/wal"
)

// A lost segment need not shut every member. A member's own sequence numbers have no gaps, so it has
// lost nothing if its records can be followed from its archives to the last that it put in the log.
// What takes proof is which record that is, since a lost part may have been anybody's last.

// loss is what is known of an ended log in which some parts cannot be read.
type loss struct {
	cause error
	ends  map[uint64]base.Seq // the last record of each stay for which that is proved
	// listsAll says that any other stay has archived all its records.
	listsAll bool
}

// endOf returns a record beyond which a stay has nothing in the log that is not archived.
func (l *loss) endOf(stay uint64) base.Seq {
	if end, ok := l.ends[stay]; ok || l.listsAll {
		return end
	}
	return math.MaxInt64
}

// salvage returns what can be read of an ended log whose chain of segments is broken by cause.
// It returns that error too, unless other segments have carried all the parts of the lost ones.
func (l log) salvage(ctx context.Context, m *Manifest, cause error) (contents, error) {
	slots, err := l.slots(m)
	if inherited, doubt := l.isInherited(ctx, m); err != nil || doubt != nil || inherited {
		return contents{}, cause
	}
	last, groups := slots.Salvage(ctx, m.epoch())
	if last == nil {
		return contents{}, cause
	}
	c, reached := contents{manifest: m, slot: m.Last}, m.Parts
	lastGap := -1 // the position in c.parts that it comes before
	for _, g := range groups {
		if g.Last().Seq <= reached {
			continue
		}
		parts, err := wal.DecodeParts(g)
		if err != nil {
			return contents{}, cause
		}
		if g.First != reached+1 {
			lastGap = len(c.parts)
		}
		c.parts, reached = append(c.parts, parts...), g.Last().Seq
	}
	if reached != last.Last() {
		lastGap = len(c.parts)
	}
	if lastGap < 0 {
		return c, nil
	}
	c.loss = &loss{cause: cause, ends: make(map[uint64]base.Seq), listsAll: last.Ends != nil}
	for _, p := range c.parts[lastGap:] { // which is all the proof that an earlier build's log has
		c.loss.ends[p.Stay] = p.Group.Last().Seq
	}
	for _, end := range last.Ends {
		c.loss.ends[end.Stay] = end.Last
	}
	return c, cause
}

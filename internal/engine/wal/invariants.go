package wal

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/varvedb/varve/internal/base"
)

// check verifies the invariants that are stated beside the pipeline's fields.
func (p *pipeline) check() error {
	last := base.Commit{Seq: p.durable}
	for _, g := range p.groups {
		if err := checkFollows(last, g); err != nil {
			return err
		}
		last = g.Last()
	}
	if p.sent < p.durable || p.sent > last.Seq {
		return fmt.Errorf("record %d has been sent, but %d is durable and %d is the last", p.sent, p.durable, last.Seq)
	}
	if len(p.uploading) > 0 && p.uploading[0] <= p.sent {
		return fmt.Errorf("record %d has been sent before its spill is durable", p.uploading[0])
	}
	return p.checkFlights()
}

func (p *pipeline) checkFlights() error {
	if n := base.Slot(len(p.flights)); n > p.window || p.won+n+1 != p.nextSlot {
		return fmt.Errorf("%d flights between slots %d and %d, with a window of %d", n, p.won, p.nextSlot, p.window)
	}
	carried := p.durable
	for i, f := range p.flights {
		if f.slot != p.won+1+base.Slot(i) || f.last < carried {
			return fmt.Errorf("flight %d after slot %d is to slot %d, and carries up to record %d after %d", i, p.won, f.slot, f.last, carried)
		}
		carried = f.last
	}
	if carried != p.sent {
		return fmt.Errorf("record %d has been sent, but the flights end at %d", p.sent, carried)
	}
	return nil
}

// checkEncoding verifies that a successor would read a segment as it was meant.
func (s *Segment) checkEncoding(data []byte) error {
	read, err := DecodeSegment(data)
	if err != nil {
		return err
	}
	sameGroup := func(a, b Group) bool {
		return a.First == b.First && a.Spill.ID == b.Spill.ID && slices.Equal(a.Spill.Sums, b.Spill.Sums) &&
			slices.Equal(a.Times, b.Times) && bytes.Equal(a.Body, b.Body)
	}
	if read.DB != s.DB || read.Epoch != s.Epoch || read.Slot != s.Slot || read.Durable != s.Durable ||
		!slices.Equal(read.Trail, s.Trail) || !slices.EqualFunc(read.Groups, s.Groups, sameGroup) {
		return fmt.Errorf("the segment for slot %d does not decode to what was encoded", s.Slot)
	}
	return nil
}

// checkLocked verifies that a writer's records are each in one place, and in order. Those that
// are being cut may be in none, between carried and the queue.
func (w *Writer) checkLocked() error {
	durable := w.Durable()
	if n := len(w.unmerged); n > 0 && w.unmerged[n-1].Last().Seq != durable {
		return fmt.Errorf("record %d is durable, but the unmerged groups end at %d", durable, w.unmerged[n-1].Last().Seq)
	}
	last := base.Commit{Seq: durable}
	for _, g := range w.carried {
		if err := checkFollows(last, g); err != nil {
			return err
		}
		last = g.Last()
	}
	if last.Seq > w.lastCutLocked() {
		return fmt.Errorf("record %d is carried, but the queue starts after %d", last.Seq, w.lastCutLocked())
	}
	covered := durable
	for _, m := range w.waitSets {
		if m.through <= covered {
			return fmt.Errorf("a wait set ends at record %d, after one that ends at %d", m.through, covered)
		}
		covered = m.through
	}
	if covered != w.appended.Seq {
		return fmt.Errorf("record %d has been appended, but the wait sets end at %d", w.appended.Seq, covered)
	}
	return nil
}

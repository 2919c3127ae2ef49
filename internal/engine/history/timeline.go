// Package history is the arithmetic of point-in-time recovery, from checkpoints and
// archived log. It reads a database's past from one manifest: where a restore
// starts, which checkpoints are worth keeping, and which objects are garbage.
// It writes nothing.
//
//	           base   horizon
//	checkpoints  |------:---|--------|----|--|-|-| current
//	log          |======:===========================
//
// The base is the last checkpoint at or before the horizon.
//
// Invariants:
//   - The state at any time from the horizon on is some checkpoint from the base on,
//     and the log after that. A gap in that log is reported as corruption.
//   - Thinning never drops the base, the current checkpoint, or one that has ingested pages.
package history

import (
	"context"
	"fmt"
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/btree"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/ledger"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/engine/pack"
	"github.com/varvedb/varve/internal/engine/replay"
)

// Timeline is the history that a manifest keeps.
type Timeline struct {
	Manifest *manifest.Manifest
	Ledger   ledger.Ledger
	Data     btree.Tree // of the manifest's checkpoint
	// Checkpoints starts with the base, which is the empty database until the
	// horizon has passed a real one, and ends with the manifest's own.
	Checkpoints []ledger.Checkpoint
	// Expired are before the base, but still in the ledger.
	Expired []ledger.Checkpoint
}

// Load reads a manifest's list of checkpoints.
func Load(ctx context.Context, pages *pack.Store, m *manifest.Manifest) (Timeline, error) {
	t := Timeline{Manifest: m, Ledger: ledger.Open(pages, m.Checkpoint), Data: btree.Open(pages, m.Checkpoint.Data), Checkpoints: []ledger.Checkpoint{{}}}
	err := t.Ledger.Checkpoints(ctx, func(c ledger.Checkpoint) error {
		t.Checkpoints = append(t.Checkpoints, c)
		return nil
	})
	if m.Checkpoint.Number > 0 {
		t.Checkpoints = append(t.Checkpoints, m.Checkpoint)
	}
	return t.From(m.Horizon), err
}

// From returns what would be left if the horizon moved forward.
func (t Timeline) From(horizon base.Timestamp) Timeline {
	i := t.index(horizon)
	t.Expired = slices.DeleteFunc(slices.Concat(t.Expired, t.Checkpoints[:i]), func(c ledger.Checkpoint) bool { return c.Number == 0 })
	t.Checkpoints = t.Checkpoints[i:]
	return t
}

// index finds the last checkpoint at or before a time that is not before the horizon.
func (t Timeline) index(at base.Timestamp) int {
	i := len(t.Checkpoints) - 1
	for i > 0 && t.Checkpoints[i].Commit.Time > at {
		i--
	}
	return i
}

// Needs returns what the timeline, its manifest's pins and jobs, and some readers need.
func (t Timeline) Needs(readers ...manifest.Hold) Needs {
	n := Needs{Holds: append([]manifest.Hold{manifest.Onward(t.Checkpoints[0])}, readers...)}
	for _, c := range t.Checkpoints {
		n.Checkpoints = append(n.Checkpoints, c.Number)
	}
	for _, pin := range t.Manifest.Pins {
		n.Holds = append(n.Holds, pin.Hold)
	}
	n.Holds = append(n.Holds, t.Manifest.JobHolds()...)
	return n
}

// Log visits the archives that hold the commits after the given one, in order.
// A gap, or an end before the manifest's last archived commit, is corruption.
func (t Timeline) Log(ctx context.Context, after base.Seq, visit func(base.ArchiveRef) error) error {
	stopped := false
	step := func(a base.ArchiveRef) (err error) {
		switch {
		case stopped || a.Last.Seq <= after:
		case a.First.Seq > after+1:
			return t.missing(after + 1)
		default:
			after, err = a.Last.Seq, visit(a)
			if err == ledger.ErrStop {
				stopped = true
			}
		}
		return err
	}
	if err := t.Ledger.ArchivesAfter(ctx, after, step); err != nil {
		return err
	}
	for _, a := range t.Manifest.Archives {
		if err := step(a); err != nil && !stopped {
			return err
		}
	}
	if !stopped && after < t.Manifest.Archived.Seq {
		return t.missing(after + 1)
	}
	return nil
}

func (t Timeline) missing(seq base.Seq) error {
	return &base.CorruptionError{Object: layout.Manifest(t.Manifest.DB, t.Manifest.Number), Err: fmt.Errorf("no archive holds commit %d", seq)}
}

// Route is the way to the state at a past moment.
type Route struct {
	From ledger.Checkpoint
	Log  replay.Stretch
	// Beyond is the time of the first commit after Log's archives, or zero if none is archived.
	Beyond base.Timestamp
	// Keeps is what a copy of that state shares with the database for good.
	Keeps manifest.Hold
}

// Route finds the way to a moment between the horizon and the last archived commit.
// If it can, it starts from a checkpoint that is older than all the packs to avoid, so that the
// log makes their pages anew.
func (t Timeline) Route(ctx context.Context, at base.Timestamp, avoid ...base.ObjectID) (Route, error) {
	if m := t.Manifest; at < m.Horizon || at > m.Archived.Time {
		panic(fmt.Sprintf("history: %v is not between %v and %v", at, m.Horizon, m.Archived.Time))
	}
	i := t.index(at)
	from := lastBefore(t.Checkpoints[:i+1], avoid)
	r := Route{
		From: from, Log: replay.Stretch{After: from.Commit, Until: at},
		Keeps: manifest.Hold{Checkpoint: from.Number, Through: Covering(t.Manifest)},
	}
	if i+1 < len(t.Checkpoints) {
		r.Keeps.Through = t.Checkpoints[i+1].Number
	}
	err := t.Log(ctx, from.Commit.Seq, func(a base.ArchiveRef) error {
		if a.First.Time > at {
			r.Beyond = a.First.Time
			return ledger.ErrStop
		}
		r.Log.Archives = append(r.Log.Archives, a)
		return nil
	})
	return r, err
}

// lastBefore returns the last checkpoint that was written before as many of packs as can be avoided, or else
// simply the last. IDs rise with time, and a checkpoint's carry is the last pack that it writes.
// It does not go back past a checkpoint that ingested pages, since the log cannot make those anew.
func lastBefore(checkpoints []ledger.Checkpoint, packs []base.ObjectID) ledger.Checkpoint {
	for _, oldest := range slices.SortedFunc(slices.Values(packs), base.ObjectID.Compare) {
		for _, c := range slices.Backward(checkpoints) {
			if precedes(c, oldest) {
				return c
			}
			if c.Ingests() {
				break
			}
		}
	}
	return checkpoints[len(checkpoints)-1]
}

func precedes(c ledger.Checkpoint, pack base.ObjectID) bool {
	return c.Number == 0 || !c.Ledger.Carry.IsZero() && c.Ledger.Carry.Pack.Compare(pack) < 0
}

// CanAvoid reports whether a Route to the present can make a pack's pages anew.
func (t Timeline) CanAvoid(pack base.ObjectID) bool {
	return precedes(lastBefore(t.Checkpoints, []base.ObjectID{pack}), pack)
}

// Covering returns a checkpoint that will include all that m has archived. The
// next one may not: it may have been begun before those commits.
func Covering(m *manifest.Manifest) ledger.Number { return m.Checkpoint.Number + 2 }

// RangeError is a request for a moment that cannot be restored.
type RangeError struct{ Asked, Earliest, Latest base.Timestamp }

func (e *RangeError) Error() string {
	why := "is in the future"
	if e.Asked < e.Earliest {
		why = "is outside retention"
	}
	return fmt.Sprintf("%v %s: the valid range is %v to %v", e.Asked, why, e.Earliest, e.Latest)
}

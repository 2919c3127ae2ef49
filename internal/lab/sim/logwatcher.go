package sim

import (
	"slices"
	"strings"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/sharedlog"
	"github.com/varvedb/varve/internal/engine/wal"
)

// The watcher's rules for shared logs. They catch a broken rule of docs/shared-log.md when it
// is broken, and not only in the rare run that goes on to lose a commit by it.

// createdInLogLocked checks a new manifest, segment or seal of a shared log.
func (w *watcher) createdInLogLocked(log base.DatabaseID, name string, data []byte) {
	switch _, slot, isSlot := layout.ParseSlot(log, name); {
	case kindOf(name) == "log manifest":
		w.followLogLocked(name, data)
	case name == layout.LogDigest(log):
		w.world.count("shared logs: digests", 1)
	case isSlot && wal.IsSeal(data):
		if floor, closed := w.frozenFloors[log]; !closed || slot <= floor {
			w.world.fail("misplaced seal: %s is not above the floor of a closed log", name)
		}
	case isSlot && w.isBeyondQuickEndLocked(log, slot): // a store that was never sealed takes it, but it cannot be won
	case isSlot:
		for _, part := range w.partsIn(name, data) {
			if !w.archivedLocked(part) && !w.listedLocked(log, part) {
				w.world.fail("stray part: %s has commit %d of %v, which no successor would find", name, part.Group.Last().Seq, part.Member)
			}
		}
	}
}

func (w *watcher) followLogLocked(name string, data []byte) {
	m, err := sharedlog.DecodeManifest(data)
	if err != nil {
		w.world.fail("bad manifest: %s: %v", name, err)
		return
	}
	last := w.logs[m.Log]
	w.logs[m.Log] = m
	if last == nil {
		return
	}
	if err := m.CheckFollows(last); err != nil {
		w.world.fail("bad manifest: %s: %v", name, err)
	}
	if m.State == sharedlog.Closed {
		w.frozenFloors[m.Log] = m.Floor
	}
	if m.State == sharedlog.Ended && len(m.Stores) > 0 {
		w.checkEndLocked(m)
	} else if m.State == sharedlog.Ended && last.State != m.State {
		w.maybeGiveUpLocked(m.Log, wal.Epoch{Number: layout.SharedEpoch, Floor: m.Floor, Last: m.Last})
	}
	if m.State != last.State {
		w.world.count("shared logs: "+string(m.State)+" when "+string(last.State), 1)
	} else if m.Floor > last.Floor {
		w.world.count("shared logs: floor raised", 1)
	}
}

// mayDeleteFromLogLocked reports whether a shared log's newest manifest has left an object
// behind. If that is a segment, the members' manifests must have archived all of it.
func (w *watcher) mayDeleteFromLogLocked(log base.DatabaseID, name string, data []byte) bool {
	m := w.logs[log]
	if m == nil {
		return false
	}
	_, slot, isSlot := layout.ParseSlot(log, name)
	if !isSlot {
		return (name == layout.LogIndexEntry(log) || name == layout.LogDigest(log) || strings.HasPrefix(name, layout.LogTailPrefix(log))) && m.State == sharedlog.Collected
	}
	unarchived := func(part wal.Part) bool { return !w.archivedLocked(part) }
	if w.isBeyondQuickEndLocked(log, slot) {
		return m.State == sharedlog.Collected
	}
	return slot <= m.Floor && (wal.IsSeal(data) || !slices.ContainsFunc(w.partsIn(name, data), unarchived))
}

func (w *watcher) archivedLocked(part wal.Part) bool {
	return part.Group.Last().Seq <= w.newest[part.DB].Archived.Seq
}

func (w *watcher) listedLocked(log base.DatabaseID, part wal.Part) bool {
	stay := wal.Stay{Log: log, Number: part.Stay}
	return slices.ContainsFunc(w.newest[part.DB].Epochs, func(e wal.Epoch) bool { return e.Stay == stay })
}

func (w *watcher) partsIn(name string, data []byte) (parts []wal.Part) {
	if original, ok := w.givenUp[name]; ok {
		data = original
	}
	segment, err := wal.DecodeSegment(data)
	for i := 0; err == nil && i < len(segment.Groups); i++ {
		var more []wal.Part
		more, err = wal.DecodeParts(segment.Groups[i])
		parts = append(parts, more...)
	}
	if err != nil {
		w.world.fail("bad store: %s: %v", name, err)
	}
	return parts
}

// countStays shows which changes of log a database's manifest has made, or which a claim has met.
func (w *watcher) countStays(last, next []wal.Epoch, claim bool) {
	if len(next) <= len(last) || len(last) == 0 {
		return
	}
	kind := func(e wal.Epoch) string {
		if e.Stay.Shared() && len(w.logs[e.Stay.Log].Stores) > 0 {
			return "quick"
		} else if e.Stay.Shared() {
			return "shared"
		}
		return "own"
	}
	from, to := last[len(last)-1], next[len(next)-1]
	switch {
	case !claim:
		w.world.count("moves: "+kind(from)+" to "+kind(to), 1)
	case len(last) > 1 && last[len(last)-2].Left:
		w.world.count("claims: during a move", 1)
	case from.Stay.Shared():
		w.world.count("claims: of a member", 1)
	}
}

package sim

import (
	"context"
	"strings"
	"sync"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/engine/sharedlog"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

// watcher is the bucket beneath the faults. It sees each write and delete at the
// moment that it takes effect, and holds it to the rules about names.
type watcher struct {
	*simstore.Memory
	world *world

	mu      sync.Mutex
	newest  map[base.DatabaseID]*manifest.Manifest
	deleted map[string]bool
	givenUp map[string][]byte // what each waiver has replaced
	// These are by shared log: its newest manifest, and its floor when it was closed.
	logs         map[base.DatabaseID]*sharedlog.Manifest
	frozenFloors map[base.DatabaseID]base.Slot
	logStores    map[string]*storeWatcher // by URL
}

func newWatcher(w *world) *watcher {
	return &watcher{
		Memory: simstore.NewMemory(), world: w,
		newest: map[base.DatabaseID]*manifest.Manifest{}, deleted: map[string]bool{}, givenUp: map[string][]byte{},
		logs: map[base.DatabaseID]*sharedlog.Manifest{}, frozenFloors: map[base.DatabaseID]base.Slot{}, logStores: map[string]*storeWatcher{},
	}
}

func (w *watcher) Create(ctx context.Context, name string, data []byte) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if err := w.Memory.Create(ctx, name, data); err != nil {
		return err
	}
	if w.deleted[name] {
		// Nobody can stop a late request. It is harmless only where nobody will read.
		w.world.count("names: written again below a floor", 1)
		if !w.leftBehindLocked(name, data) {
			w.world.fail("name used twice: %s", name)
		}
	}
	if log, shared := layout.ParseSharedLog(name); shared {
		w.createdInLogLocked(log, name, data)
	} else if kindOf(name) == "manifest" {
		w.followLocked(name, data)
	}
	return nil
}

func (w *watcher) followLocked(name string, data []byte) {
	m, err := manifest.Decode(data)
	if err != nil {
		w.world.fail("bad manifest: %s: %v", name, err)
		return
	}
	if last := w.newest[m.DB]; last != nil && (m.Number != last.Number+1 || m.Epoch < last.Epoch || m.Archived.Seq < last.Archived.Seq) {
		w.world.fail("bad manifest: %+v follows %+v", m, last)
	}
	if last := w.newest[m.DB]; last != nil {
		w.countStays(last.Epochs, m.Epochs, m.Epoch > last.Epoch)
	}
	w.newest[m.DB] = m
	for _, e := range m.Epochs {
		if !w.world.plan.sharing && e.Ended { // a peek cannot pass a waiver in a database's own log
			w.maybeGiveUpLocked(m.DB, e)
		}
	}
}

func (w *watcher) Delete(ctx context.Context, names []string) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, name := range names {
		data, err := w.Get(ctx, name, objstore.Range{})
		if err != nil {
			continue
		}
		// A seal where a segment has been deleted fences nobody: the epoch ends higher up.
		if wal.IsSeal(data) && !w.deleted[name] || string(data) == waiver || !w.leftBehindLocked(name, data) {
			w.world.fail("wrongly deleted: %s", name)
		}
		w.deleted[name] = true
		w.world.count("names: deleted", 1)
	}
	return w.Memory.Delete(ctx, names)
}

// leftBehindLocked reports whether name is a slot or a heat map that the newest
// manifest has left behind, or the index entry of a collected log. Nothing else is ever deleted
// but the probes that sound a clock, and scratch packs. Only the audit can tell those packs from others: see checkDeletedPacks.
func (w *watcher) leftBehindLocked(name string, data []byte) bool {
	if log, shared := layout.ParseSharedLog(name); shared {
		return w.mayDeleteFromLogLocked(log, name, data)
	}
	if kindOf(name) == "pack" || strings.HasPrefix(name, "probe/") {
		return true
	}
	for id, m := range w.newest {
		if strings.HasPrefix(name, layout.HeatPrefix(id)) {
			return name < layout.Heat(id, m.Heat.ID)
		}
		epoch, slot, ok := layout.ParseSlot(id, name)
		if !ok {
			continue
		}
		if segment, err := wal.DecodeSegment(data); err == nil && segment.Last() > m.Archived.Seq {
			return false
		}
		if own := m.Find(epoch, wal.Stay{}); own != nil {
			return slot <= own.Floor
		}
		return epoch <= m.Epoch
	}
	return false
}

// all lists what is really there.
func (w *watcher) all(prefix string) (entries []objstore.Entry) {
	for after := ""; ; after = entries[len(entries)-1].Name {
		page, _ := w.List(context.Background(), prefix, after, objstore.MaxBatch)
		entries = append(entries, page...)
		if len(page) == 0 {
			return entries
		}
	}
}

func (w *watcher) isNewest(m *manifest.Manifest) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.newest[m.DB].Number == m.Number
}

package sim

import (
	"context"
	"slices"
	"strings"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/sharedlog"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/objstore/logstore"
)

// storeWatcher is the bucket beneath the faults of a log store. It remembers what the store has forgotten,
// so that the rules of model/quick are checked when they are broken. The mutex of the main watcher guards it.
type storeWatcher struct {
	*simstore.Memory
	main *watcher
	url  string

	segments, seals map[string]landing
}

// landing is how something has ever been stored in a slot.
type landing int

const (
	neverLanded landing = iota
	withoutMarker
	withMarker // that of the slot's log
)

func (w *watcher) watchLogStore(url string) *storeWatcher {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.logStores[url] = &storeWatcher{
		Memory: simstore.NewMemory(), main: w, url: url, segments: map[string]landing{}, seals: map[string]landing{},
	}
	return w.logStores[url]
}

func (s *storeWatcher) Create(ctx context.Context, name string, data []byte) error {
	w := s.main
	w.mu.Lock()
	defer w.mu.Unlock()
	if err := s.Memory.Create(ctx, name, data); err != nil || strings.HasPrefix(name, logstore.MarkerPrefix) {
		return err
	}
	log, _ := layout.ParseSharedLog(name)
	m := w.logs[log]
	if _, _, isSlot := layout.ParseSlot(log, name); !isSlot || m == nil || !slices.Contains(m.Stores.URLs(), s.url) {
		w.world.fail("bad store: %s does not belong in %s", name, s.url)
		return nil
	}
	w.createdInLogLocked(log, name, data)
	how := withoutMarker
	if _, err := s.Memory.Get(ctx, m.Stores[slices.Index(m.Stores.URLs(), s.url)].Marker, objstore.Range{}); err == nil {
		how = withMarker
	}
	if wal.IsSeal(data) {
		s.seals[name] = max(s.seals[name], how)
		return nil
	}
	s.segments[name] = max(s.segments[name], how)
	if segment, err := wal.DecodeSegment(data); err == nil && len(segment.Trail) > 0 {
		w.checkWonLocked(m, segment.Trail[0])
	}
	if m.State == sharedlog.Ended && how == withoutMarker {
		w.world.count("quick logs: segments in place of forgotten seals", 1)
	}
	return nil
}

func (s *storeWatcher) Delete(ctx context.Context, names []string) error {
	w := s.main
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, name := range names {
		data, err := s.Memory.Get(ctx, name, objstore.Range{})
		if err != nil {
			continue
		}
		// A late delete may hit a seal only where this store has had a segment, and so could not be counted on.
		if log, _ := layout.ParseSharedLog(name); wal.IsSeal(data) && s.segments[name] == neverLanded || !w.mayDeleteFromLogLocked(log, name, data) {
			w.world.fail("wrongly deleted: %s in %s", name, s.url)
		}
	}
	return s.Memory.Delete(ctx, names)
}

// Get and List take the mutex so that they see none or all of an emptying.
func (s *storeWatcher) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	s.main.mu.Lock()
	defer s.main.mu.Unlock()
	return s.Memory.Get(ctx, name, r)
}

func (s *storeWatcher) List(ctx context.Context, prefix, after string, limit int) ([]objstore.Entry, error) {
	s.main.mu.Lock()
	defer s.main.mu.Unlock()
	return s.Memory.List(ctx, prefix, after, limit)
}

func (s *storeWatcher) empty() {
	s.main.mu.Lock()
	defer s.main.mu.Unlock()
	s.Memory = simstore.NewMemory()
}

// isBeyondQuickEndLocked reports whether a slot comes after the recorded end of a quick log.
func (w *watcher) isBeyondQuickEndLocked(log base.DatabaseID, slot base.Slot) bool {
	m := w.logs[log]
	return m != nil && len(m.Stores) > 0 && (m.State == sharedlog.Ended || m.State == sharedlog.Collected) && slot > m.Last
}

// checkWonLocked checks a slot that a writer takes for won.
func (w *watcher) checkWonLocked(m *sharedlog.Manifest, slot base.Slot) {
	name, landed, marked := layout.Slot(m.Log, layout.SharedEpoch, slot), 0, 0
	for _, ref := range m.Stores {
		if how := w.logStores[ref.URL].segments[name]; how == withMarker {
			landed, marked = landed+1, marked+1
		} else if how == withoutMarker {
			landed++
		}
	}
	if landed < 3 && marked < 2 {
		w.world.fail("false win: %s has been in %d stores, of which %d had their markers", name, landed, marked)
	} else if landed < 3 {
		w.world.count("quick logs: wins in two stores", 1)
	}
}

// checkEndLocked checks the manifest that ends a quick log.
func (w *watcher) checkEndLocked(m *sharedlog.Manifest) {
	if _, err := w.Get(context.Background(), layout.LogTail(m.Log, m.Last), objstore.Range{}); err != nil && m.Last > m.Floor {
		w.world.fail("false end: log %v ends at slot %d, but the main store has no such tail", m.Log, m.Last)
	}
	sealed := 0
	for _, ref := range m.Stores {
		slot := m.Last + 1
		for slot <= m.Last+m.Window && w.logStores[ref.URL].seals[layout.Slot(m.Log, layout.SharedEpoch, slot)] == withMarker {
			slot++
		}
		if slot > m.Last+m.Window {
			sealed++
		}
	}
	if sealed < 2 {
		w.world.fail("false end: log %v ends at slot %d, after which %d stores with markers have been sealed", m.Log, m.Last, sealed)
	} else if sealed == 2 {
		w.world.count("quick logs: ended in two stores", 1)
	}
}

package txn

import (
	"errors"
	"testing"

	"github.com/varvedb/varve/internal/engine/kv"
)

func TestASnapshotOlderThanTheRecentCommitsCanShareOnlyWhatIsUnchanged(t *testing.T) {
	inWorld(t, func(w *world) {
		w.recent.maxBytes = 300
		for _, key := range []string{"a", "b", "d", "g"} {
			w.set(key, "old")
		}
		reader := w.Begin(Options{ReadOnly: true})
		defer reader.Abort()
		w.must(reader.AllowLocks(w.Context(), true))
		writer := w.Begin(Options{})
		w.put(writer, "d", "new")
		w.put(writer, "e", "new")
		w.must(writer.Delete(w.Context(), []byte("g")))
		w.commit(writer)
		for i := range 1000 {
			w.set(loadKey(i), "other")
		}
		if w.recent.load().floor <= reader.Seen() {
			w.Fatal("the commits since the snapshot are all still known")
		}

		between := func(start, end string) kv.Span { return kv.Span{Start: []byte(start), End: []byte(end)} }
		for want, spans := range map[error][]kv.Span{
			nil:                 {kv.Point([]byte("a")), kv.Point([]byte("c")), between("a", "d")},
			ErrLockedRowChanged: {kv.Point([]byte("d")), between("a", "e"), between("e", "f"), between("f", "h")},
		} {
			for _, span := range spans {
				if err := reader.Lock(w.Context(), span, Access{Mode: Share, Explicit: true}); !errors.Is(err, want) {
					w.Errorf("%q: got %v, want %v", span, err, want)
				}
			}
		}
	})
}

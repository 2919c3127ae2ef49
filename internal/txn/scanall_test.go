package txn

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/varvedb/varve/internal/engine/kv"
)

// A scan that steps over whole batches must protect all that it has shown, wherever a key falls in its batch.
func TestAnExhaustiveScanMissesNoChange(t *testing.T) {
	const keys = 150
	name := func(i int) string { return fmt.Sprintf("k%03d", i) }
	for _, dir := range []kv.Direction{kv.Ascending, kv.Descending} {
		for _, checkpointed := range []bool{false, true} {
			inWorld(t, func(w *world) {
				var pairs []string
				for i := range keys {
					pairs = append(pairs, name(i), "old")
				}
				w.set(pairs...)
				for changed := range keys {
					if checkpointed {
						w.must(w.db.Checkpoint(w.Context()))
					}
					scanner := w.Begin(Options{})
					view := scanner.Freeze()
					it := view.ScanAll(w.Context(), parseSpan("k-l"), dir, Access{})
					seen := drain(it, keys/2)
					w.set(name(changed), "new")
					scanner.Refresh()
					seen += " " + drain(it, -1)
					err := scanner.Put(w.Context(), []byte("z"), value(""))
					if err == nil {
						_, err = scanner.Commit(w.Context())
					}
					scanner.Abort()
					if count := strings.Count(seen, "="); count != keys {
						w.Fatalf("the scan has shown %d keys", count)
					} else if current := strings.Contains(seen, name(changed)+"=new"); errors.Is(err, ErrConflict) == current {
						w.Fatalf("direction %d: key %d is current: %t, and the commit gives %v", dir, changed, current, err)
					}
					w.set(name(changed), "old")
				}
			})
		}
	}
}

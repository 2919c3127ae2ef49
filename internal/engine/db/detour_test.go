package db_test

import (
	"slices"
	"testing"

	"github.com/varvedb/varve/internal/engine/btree/btreetest"
	"github.com/varvedb/varve/internal/engine/pack"
	"github.com/varvedb/varve/internal/engine/page"
)

// Two leaves are corrupt. The database has long since replaced one, so no read meets it, but the way round the other starts from it.
func TestARestoreDoesNotTradeOneCorruptPageForAnother(t *testing.T) {
	inWorld(t, func(w *world) {
		t, reader := newTable(w), w.env("reader")
		pages := pack.NewStore(reader.Store, reader.Cache, t.DB.Log().Lineage)
		old := btreetest.Pages(t.Context(), pages, t.Manifest().Checkpoint.Data)
		t.must(t.overwrite(t.DB, 1, "new"))
		t.must(t.Checkpoint(t.Context()))
		replaced := old[slices.IndexFunc(old, func(p btreetest.Page) bool { return p.Kind == page.Leaf })]
		_, err := btreetest.Corrupt(t.Context(), t.objects, t.DB.Log().Lineage, replaced.Pointer, false)
		t.must(err)
		t.lose(false, t.env("second"))

		restored, _ := t.restoreNow()
		if err := t.scanError(restored); err != nil {
			t.Errorf("a scan of the copy gave %v", err)
		}
	})
}

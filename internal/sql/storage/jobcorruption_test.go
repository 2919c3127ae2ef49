package storage_test

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/varvedb/varve/internal/engine/btree/btreetest"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/page"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/sql/storage"
)

// docs/corruption.md: "Statements that do not need the corrupt page go on working". The page is of another index,
// and goes bad while a job is paused half way through writing its pages.
func TestAJobGoesAroundACorruptPageInALaterBatch(t *testing.T) {
	defer storage.SortEveryJob()()
	synctest.Test(t, func(t *testing.T) {
		f := newCorruptFixture(t)
		store := simstore.New(f.objects, 1)
		t.Cleanup(store.Close)
		f.bucket = store.Bucket("node")
		f.crash()
		store.SetFaults(simstore.Typical())
		const build = "create index p on t (pad(300))"
		answer := f.inBackground(build)
		f.awaitPhase("writing pages", 700)
		f.start()
		f.db() // takes the database over
		answer()
		f.awaitPhase(storage.PausedPhase, 0)
		for id := 7; id < wideRows; id += 40 {
			f.exec(fmt.Sprintf("update t set k = concat('999999999', id) where id = %d", id))
		}
		f.checkpoint()

		var last btreetest.Page
		f.eachPage(func(p btreetest.Page, subjects []db.Subject) {
			if p.Kind == page.Leaf && len(subjects) == 1 && subjects[0].Name == theIndex && string(p.Keys.Start) > string(last.Keys.Start) {
				last = p
			}
		})
		if _, err := btreetest.Corrupt(t.Context(), f.objects, f.db().Log().Lineage, last.Pointer, false); err != nil {
			t.Fatal(err)
		}
		f.crash()
		f.exec(build)
		f.expect("select count(*) from t force index (p) where pad > ''", fmt.Sprint(wideRows))
	})
}

package storage_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/lab/simstore"
)

var coldRows = flag.Int("cold-rows", 30_000, "the size of the table that is searched with empty caches")

// Time is virtual here, so it counts trips to the store.
func TestAColdSearchTakesFewTrips(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const trip = 125 * time.Millisecond
		store, random := simstore.New(simstore.NewMemory(), 1), rand.New(rand.NewPCG(1, 2))
		t.Cleanup(store.Close)
		f := newFixtureOn(t, store.Bucket("node"))
		word := func() string { return fmt.Sprint("word", random.IntN(*coldRows/10)) }
		f.exec("create table p (id int primary key, caption text, tags json, padding blob)", "create table other (id int)")
		f.load("p", *coldRows, func(i int) string {
			return fmt.Sprintf(`%d, '%s %s %s %s %s season%d', '["%s", "%s"]', repeat('p', 200)`, i, word(), word(), word(), word(), word(), i%50, word(), word())
		})
		f.exec("alter table p add fulltext (caption), add key ((cast(tags as char(20) array)))")
		f.checkpoint()
		store.SetFaults(simstore.Faults{Latency: simstore.Fixed(trip)})
		f.crash()
		f.exec("select * from other") // opens the database
		for i, where := range []string{
			"match (caption) against ('word123')", // this one has to read the table's description too
			"match (caption) against ('word456')",
			"match (caption) against ('word234 word567 word890')",
			"match (caption) against ('season7') limit 10",
			"'word321' member of (tags)",
			"'word654' member of (tags)",
		} {
			began := time.Now()
			answer := f.answer("select caption from p where " + where)
			trips := int(time.Since(began) / trip)
			t.Logf("%d trips for %d rows: %s", trips, 1+strings.Count(answer, "\n"), where)
			if trips > 4 && i > 0 || trips > 6 || !strings.Contains(answer, "word") {
				t.Errorf("%s took %d trips, and gave %.40q", where, trips, answer)
			}
		}
	})
}

package storage_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/lab/simstore"
)

const trip = 100 * time.Millisecond

// slowFixture is for virtual time, in which a statement's duration counts its trips to the store.
type slowFixture struct {
	*fixture
	store *simstore.Store
}

func newSlowFixture(t *testing.T) *slowFixture {
	store := simstore.New(simstore.NewMemory(), 1)
	t.Cleanup(store.Close)
	return &slowFixture{newFixtureOn(t, store.Bucket("node")), store}
}

// restartCold has a new node open the database, with all its rows in pages and none of those cached.
func (f *slowFixture) restartCold(latency time.Duration) {
	f.checkpoint()
	f.crash()
	f.db()
	f.store.SetFaults(simstore.Faults{Latency: simstore.Fixed(latency)})
}

// Each album has 40 photos, where the planner would guess 10.
const photosOfPicks = "select count(p.title) from picks k join photos p on p.album = k.album"

func newAlbums(t *testing.T) *slowFixture {
	f := newSlowFixture(t)
	f.exec("create table photos (id int primary key, album int, title char(32), key (album))",
		"create table picks (album int)", "insert into picks values (70), (200)")
	f.load("photos", 16_000, func(i int) string { return fmt.Sprintf("%d, %d, md5(%d)", i, (i-1)/40, i) })
	return f
}

func (f *slowFixture) expectPhotosPerAlbum(want string) {
	f.t.Helper()
	explained := f.answer("explain " + photosOfPicks)
	if got := strings.Split(strings.Split(explained, "\n")[1], " | ")[9]; got != want {
		f.t.Errorf("the plan expects %s photos in an album, and not %s:\n%s", got, want, explained)
	}
}

func (f *slowFixture) plansMadeFor(query string) uint64 {
	before := f.engine.Stats().Plans
	f.exec(query)
	return f.engine.Stats().Plans - before
}

func TestAFirstPlanWaitsForASampleThatNobodyHasTaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newAlbums(t)
		f.restartCold(trip)
		f.expectPhotosPerAlbum("40")
	})
}

func TestANewOwnerPlansFromItsPredecessorsSamples(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newAlbums(t)
		f.checkpoint()
		f.expectPhotosPerAlbum("40")
		if err := f.db().PrepareHandover(t.Context()); err != nil {
			t.Fatal(err)
		}
		f.crashWithCache(1) // which keeps no leaf, so that only a background sample could be whole
		f.db()
		synctest.Wait()
		f.store.SetFaults(simstore.Faults{Latency: simstore.Fixed(trip)})
		f.expectPhotosPerAlbum("40")
	})
}

func TestAGuessedPlanIsNotUsedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newAlbums(t)
		f.restartCold(0)
		f.exec("select * from picks", "select * from photos where album = 200")
		f.store.SetFaults(simstore.Faults{Latency: simstore.Fixed(2 * time.Second)}) // which is longer than planning waits
		f.exec(photosOfPicks)
		time.Sleep(time.Minute) // for the sample
		if first, second := f.plansMadeFor(photosOfPicks), f.plansMadeFor(photosOfPicks); first != 1 || second != 0 {
			t.Errorf("the two runs after the guessed one made %d and %d plans", first, second)
		}
	})
}

func TestAnalyzeTakesNewSamplesAndReplacesPlans(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newAlbums(t)
		f.checkpoint()
		f.exec(photosOfPicks, "update photos set album = (id - 1) div 20") // which leaves the table's size as it was
		f.checkpoint()
		time.Sleep(time.Minute)
		f.exec(photosOfPicks)
		f.expect("analyze table photos, nothing", "d.photos | analyze | status | OK\nd.nothing | analyze | Error | Table 'd.nothing' doesn't exist\nd.nothing | analyze | status | Operation failed")
		if f.plansMadeFor(photosOfPicks) != 1 {
			t.Error("the old plan was used again")
		}
		f.expectPhotosPerAlbum("20")
	})
}

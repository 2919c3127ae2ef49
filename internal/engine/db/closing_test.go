package db_test

import (
	"slices"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/engine/backup"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/salvage"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/lab/simstore"
)

// aMoment is enough for a closing segment to land, and too short for an archive.
const aMoment = wal.CloseAfter + time.Second

// withRecords leaves out the segments that have none.
func (w *world) withRecords(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		s, err := wal.DecodeSegment(w.object(name))
		w.must(err)
		return len(s.Groups) == 0
	})
}

// The successor was no standby, so the store is all that it has to go by.
func TestTheDeletedEndOfAQuietLogIsNamedByASuccessorThatNeverHeardOfIt(t *testing.T) {
	for _, log := range []string{"own", "shared"} {
		for _, cure := range []string{"put back", "given up"} {
			t.Run(log+"/"+cure, func(t *testing.T) {
				inWorld(t, func(w *world) {
					d, crash, lastSegments := w.ownerOf(log, w.env("a"))
					w.commit(d, set("first", ""))
					w.commit(d, set("second", ""))
					time.Sleep(aMoment)
					crash()
					time.Sleep(2 * time.Minute)
					names, kept := w.withRecords(lastSegments()), map[string][]byte{}
					for _, name := range names {
						kept[name] = w.object(name)
					}
					w.must(w.objects.Delete(w.Context(), names))
					w.wantNamed(w.env("b"), d.ID(), names)

					want := []string{"first", "second"}
					for name, data := range kept {
						if cure == "given up" {
							data, want = waiver, want[:1]
						}
						w.must(w.objects.Put(w.Context(), name, data))
					}
					standby, err := db.Follow(w.Context(), w.env("reader"), d.ID(), db.Options{})
					w.must(err)
					w.must(standby.Warm(w.Context()))
					standby.Close()
					began := time.Now()
					w.wantKeys(dbtest.OpenIn(w, w.env("c"), d.ID(), db.Options{}), want...)
					if took := time.Since(began); len(names) == 1 && took >= wal.Waivers(2).Wait() {
						w.Errorf("it took %v to open, as if two segments had been given up", took)
					}
				})
			})
		}
	}
}

func TestADeletedClosingSegmentCostsNothing(t *testing.T) {
	for _, log := range []string{"own", "shared"} {
		inWorld(t, func(w *world) {
			d, crash, lastSegments := w.ownerOf(log, w.env("a"))
			w.commit(d, set("first", ""))
			time.Sleep(aMoment)
			crash()
			time.Sleep(2 * time.Minute)
			names := lastSegments()
			w.must(w.objects.Delete(w.Context(), names[len(names)-1:]))
			w.wantKeys(dbtest.OpenIn(w, w.env("b"), d.ID(), db.Options{}), "first")
		})
	}
}

func TestAnOutageCostsTheClosingSegmentOneSlotAndThenTheLogIsIdle(t *testing.T) {
	inWorld(t, func(w *world) {
		w.store.SetFaults(simstore.Faults{})
		d := w.open("a", db.Options{MergeEvery: time.Hour, CheckpointEvery: time.Hour})
		w.commit(d, set("first", ""))
		w.store.SetOutage("a", simstore.Refuse)
		time.Sleep(time.Minute)
		w.store.SetOutage("a", simstore.NoOutage)
		time.Sleep(10 * time.Minute)
		stored := w.stored("log")
		last, err := wal.DecodeSegment(w.object(stored[len(stored)-1].Name))
		w.must(err)
		if last.Slot != 2 || len(last.Groups) > 0 {
			w.Errorf("the log ends with %+v", last)
		}
	})
}

// The neighbour has no commit in the ruined segment, but only the closing segment can say so.
func TestTheRuinedEndOfAQuietSharedLogShutsNoNeighbour(t *testing.T) {
	inWorld(t, func(w *world) {
		a := w.sharing(w.store.Bucket("a"), 3)
		time.Sleep(time.Minute)
		w.commit(a.dbs[1], set("neighbour", ""))
		w.commit(a.dbs[0], set("first", ""))
		w.commit(a.dbs[0], set("second", ""))
		time.Sleep(aMoment)
		a.crash()
		time.Sleep(time.Minute)
		names := w.withRecords(w.lastSharedSegments(a))
		for _, name := range names {
			w.must(w.objects.Put(w.Context(), name, []byte("ruined")))
		}
		w.wantKeys(dbtest.OpenIn(w, w.env("b"), tenantID(1), db.Options{}), "neighbour")
		w.wantNamed(w.env("b"), tenantID(0), names)
	})
}

func TestCommitsThatAreLeftInAnUnclosedLogAreArchivedAtOnce(t *testing.T) {
	inWorld(t, func(w *world) {
		w.store.SetFaults(simstore.Faults{})
		d := w.sharing(w.store.Bucket("a"), 3).dbs[0]
		d.ChooseLog(db.LogOwn)
		time.Sleep(time.Minute)
		w.commit(d, set("first", ""))
		archived := d.Manifest().Archived
		d.ChooseLog(db.LogShared)
		time.Sleep(aMoment)
		if d.Manifest().Archived == archived {
			w.Errorf("the commit is still only in the last segment of %+v", d.Manifest().Epochs)
		}
	})
}

// withClosedCommits gives a test a dead database with the commits a, b and c, and the segments of each, of which the last closes it.
func withClosedCommits(t *testing.T, test func(w *world, d *db.DB, segments [][]string)) {
	for _, log := range []string{"own", "shared"} {
		t.Run(log, func(t *testing.T) {
			inWorld(t, func(w *world) {
				d, crash, lastSegments := w.ownerOf(log, w.env("a"))
				time.Sleep(aMoment)
				var segments [][]string
				for _, key := range []string{"a", "b", "c"} {
					w.commit(d, set(key, ""))
					time.Sleep(aMoment)
					segments = append(segments, lastSegments())
				}
				crash()
				time.Sleep(2 * time.Minute)
				test(w, d, segments)
			})
		})
	}
}

func TestGivingUpOneSegmentHidesNoDeletionOfAnother(t *testing.T) {
	for deleted, givenUp := range map[int]int{1: 2, 2: 1} {
		withClosedCommits(t, func(w *world, d *db.DB, segments [][]string) {
			names := w.withRecords(segments[deleted])
			w.must(w.objects.Delete(w.Context(), names))
			for _, name := range w.withRecords(segments[givenUp]) {
				w.must(w.objects.Put(w.Context(), name, waiver))
			}
			w.wantNamed(w.env("b"), d.ID(), names)
		})
	}
}

// The operator gives up the last commit, and then whatever an error names. Only the last closing segment shows that there was a commit b.
func TestGivingUpOneSegmentHidesNoDeletionOfAnotherWithItsClosingSegment(t *testing.T) {
	withClosedCommits(t, func(w *world, d *db.DB, segments [][]string) {
		w.must(w.objects.Delete(w.Context(), segments[1]))
		w.giveUp(w.withRecords(segments[2])...)
		w.giveUpAsNamed(d, segments[1])
		w.wantKeys(dbtest.OpenIn(w, w.env("c"), d.ID(), db.Options{}), "a")
	})
}

// What shows that there was a commit a is not the last segment, which has been given up too.
func TestAnEarlierClosingSegmentShowsADeletionAsWell(t *testing.T) {
	withClosedCommits(t, func(w *world, d *db.DB, segments [][]string) {
		w.must(w.objects.Delete(w.Context(), segments[0]))
		w.giveUp(slices.Concat(w.withRecords(segments[1]), segments[2])...)
		w.giveUpAsNamed(d, segments[0])
	})
}

func (w *world) giveUp(names ...string) {
	for _, name := range names {
		w.must(w.objects.Put(w.Context(), name, waiver))
	}
}

// giveUpAsNamed gives up the closing segment of a commit that has been deleted, once that is named, and then the rest, once they are.
func (w *world) giveUpAsNamed(d *db.DB, deleted []string) {
	closing := slices.Max(deleted)
	rest := slices.DeleteFunc(slices.Clone(deleted), func(name string) bool { return name == closing })
	for _, names := range [][]string{{closing}, rest} {
		w.wantNamed(w.env("b"), d.ID(), names)
		w.giveUp(names...)
	}
}

func TestACorruptClosingSegmentBetweenCommitsCostsNothing(t *testing.T) {
	withClosedCommits(t, func(w *world, d *db.DB, segments [][]string) {
		w.must(w.objects.Put(w.Context(), slices.Max(segments[1]), []byte("ruined")))
		w.wantKeys(dbtest.OpenIn(w, w.env("b"), d.ID(), db.Options{}), "a", "b", "c")
	})
}

func TestAReplicatedClosingSegmentShowsThatACommitIsMissing(t *testing.T) {
	withClosedCommits(t, func(w *world, d *db.DB, segments [][]string) {
		w.must(w.objects.Delete(w.Context(), w.withRecords(segments[2])))
		env := w.env("b")
		search := salvage.Search{Store: env.Store, Cache: env.Cache, DB: d.ID(), At: backup.End}
		search.Switches.Start = []byte("z")
		found, err := salvage.Find(w.Context(), search)
		w.must(err)
		if found.Obstacle == "" || found.Known.Seq != d.Last().Seq || found.Last.Seq != d.Last().Seq-1 {
			w.Errorf("it found %d commits of %d, and the obstacle %q", found.Last.Seq, found.Known.Seq, found.Obstacle)
		}
	})
}

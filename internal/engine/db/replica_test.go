package db_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/ledger"
	"github.com/varvedb/varve/internal/lab/simlink"
	"github.com/varvedb/varve/internal/lab/simstore"
)

// connect streams from an owner to a standby, and returns when that answers reads. delay, which may be nil, precedes each update.
func (w *world) connect(d *db.DB, s *db.Standby, delay func()) (cut func()) {
	there, here := simlink.New()
	here.Delay = delay
	var ends sync.WaitGroup
	ends.Go(func() {
		d.ServeStandby(context.Background(), there, func(int) (base.Seq, func() bool) { return d.Due(d.Last().Seq), func() bool { return true } })
	})
	ends.Go(func() { s.Listen(context.Background(), here) })
	cut = func() {
		here.Close()
		ends.Wait()
	}
	w.Cleanup(cut)
	w.awaitReady(s.Replica())
	return cut
}

// holdOver is connect for a replica whose standby has ended.
func (w *world) holdOver(d *db.DB, r *db.Replica) {
	there, here := simlink.New()
	var ends sync.WaitGroup
	ends.Go(func() { d.ServeStandby(context.Background(), there, nil) })
	ends.Go(func() { r.HoldOver(context.Background(), here) })
	w.Cleanup(func() {
		here.Close()
		ends.Wait()
	})
}

func (w *world) awaitReady(r *db.Replica) {
	for began := time.Now(); !r.Stats().Ready; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			w.Fatal("the replica does not catch up")
		}
	}
}

func (w *world) replicaOf(d *db.DB) *db.Replica {
	s := w.follow(w.env("replica"), db.Options{})
	w.connect(d, s, nil)
	return s.Replica()
}

func (w *world) snapshotOf(r *db.Replica) *db.Snapshot {
	w.Helper()
	s, err := r.Snapshot(w.Context())
	w.must(err)
	return s
}

func (w *world) wantOnReplica(r *db.Replica, key, want string) {
	w.Helper()
	s := w.snapshotOf(r)
	defer s.Close()
	if got, err := s.Get(w.Context(), []byte(key)); err != nil || !got.Exists() || string(got.Data()) != want {
		w.Fatalf("the replica has %.20q under %s, want %.20q (%v)", got, key, want, err)
	}
}

func (w *world) wantPassedOn(r *db.Replica) {
	w.Helper()
	if _, err := r.Snapshot(w.Context()); !errors.As(err, new(*base.Elsewhere)) {
		w.Fatalf("the read was not left to the owner: %v", err)
	}
}

func TestReplicaShowsEachCommitOnceItIsAcknowledged(t *testing.T) {
	inWorld(t, func(w *world) {
		d := w.open("a", db.Options{CheckpointBytes: 8 << 10, MergeEvery: time.Second})
		r := w.replicaOf(d)
		for i := range 300 {
			value := fmt.Sprint(i, noise(300))
			w.commit(d, set("k", value))
			w.wantOnReplica(r, "k", value)
		}
	})
}

func TestOneQuestionServesManyReads(t *testing.T) {
	inWorld(t, func(w *world) {
		d, s := w.open("a", db.Options{}), w.follow(w.env("replica"), db.Options{})
		w.connect(d, s, func() { time.Sleep(time.Millisecond) })
		var reads sync.WaitGroup
		for range 100 {
			reads.Go(func() { w.snapshotOf(s.Replica()).Close() })
		}
		reads.Wait()
		if got := s.Replica().Stats(); got.Reads != 100 || got.Questions > 2 {
			t.Errorf("got %+v", got)
		}
	})
}

func TestReplicaOfAReplacedOwnerAnswersNothing(t *testing.T) {
	inWorld(t, func(w *world) {
		old, s := w.open("a", db.Options{}), w.follow(w.env("replica"), db.Options{})
		cut := w.connect(old, s, nil)
		w.commit(old, set("k", "old"))
		w.wantOnReplica(s.Replica(), "k", "old")
		w.store.SetOutage("a", simstore.BlackHole)
		successor := w.open("b", db.Options{})
		w.commit(successor, set("k", "new"))
		w.wantPassedOn(s.Replica())
		cut()
		w.wantPassedOn(s.Replica())
		w.connect(successor, s, nil)
		w.wantOnReplica(s.Replica(), "k", "new")
	})
}

func TestStreamIsOfBarePositionsForRelease020(t *testing.T) {
	inWorld(t, func(w *world) {
		d, s := w.open("a", db.Options{}), w.follow(w.env("replica"), db.Options{})
		w.commit(d, set("k", "v"))
		owner, oldStandby := simlink.New()
		defer owner.Close()
		go d.ServeStandby(w.Context(), owner, nil)
		var got db.Position
		w.must(oldStandby.ReceiveJSON(&got))
		if got != d.Position() {
			t.Errorf("got %+v, want %+v", got, d.Position())
		}

		oldOwner, standby := simlink.New()
		defer standby.Close()
		go s.Listen(w.Context(), standby)
		w.must(oldOwner.SendJSON(got))
		time.Sleep(time.Second)
		if s.Replica().Stats().Ready {
			t.Error("the standby would ask an owner that cannot answer")
		}
	})
}

// fill makes a tree of many pages.
func (w *world) fill(d *db.DB, value string) {
	w.commit(d, rowsFrom(0, value))
	w.must(d.Checkpoint(w.Context()))
}

func rowsFrom(first int, value string) (b kv.Batch) {
	for i := range 20_000 {
		b.Writes = append(b.Writes, kv.Write{Key: row(first + i), Value: kv.NewValue([]byte(value))})
	}
	return b
}

func TestReplicaSeesPagesThatWereNeverInTheLog(t *testing.T) {
	inWorld(t, func(w *world) {
		d := w.open("a", db.Options{})
		w.fill(d, "row")
		r := w.replicaOf(d)
		w.wantOnReplica(r, string(row(1)), "row")
		in, err := d.Ingest(w.Context())
		w.must(err)
		defer in.Close()
		w.store.SetOutage("replica", simstore.BlackHole) // so it cannot have moved on merely because the new pages are warm
		w.must(errors.Join(in.Write(set("index", "entry").Writes), in.Finish(w.Context())))
		w.commit(d, set("schema", "has the index"))
		s := w.snapshotOf(r)
		defer s.Close()
		w.store.SetOutage("replica", simstore.NoOutage)
		if got, err := s.Get(w.Context(), []byte("index")); err != nil || !got.Exists() {
			t.Errorf("the index is empty (%v)", err)
		}
	})
}

func TestReplicaDoesNotWaitForTheStoreAfterACheckpoint(t *testing.T) {
	inWorld(t, func(w *world) {
		d := w.open("a", db.Options{})
		w.fill(d, "row")
		r := w.replicaOf(d)
		w.wantOnReplica(r, string(row(1)), "row")
		w.commit(d, set(string(row(2)), "changed"))
		w.commit(d, rowsFrom(20_000, "only in the memtable"))
		go d.Checkpoint(w.Context())
		for range 1000 {
			began := time.Now()
			w.wantOnReplica(r, string(row(1)), "row")
			w.wantOnReplica(r, string(row(30_000)), "only in the memtable")
			if time.Since(began) > 5*time.Millisecond {
				t.Fatalf("a read of a cached row took %v", time.Since(began))
			}
			time.Sleep(10 * time.Millisecond)
		}
		w.wantOnReplica(r, string(row(2)), "changed")
	})
}

// collect deletes all that only the past needs.
func (w *world) collect(d *db.DB) {
	w.must(d.Checkpoint(w.Context()))
	past, err := d.Timeline(w.Context())
	w.must(err)
	prune := ledger.Prune{Checkpoints: past.Checkpoints[:len(past.Checkpoints)-1]}
	timeline, needs, err := d.Maintain(w.Context(), db.Maintenance{Horizon: d.Last().Time, Prune: prune})
	w.must(err)
	w.must(timeline.Garbage(w.Context(), needs, func(dead ledger.Dead) error {
		return w.objects.Delete(w.Context(), []string{d.Log().Lineage.Pack(dead.ID)})
	}, func(base.ArchiveRef) error { return nil }))
}

func TestCollectorSparesAReplicasReaderOrThatFailsCleanly(t *testing.T) {
	for _, how := range []string{"held", "held by the next owner", "promoted", "closed", "promoted and replaced", "closed and finished", "cut off", "finished"} {
		t.Run(how, func(t *testing.T) {
			inWorld(t, func(w *world) {
				d := w.open("a", db.Options{})
				w.fill(d, "old")
				packs := w.stored("pack")
				standby := w.follow(w.env("replica"), db.Options{})
				cut := w.connect(d, standby, nil)
				s := w.snapshotOf(standby.Replica())
				defer s.Close()
				switch how {
				case "held by the next owner":
					cut()
					d = w.open("b", db.Options{})
					w.connect(d, standby, nil)
				case "promoted":
					cut()
					promoted, err := standby.Promote(w.Context(), db.HandoverState{}, nil)
					w.must(err)
					d = promoted
					defer d.Abort()
				case "closed", "closed and finished":
					cut()
					standby.Close()
					w.holdOver(d, standby.Replica())
					if how != "closed" {
						time.Sleep(time.Minute)
						s.Close()
					}
				case "promoted and replaced":
					cut()
					promoted, err := standby.Promote(w.Context(), db.HandoverState{}, nil)
					w.must(err)
					w.must(promoted.Close(w.Context()))
					d = w.open("b", db.Options{})
					w.holdOver(d, standby.Replica())
				case "cut off":
					cut()
				case "finished":
					s.Close()
				}
				w.commit(d, kv.Batch{Clears: []kv.Span{kv.Prefix([]byte("row"))}})
				w.fill(d, "new")
				time.Sleep(time.Minute)
				w.collect(d)
				time.Sleep(time.Minute)
				if strings.HasSuffix(how, "finished") {
					if slices.Contains(w.stored("pack"), packs[0]) {
						t.Error("the old pages are still held")
					}
					return
				}
				got, err := s.Get(w.Context(), row(10_000))
				if how == "cut off" && (!errors.As(err, new(*base.Elsewhere)) || base.IsCorruption(err)) {
					t.Errorf("got %q and %v, want the read left to the owner", got, err)
				} else if how != "cut off" && (err != nil || string(got.Data()) != "old") {
					t.Errorf("got %q and %v", got, err)
				}
			})
		})
	}
}

func TestOldReadersOfAReplicaGiveWayWhenMemoryIsShort(t *testing.T) {
	inWorld(t, func(w *world) {
		d, env := w.open("a", db.Options{}), w.env("replica")
		env.MemtableBytes = 4 << 20
		standby := w.follow(env, db.Options{})
		w.connect(d, standby, nil)
		var readers []*db.Snapshot
		for range 12 {
			w.commit(d, set("k", noise(300<<10)))
			readers = append(readers, w.snapshotOf(standby.Replica()))
			w.must(d.Checkpoint(w.Context()))
			time.Sleep(10 * time.Second)
		}
		if _, err := readers[0].Get(w.Context(), []byte("k")); !errors.As(err, new(*base.Elsewhere)) {
			t.Errorf("the oldest was not left to the owner: %v", err)
		}
		_, err := readers[len(readers)-1].Get(w.Context(), []byte("k"))
		w.must(err)
	})
}

func TestStuckReplicaSlowsNoCommitAndCatchesUp(t *testing.T) {
	inWorld(t, func(w *world) {
		d, s := w.open("a", db.Options{CheckpointBytes: 200 << 10}), w.follow(w.env("replica"), db.Options{})
		stuckFrom := time.Now().Add(5 * time.Second)
		w.connect(d, s, func() {
			if time.Now().After(stuckFrom) {
				time.Sleep(time.Until(stuckFrom.Add(time.Minute)))
			}
		})
		if longest := w.load(d, "k", 6000, 5*time.Millisecond, "value"); longest > time.Second {
			t.Errorf("a commit took %v", longest)
		}
		w.wantPassedOn(s.Replica())
		time.Sleep(time.Minute)
		w.wantOnReplica(s.Replica(), "k005999", "value")
	})
}

func TestStandbyThatIsCutOffFromTheStoreQueuesLittleLog(t *testing.T) {
	inWorld(t, func(w *world) {
		d, s := w.open("a", db.Options{}), w.follow(w.env("replica"), db.Options{})
		w.connect(d, s, nil)
		w.store.SetOutage("replica", simstore.BlackHole)
		w.commit(d, set("spilled", noise(2<<20)))
		for i := range 150 {
			w.commit(d, set(fmt.Sprint(i), noise(100<<10)))
			if queued := s.QueuedBytes(); queued > 9<<20 {
				t.Fatalf("%d bytes are queued", queued)
			}
		}
		w.store.SetOutage("replica", simstore.NoOutage)
		w.commit(d, set("k", "last"))
		time.Sleep(time.Minute)
		w.wantOnReplica(s.Replica(), "k", "last")
	})
}

func TestReplicaWithNoRoomPassesReadsOnUntilACheckpoint(t *testing.T) {
	inWorld(t, func(w *world) {
		d, env := w.open("a", db.Options{}), w.env("replica")
		env.MemtableBytes = 1 << 20
		s := w.follow(env, db.Options{})
		w.connect(d, s, nil)
		w.load(d, "k", 1000, 5*time.Millisecond, noise(1000))
		w.wantPassedOn(s.Replica())
		go d.Checkpoint(w.Context())
		w.load(d, "l", 100, 50*time.Millisecond, "value") // some of which it drops, and must ask for again
		w.wantOnReplica(s.Replica(), "l000000", "value")
		s.Close()
		if held := env.StandbyBytes(); held != 0 {
			t.Errorf("%d bytes are still charged", held)
		}
	})
}

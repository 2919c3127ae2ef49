package db_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/history"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/ledger"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

const fortnight = 14 * 24 * time.Hour

// source is a database whose past a test will ask for.
type source struct {
	*db.DB
	t      *testing.T
	bucket *simstore.Memory
	packs  *heldPacks
	env    *db.Env
}

// heldPacks keeps checkpoints from finishing, for as long as until is open.
type heldPacks struct {
	objstore.Bucket
	until chan struct{}
}

func (h *heldPacks) Create(ctx context.Context, name string, data []byte) error {
	if strings.Contains(name, "/pack/") && h.until != nil {
		<-h.until
	}
	return h.Bucket.Create(ctx, name, data)
}

func withSource(t *testing.T, test func(s *source)) {
	synctest.Test(t, func(t *testing.T) {
		s := &source{t: t, bucket: simstore.NewMemory()}
		s.packs = &heldPacks{Bucket: s.bucket}
		s.env = dbtest.NewEnv(t, s.packs)
		s.DB = dbtest.OpenIn(t, s.env, base.NewDatabaseID(), db.Options{})
		test(s)
	})
}

func (s *source) ok(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *source) set(d *db.DB, key string, value kv.Value) base.Commit {
	s.t.Helper()
	commit, err := d.Commit(s.t.Context(), kv.Batch{Writes: []kv.Write{{Key: []byte(key), Value: value}}})
	s.ok(err)
	return commit
}

func (s *source) restore(at base.Timestamp) (base.DatabaseID, error) {
	id := base.NewDatabaseID()
	_, err := s.Restore(s.t.Context(), id, at, fortnight, func(_, _ uint64) {})
	return id, err
}

func (s *source) value(open func() (*db.Snapshot, error), key string) kv.Value {
	s.t.Helper()
	snapshot, err := open()
	s.ok(err)
	defer snapshot.Close()
	value, err := snapshot.Get(s.t.Context(), []byte(key))
	s.ok(err)
	return value
}

func TestRestoreClosesThePast(t *testing.T) {
	withSource(t, func(s *source) {
		s.set(s.DB, "k", kv.NewValue(nil))
		time.Sleep(time.Hour)
		now := base.TimestampOf(time.Now())
		_, err := s.restore(now + 1)
		if outside, ok := errors.AsType[*history.RangeError](err); !ok || outside.Latest != now {
			t.Fatalf("a restore to the future gave %v", err)
		}
		_, err = s.restore(now)
		s.ok(err)

		behind := dbtest.NewEnv(s.t, s.bucket)
		behind.Clock = slowClock{behind.Clock}
		if next := s.set(dbtest.OpenIn(s.t, behind, s.ID(), db.Options{}), "k", nil); next.Time <= now {
			t.Errorf("a commit is stamped %v, after a restore to %v that lacks it", next.Time, now)
		}
	})
}

func TestWritesToACopyAreDurableAndItsOwn(t *testing.T) {
	withSource(t, func(s *source) {
		old := kv.NewValue([]byte("old"))
		id, err := s.restore(s.set(s.DB, "k", old).Time)
		s.ok(err)
		restored := dbtest.OpenIn(s.t, s.env, id, db.Options{})
		s.set(restored, "k", kv.NewValue([]byte("new")))
		restored.Abort()
		if got := s.value(dbtest.OpenIn(s.t, dbtest.NewEnv(s.t, s.bucket), id, db.Options{}).Snapshot, "k"); string(got.Data()) != "new" {
			t.Errorf("after a crash the copy has %q", got)
		}
		if got := s.value(s.Snapshot, "k"); !bytes.Equal(got, old) {
			t.Errorf("the source has %q", got)
		}
	})
}

func TestRestoreRefusesAGapOrAShortArchive(t *testing.T) {
	for _, harm := range []string{"gap", "short"} {
		withSource(t, func(s *source) {
			ctx := s.t.Context()
			var last base.Commit
			for i := range 4 { // each is archived alone, and all before the first checkpoint
				last = s.set(s.DB, fmt.Sprint(i), kv.NewValue(nil))
				time.Sleep(12 * time.Second)
			}
			victim := s.Manifest().Archives[1]
			name := s.Log().Lineage.Archive(victim.ID)
			if harm == "short" {
				data, _ := s.bucket.Get(ctx, name, objstore.Range{})
				s.ok(s.bucket.Put(ctx, name, data[:len(data)-1]))
			} else {
				s.ok(s.Checkpoint(ctx))
				_, _, err := s.Maintain(ctx, db.Maintenance{Prune: ledger.Prune{Archives: []base.ArchiveRef{victim}}})
				s.ok(err)
			}
			if _, err := s.restore(last.Time - 1); !errors.As(err, new(*base.CorruptionError)) {
				t.Errorf("%s: got %v", harm, err)
			}
		})
	}
}

func TestBranchDuringACheckpointKeepsItsBlobs(t *testing.T) {
	withSource(t, func(s *source) {
		ctx := s.t.Context()
		s.set(s.DB, "early", kv.NewValue(nil))
		s.packs.until = make(chan struct{})
		go s.Checkpoint(ctx)
		time.Sleep(time.Second)

		image, err := s.Upload(ctx, []byte("image"))
		s.ok(err)
		s.ok(image.Wait(ctx))
		s.set(s.DB, "k", kv.NewValue(nil, image.Ref))
		image.Release()
		_, err = s.Branch(ctx, base.NewDatabaseID())
		s.ok(err)
		close(s.packs.until)

		gone := s.set(s.DB, "k", nil)
		s.ok(s.Checkpoint(ctx))
		timeline, needs, err := s.Maintain(ctx, db.Maintenance{Horizon: gone.Time})
		s.ok(err)
		s.ok(timeline.Garbage(ctx, needs, func(d ledger.Dead) error {
			if d.ID == image.Ref.ID {
				t.Errorf("the branch's image is garbage: %+v, with the pin %+v", d, timeline.Manifest.Pins)
			}
			return nil
		}, func(base.ArchiveRef) error { return nil }))
	})
}

func TestViewOfMoreLogThanFitsInMemory(t *testing.T) {
	withSource(t, func(s *source) {
		ctx := s.t.Context()
		var last base.Commit
		for i := range 5 {
			last = s.set(s.DB, fmt.Sprint(i), kv.NewValue(bytes.Repeat([]byte{byte(i)}, 2000)))
			time.Sleep(11 * time.Second)
		}
		s.env.MemtableBytes = 32 << 10
		packs := func() int {
			entries, _ := s.bucket.List(ctx, s.ID().String()+"/pack/", "", 100)
			return len(entries)
		}
		view, err := s.ViewAt(ctx, last.Time-1, fortnight)
		s.ok(err)
		for i := range 5 {
			if got := s.value(view.Snapshot, fmt.Sprint(i)); got.Exists() != (i < 4) || i < 4 && got.Data()[1999] != byte(i) {
				t.Errorf("key %d has %.10q", i, got)
			}
		}
		scratch := packs()
		view.Close()
		synctest.Wait()
		if scratch == 0 || packs() != 0 {
			t.Errorf("there were %d scratch packs, and %d are left", scratch, packs())
		}
	})
}

// A load's log is in blobs, and its archives are next to empty.
func TestSpilledLogCountsTowardsARestore(t *testing.T) {
	withSource(t, func(s *source) {
		ctx := s.t.Context()
		const loaded = 3 << 20
		for _, key := range strings.Fields("a b c") {
			commitNoise(s.t, s.DB, key, loaded/3)
		}
		last := s.Last()
		s.set(s.DB, "later", kv.NewValue(nil))
		s.ok(s.Checkpoint(ctx))
		timeline, err := s.Timeline(ctx)
		s.ok(err)
		route, err := timeline.Route(ctx, last.Time)
		s.ok(err)
		if route.Log.Bytes() < loaded || route.Log.Archives[0].Bytes > 1000 {
			s.t.Errorf("a load of %d bytes left a log of %d: %+v", loaded, route.Log.Bytes(), route.Log.Archives)
		}
	})
}

func TestABranchOfOneCheckpointTooManyIsRefusedButNoRestoreIs(t *testing.T) {
	withSource(t, func(s *source) {
		var last base.Commit
		branchAnew := func() error {
			last = s.set(s.DB, "k", kv.NewValue(nil))
			s.ok(s.Checkpoint(s.t.Context()))
			_, err := s.Branch(s.t.Context(), base.NewDatabaseID())
			return err
		}
		for range 256 {
			s.ok(branchAnew())
		}
		if err := branchAnew(); !errors.Is(err, base.ErrTooLarge) || len(s.Manifest().Pins) != 256 {
			s.t.Errorf("a branch of the 257th checkpoint got %v, and left %d pins", err, len(s.Manifest().Pins))
		}
		_, err := s.restore(last.Time)
		s.ok(err)
		s.set(s.DB, "k", nil)
	})
}

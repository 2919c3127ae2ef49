package check_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/gc"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/tool/check"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// replaceImages overwrites one row's image three times a checkpoint.
func replaceImages(t *testing.T, d *db.DB, n int) {
	for i := range n {
		u, err := d.Upload(t.Context(), fmt.Append(nil, "image", i))
		must(t, err)
		must(t, u.Wait(t.Context()))
		_, err = d.Commit(t.Context(), kv.Batch{Writes: []kv.Write{{Key: []byte("k"), Value: kv.NewValue(nil, u.Ref)}}})
		must(t, err)
		u.Release()
		time.Sleep(21 * time.Second)
	}
}

// readOnly fails the test at any write, and calls before ahead of each read.
type readOnly struct {
	objstore.Bucket
	before func(name string)
}

func (readOnly) Create(context.Context, string, []byte) error { panic("check has written") }
func (readOnly) Delete(context.Context, []string) error       { panic("check has deleted") }

func (r readOnly) Get(ctx context.Context, name string, part objstore.Range) ([]byte, error) {
	r.before(name)
	return r.Bucket.Get(ctx, name, part)
}

func TestEveryLostOrCorruptedObjectIsNamed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, bucket := t.Context(), simstore.NewMemory()
		d := dbtest.OpenIn(t, dbtest.NewEnv(t, bucket), base.NewDatabaseID(), db.Options{})
		replaceImages(t, d, 10)
		must(t, d.Close(ctx))
		run := func() check.Report {
			report, err := check.Run(ctx, dbtest.NewEnv(t, readOnly{bucket, func(string) {}}), d.ID(), false)
			must(t, err)
			return report
		}

		entries, err := bucket.List(ctx, "", "", objstore.MaxBatch)
		must(t, err)
		if r := run(); len(r.Problems) > 0 || r.Garbage.Objects > 0 || r.Live.Objects+r.History.Objects+r.Fences.Objects+r.Mirrors.Objects != int64(len(entries)) {
			t.Fatalf("of %d objects: %+v", len(entries), r)
		}
		for _, entry := range entries {
			if _, accounted := layout.ParseShared(d.ID(), entry.Name); !accounted {
				continue
			}
			whole, _ := bucket.Get(ctx, entry.Name, objstore.Range{})
			flipped := slices.Clone(whole)
			flipped[len(flipped)/2] ^= 1
			for harm, err := range map[string]func() error{
				"flipped": func() error { return bucket.Put(ctx, entry.Name, flipped) },
				"lost":    func() error { return bucket.Delete(ctx, []string{entry.Name}) },
			} {
				must(t, err())
				if problems := run().Problems; len(problems) != 1 || !strings.Contains(problems[0], entry.Name) {
					t.Errorf("with %s %s: %q", entry.Name, harm, problems)
				}
			}
			must(t, bucket.Put(ctx, entry.Name, whole))
		}
	})
}

func TestWhatTheCollectorDeletesMeanwhileIsNotCorruption(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, bucket := t.Context(), simstore.NewMemory()
		env := dbtest.NewEnv(t, bucket)
		d := dbtest.OpenIn(t, env, base.NewDatabaseID(), db.Options{})
		collector := gc.New(env, d.ID())
		replaceImages(t, d, 10)
		time.Sleep(time.Hour)

		collected := make(chan struct{})
		go func() {
			defer close(collected)
			time.Sleep(time.Second)
			_, err := collector.Round(ctx, d, gc.Policy{Retention: time.Minute, Open: func(context.Context) (*db.DB, error) { return d, nil }})
			if err != nil {
				t.Error(err)
			}
		}()
		slow := readOnly{bucket, func(name string) {
			if strings.Contains(name, "/archive/") {
				<-collected
			}
		}}
		if report, err := check.Run(ctx, dbtest.NewEnv(t, slow), d.ID(), false); !errors.Is(err, check.ErrOvertaken) || len(report.Problems) > 0 {
			t.Errorf("got %v, and %q", err, report.Problems)
		}
	})
}

func TestADeepCheckThatIsOvertakenSaysSoSoon(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, bucket := t.Context(), simstore.NewMemory()
		env := dbtest.NewEnv(t, bucket)
		d := dbtest.OpenIn(t, env, base.NewDatabaseID(), db.Options{})
		collector := gc.New(env, d.ID())
		replaceImages(t, d, 60)
		time.Sleep(time.Hour)

		var once sync.Once
		var collected time.Time
		done := make(chan struct{})
		overtaken := readOnly{bucket, func(name string) {
			if !strings.Contains(name, "/blob/") {
				return
			}
			once.Do(func() {
				go func() {
					defer close(done)
					for range 2 { // the first only moves the horizon
						if _, err := collector.Round(ctx, d, gc.Policy{Retention: time.Minute, Open: func(context.Context) (*db.DB, error) { return d, nil }}); err != nil {
							t.Error(err)
						}
					}
					collected = time.Now()
				}()
			})
			<-done
		}}
		report, err := check.Run(ctx, dbtest.NewEnv(t, overtaken), d.ID(), true)
		if !errors.Is(err, check.ErrOvertaken) || len(report.Problems) > 0 {
			t.Errorf("got %v, and %q", err, report.Problems)
		}
		if took := time.Since(collected); took > 2*time.Minute {
			t.Errorf("it went on for %v", took)
		}
	})
}

// A writer deletes slots when it has archived its log twice more, and each branch makes it archive.
func TestACheckOutlastsTheArchivingOfTheLog(t *testing.T) {
	for n := range int64(4) {
		synctest.Test(t, func(t *testing.T) {
			ctx, bucket := t.Context(), simstore.NewMemory()
			d := dbtest.OpenIn(t, dbtest.NewEnv(t, bucket), base.NewDatabaseID(), db.Options{})
			commit := func() {
				if _, err := d.Commit(ctx, kv.Batch{}); err != nil {
					t.Error(err)
				}
			}
			commit()
			commit()
			var slotsRead atomic.Int64
			late := readOnly{bucket, func(name string) {
				if !strings.Contains(name, "/log/") || slotsRead.Add(1) != n+1 {
					return
				}
				for range 3 {
					commit()
					if _, err := d.Branch(ctx, base.NewDatabaseID()); err != nil {
						t.Error(err)
					}
					time.Sleep(time.Millisecond)
				}
			}}
			if report, err := check.Run(ctx, dbtest.NewEnv(t, late), d.ID(), false); err != nil || len(report.Problems) > 0 {
				t.Errorf("slot %d: got %v, and %q", n, err, report.Problems)
			}
		})
	}
}

// Each blob is sound in itself, so only the log's reference to it shows that it is the wrong one.
func TestABlobThatHoldsAnotherIsNamed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, bucket := t.Context(), simstore.NewMemory()
		d := dbtest.OpenIn(t, dbtest.NewEnv(t, bucket), base.NewDatabaseID(), db.Options{})
		replaceImages(t, d, 10)
		must(t, d.Close(ctx))
		blobs, err := bucket.List(ctx, d.ID().String()+"/blob/", "", objstore.MaxBatch)
		if err != nil || len(blobs) != 10 {
			t.Fatal(blobs, err)
		}
		for i, entry := range blobs {
			own, _ := bucket.Get(ctx, entry.Name, objstore.Range{})
			other, _ := bucket.Get(ctx, blobs[(i+1)%len(blobs)].Name, objstore.Range{})
			must(t, bucket.Put(ctx, entry.Name, other))
			report, err := check.Run(ctx, dbtest.NewEnv(t, bucket), d.ID(), false)
			if err != nil || len(report.Problems) != 1 || !strings.Contains(report.Problems[0], entry.Name) {
				t.Errorf("with another blob in %s: %q, %v", entry.Name, report.Problems, err)
			}
			must(t, bucket.Put(ctx, entry.Name, own))
		}
	})
}

func TestTheRecordOfAddressesIsChecked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, bucket, record := t.Context(), simstore.NewMemory(), "system/address/fffffffffffffffe"
		d := dbtest.OpenIn(t, dbtest.NewEnv(t, bucket), base.NewDatabaseID(), db.Options{})
		must(t, d.Close(ctx))
		must(t, bucket.Put(ctx, record, []byte("damaged")))
		report, err := check.Run(ctx, dbtest.NewEnv(t, bucket), d.ID(), false)
		if err != nil || len(report.Problems) != 1 || !strings.Contains(report.Problems[0], record) || !strings.Contains(report.Problems[0], "varve adopt") {
			t.Errorf("got %q, %v", report.Problems, err)
		}
	})
}

func TestTheManifestThatIdentifiesTheStoreIsChecked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, bucket := t.Context(), simstore.NewMemory()
		d := dbtest.OpenIn(t, dbtest.NewEnv(t, bucket), base.SystemDatabase, db.Options{})
		must(t, d.Close(ctx))
		first := layout.Manifest(base.SystemDatabase, 1)
		must(t, bucket.Put(ctx, first, []byte("damaged")))
		report, err := check.Run(ctx, dbtest.NewEnv(t, bucket), d.ID(), false)
		if err != nil || len(report.Problems) != 1 || !strings.Contains(report.Problems[0], first) {
			t.Errorf("got %q, %v", report.Problems, err)
		}
	})
}

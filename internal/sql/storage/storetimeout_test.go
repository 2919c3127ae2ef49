package storage_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/sql/storage"
)

// expectTimeout runs a statement with a store timeout of 5 s, and begins an outage when await returns.
// It returns with the outage still going on.
func (f *fixture) expectTimeout(store *simstore.Store, statement string, await func()) {
	f.t.Helper()
	c, answer := f.connect(), make(chan string, 1)
	c.exec("set varve_store_timeout = 5")
	go func() { answer <- c.answer(statement) }()
	await()
	store.SetOutage("node", simstore.Refuse)
	select {
	case got := <-answer:
		if got != "error 50001" {
			f.t.Errorf("%s gave %s", statement, got)
		}
	case <-time.After(12 * time.Second):
		f.t.Errorf("%s has had no answer: %+v", statement, f.database().Jobs())
		store.SetOutage("node", "")
		<-answer
	}
}

func TestAJobObeysTheStoreTimeoutAndIsResumed(t *testing.T) {
	const statement = "create unique index u on t (u)"
	for _, phase := range []string{"waiting", "reading rows", "merging runs", "writing pages"} {
		withSortedJobs(t, func(f *fixture, store *simstore.Store) {
			f.expectTimeout(store, statement, func() { f.awaitPhase(phase, 0) })
			resumed := f.inBackground(statement)
			store.SetOutage("node", "")
			if answer := resumed(); answer != "ok 0" {
				f.t.Fatal(phase, answer)
			}
			f.expectNoJob()
		})
	}
}

func TestAsOfObeysTheStoreTimeout(t *testing.T) {
	onSlowStore(t, func(f *fixture, store *simstore.Store) {
		f.exec("delete from t where id = 1")
		query := fmt.Sprintf("select count(*) from t as of '%s'", f.answer("select last_commit_time()"))
		f.expectTimeout(store, query, func() {})
		store.SetOutage("node", "")
		f.expect(query, fmt.Sprint(bigRows-1))
	})
}

// awaitIngesting returns when a checkpoint has begun to take in some pages.
func awaitIngesting(d *db.DB) {
	expired, cancel := context.WithCancel(context.Background())
	cancel()
	for d.AwaitIngestion(expired) == nil {
		time.Sleep(time.Millisecond)
	}
}

// The checkpoint takes the pages in after the statement has failed, and after it has been run again.
func TestAJobStopsWaitingForItsCheckpoint(t *testing.T) {
	const statement = "create unique index u on t (u)"
	withSortedJobs(t, func(f *fixture, store *simstore.Store) {
		d := f.db()
		f.expectTimeout(store, statement, func() { awaitIngesting(d) })
		time.AfterFunc(3*time.Second, func() { store.SetOutage("node", "") })
		f.exec(statement)
		f.expectNoJob()
	})
}

func TestAClearRemovesPagesThatWereNotWaitedFor(t *testing.T) {
	onSlowStore(t, func(f *fixture, _ *simstore.Store) {
		d, key := f.db(), []byte("\xfe unused")
		in, err := d.Ingest(f.t.Context())
		if err != nil {
			f.t.Fatal(err)
		}
		ctx, cancel := context.WithCancel(f.t.Context())
		go func() {
			awaitIngesting(d)
			cancel()
		}()
		if err := errors.Join(in.Write([]kv.Write{{Key: key, Value: kv.NewValue(nil)}}), in.Finish(ctx)); !errors.Is(err, context.Canceled) {
			f.t.Fatal(err)
		}
		in.Close()
		if _, err := d.Commit(f.t.Context(), kv.Batch{Clears: []kv.Span{kv.Prefix(key)}}); err != nil {
			f.t.Fatal(err)
		}
		f.checkpoint()
		latest, err := d.Latest()
		if err != nil {
			f.t.Fatal(err)
		}
		defer latest.Close()
		if value, err := latest.Get(f.t.Context(), key); err != nil || value.Exists() || d.Manifest().Checkpoint.Ingested == 0 {
			f.t.Errorf("got %q and %v from %+v", value, err, d.Manifest().Checkpoint)
		}
		f.verify()
	})
}

func TestChangesOfNamesAndAccountsObeyTheStoreTimeout(t *testing.T) {
	for _, statement := range []string{
		"create database e", "drop database d", "create user u", "alter database d read only = 1",
		"alter table t rename column id to n", "rename table t to u", "drop table t",
	} {
		for _, outageFor := range []time.Duration{0, 5 * time.Second} { // the system database's lease holds, or has lapsed
			synctest.Test(t, func(t *testing.T) {
				store := simstore.New(simstore.NewMemory(), 1)
				t.Cleanup(store.Close)
				c := newFixtureOn(t, store.Bucket("node")).connect()
				c.exec("create table t (id int)", "set varve_store_timeout = 2")
				store.SetOutage("node", simstore.Refuse)
				lifted := time.AfterFunc(time.Hour, func() { store.SetOutage("node", "") })
				defer lifted.Reset(0)
				time.Sleep(outageFor)
				began := time.Now()
				if answer := c.answer(statement); !strings.HasPrefix(answer, "error 5000") || time.Since(began) > 10*time.Second {
					t.Errorf("%v into an outage, %s gave %s after %v", outageFor, statement, answer, time.Since(began))
				}
			})
		}
	}
}

func TestReadsOfTheSystemDatabaseObeyTheStoreTimeout(t *testing.T) {
	for statement, outageFor := range map[string]time.Duration{
		"show databases": 5 * time.Second, "use unheard_of": 5 * time.Second,
		"select 1": time.Minute, // the node's copy of the accounts has expired
	} {
		synctest.Test(t, func(t *testing.T) {
			store := simstore.New(simstore.NewMemory(), 1)
			t.Cleanup(store.Close)
			c := newFixtureOn(t, store.Bucket("node")).connect()
			c.exec("set varve_store_timeout = 2")
			store.SetOutage("node", simstore.Refuse)
			defer store.SetOutage("node", "")
			time.Sleep(outageFor)
			began := time.Now()
			if answer := c.answer(statement); !strings.HasPrefix(answer, "error 5000") || time.Since(began) > 3*time.Second {
				t.Errorf("%s gave %s after %v", statement, answer, time.Since(began))
			}
		})
	}
}

// flakyBucket fails reads, or holds up the writes of blobs, while it is told to.
type flakyBucket struct {
	objstore.Bucket
	failsReads, holdsBlobs atomic.Bool
}

func (b *flakyBucket) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	if b.failsReads.Load() {
		return nil, simstore.ErrReset
	}
	return b.Bucket.Get(ctx, name, r)
}

func (b *flakyBucket) Create(ctx context.Context, name string, data []byte) error {
	if b.holdsBlobs.Load() && strings.Contains(name, "/blob/") {
		<-ctx.Done()
		return ctx.Err()
	}
	return b.Bucket.Create(ctx, name, data)
}

func withFlakyBucket(t *testing.T, test func(*fixture, *flakyBucket)) {
	defer storage.SortEveryJob()()
	synctest.Test(t, func(t *testing.T) {
		bucket := &flakyBucket{Bucket: simstore.NewMemory()}
		f := newFixtureOn(t, bucket)
		f.exec("create table t (id int primary key, k int)", "create database other")
		f.load("t", 1100, func(i int) string { return fmt.Sprintf("%d, %[1]d", i) })
		test(f, bucket)
	})
}

// takeBothPlaces keeps other databases' jobs waiting.
func (f *fixture) takeBothPlaces() (release func()) {
	other := f.databaseNamed("other").Manager().DB()
	_, first, _ := other.AdmitJob(f.t.Context())
	_, second, _ := other.AdmitJob(f.t.Context())
	return func() {
		first()
		second()
	}
}

func TestAWriteThatWasGivenUpIsNoOutage(t *testing.T) {
	withFlakyBucket(t, func(f *fixture, bucket *flakyBucket) {
		release := f.takeBothPlaces()
		built := f.inBackground("create index k on t (k)")
		time.Sleep(10 * time.Minute) // after which nothing has any more to write
		bucket.holdsBlobs.Store(true)
		upload, err := f.db().Upload(f.t.Context(), make([]byte, 100_000))
		if err != nil {
			f.t.Fatal(err)
		}
		time.Sleep(10 * time.Millisecond)
		upload.Release()
		time.Sleep(10 * time.Millisecond)
		bucket.holdsBlobs.Store(false)
		time.Sleep(2 * time.Minute)
		release()
		if answer := built(); answer != "ok 0" {
			f.t.Error(answer)
		}
	})
}

func TestAJobObeysTheStoreTimeoutWhenOnlyReadsFail(t *testing.T) {
	withFlakyBucket(t, func(f *fixture, bucket *flakyBucket) {
		const statement = "create index k on t (k)"
		release := f.takeBothPlaces()
		built := f.inBackground(statement)
		time.Sleep(time.Minute)
		d, over := f.db(), time.Now().Add(3*time.Minute)
		bucket.failsReads.Store(true)
		time.AfterFunc(time.Until(over), func() { bucket.failsReads.Store(false) })
		release()
		go func() { // the store goes on answering something
			for ; time.Now().Before(over); time.Sleep(time.Second) {
				d.Commit(f.t.Context(), kv.Batch{Clears: []kv.Span{kv.Prefix([]byte("\xfe unused"))}})
			}
		}()
		if answer := built(); answer != "error 50001" || time.Until(over) < 2*time.Minute {
			f.t.Errorf("got %s, %v before the end of the outage", answer, time.Until(over))
		}
		time.Sleep(time.Until(over) + time.Second)
		f.exec(statement)
		f.expectNoJob()
	})
}

// The first chunk waits for its upload, so it is the store's fault that the second is early.
func TestAnOutageDoesNotCountAgainstAMissingChunk(t *testing.T) {
	withFlakyBucket(t, func(f *fixture, bucket *flakyBucket) {
		other := f.databaseNamed("other").Manager().DB()
		_, release, _ := other.AdmitJob(f.t.Context())
		defer release()
		f.exec("create table a (id int primary key, b longblob)", "alter table a start import 'x'",
			"set varve_store_timeout = 600, varve_import_chunk = 1", "insert into a values (1, '')", "set varve_import_chunk = 0")
		go func() {
			if _, release, err := other.AdmitJob(f.t.Context()); err == nil {
				release()
			}
		}()
		bucket.holdsBlobs.Store(true)
		time.AfterFunc(2*time.Minute, func() { bucket.holdsBlobs.Store(false) })
		f.expect("insert into a values (0, repeat('x', 200000))", "ok 1")
		f.exec("set varve_import_chunk = -1")
		f.expect("alter table a finish import 'x' after 2 chunks", "ok 2")
	})
}

// The store answers all but the upload, so there is no outage. The import keeps its place for a few minutes, but not for ever.
func TestAChunkThatWaitsForItsUploadIsNotMissing(t *testing.T) {
	for delay, want := range map[time.Duration]string{2 * time.Minute: "ok 1", 7 * time.Minute: "error 50001"} {
		withFlakyBucket(t, func(f *fixture, bucket *flakyBucket) {
			other := f.databaseNamed("other").Manager().DB()
			_, release, _ := other.AdmitJob(f.t.Context())
			defer release()
			f.exec("create table a (id int primary key, b longblob)", "alter table a start import 'x'",
				"set varve_store_timeout = 600, varve_import_chunk = 2", "insert into a values (2, '')", "set varve_import_chunk = 0")
			ctx, stop := context.WithCancel(f.t.Context())
			var neighbour sync.WaitGroup
			defer neighbour.Wait()
			defer stop()
			neighbour.Go(func() {
				if _, release, err := other.AdmitJob(ctx); err == nil {
					release()
				}
			})
			neighbour.Go(func() {
				for clock.Sleep(ctx, 200*time.Millisecond) == nil {
					other.Commit(ctx, kv.Batch{})
				}
			})
			bucket.holdsBlobs.Store(true)
			defer bucket.holdsBlobs.Store(false)
			defer time.AfterFunc(delay, func() { bucket.holdsBlobs.Store(false) }).Stop()
			f.expect("insert into a values (0, repeat('x', 200000))", want)
			time.Sleep(10 * time.Second) // the wait for the upload does not count against the next chunk either
			f.exec("set varve_import_chunk = 1")
			f.expect("insert into a values (1, '')", want)
		})
	}
}

func TestAChunkWhoseImportStopsIsToldToStartAgain(t *testing.T) {
	withFlakyBucket(t, func(f *fixture, bucket *flakyBucket) {
		f.exec("create table a (id int primary key, b longblob)", "alter table a start import 'x'", "set varve_store_timeout = 600, varve_import_chunk = 0")
		bucket.holdsBlobs.Store(true)
		defer bucket.holdsBlobs.Store(false)
		f.expect("insert into a values (0, repeat('x', 200000))", "error 50001")
		if _, err := f.Query("insert into a values (0, '')"); err == nil || !strings.Contains(err.Error(), "START IMPORT resumes") {
			f.t.Errorf("got %v", err)
		}
	})
}

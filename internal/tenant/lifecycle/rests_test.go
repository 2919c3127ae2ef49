package lifecycle_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/tenant/system"
)

// tenantReads counts the reads and listings under the tenants' prefixes.
type tenantReads struct {
	objstore.Bucket
	mu                   sync.Mutex
	total, running, most int
}

func (b *tenantReads) count(name string) (done func()) {
	if id, _, _ := strings.Cut(name, "/"); len(id) != 32 || id == base.SystemDatabase.String() {
		return func() {}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.total, b.running, b.most = b.total+1, b.running+1, max(b.most, b.running+1)
	return func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.running--
	}
}

func (b *tenantReads) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	defer b.count(name)()
	return b.Bucket.Get(ctx, name, r)
}

func (b *tenantReads) List(ctx context.Context, prefix, after string, limit int) ([]objstore.Entry, error) {
	defer b.count(prefix)()
	return b.Bucket.List(ctx, prefix, after, limit)
}

// during returns how many there were in a period, and the most at once.
func (b *tenantReads) during(period time.Duration) (total, most int) {
	b.mu.Lock()
	b.total, b.most = 0, 0
	b.mu.Unlock()
	time.Sleep(period)
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.total, b.most
}

// onDatedStore gives a test a store that tells the time, and a way to start nodes on it.
func onDatedStore(t *testing.T, test func(reads *tenantReads, start func() *rig)) {
	synctest.Test(t, func(t *testing.T) {
		store := simstore.New(simstore.NewMemory(), 1)
		t.Cleanup(store.Close)
		store.SetFaults(simstore.Faults{Latency: simstore.Delay{Min: 50 * time.Millisecond, Max: 50 * time.Millisecond}}) // so that no read is hedged
		reads := &tenantReads{Bucket: simstore.Dated{Bucket: store.Bucket("node"), Now: time.Now}}
		test(reads, func() *rig {
			cfg := dbtest.NewEnv(t, reads).EnvConfig
			cfg.Store = objstore.NewClient(reads, objstore.Config{Clock: cfg.Clock})
			return brieflyOpenRigIn(t, db.NewEnv(cfg), time.Minute)
		})
	})
}

func TestIdleDatabasesCostNoRequestUntilSomethingIsDue(t *testing.T) {
	for _, databases := range []int{5, 500} {
		onDatedStore(t, func(reads *tenantReads, start func() *rig) {
			r := start()
			var change system.Change
			for i := range databases {
				change.Link = append(change.Link, system.Database{Name: fmt.Sprint("d", i), ID: base.NewDatabaseID()})
				r.must(r.node.Create(r.ctx, change.Link[i].ID))
			}
			r.must(r.System.Apply(r.ctx, change))
			if total, most := reads.during(retention / 4); total < databases || total > 4*databases || most > 16 {
				r.t.Errorf("the first looks at %d databases took %d requests, and %d at once", databases, total, most)
			}
			r.stop()
			r = start()
			if total, _ := reads.during(retention / 4); total > 0 {
				r.t.Errorf("after a restart, %d idle databases took %d requests", databases, total)
			}
			r.must(r.SetRetention(r.ctx, "d0", retention/2))
			if total, _ := reads.during(retention / 4); total == 0 || total > 4 {
				r.t.Errorf("a new retention for one database led to %d requests", total)
			}
		})
	}
}

func TestHistoryExpiresOnTimeThoughNobodyHeardThatARestWasBroken(t *testing.T) {
	onDatedStore(t, func(_ *tenantReads, start func() *rig) {
		const imageBytes = 100 << 10
		r := start()
		id := r.create("shop").ID()
		resting := func() bool { return r.state().Rest(id) != system.Rest{} }
		time.Sleep(retention / 8)
		wasResting := resting()
		r.open("shop")
		time.Sleep(50 * time.Second)
		if !wasResting || resting() {
			r.t.Fatalf("it rested while closed: %v; and while open: %v", wasResting, resting())
		}
		time.Sleep(retention / 8)

		r.Close() // the scheduler dies before it can hear of what follows
		d := r.open("shop")
		upload, err := d.Upload(r.ctx, make([]byte, imageBytes))
		r.must(err)
		r.must(upload.Wait(r.ctx))
		r.must(second(d.Commit(r.ctx, kv.Batch{Writes: []kv.Write{{Key: []byte("k"), Value: kv.NewValue(nil, upload.Ref)}}})))
		upload.Release()
		r.say("shop", "in place of the image")
		r.stop()
		r = start()
		if !resting() {
			r.t.Fatal("the rest has been ended after all")
		}
		time.Sleep(retention + retention/3)
		if held := r.check(id); held.Live.Bytes+held.History.Bytes+held.Garbage.Bytes >= imageBytes {
			r.t.Errorf("the image is still kept: %+v", held)
		}
	})
}

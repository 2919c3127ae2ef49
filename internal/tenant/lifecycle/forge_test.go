package lifecycle_test

import (
	"maps"
	"math"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/engine/cache"
	"github.com/varvedb/varve/internal/engine/checkpoint"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/ledger"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/engine/pack"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/tenant/system"
)

// A writer at 5,000 commits/s.
const (
	commitEvery          = 200 * time.Microsecond
	commitsPerGroup      = 50
	commitsPerArchive    = 50_000
	commitsPerCheckpoint = 75_000
)

// forger writes what a writer at peak load would leave in the store, in a small
// part of the time that committing it all would take.
type forger struct {
	*rig
	catalog *catalog
	lineage layout.Lineage
	pages   *pack.Store
	lastID  base.ObjectID
	last    base.Commit
	state   ledger.Checkpoint
}

// forge begins a database with the catalog's rows, a day ago.
func (c *catalog) forge(b *testing.B) *forger {
	f := &forger{
		rig: c.start(b, simstore.Faults{}), catalog: c, lineage: layout.Lineage{DB: base.NewDatabaseID()},
		lastID: base.ObjectID{Epoch: 1}, last: base.Commit{Time: base.TimestampOf(time.Now().Add(-24 * time.Hour))},
	}
	pages, err := cache.New(cache.Config{MemoryBytes: 1 << 30}) // the node's would stay in memory until the benchmark ends
	f.must(err)
	f.pages = pack.NewStore(f.Env.Store, pages, f.lineage)
	var batch kv.Batch
	for row := range uint64(*rows) {
		batch.Writes = append(batch.Writes, kv.Write{Key: rowKey('r', row), Value: rowValue(row, 0)})
		if len(batch.Writes) == 1_000_000 || int(row) == *rows-1 {
			f.commit()
			f.checkpoint(batch)
			batch = kv.Batch{}
		}
	}
	return f
}

func (f *forger) newID() base.ObjectID {
	f.lastID.Number++
	return f.lastID
}

func (f *forger) commit() base.Commit {
	f.last = base.Commit{Seq: f.last.Seq + 1, Time: base.TimestampOf(f.last.Time.Time().Add(commitEvery))}
	return f.last
}

func (f *forger) checkpoint(changes kv.Batch, archives ...base.ArchiveRef) {
	in := checkpoint.Input{Commit: f.last, Changes: changes, Log: checkpoint.Log{Archives: archives}.Ready}
	in.Sizes.Workers, in.Sizes.ReleasePages = runtime.GOMAXPROCS(0), math.MaxInt32
	var err error
	f.state, err = checkpoint.Write(f.ctx, f.pages, f.newID, f.state, in)
	f.must(err)
}

// age checkpoints n sales, and keeps none of their history.
func (f *forger) age(n int) {
	for ; n > 0; n -= commitsPerCheckpoint {
		latest := make(map[string]kv.Write)
		for range min(n, commitsPerCheckpoint) {
			f.commit()
			for _, w := range f.catalog.nextSale().Writes {
				latest[string(w.Key)] = w
			}
		}
		f.checkpoint(kv.Batch{Writes: slices.SortedFunc(maps.Values(latest), kv.ByKey)})
		var dead []string
		f.must(ledger.Open(f.pages, f.state).DeadPacks(f.ctx, func(d ledger.Dead) error {
			if d.Died == f.state.Number {
				dead = append(dead, f.lineage.Pack(d.ID))
			}
			return nil
		}))
		f.must(f.Env.Store.Delete(f.ctx, dead))
	}
}

// log archives n sales.
func (f *forger) log(n int) (archives []base.ArchiveRef) {
	for ; n > 0; n -= commitsPerArchive {
		sales := make([]kv.Batch, min(n, commitsPerArchive))
		for i := range sales {
			sales[i] = f.catalog.nextSale()
		}
		archives = append(archives, f.archive(sales))
	}
	return archives
}

func (f *forger) archive(commits []kv.Batch) base.ArchiveRef {
	after := f.last
	var groups []wal.Group
	for batches := range slices.Chunk(commits, commitsPerGroup) {
		g := wal.Group{First: f.last.Seq + 1}
		var payloads []byte
		for _, b := range batches {
			g.Times, payloads = append(g.Times, f.commit().Time), codec.AppendBytes(payloads, b.Encode())
		}
		g.Body = codec.Compress(nil, payloads)
		groups = append(groups, g)
	}
	ref, err := wal.Log{Store: f.Env.Store, Lineage: f.lineage}.WriteArchive(f.ctx, f.newID(), after, groups)
	f.must(err)
	return ref
}

// publish makes the last checkpoint the database "shop", and stops the forger's node.
func (f *forger) publish(horizon base.Timestamp) {
	m := manifest.Manifest{Lineage: f.lineage, Epoch: f.lastID.Epoch, Checkpoint: f.state, Archived: f.last}
	m.Horizon = horizon
	f.must(manifest.Start(f.ctx, f.Env.Store, f.Env.Clock, m))
	f.must(f.System.Apply(f.ctx, system.Change{Link: []system.Database{{Name: "shop", ID: f.lineage.DB}}}))
	f.stop()
}

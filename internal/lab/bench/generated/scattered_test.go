package generated

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"flag"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/cache"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/lab/bench/load"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

var (
	usedRows = flag.Int("scattered.rows", 3000, "rows in the working set")
	rowGap   = flag.Int("scattered.gap", 32, "rows from each of those to the next; a leaf has 31")
	fill     = flag.Float64("scattered.fill", 0.5, "the working set's share of the disk cache")
	skew     = flag.Float64("scattered.skew", 0.95, "of the traffic")
	writes   = flag.Float64("scattered.writes", 0.4, "share of lookups that go on to update their row")
)

const rowBytes = 512

func rowKey(id int64) []byte { return binary.BigEndian.AppendUint64(nil, uint64(id)) }

// rowValue is half noise, so it compresses to about half.
func rowValue(id int64, version uint32) kv.Value {
	value, noise := make([]byte, rowBytes-8), rand.NewPCG(uint64(id), uint64(version))
	for i := 8; i < len(value)/2; i += 8 {
		binary.LittleEndian.PutUint64(value[i:], noise.Uint64())
	}
	return value
}

// scattered is a generated table, of which one row in each gap is in use.
type scattered struct {
	*testing.T
	shape
	store    *simstore.Store
	bucket   *countingBucket
	id       base.DatabaseID
	db       *db.DB
	versions []uint32
	random   *rand.Rand
	zipf     *load.Zipf
}

type shape struct {
	rows, gap int
	limits    cache.Config // of each node
}

type countingBucket struct {
	objstore.Bucket
	queries, others, bytes atomic.Int64 // GETs, by whether a query sent them
	bundles, bundledBytes  atomic.Int64 // PUTs
	withheld               atomic.Value // a name whose GETs hang
}

func isBundle(name string) bool { return strings.HasSuffix(name, ".bundle") }

func (b *countingBucket) Create(ctx context.Context, name string, data []byte) error {
	if isBundle(name) {
		b.bundles.Add(1)
		b.bundledBytes.Add(int64(len(data)))
	}
	return b.Bucket.Create(ctx, name, data)
}

func (b *countingBucket) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	if b.withheld.Load() == name {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	if objstore.PriorityOf(ctx) == objstore.PriorityQuery {
		b.queries.Add(1)
	} else {
		b.others.Add(1)
	}
	b.bytes.Add(r.Length)
	return b.Bucket.Get(ctx, name, r)
}

func newScattered(t *testing.T, sh shape) *scattered {
	generate := func(json.RawMessage) ([]Index, error) {
		return []Index{{Entries: int64(sh.rows * sh.gap), Key: rowKey, Value: func(i int64) kv.Value { return rowValue(i, 0) }}}, nil
	}
	backing, err := NewBucket(t.Context(), simstore.NewMemory(), generate)
	must(t, err)
	s := &scattered{
		T: t, shape: sh, store: simstore.New(backing, 1), id: base.NewDatabaseID(), versions: make([]uint32, sh.rows),
		random: rand.New(rand.NewPCG(1, 2)), zipf: load.NewZipf(uint64(sh.rows), *skew),
	}
	t.Cleanup(s.store.Close)
	s.bucket = &countingBucket{Bucket: s.store.Bucket("node")}
	env := s.newNode()
	must(t, db.Create(t.Context(), env, s.id))
	m, err := manifest.Newest(t.Context(), env.Store, s.id)
	must(t, err)
	_, err = Graft(t.Context(), env, m, generate, json.RawMessage("{}"))
	must(t, err)
	s.open()
	return s
}

func (s *scattered) newNode() *db.Env {
	if s.limits.DiskBytes > 0 {
		s.limits.Dir = s.TempDir()
	}
	c, err := cache.New(s.limits)
	must(s.T, err)
	s.Cleanup(func() { c.Close() })
	return db.NewEnv(db.EnvConfig{Store: objstore.NewClient(s.bucket, objstore.Config{}), Cache: c, Clock: clock.Runtime()})
}

func (s *scattered) open() {
	d, err := db.Open(s.Context(), s.newNode(), s.id, db.Options{CheckpointEvery: 1000 * time.Hour, HeatEvery: 1000 * time.Hour})
	must(s.T, err)
	s.Cleanup(d.Abort)
	s.db = d
}

func (s *scattered) read(row int) {
	snapshot, err := s.db.Latest()
	must(s.T, err)
	defer snapshot.Close()
	id := int64(row * s.gap)
	value, err := snapshot.Get(s.Context(), rowKey(id))
	must(s.T, err)
	if !bytes.Equal(value, rowValue(id, s.versions[row])) {
		s.Fatalf("row %d is not at version %d", row, s.versions[row])
	}
	synctest.Wait() // for the disk, which real traffic would not outrun
}

func (s *scattered) readAll() {
	for _, row := range s.random.Perm(s.rows) {
		s.read(row)
	}
}

// trade makes some lookups for each row in use, in forty checkpoints, and returns the share that missed.
func (s *scattered) trade(lookupsPerRow int) float64 {
	const checkpoints = 40
	lookups, queries, others := s.rows*lookupsPerRow/checkpoints, s.bucket.queries.Load(), s.bucket.others.Load()
	for range checkpoints {
		var written []int
		for range lookups {
			row := int(s.zipf.Draw(s.random))
			s.read(row)
			if s.random.Float64() < *writes {
				written = append(written, row)
			}
		}
		slices.Sort(written)
		var batch kv.Batch
		for _, row := range slices.Compact(written) {
			s.versions[row]++
			id := int64(row * s.gap)
			batch.Writes = append(batch.Writes, kv.Write{Key: rowKey(id), Value: rowValue(id, s.versions[row])})
		}
		_, err := s.db.Commit(s.Context(), batch)
		must(s.T, err)
		must(s.T, s.db.Checkpoint(s.Context()))
	}
	share := func(now, before int64) float64 { return float64(now-before) / float64(lookups*checkpoints) }
	missed := share(s.bucket.queries.Load(), queries)
	s.Logf("%.2f%% of lookups missed; checkpoints sent %.4f GETs for each", 100*missed, share(s.bucket.others.Load(), others))
	return missed
}

// Cached whole, the leaves of this working set would take ten times the disk.
func TestScatteredWorkingSetStaysCachedThroughCheckpointsAndAMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		diskBytes := int64(float64(*usedRows*rowBytes) / *fill)
		s := newScattered(t, shape{*usedRows, *rowGap, cache.Config{MemoryBytes: diskBytes / 8, DiskBytes: diskBytes}})
		s.readAll()
		s.trade(6)
		before := s.trade(6)
		if before > 0.01 {
			t.Error("too many misses")
		}

		must(t, s.db.PrepareHandover(t.Context()))
		must(t, s.db.Close(t.Context()))
		s.store.SetFaults(simstore.Typical())
		began, gets, bytes := time.Now(), s.bucket.others.Load(), s.bucket.bytes.Load()
		for s.open(); !s.db.Stats().Warm; {
			time.Sleep(100 * time.Millisecond)
		}
		t.Logf("warm after %v, %d GETs and %d MB", time.Since(began), s.bucket.others.Load()-gets, (s.bucket.bytes.Load()-bytes)/1e6)
		s.store.SetFaults(simstore.Faults{})
		if s.trade(1) > before+0.01 {
			t.Error("too many misses on the next node")
		}
	})
}

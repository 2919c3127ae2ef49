package db_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/lab/simstore"
	"github.com/varvedb/varve/internal/objstore"
)

// logReads counts the segments of shared logs that a node fetches, and can spoil the digests that it writes.
type logReads struct {
	objstore.Bucket
	segments, gets, puts atomic.Int64
	spoil                func(digest []byte) ([]byte, error)
}

func (b *logReads) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	data, err := b.Bucket.Get(ctx, name, r)
	if strings.HasPrefix(name, layout.SharedLogs) {
		b.gets.Add(1)
		if strings.HasPrefix(string(data), "VSEG") {
			b.segments.Add(1)
		}
	}
	return data, err
}

func (b *logReads) Create(ctx context.Context, name string, data []byte) (err error) {
	if strings.HasPrefix(name, layout.SharedLogs) {
		b.puts.Add(1)
	}
	if b.spoil != nil && strings.HasSuffix(name, "/digest") {
		if data, err = b.spoil(data); err != nil {
			return err
		}
	}
	return b.Bucket.Create(ctx, name, data)
}

// scattering is what it took for several nodes to take a dead one's databases.
type scattering struct {
	dbs                  []*db.DB
	readers              int // nodes that fetched more segments than sealing does
	segments, gets, puts int64
	median, longest      time.Duration
}

func (s scattering) String() string {
	return fmt.Sprintf("%d nodes read the log; %d GETs, of which %d of segments; %d PUTs; half open in %.2f s, all in %.2f s",
		s.readers, s.gets, s.segments, s.puts, s.median.Seconds(), s.longest.Seconds())
}

func (w *world) scatter(dead *sharingNode, successors int, spoil func([]byte) ([]byte, error)) scattering {
	dead.crash()
	s, took, start := scattering{dbs: make([]*db.DB, len(dead.dbs))}, make([]time.Duration, len(dead.dbs)), time.Now()
	var buckets []*logReads
	var opening sync.WaitGroup
	for n := range successors {
		bucket := &logReads{Bucket: w.store.Bucket(fmt.Sprint(n)), spoil: spoil}
		buckets = append(buckets, bucket)
		env := dbtest.NewEnv(w, bucket)
		for i := n; i < len(s.dbs); i += successors {
			opening.Go(func() {
				s.dbs[i] = dbtest.OpenIn(w, env, tenantID(i), db.Options{})
				took[i] = time.Since(start)
			})
		}
	}
	opening.Wait()
	for _, b := range buckets {
		s.segments, s.gets, s.puts = s.segments+b.segments.Load(), s.gets+b.gets.Load(), s.puts+b.puts.Load()
		if b.segments.Load() > 10 {
			s.readers++
		}
	}
	slices.Sort(took)
	s.median, s.longest = took[len(took)/2], took[len(took)-1]
	return s
}

func (w *world) digests() (n int) {
	entries, err := w.objects.List(w.Context(), layout.SharedLogs, "", objstore.MaxBatch)
	w.must(err)
	return len(slices.DeleteFunc(entries, func(e objstore.Entry) bool { return !strings.HasSuffix(e.Name, "/digest") }))
}

const digestedCommits = 40

// nodeToDigest has twelve members with commits in no archive, on a store whose every request takes as long.
func (w *world) nodeToDigest(at version.Cluster) *sharingNode {
	w.store.SetFaults(simstore.Faults{Latency: simstore.Fixed(125 * time.Millisecond)})
	a := w.sharingAt(at, w.store.Bucket("a"), 12)
	w.loadAll(a.dbs, "k", digestedCommits, 150*time.Millisecond)
	return a
}

func TestOneOfManySuccessorsReadsADeadNodesLogAndNoneOpensLater(t *testing.T) {
	var without time.Duration
	for _, c := range []struct {
		name             string
		at               version.Cluster
		spoil            func([]byte) ([]byte, error)
		readers, digests int
	}{
		{"before the upgrade is final", version.Release020, nil, 6, 0},
		{"with a digest", version.Release030, nil, 1, 1},
		{"with one that cannot be written", version.Release030, func([]byte) ([]byte, error) { return nil, errors.New("no digests") }, 6, 0},
		{"with a corrupt one", version.Release030, func(d []byte) ([]byte, error) { return d[:len(d)/2], nil }, 6, 1},
	} {
		inWorld(t, func(w *world) {
			got := w.scatter(w.nodeToDigest(c.at), 6, c.spoil)
			w.wantCounts(digestedCommits, got.dbs...)
			if without == 0 {
				without = got.longest
			}
			if got.readers != c.readers || w.digests() != c.digests || got.longest > without+100*time.Millisecond {
				w.Errorf("%s: %v, against %v; %d digests", c.name, got, without, w.digests())
			}
			time.Sleep(time.Minute)
			w.collectLogs()
			if w.digests() > 0 {
				w.Errorf("%s: the digest outlives its log", c.name)
			}
		})
	}
}

func TestAMemberThatIsTooLargeForTheDigestIsReadFromTheSegments(t *testing.T) {
	inWorld(t, func(w *world) {
		w.store.SetFaults(simstore.Quick())
		a := w.sharing(w.store.Bucket("a"), 10)
		large, small := a.dbs[0], a.dbs[1:]
		const commits = 100
		for i := range commits {
			commitNoise(w.T, large, fmt.Sprint(i), 100<<10)
		}
		w.loadAll(small, "k", 4, time.Second)
		a.crash()
		w.wantCounts(4, dbtest.OpenIn(w, w.env("b"), small[0].ID(), db.Options{}))

		bucket := &logReads{Bucket: w.store.Bucket("c")}
		c := dbtest.NewEnv(w, bucket)
		w.wantCounts(4, dbtest.OpenIn(w, c, small[1].ID(), db.Options{}))
		if n := bucket.segments.Load(); n > 0 {
			w.Errorf("a small member took %d segments", n)
		}
		w.wantCounts(commits, dbtest.OpenIn(w, c, large.ID(), db.Options{}))
		if bucket.segments.Load() == 0 {
			w.Error("the large member was in the digest")
		}
	})
}

// measureScattering is the part of TestManyTenants in which 300 tenants, with 1,800 commits a second, go to many successors.
func measureScattering(t *testing.T) {
	rough, cached := simstore.Typical(), simstore.Typical()
	rough.Throttled, rough.Slow, rough.StaleListings = 0.02, 0.01, simstore.Fixed(10*time.Second)
	cached.Cached404s = simstore.Fixed(5 * time.Second)
	held := simstore.Typical()
	held.PrefixReads = 367 // so that 20 successors stand for 300
	for name, faults := range map[string]simstore.Faults{"typical": simstore.Typical(), "rough": rough, "cached-404s": cached, "held-prefix": held} {
		t.Run(name, func(t *testing.T) {
			for _, at := range []version.Cluster{version.Release020, version.Release030} {
				for _, seconds := range []int{21, 24, 27} {
					inWorld(t, func(w *world) {
						a := w.sharingAt(at, w.store.Bucket("a"), 300)
						c := &crowd{node: a, busy: a.dbs[:299], rate: 6, bytes: saleBytes}
						c.world = w
						w.store.SetFaults(faults)
						c.run(time.Duration(seconds) * time.Second)
						fmt.Printf("%-12s version %d: %v\n", name, at, w.scatter(a, 20, nil))
					})
				}
			}
		})
	}
}

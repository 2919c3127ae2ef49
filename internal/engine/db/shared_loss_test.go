package db_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/objstore"
)

// segmentsOf returns the segments of the node's shared log in order, and their names.
func (w *world) segmentsOf(n *sharingNode) (names []string, segments []*wal.Segment) {
	epochs := n.dbs[0].Manifest().Epochs
	listed, err := w.objects.List(w.Context(), layout.EpochPrefix(epochs[len(epochs)-1].Stay.Log, layout.SharedEpoch), "", objstore.MaxBatch)
	w.must(err)
	for _, entry := range listed {
		s, err := wal.DecodeSegment(w.object(entry.Name))
		w.must(err)
		names, segments = append(names, entry.Name), append(segments, s)
	}
	return names, segments
}

func (w *world) object(name string) []byte {
	data, err := w.objects.Get(w.Context(), name, objstore.Range{})
	w.must(err)
	return data
}

// loseCommit deletes every segment that holds a tenant's commit, and returns what puts them back.
func (w *world) loseCommit(n *sharingNode, tenant int, seq base.Seq) (putBack func()) {
	lost := map[string][]byte{}
	names, segments := w.segmentsOf(n)
	for i, s := range segments {
		for _, g := range s.Groups {
			parts, err := wal.DecodeParts(g)
			w.must(err)
			if slices.ContainsFunc(parts, func(p wal.Part) bool { return p.DB == tenantID(tenant) && p.Group.First == seq }) {
				lost[names[i]] = w.object(names[i])
				w.must(w.objects.Delete(w.Context(), names[i:i+1]))
			}
		}
	}
	return func() {
		for name, data := range lost {
			w.must(w.objects.Create(w.Context(), name, data))
		}
	}
}

func TestALostSegmentShutsOnlyTheMembersThatMayHaveLostACommit(t *testing.T) {
	// Tenant 0 commits before the loss, 1 on both sides of it, 2 after it, and 3 never.
	// Tenant 4 loses its last commit, and 5 an earlier one.
	keys := [][]string{{"before"}, {"after", "before"}, {"after"}, nil, {"before", "lost"}, {"after", "lost"}}
	for at, shut := range map[version.Cluster][]int{version.Latest: {4, 5}, version.StayEnds - 1: {0, 3, 4, 5}} {
		inWorld(t, func(w *world) {
			a := w.sharingAt(at, w.store.Bucket("a"), len(keys))
			for _, key := range []string{"before", "lost", "after"} {
				for i, d := range a.dbs {
					if slices.Contains(keys[i], key) {
						w.commit(d, set(key, ""))
					}
				}
			}
			a.crash()
			time.Sleep(time.Minute) // for requests that are still on their way
			putBack := []func(){w.loseCommit(a, 4, 2), w.loseCommit(a, 5, 1)}

			b := w.env("b")
			for i := range keys {
				if !slices.Contains(shut, i) {
					w.wantKeys(dbtest.OpenIn(w, b, tenantID(i), db.Options{}), keys[i]...)
					continue
				}
				_, err := db.Open(w.Context(), b, tenantID(i), db.Options{})
				if lost, ok := errors.AsType[*base.CorruptionError](err); !ok || !strings.Contains(lost.Object, "/slot/") {
					w.Fatalf("at version %d, opening tenant %d gave %v", at, i, err)
				}
			}
			for _, put := range putBack {
				put()
			}
			for _, i := range shut {
				w.wantKeys(dbtest.OpenIn(w, b, tenantID(i), db.Options{}), keys[i]...)
			}
		})
	}
}

// Under load, the segments that recovery usually ignores carry the same parts as those that it follows.
func TestALostSegmentWhosePartsOthersCarryShutsNobody(t *testing.T) {
	inWorld(t, func(w *world) {
		a := w.sharing(w.store.Bucket("a"), 3)
		var keys []string
		var committing sync.WaitGroup
		for i := range 200 {
			key := fmt.Sprintf("%03d", i)
			keys = append(keys, key)
			committing.Go(func() { w.commit(a.dbs[0], set(key, "")) })
			time.Sleep(10 * time.Millisecond)
		}
		committing.Wait()
		a.crash()
		time.Sleep(time.Minute)

		names, segments := w.segmentsOf(a)
		carriers := map[base.Seq]int{}
		for _, s := range segments {
			for _, g := range s.Groups {
				carriers[g.First]++
			}
		}
		needed := slices.IndexFunc(segments, func(s *wal.Segment) bool {
			return slices.Contains(segments[len(segments)-1].Trail, s.Slot) && len(s.Groups) > 0 &&
				!slices.ContainsFunc(s.Groups, func(g wal.Group) bool { return carriers[g.First] == 1 })
		})
		w.must(w.objects.Delete(w.Context(), names[needed:needed+1]))
		w.wantKeys(dbtest.OpenIn(w, w.env("b"), tenantID(0), db.Options{}), keys...)
	})
}

// The work of a takeover must not grow with the attempts that have failed.
func TestFailedTakeoversLeaveNoEpochsToSealAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		a := w.sharing(w.store.Bucket("a"), 3)
		w.commit(a.dbs[0], set("key", "value"))
		a.crash()
		time.Sleep(time.Minute)
		names, _ := w.segmentsOf(a)
		name := names[len(names)-1]
		good := w.object(name)
		bad := bytes.Clone(good)
		bad[len(bad)/2] ^= 1
		w.must(w.objects.Put(w.Context(), name, bad))

		b := w.env("b")
		for range 8 {
			if _, err := db.Open(w.Context(), b, tenantID(0), db.Options{}); !base.IsCorruption(err) {
				w.Fatalf("opening gave %v", err)
			}
		}
		m, err := manifest.Newest(w.Context(), b.Store, tenantID(0))
		w.must(err)
		if len(m.Epochs) > 4 {
			w.Errorf("the manifest lists %d epochs", len(m.Epochs))
		}
		w.must(w.objects.Put(w.Context(), name, good))
		w.wantKeys(dbtest.OpenIn(w, b, tenantID(0), db.Options{}), "key")
	})
}

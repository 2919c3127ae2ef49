package db_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/kv"
)

// The first owner can write no checkpoint, so the second has only the log.
func TestATakeoverReplaysAHugeCommitWhole(t *testing.T) {
	for name, randomBytes := range map[string]int{"in its segment": 0, "in a small blob": 100 << 10, "in a huge blob": 1 << 20} {
		inWorld(t, func(w *world) {
			first := w.openIn(dbtest.NewEnv(w, refusing{w.store.Bucket("a"), func(name string) bool { return strings.Contains(name, "/pack/") }}), db.Options{})
			w.commit(first, set("cleared", "x"))
			w.commit(first, set("removed", "x"))
			huge, want := kv.Batch{Clears: []kv.Span{{Start: []byte("c"), End: []byte("l")}}}, map[string]string{}
			random := rand.NewChaCha8([32]byte{})
			for i := range 34 {
				key, value := fmt.Sprintf("k%02d", i), make([]byte, 1<<20)
				random.Read(value[:randomBytes])
				huge.Writes, want[key] = append(huge.Writes, kv.Write{Key: []byte(key), Value: kv.NewValue(value)}), string(value)
			}
			huge.Writes = append(huge.Writes, kv.Write{Key: []byte("removed")})
			w.commit(first, huge)
			first.Abort()
			if got := w.contents(w.open("b", db.Options{})); !maps.Equal(got, want) {
				w.Errorf("of a commit %s, %d keys came back, or they differ", name, len(got))
			}
		})
	}
}

func TestANodeKnowsThatItsCommitsHaveItsMemory(t *testing.T) {
	inWorld(t, func(w *world) {
		var refused atomic.Bool
		refused.Store(true)
		env := smallNode(w.T, refusing{w.store.Bucket("a"), func(name string) bool { return refused.Load() && strings.Contains(name, "/pack/") }}, 1<<20)
		w.commit(w.openIn(env, db.Options{}), set("huge", strings.Repeat("x", 3<<20)))
		before := env.Overdrawn()
		refused.Store(false)
		time.Sleep(10 * time.Minute)
		if after := env.Overdrawn(); !before || after {
			w.Errorf("overdrawn before the checkpoint: %v, and after it: %v", before, after)
		}
	})
}

package txn

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/lab/simstore"
)

const ms = time.Millisecond

var (
	forUpdate = Access{Mode: Update}
	explicit  = Access{Mode: Update, Explicit: true}
)

// world is a database on a simulated store, on virtual time.
type world struct {
	*testing.T
	*Manager
	store *simstore.Store
	id    base.DatabaseID
}

func inWorld(t *testing.T, run func(*world)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		w := &world{T: t, store: simstore.New(simstore.NewMemory(), 1), id: base.NewDatabaseID()}
		t.Cleanup(w.store.Close)
		w.open(w.env(), dbtest.Unpaced())
		run(w)
	})
}

func (w *world) env() *db.Env { return dbtest.NewEnv(w.T, w.store.Bucket("node")) }

func (w *world) open(env *db.Env, opts db.Options) {
	w.Manager = NewManager(dbtest.OpenIn(w.T, env, w.id, opts))
	w.Cleanup(w.Manager.Close)
}

// reopen hands the database to a node whose cache is cold.
func (w *world) reopen(env *db.Env, opts db.Options) {
	w.must(w.db.Checkpoint(w.Context()))
	w.must(w.db.Close(w.Context()))
	w.open(env, opts)
}

func (w *world) setLatency(d time.Duration) {
	w.store.SetFaults(simstore.Faults{Latency: simstore.Fixed(d)})
}

func (w *world) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func value(s string) kv.Value { return kv.NewValue([]byte(s)) }

// set commits alternating keys and values.
func (w *world) set(pairs ...string) {
	w.Helper()
	_, err := w.Manager.Run(w.Context(), Options{}, func(t *Txn) error {
		for i := 0; i < len(pairs); i += 2 {
			if err := t.Put(w.Context(), []byte(pairs[i]), value(pairs[i+1])); err != nil {
				return err
			}
		}
		return nil
	})
	w.must(err)
}

func (w *world) get(t *Txn, key string, access Access) string {
	w.Helper()
	v, err := t.Get(w.Context(), []byte(key), access)
	w.must(err)
	return string(v.Data())
}

func (w *world) put(t *Txn, key, data string) {
	w.Helper()
	w.must(t.Put(w.Context(), []byte(key), value(data)))
}

func (w *world) commit(t *Txn) {
	w.Helper()
	_, err := t.Commit(w.Context())
	w.must(err)
}

package txn

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/db/dbtest"
	"github.com/varvedb/varve/internal/lab/simstore"
)

// BenchmarkSale runs sales with no think time on real CPUs, log and checkpoints
// included. The store answers at once, so the clients mostly queue for hot rows.
func BenchmarkSale(b *testing.B) {
	for _, clients := range []int{300, 3000} {
		b.Run(fmt.Sprint(clients, " clients"), func(b *testing.B) {
			opts := db.Options{Pace: dbtest.Unpaced().Pace}
			opts.Pace.Base, opts.Pace.Max = 1000, 1000
			m := NewManager(dbtest.OpenIn(b, dbtest.NewEnv(b, simstore.NewMemory()), base.NewDatabaseID(), opts))
			zipf()
			b.ReportAllocs()
			b.ResetTimer()
			var sales atomic.Int64
			var wg sync.WaitGroup
			for range clients {
				rng := rand.New(rand.NewPCG(rand.Uint64(), 0))
				wg.Go(func() {
					for n := int(sales.Add(1)); n <= b.N; n = int(sales.Add(1)) {
						if err := sell(b, m, n, rng); err != nil {
							b.Error(err)
						}
					}
				})
			}
			wg.Wait()
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "commits/s")
			b.ReportMetric(float64(m.Stats().Restarts)/float64(b.N), "restarts/op")
		})
	}
}

func sell(b *testing.B, m *Manager, id int, rng *rand.Rand) error {
	ctx, photo, account := b.Context(), rowKey('p', zipfRank(rng)), rowKey('a', rng.IntN(100_000))
	_, err := m.Run(ctx, Options{LockTimeout: time.Minute, StoreTimeout: time.Minute}, func(t *Txn) error {
		if _, err := t.Get(ctx, photo, Access{}); err != nil {
			return err
		}
		for _, key := range [][]byte{photo, account} {
			t.Refresh()
			t.Savepoint()
			if err := increment(ctx, t, key); err != nil {
				return err
			}
		}
		t.Savepoint()
		return t.Put(ctx, rowKey('l', id), value("licence"))
	})
	return err
}

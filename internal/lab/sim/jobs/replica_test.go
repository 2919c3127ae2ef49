package jobs

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/lab/simlink"
)

// watchOnReplica verifies a replica of the machine's database every second, and once more when stop is called.
func (m *machine) watchOnReplica() (stop func()) {
	w := m.world
	env := newEnv(w.store.Bucket("replica"), db.EnvConfig{MemtableBytes: 8 << 20})
	standby, err := db.Follow(m.ctx, env, w.id, db.Options{})
	if err != nil {
		panic(err)
	}
	readBlob := func(ctx context.Context, ref base.BlobRef) ([]byte, error) {
		return standby.Replica().ReadChunks(ctx, ref, ref.AllChunks())
	}
	read := func() {
		s, err := standby.Replica().Snapshot(m.ctx)
		if err != nil {
			return
		}
		defer s.Close()
		if switched, err := verify(m.ctx, s, readBlob); err == nil && switched {
			w.count("switches seen on a replica", 1)
		} else if !errors.As(err, new(*base.Elsewhere)) {
			w.judge("a replica", err)
		}
	}
	ctx, cancel := context.WithCancel(m.ctx)
	there, here := simlink.New()
	var work sync.WaitGroup
	work.Go(func() { m.txns.ServeStandby(ctx, there) })
	work.Go(func() { standby.Listen(ctx, here) })
	work.Go(func() {
		for clock.Sleep(ctx, time.Second) == nil {
			read()
		}
	})
	return func() {
		read()
		cancel()
		work.Wait()
		standby.Close()
		env.Cache.Close()
	}
}

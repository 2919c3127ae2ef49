package db

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/varvedb/varve/internal/engine/kv"
)

// packProof finds out whether the store takes a database's packs, by writing one and deleting it.
// Memory that is lent to a database which cannot checkpoint never comes back, and enough such databases would empty any reserve.
type packProof struct {
	db      *DB
	cancel  context.CancelFunc // nil until the write has begun
	writing sync.WaitGroup
	written atomic.Bool
}

// holds never waits. Its first call begins the write.
func (p *packProof) holds(ctx context.Context) bool {
	if p.cancel == nil {
		ctx, p.cancel = context.WithCancel(ctx)
		p.writing.Go(func() {
			in := p.db.newIngestion(ctx)
			defer in.Close()
			err := in.Write([]kv.Write{{Key: []byte{0}, Value: kv.NewValue(nil)}})
			in.writer.Flush()
			p.written.Store(err == nil && in.writer.Wait() == nil)
		})
	}
	return p.written.Load()
}

func (p *packProof) stop() {
	if p.cancel != nil {
		p.cancel()
		p.writing.Wait()
	}
}

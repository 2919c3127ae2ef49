package logstore

import (
	"context"

	"github.com/varvedb/varve/internal/objstore"
)

// lazyBucket opens its store at the first request, and again at the next one if that fails.
// Opening may wait for credentials, and one store that cannot be opened must not keep a node from the others.
type lazyBucket struct {
	pool *Pool
	url  string
	last *opening // guarded by pool.mu
}

// opening is one attempt. Its result may be read once done is closed.
type opening struct {
	done   chan struct{}
	bucket objstore.Bucket
	err    error
}

func (o *opening) failed() bool {
	select {
	case <-o.done:
		return o.err != nil
	default:
		return false
	}
}

// attempt returns the attempt that has succeeded or is running, and starts one if there is none.
func (b *lazyBucket) attempt() (*opening, error) {
	p := b.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	if b.last != nil && !b.last.failed() {
		return b.last, nil
	}
	if err := p.ctx.Err(); err != nil {
		return nil, err
	}
	o := &opening{done: make(chan struct{})}
	b.last = o
	p.opening.Go(func() {
		defer close(o.done)
		o.bucket, o.err = p.cfg.Open(p.ctx, b.url)
	})
	return o, nil
}

func (b *lazyBucket) open(ctx context.Context) (objstore.Bucket, error) {
	o, err := b.attempt()
	if err != nil {
		return nil, err
	}
	select {
	case <-o.done:
		return o.bucket, o.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (b *lazyBucket) Create(ctx context.Context, name string, data []byte) error {
	bucket, err := b.open(ctx)
	if err != nil {
		return err
	}
	return bucket.Create(ctx, name, data)
}

func (b *lazyBucket) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	bucket, err := b.open(ctx)
	if err != nil {
		return nil, err
	}
	return bucket.Get(ctx, name, r)
}

func (b *lazyBucket) List(ctx context.Context, prefix, after string, limit int) ([]objstore.Entry, error) {
	bucket, err := b.open(ctx)
	if err != nil {
		return nil, err
	}
	return Sorted(bucket).List(ctx, prefix, after, limit)
}

func (b *lazyBucket) Delete(ctx context.Context, names []string) error {
	bucket, err := b.open(ctx)
	if err != nil {
		return err
	}
	return bucket.Delete(ctx, names)
}

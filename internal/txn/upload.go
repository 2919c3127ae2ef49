package txn

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/contain"
	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/objstore"
)

// An upload that did not commit is kept this long, since a client that is told
// to retry will send the same bytes again.
const (
	spareUploadLife = 10 * time.Second
	maxSpareUploads = 256
)

type upload struct {
	*db.Upload
	digest xxh3.Uint128
	expiry *time.Timer // while it is spare
}

// Upload starts to store data, which the transaction keeps, as a blob. Commit
// waits for it. Bytes that an attempt which did not commit has sent are not sent again.
// It returns ErrGaveWay if it had to give up the transaction's locks to wait for memory.
func (t *Txn) Upload(ctx context.Context, data []byte) (base.BlobRef, error) {
	switch {
	case t.ended:
		return base.BlobRef{}, ErrEnded
	case t.opts.ReadOnly:
		return base.BlobRef{}, ErrReadOnly
	}
	digest := xxh3.Hash128Seed(data, t.m.uploads.seed)
	matches := func(u *upload) bool { return u.digest == digest && u.Ref.Bytes == int64(len(data)) }
	if i := slices.IndexFunc(t.uploads, matches); i >= 0 {
		return t.uploads[i].Ref, nil
	}
	u := t.m.uploads.take(matches)
	if u != nil && u.failed(ctx) {
		u.Release()
		u = nil
	}
	if u == nil {
		return t.startUpload(ctx, data, digest)
	}
	t.uploads = append(t.uploads, u)
	return u.Ref, nil
}

func (t *Txn) startUpload(ctx context.Context, data []byte, digest xxh3.Uint128) (ref base.BlobRef, _ error) {
	if len(t.uploads) == 0 && t.m.contention.UploadsAreBacklogged() {
		return ref, ErrUploadBacklog
	}
	gaveWay, err := t.awaitOrGiveWay(ctx, false, func(ctx context.Context) error {
		started, err := t.m.db.Upload(ctx, data)
		if err == nil {
			ref, t.uploads = started.Ref, append(t.uploads, &upload{Upload: started, digest: digest})
		}
		return err
	})
	if gaveWay { // even if the wait failed, since after most errors the transaction may go on
		return ref, ErrGaveWay
	}
	return ref, err
}

func (u *upload) failed(ctx context.Context) bool {
	_, pending := u.Pending()
	return !pending && u.Wait(ctx) != nil
}

// ReadBlob returns a blob that the transaction has uploaded, or has read the ref of.
func (t *Txn) ReadBlob(ctx context.Context, ref base.BlobRef) ([]byte, error) {
	return t.BlobReader(ref)(ctx, ref.AllChunks())
}

// BlobReader returns a reader that any goroutine may call. It works after the
// transaction has ended too, until the blob is collected.
func (t *Txn) BlobReader(ref base.BlobRef) base.ChunkReader {
	if t.shadow != nil {
		return func(context.Context, base.Chunks) ([]byte, error) { return nil, errShadowBlob }
	}
	own := t.uploadOf(ref)
	return func(ctx context.Context, chunks base.Chunks) ([]byte, error) {
		if own != nil {
			if data, pending := own.Pending(); pending {
				return chunks.Of(data), nil
			}
			if err := own.Wait(ctx); err != nil {
				return nil, t.report(err)
			}
		}
		w := t.watch(ctx)
		defer w.close()
		data, err := t.m.source.ReadChunks(w.observed, ref, chunks)
		return data, t.report(w.explain(err))
	}
}

// StartReading fetches chunks in the background, for a reader who may never want them. So neither the
// time that it takes nor its failure concerns the transaction, until wait is called. stop must be called.
// If the blob is the transaction's own upload, it starts nothing, and wait reads it.
func (t *Txn) StartReading(ctx context.Context, ref base.BlobRef, chunks base.Chunks) (wait func(context.Context) ([]byte, error), stop func()) {
	if t.uploadOf(ref) != nil {
		read := t.BlobReader(ref)
		return func(ctx context.Context) ([]byte, error) { return read(ctx, chunks) }, func() {}
	}
	var data []byte
	var err error
	done := make(chan struct{})
	unobserved, cancel := context.WithCancel(objstore.WithPriority(context.Background(), objstore.PriorityOf(ctx)))
	go func() {
		defer close(done)
		err = contain.Run(func() (err error) {
			data, err = t.m.source.ReadChunks(unobserved, ref, chunks)
			return err
		})
	}()
	wait = func(ctx context.Context) ([]byte, error) {
		if err := t.awaitRead(ctx, done); err != nil {
			return nil, t.report(err)
		}
		return data, t.report(err)
	}
	return wait, func() {
		cancel()
		<-done
	}
}

// awaitRead waits for a read in the background as if it were the transaction's own.
func (t *Txn) awaitRead(ctx context.Context, done <-chan struct{}) error {
	select {
	case <-done:
		return nil
	default:
	}
	w := t.watch(ctx)
	defer w.close()
	defer base.Stall(w.observed)()
	select {
	case <-done:
		return nil
	case <-w.Done():
		return w.explain(w.Err())
	}
}

func (t *Txn) uploadOf(ref base.BlobRef) *upload {
	for _, u := range t.uploads {
		if u.Ref.ID == ref.ID {
			return u
		}
	}
	return nil
}

// awaitUploads waits for those that batch refers to.
func (t *Txn) awaitUploads(ctx context.Context, batch kv.Batch) error {
	if len(t.uploads) == 0 {
		return nil
	}
	t.stopwatch.start()
	defer t.stopwatch.lap(ForUploads)
	used := t.uploadsIn(batch)
	gaveWay, err := t.awaitOrGiveWay(ctx, t.locksRowWithBlob(batch), func(ctx context.Context) error {
		for _, u := range used {
			if err := u.await(ctx); err != nil {
				return err
			}
		}
		return nil
	})
	if gaveWay && err == nil {
		return ErrConflict // a client that has asked to commit has finished with its locks
	}
	return err
}

// awaitOrGiveWay calls wait under StoreTimeout, and reports whether the scheduler released the transaction's locks meanwhile.
func (t *Txn) awaitOrGiveWay(ctx context.Context, ignoresCrowds bool, wait func(context.Context) error) (gaveWay bool, _ error) {
	w := t.watch(ctx)
	defer w.close()
	w.upload = true
	gaveWay, err := t.scheduler.AwaitOrGiveWay(w, ignoresCrowds, w, wait)
	return gaveWay, w.explain(err)
}

// locksRowWithBlob reports whether a blob is for a row that the client has locked.
// Those who queue for that row are likely to be doing the same, and letting
// them in would only make all but one of them fail.
func (t *Txn) locksRowWithBlob(batch kv.Batch) bool {
	return slices.ContainsFunc(batch.Writes, func(w kv.Write) bool {
		return len(w.Value.Blobs()) > 0 && t.scheduler.LockedExplicitly(w.Key)
	})
}

func (t *Txn) uploadsIn(batch kv.Batch) []*upload {
	used := map[base.ObjectID]bool{}
	for ref := range batch.Blobs {
		used[ref.ID] = true
	}
	return slices.DeleteFunc(slices.Clone(t.uploads), func(u *upload) bool { return !used[u.Ref.ID] })
}

func (u *upload) await(ctx context.Context) error {
	if _, pending := u.Pending(); pending {
		defer base.Stall(ctx)()
	}
	return u.Wait(ctx)
}

// uploadPool holds the spare uploads of transactions that did not commit.
type uploadPool struct {
	seed uint64 // secret, so that nobody can craft two values with one digest

	mu     sync.Mutex
	spares []*upload
	closed bool
}

func (p *uploadPool) init() { p.seed = rand.Uint64() }

// finish disposes of the uploads of a transaction that has ended.
func (p *uploadPool) finish(uploads []*upload, appended bool) {
	for _, u := range uploads {
		if appended || !p.keep(u) {
			u.Release()
		}
	}
}

func (p *uploadPool) keep(u *upload) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed || len(p.spares) == maxSpareUploads {
		return false
	}
	p.spares = append(p.spares, u)
	u.expiry = time.AfterFunc(spareUploadLife, func() {
		if p.take(func(spare *upload) bool { return spare == u }) != nil {
			u.Release()
		}
	})
	return true
}

func (p *uploadPool) take(matches func(*upload) bool) *upload {
	p.mu.Lock()
	defer p.mu.Unlock()
	i := slices.IndexFunc(p.spares, matches)
	if i < 0 {
		return nil
	}
	u := p.spares[i]
	p.spares = slices.Delete(p.spares, i, i+1)
	u.expiry.Stop()
	return u
}

func (p *uploadPool) close() {
	p.mu.Lock()
	spares := p.spares
	p.spares, p.closed = nil, true
	p.mu.Unlock()
	for _, u := range spares {
		u.expiry.Stop()
		u.Release()
	}
}

package db

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/blob"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/objstore"
)

// Upload is a large value on its way to the store. A commit may refer to it
// once Wait has succeeded, and until it is released.
type Upload struct {
	Ref base.BlobRef

	db     *DB
	data   atomic.Pointer[[]byte] // nil once the upload has ended
	cancel context.CancelFunc
	done   chan struct{}
	err    error // set before done is closed
	used   bool  // by an appended commit; guarded by db.mu
}

// Upload waits until the node has room for another value in flight, and then
// stores data in the background. The caller must not modify data afterwards.
func (d *DB) Upload(ctx context.Context, data []byte) (*Upload, error) {
	room := min(int64(len(data)), d.env.UploadBytes)
	if err := base.AcquireOrStall(ctx, d.env.uploadRoom, room); err != nil {
		return nil, err
	}
	u := &Upload{Ref: blob.Describe(d.newID(), data), db: d, done: make(chan struct{})}
	u.data.Store(&data)
	ctx, u.cancel = context.WithCancel(objstore.WithPriority(d.ctx, objstore.PriorityOf(ctx)))

	d.mu.Lock()
	d.uploads[u.Ref.ID] = u
	d.mu.Unlock()
	go func() {
		if u.err = d.log.Blobs.Write(ctx, u.Ref, data); u.err != nil && d.Err() != nil {
			u.err = d.Err()
		}
		u.data.Store(nil)
		d.env.uploadRoom.Release(room)
		close(u.done)
	}()
	return u, nil
}

// Wait returns nil once every chunk is in the store.
func (u *Upload) Wait(ctx context.Context) error {
	select {
	case <-u.done:
		return u.err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// Pending returns the value, if it is still in memory because the upload has not ended.
func (u *Upload) Pending() (data []byte, ok bool) {
	if p := u.data.Load(); p != nil {
		return *p, true
	}
	return nil, false
}

// Release ends the upload's claim on its blob. If no commit has referred to it,
// it is garbage.
func (u *Upload) Release() {
	u.cancel()
	d := u.db
	d.mu.Lock()
	garbage := d.uploads[u.Ref.ID] == u && !u.used
	delete(d.uploads, u.Ref.ID)
	d.mu.Unlock()
	if garbage {
		d.abandon(u.Ref)
	}
}

// abandon has the next checkpoint declare dead a blob that is in no commit.
func (d *DB) abandon(ref base.BlobRef) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.abandoned = append(d.abandoned, ref)
	d.checkpointer.dirty.notify()
}

// uploadsInLocked returns the uploads that a batch refers to. A commit must
// never be durable before its blobs are, so they must all have succeeded.
func (d *DB) uploadsInLocked(b kv.Batch) (uploads []*Upload, _ error) {
	for _, w := range b.Writes {
		for _, ref := range w.Value.Blobs() {
			u := d.uploads[ref.ID]
			if u == nil {
				continue // copied from a value that is already committed
			}
			if _, pending := u.Pending(); pending || u.err != nil {
				return nil, fmt.Errorf("blob %v is not uploaded", ref.ID)
			}
			uploads = append(uploads, u)
		}
	}
	return uploads, nil
}

// ReadBlob returns a large value that is committed, or whose upload has succeeded.
func (d *DB) ReadBlob(ctx context.Context, ref base.BlobRef) ([]byte, error) {
	return d.log.Blobs.Read(ctx, ref)
}

package db

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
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
// If other databases have the room and make no progress, it returns only when data is stored.
func (d *DB) Upload(ctx context.Context, data []byte) (*Upload, error) {
	room := min(int64(len(data)), d.env.UploadBytes)
	if len(d.uploadTurn) == 0 && d.tryReserveUpload(room) == nil {
		return d.startUpload(ctx, data, room), nil
	}
	defer base.Stall(ctx)()
	select {
	case d.uploadTurn <- struct{}{}: // a database's uploads go in order, so that small ones cannot starve a large one
		defer func() { <-d.uploadTurn }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	began := d.env.Clock.Now()
	for retry := d.tryReserveUpload(room); retry != nil; retry = d.tryReserveUpload(room) {
		if d.othersHaveStalled(began) {
			return d.uploadAndWait(ctx, data)
		}
		select {
		case <-retry:
		case <-time.After(stallPoll):
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
	return d.startUpload(ctx, data, room), nil
}

// uploadAndWait needs no room, since its caller holds the value for as long, as it would while it waited for some.
func (d *DB) uploadAndWait(ctx context.Context, data []byte) (*Upload, error) {
	u := d.startUpload(ctx, data, 0)
	select {
	case <-u.done:
		return u, nil
	case <-ctx.Done():
		u.Release()
		return nil, context.Cause(ctx)
	}
}

func (d *DB) startUpload(ctx context.Context, data []byte, room int64) *Upload {
	u := &Upload{Ref: blob.Describe(d.newID(), data), db: d, done: make(chan struct{})}
	u.data.Store(&data)
	ctx, u.cancel = context.WithCancel(objstore.WithPriority(d.ctx, objstore.PriorityOf(ctx)))

	d.mu.Lock()
	d.uploads[u.Ref.ID] = u
	d.mu.Unlock()
	go func() {
		if u.err = d.log.Blobs.Upload(ctx, u.Ref, data); u.err != nil && d.Err() != nil {
			u.err = d.Err()
		}
		u.data.Store(nil)
		d.releaseUpload(room)
		close(u.done)
	}()
	return u
}

// uploadRoom counts the bytes of a node's uploads. Those of one database may never end, if the store refuses
// them. So a database with none in flight may start one even if that takes the node to twice its budget.
type uploadRoom struct {
	mu       sync.Mutex
	used     int64
	movedAt  clock.Instant // when room was last taken or given back
	released chan struct{} // closed by the next release; nil if nobody waits
}

// tryReserveUpload returns nil if it has taken the room, and otherwise says when to try again.
func (d *DB) tryReserveUpload(bytes int64) (retry <-chan struct{}) {
	r, limit := &d.env.uploadRoom, d.env.UploadBytes
	r.mu.Lock()
	defer r.mu.Unlock()
	if d.uploadingBytes == 0 {
		limit *= 2
	}
	if r.used+bytes <= limit {
		r.used, d.uploadingBytes = r.used+bytes, d.uploadingBytes+bytes
		r.movedAt = d.env.Clock.Now()
		return nil
	}
	if r.released == nil {
		r.released = make(chan struct{})
	}
	return r.released
}

func (d *DB) othersHaveStalled(waitingSince clock.Instant) bool {
	r := &d.env.uploadRoom
	r.mu.Lock()
	defer r.mu.Unlock()
	return d.uploadingBytes == 0 && d.env.Clock.Now().Sub(min(r.movedAt, waitingSince)) >= stallLimit
}

func (d *DB) releaseUpload(bytes int64) {
	r := &d.env.uploadRoom
	r.mu.Lock()
	defer r.mu.Unlock()
	r.used, d.uploadingBytes = r.used-bytes, d.uploadingBytes-bytes
	if bytes > 0 {
		r.movedAt = d.env.Clock.Now()
	}
	if r.released != nil {
		close(r.released)
		r.released = nil
	}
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
	for ref := range b.Blobs {
		u := d.uploads[ref.ID]
		if u == nil {
			continue // copied from a value that is already committed
		}
		if _, pending := u.Pending(); pending || u.err != nil {
			return nil, fmt.Errorf("blob %v is not uploaded", ref.ID)
		}
		uploads = append(uploads, u)
	}
	return uploads, nil
}

// ReadBlob returns a large value that is committed, or whose upload has succeeded.
func (d *DB) ReadBlob(ctx context.Context, ref base.BlobRef) ([]byte, error) {
	return d.ReadChunks(ctx, ref, ref.AllChunks())
}

// ReadChunks is ReadBlob for a part of the value.
func (d *DB) ReadChunks(ctx context.Context, ref base.BlobRef, chunks base.Chunks) ([]byte, error) {
	data, err := d.log.Blobs.ReadChunks(ctx, ref, chunks)
	return data, d.unlessReplaced(ctx, err)
}

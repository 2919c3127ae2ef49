package backup

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/base/codec"
	"github.com/varvedb/varve/internal/engine/history"
	"github.com/varvedb/varve/internal/engine/inventory"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/ledger"
	"github.com/varvedb/varve/internal/engine/pack"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/objstore"
)

const (
	// copyBytes bounds what a node has on its way to or from one other store. An object
	// spends a GET and a PUT there, so this allows about 500 MB/s.
	copyBytes = 128 << 20
	// leastBytes is what any object counts for, which bounds the requests.
	leastBytes = copyBytes / 512
	// blobBatch is how many blobs are looked up in a ledger at once.
	blobBatch = 1024
	// spreadOver is most of the time between the rounds of a backup that follows.
	spreadOver = 3500 * time.Millisecond
)

// Progress is how far a copy has got, in bytes. Total is an estimate, and zero if there is none.
type Progress struct {
	Done, Total atomic.Int64
	// Failure, unless it is nil, is what has ended the last try at a recovery's copy.
	Failure atomic.Pointer[error]
}

// transfer copies what one state of a database needs, and an earlier one did not, from one store to another.
type transfer struct {
	want     State
	needs    history.Needs // of want
	have     State         // all that it needs is at the destination
	from, to wal.Log       // only their Store and Lineage
	through  base.Epoch    // the objects of later epochs are left alone
	// listed, if it is not nil, stands in for asking the destination about each object.
	listed   *inventory.Inventory
	room     *semaphore.Weighted
	progress *Progress
	// expected, unless it is zero, is about how many bytes there are to copy, and has them spread out.
	expected int64

	began   time.Time // when the first copy was started
	started int64     // bytes
	group   *errgroup.Group
	blobs   []ledger.Object // waiting to be looked up
	copied  atomic.Int64    // bytes
	// doubted has the index, in want.Checkpoints, of the end of each stretch of log in which a fleeting blob seems to be missing.
	doubted sync.Map
}

func (t *transfer) run(ctx context.Context) error {
	err := t.inParallel(ctx, func(ctx context.Context, offer func(ledger.Object) error) error {
		if err := t.want.eachInTail(ctx, t.have.Manifest.Archived.Seq, offer); err != nil {
			return err
		}
		return t.want.Ledger.Changed(ctx, t.have.Ledger, offer)
	})
	for end := range t.doubted.Range {
		if err == nil {
			err = t.copyMentioned(ctx, t.want.Checkpoints[end.(int)-1], t.want.Checkpoints[end.(int)])
		}
	}
	return err
}

// copyMentioned insists on the blobs that the log between two checkpoints refers to. So no 404 decides that one was never finished.
func (t *transfer) copyMentioned(ctx context.Context, after, through ledger.Checkpoint) error {
	var archives []base.ArchiveRef
	err := t.want.Log(ctx, max(after.Commit.Seq, t.have.Manifest.Archived.Seq), func(a base.ArchiveRef) error {
		if a.First.Seq > through.Commit.Seq {
			return ledger.ErrStop
		}
		archives = append(archives, a)
		return nil
	})
	if err != nil {
		return err
	}
	t.listed = nil // it lacks what has just been copied
	return t.inParallel(ctx, func(ctx context.Context, offer func(ledger.Object) error) error {
		return t.want.eachMentioned(ctx, archives, offer)
	})
}

// inParallel copies, of the objects that list offers, those that are needed and missing.
func (t *transfer) inParallel(ctx context.Context, list func(_ context.Context, offer func(ledger.Object) error) error) error {
	t.group, ctx = errgroup.WithContext(ctx)
	t.group.Go(func() error {
		if err := list(ctx, func(o ledger.Object) error { return t.offer(ctx, o) }); err != nil {
			return err
		}
		return t.startBlobs(ctx)
	})
	return t.group.Wait()
}

func (t *transfer) offer(ctx context.Context, o ledger.Object) error {
	had := t.have.Manifest
	switch {
	case o.ID.Epoch > t.through || !t.needs.Object(o):
	case o.IsBlob:
		if t.blobs = append(t.blobs, o); len(t.blobs) == blobBatch {
			return t.startBlobs(ctx)
		}
	case o.Archive != nil && o.Archive.Last.Seq > had.Archived.Seq, o.Born > had.Checkpoint.Number:
		return t.start(ctx, o)
	}
	return nil
}

// startBlobs cannot go by when a blob was born, as offer does for packs. A long
// transaction can bring back a blob that the earlier state had no need of.
func (t *transfer) startBlobs(ctx context.Context) error {
	earlier, err := t.have.Ledger.FindBlobs(ctx, t.blobs)
	needed := t.have.Needs()
	for _, o := range t.blobs {
		was, known := earlier[o.ID]
		if had := known && needed.Object(was) && (!was.Fleeting() || was == o); err == nil && !had {
			err = t.start(ctx, o)
		}
	}
	t.blobs = t.blobs[:0]
	return err
}

func (t *transfer) start(ctx context.Context, o ledger.Object) error {
	targets := o.Names(t.to.Lineage)
	for i, source := range o.Names(t.from.Lineage) {
		bytes := o.StoredBytes(i)
		if t.listed != nil && t.listed.Has(targets[i]) {
			t.progress.Done.Add(bytes)
			continue
		}
		room := min(max(bytes, leastBytes), copyBytes)
		t.spread(ctx, bytes)
		if err := t.room.Acquire(ctx, room); err != nil {
			return err
		}
		t.group.Go(func() error {
			defer t.room.Release(room)
			err := t.copy(ctx, o, source, targets[i], bytes)
			t.progress.Done.Add(bytes)
			return err
		})
	}
	return nil
}

// spread waits until it is time to start on some more bytes. Seconds' worth of images, copied in one
// burst, would take the processors and the link from commits. It delays a transfer by spreadOver at most.
func (t *transfer) spread(ctx context.Context, bytes int64) {
	if t.started == 0 {
		t.began = time.Now()
	} else if t.expected > 0 {
		share := min(float64(t.started)/float64(t.expected), 1)
		clock.Sleep(ctx, time.Duration(share*float64(spreadOver))-time.Since(t.began))
	}
	t.started += bytes
}

func (t *transfer) copy(ctx context.Context, o ledger.Object, source, target string, bytes int64) error {
	// A blob is offered twice, by the log and then by the ledger.
	if t.listed == nil && o.IsBlob {
		if _, err := t.to.Store.Peek(ctx, target, objstore.Range{Length: 1}, nil); !errors.Is(err, objstore.ErrNotFound) {
			return err
		}
	}
	data, err := t.read(ctx, o, source, objstore.Range{Length: bytes})
	if o.Fleeting() && errors.Is(err, objstore.ErrNotFound) {
		end, _ := slices.BinarySearchFunc(t.want.Checkpoints, o.Born, func(c ledger.Checkpoint, n ledger.Number) int { return cmp.Compare(c.Number, n) })
		if end > 0 {
			t.doubted.Store(end, true)
		}
		return nil
	}
	if err == nil && pack.HasMirror(data) { // first, so that a pack vouches for its mirror
		err = t.to.Store.Create(ctx, target+layout.MirrorSuffix, data, nil)
	}
	if err != nil {
		return err
	}
	t.copied.Add(bytes)
	return t.to.Store.Create(ctx, target, data, nil)
}

func (t *transfer) read(ctx context.Context, o ledger.Object, name string, whole objstore.Range) ([]byte, error) {
	if o.Fleeting() {
		return t.from.Store.Peek(ctx, name, whole, codec.CheckSum)
	}
	data, err := t.from.Store.Read(ctx, name, whole, codec.CheckSum)
	if base.IsCorruption(err) {
		if mirror, failure := t.from.Store.Peek(ctx, name+layout.MirrorSuffix, whole, codec.CheckSum); failure == nil {
			return mirror, nil
		}
	}
	return data, err
}

// estimate sets the total of a transfer of everything.
func (t *transfer) estimate(ctx context.Context) error {
	size, err := t.want.Ledger.Size(ctx, 0)
	t.progress.Total.Store(size.Live + size.History)
	return err
}

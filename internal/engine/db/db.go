// Package db is an ordered key-value database with atomic multi-key commits,
// whose only durable home is an object store.
//
// Recent commits are in memtables, laid over the tree of the last checkpoint.
// A commit is appended to the log and to the active memtable in one step, and
// is acknowledged when the log has it in the store. In the background, durable
// log is merged into archives, and memtables are frozen and checkpointed into
// the tree; each such step ends by creating the next manifest.
//
// The package orders commits, but does not isolate them: that is package txn.
package db

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/checkpoint"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/engine/pack"
	"github.com/varvedb/varve/internal/engine/wal"
)

// Options tune one database. A zero field takes its default.
type Options struct {
	// Lease is how long reads may be served from memory after the store last
	// confirmed that this is the writer, and so how long a successor must wait.
	Lease time.Duration
	// Window is how many log slots may be in doubt at once, and so how many
	// seals a successor must write.
	Window base.Slot
	Pace   wal.Pace
	Log    LogChoice
	// MergeEvery bounds how long log stays in slots before it is archived, and
	// so how many slots a successor must read.
	MergeEvery time.Duration
	// A checkpoint starts when the active memtable reaches CheckpointBytes, or
	// its first commit is CheckpointEvery old. Rarer checkpoints upload less for
	// each commit, but leave more log to replay.
	CheckpointBytes int64
	CheckpointEvery time.Duration
	Sizes           checkpoint.Sizes
	// HeatEvery is the least time between heat maps.
	HeatEvery time.Duration
}

// complete fills in the defaults, and checks the rest.
func (o *Options) complete(env *Env) error {
	o.Lease = cmp.Or(o.Lease, 2*time.Second)
	o.Window = cmp.Or(o.Window, 32)
	o.Pace = cmp.Or(o.Pace, wal.DefaultPace)
	o.MergeEvery = cmp.Or(o.MergeEvery, 10*time.Second)
	o.CheckpointBytes = cmp.Or(o.CheckpointBytes, min(64<<20, env.MemtableBytes/8))
	o.CheckpointEvery = cmp.Or(o.CheckpointEvery, time.Minute)
	o.HeatEvery = cmp.Or(o.HeatEvery, time.Minute)
	switch {
	case o.Lease < 0 || o.Lease > manifest.MaxLease:
		return fmt.Errorf("lease %v is not between 0 and %v", o.Lease, manifest.MaxLease)
	case o.Window > manifest.MaxWindow:
		return fmt.Errorf("window %d is over %d", o.Window, manifest.MaxWindow)
	case o.Pace.Base <= 0 || o.Pace.Max <= 0 || o.Pace.CommitsPerSegment <= 0:
		return fmt.Errorf("log pace %+v is not positive", o.Pace)
	}
	return nil
}

// DB is an open database, of which this process is the one writer until it is
// closed or replaced. It is safe for concurrent use.
//
// Invariant: checkpointed <= archived <= durable <= appended.
type DB struct {
	env    *Env
	opts   Options
	logger *slog.Logger
	epoch  base.Epoch
	chain  *manifest.Chain
	log    wal.Log
	pages  *pack.Store
	writer *wal.Writer

	objects atomic.Uint64 // the last object number used in this epoch
	applied atomic.Uint64 // the last Seq wholly in a memtable
	current atomic.Pointer[version]
	room    *room

	// mu puts commits in order. It is never held across I/O.
	mu        sync.Mutex
	last      base.Commit
	uploads   map[base.ObjectID]*Upload // not yet released
	abandoned []base.BlobRef            // uploaded, but in no commit

	archiver     *archiver
	mover        mover
	checkpointer checkpointer
	visitors     visitors
	corruptions  corruptions
	stuck        stuckState
	inUse        bell            // there has been a reader since the last heat map
	handovers    chan chan error // requests for PrepareHandover
	warm         atomic.Bool
	warmedBytes  atomic.Int64

	ctx     context.Context // ends when the database stops
	cancel  context.CancelCauseFunc
	workers sync.WaitGroup
	done    chan struct{}
}

// ID returns the database's ID.
func (d *DB) ID() base.DatabaseID { return d.log.Lineage.DB }

func (d *DB) newID() base.ObjectID { return base.ObjectID{Epoch: d.epoch, Number: d.objects.Add(1)} }

// Confirm returns nil if the commits up to seq are durable, and this was still
// the one writer when it was called. Call it after the last read that a reply
// depends on, with the Seq of the snapshot that was read.
func (d *DB) Confirm(ctx context.Context, seq base.Seq) error {
	if err := d.writer.ConfirmLease(ctx); err != nil {
		return err
	}
	if d.writer.WaitDurable(ctx, seq) == nil {
		return nil
	}
	return cmp.Or(d.Err(), fmt.Errorf("%w: %w", base.ErrNoLease, context.Cause(ctx)))
}

// SetPace changes the log's budget, which must be positive, from its next segment on.
// A shared log has the node's pace, so a database with any other keeps to its own log.
func (d *DB) SetPace(pace wal.Pace) {
	d.writer.SetPace(pace)
	own := pace != d.opts.Pace
	if d.mover.ownPace.Swap(own) != own {
		d.mover.news.ring()
	}
}

// Err returns why the database no longer serves, or nil if it still does.
func (d *DB) Err() error { return d.writer.Err() }

// Done is closed once the database has stopped and given back its memory.
func (d *DB) Done() <-chan struct{} { return d.done }

// Close hands the database over. It stops serving, waits for the commits under
// way, and records in a manifest that its epoch and lease are over, so that the
// next Open neither seals nor waits. If it fails, nothing is lost: the next Open
// takes over as after a crash.
func (d *DB) Close(ctx context.Context) error {
	return d.closeWith(ctx, func(m *manifest.Manifest) { m.Epochs = nil })
}

func (d *DB) closeWith(ctx context.Context, release func(*manifest.Manifest)) error {
	if err := d.Err(); err != nil {
		<-d.done
		return err
	}
	defer d.Abort()
	defer context.AfterFunc(ctx, func() { d.cancel(base.ErrClosed) })()
	d.archiver.releasing.Store(true)
	if err := d.writer.Drain(ctx); err != nil {
		return fmt.Errorf("draining the log: %w", err)
	}
	<-d.mover.done // so that no stay is added after the release
	return d.archiver.merge(release)
}

// Abort stops the database at once, as a crash would.
func (d *DB) Abort() {
	d.writer.Abort(base.ErrClosed)
	d.cancel(base.ErrClosed)
	<-d.done
}

// supervise shuts the database down when its log has stopped, unless Close has
// stopped it and still has the release to write.
func (d *DB) supervise() {
	select {
	case <-d.writer.Stopped():
		if !d.archiver.releasing.Load() {
			d.cancel(d.Err())
		}
	case <-d.ctx.Done():
	}
	<-d.ctx.Done()
	d.writer.Abort(base.ErrClosed)
	if errors.Is(d.Err(), base.ErrFenced) {
		d.logger.Warn("replaced by another writer")
	}
	d.workers.Wait()
	d.env.remove(d)
	close(d.done)
}

// update creates the next manifest, and stops serving if a successor got there first.
func (d *DB) update(edit func(*manifest.Manifest)) error {
	err := d.chain.Update(d.ctx, edit)
	if errors.Is(err, base.ErrFenced) {
		d.writer.Fence()
	}
	return err
}

// persist repeats a piece of background work until it succeeds, and returns
// false if the database stopped first.
func (d *DB) persist(what string, work func() error) bool {
	for pause := time.Second; ; pause = min(2*pause, time.Minute) {
		err := work()
		if err == nil || d.Err() != nil {
			return err == nil
		}
		d.logger.Error(what+" failed, and will be tried again", "err", err, "after", pause)
		if clock.Sleep(d.ctx, pause) != nil {
			return false
		}
	}
}

// mergeUntilDone returns false if the database stopped first.
func (d *DB) mergeUntilDone() bool {
	return d.persist("merging the log", func() error { return d.archiver.merge(nil) })
}

// warn logs the failure, if any, of work that can be left undone. Work that was
// cut short by the database's end has not failed.
func (d *DB) warn(what string, err error) {
	if err != nil && d.Err() == nil {
		d.logger.Warn(what, "err", err)
	}
}

// bell wakes one goroutine. Rings that it has not yet heard count as one.
type bell chan struct{}

func newBell() bell { return make(bell, 1) }

func (b bell) ring() {
	select {
	case b <- struct{}{}:
	default:
	}
}

// Stats is a database's progress at one moment.
type Stats struct {
	Epoch                                     base.Epoch
	Manifest                                  uint64
	Appended, Durable, Archived, Checkpointed base.Seq
	// CheckpointLag is the age of the oldest commit that is in no checkpoint.
	CheckpointLag time.Duration
	MemtableBytes int64
	// Throttled is the total time that commits have waited for checkpoints.
	Throttled time.Duration
	Leased    bool
	// SharedLog is whether it writes to a shared log now, and SharedSegments its share of
	// the segments that such logs have sent since it was opened.
	SharedLog      bool
	SharedSegments float64
	Warm           bool  // what the heat map names has been loaded
	WarmedBytes    int64 // of it, so far
}

// Stats reports the database's progress.
func (d *DB) Stats() Stats {
	m := d.chain.Current()
	s := Stats{
		Epoch: d.epoch, Manifest: m.Number, Checkpointed: m.Checkpoint.Commit.Seq, Archived: m.Archived.Seq,
		Durable: d.writer.Durable(), MemtableBytes: d.room.used.Load(),
		Throttled: time.Duration(d.room.throttled.Load()), Leased: d.writer.Leased(), Warm: d.warm.Load(),
		WarmedBytes: d.warmedBytes.Load(), SharedLog: d.writer.Stay().Shared(), SharedSegments: d.writer.Usage().SharedSegments,
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	s.Appended = d.last.Seq
	if l := d.current.Load().layers.Load(); l != nil {
		if oldest := cmp.Or(l.frozen, l.active); oldest.firstAt != 0 {
			s.CheckpointLag = d.env.Clock.Now().Sub(oldest.firstAt)
		}
	}
	return s
}

// Package db is an ordered key-value store with atomic multi-key commits and snapshot
// reads (MVCC), whose only durable home is an object store.
//
// Recent commits are in memtables, laid over the copy-on-write B-tree of the last
// checkpoint. A commit is appended to the write-ahead log and to the active memtable in
// one step, and is acknowledged when the log has it in the store. In the background an
// archiver merges durable log into archives, and a checkpointer writes memtables into the
// tree. Each such step ends by creating the next manifest. docs/commit-path.md follows a
// commit through the code.
//
// Invariants:
//   - checkpointed <= archived <= visible <= durable <= appended, as sequence numbers. A commit is
//     visible once it is durable and its date has come (wal/dates.go).
//   - The large values that a commit refers to are in the store before it is appended.
//   - Nothing is served until the leases of all earlier writers have run out.
//
// The package orders commits, but does not isolate them: that is package txn.
package db

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/backup"
	"github.com/varvedb/varve/internal/engine/checkpoint"
	"github.com/varvedb/varve/internal/engine/manifest"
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
	// WholeBytes is the size, of its keys and values, up to which a database is fetched whole when it opens.
	//
	// Gain: the first page of a small, cold application waits for the store once, and not once for each table.
	// The zero value is off so that tests, whose databases are all small, can read cold pages.
	// Turn it on in a node that serves clients. varve serve always does, with DefaultWholeBytes.
	// Journal: journal/small-databases.md.
	WholeBytes int64
	// FoldPinsAt is how many pins a manifest has before they are folded. Simulations lower it.
	FoldPinsAt int
}

// DefaultWholeBytes is about a megabyte as stored, which one request brings in little more time than it would one page.
const DefaultWholeBytes = 4 << 20

// complete fills in the defaults, and checks the rest.
func (o *Options) complete(env *Env) error {
	o.Lease = cmp.Or(o.Lease, 2*time.Second)
	o.Window = cmp.Or(o.Window, 32)
	o.Pace = cmp.Or(o.Pace, wal.DefaultPace)
	o.MergeEvery = cmp.Or(o.MergeEvery, 10*time.Second)
	o.CheckpointBytes = cmp.Or(o.CheckpointBytes, min(64<<20, env.MemtableBytes/8))
	o.CheckpointEvery = cmp.Or(o.CheckpointEvery, time.Minute)
	o.HeatEvery = cmp.Or(o.HeatEvery, time.Minute)
	o.FoldPinsAt = cmp.Or(o.FoldPinsAt, manifest.MaxPins)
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
type DB struct {
	*tenure

	applied atomic.Uint64 // the last Seq wholly in a memtable
	current atomic.Pointer[version]
	room    *room

	// mu puts commits in order. It is never held across I/O.
	mu        sync.Mutex
	last      base.Commit
	uploads   map[base.ObjectID]*Upload // not yet released
	abandoned []base.BlobRef            // uploaded, but in no commit

	rebuildTurns   chan struct{} // held by long readers that are replaying log
	uploadTurn     chan struct{} // held by the first upload that is waiting for room
	uploadingBytes int64         // guarded by the mutex of Env.uploadRoom

	// These are for the locks of clients: see Grace.
	graceEnd    clock.Instant // of earlier owners; zero if they left no locks
	leasedUntil atomic.Int64  // a clock.Instant, as far as holders of locks have looked
	holders     atomic.Int64  // clients that may still believe that they have a lock here

	maintainers atomic.Int64 // see BeginMaintenance

	sounded   atomic.Uint64                  // a base.Seq: the last commit for which a Cut has had the clock checked
	backedUp  sync.Map                       // for the pin of each backup, its Since as last given, which a manifest may lag behind
	fetched   backup.Progress                // of a recovery
	inherited atomic.Pointer[base.Timestamp] // see LoadInheritance

	holds       *holdSet
	corruptions *corruptions

	// Each of these has a goroutine.
	archiver     *archiver
	checkpointer *checkpointer
	mover        *mover
	warmer       *warmer

	workers sync.WaitGroup
	done    chan struct{}
}

// ID returns the database's ID.
func (d *DB) ID() base.DatabaseID { return d.log.Lineage.DB }

// Ancestors returns the databases that it was branched or restored from, directly or not.
func (d *DB) Ancestors() []base.DatabaseID { return ancestorsIn(d.log) }

func ancestorsIn(log wal.Log) (ids []base.DatabaseID) {
	for _, a := range log.Lineage.Ancestors {
		ids = append(ids, a.DB)
	}
	return ids
}

// Confirm returns nil if the commits up to seq are visible, and this was still
// the one writer when it was called. Call it after the last read that a reply
// depends on, with the Seq of the snapshot that was read.
func (d *DB) Confirm(ctx context.Context, seq base.Seq) error {
	if err := d.writer.ConfirmLease(ctx); err != nil {
		return err
	}
	// A reader may have seen any visible commit without naming it.
	if d.waitVisible(ctx, max(seq, d.Visible())) == nil {
		return nil
	}
	return cmp.Or(d.Err(), fmt.Errorf("%w: %w", base.ErrNoLease, context.Cause(ctx)))
}

// SetPace changes the log's budget from its next segment on. The zero Pace stands for the node's.
// A shared log has a pace of its own, so a database that has been given one keeps to its own log.
func (d *DB) SetPace(pace wal.Pace) {
	d.writer.SetPace(cmp.Or(pace, d.opts.Pace))
	own := pace != wal.Pace{}
	if d.mover.ownPace.Swap(own) != own || own {
		d.mover.news.notify()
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
	defer context.AfterFunc(ctx, d.Abort)()
	d.archiver.releasing.Store(true)
	if err := d.writer.Close(ctx); err != nil {
		return fmt.Errorf("waiting for the last commits: %w", err)
	}
	<-d.mover.done // so that no stay is added after the release
	locksEnded := d.awaitHolders(ctx)
	return d.archiver.merge(func(m *manifest.Manifest) {
		release(m)
		if !locksEnded {
			m.Unfinished = 1 // so the next owner waits out a grace period, as after a failover
		}
	})
}

// Abort stops the database at once, as a crash would.
func (d *DB) Abort() {
	d.writer.Abort(base.ErrClosed)
	d.cancel(base.ErrClosed)
	<-d.done
}

// supervise shuts the database down when its log has stopped, unless Close has
// stopped it and still has the release to write. The log always stops before the context ends,
// so work that the context cuts short can tell from Err that it has not failed.
func (d *DB) supervise() {
	<-d.writer.Stopped()
	if !d.archiver.releasing.Load() {
		d.cancel(d.Err())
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
	// Lead is how far ahead commits are being dated, and DatedAhead how many have been since it was opened.
	Lead       time.Duration
	DatedAhead int64
	// SharedLog is whether it writes to a shared log now, and SharedSegments its share of
	// the segments that such logs have sent since it was opened.
	SharedLog      bool
	SharedSegments float64
	PrivateLog     bool  // that log has no other member
	QuickLog       bool  // that log is in log stores
	SharedBytes    int64 // its share of the bytes of those segments
	Warm           bool  // what the heat map names has been loaded
	WarmedBytes    int64 // of it, so far
}

// Stats reports the database's progress.
func (d *DB) Stats() Stats {
	m := d.chain.Current()
	s := Stats{
		Epoch: d.epoch, Manifest: m.Number, Checkpointed: m.Checkpoint.Commit.Seq, Archived: m.Archived.Seq,
		Durable: d.writer.Durable(), MemtableBytes: d.room.used.Load(),
		Throttled: time.Duration(d.room.throttled.Load()), Leased: d.writer.Leased(), Warm: d.warmer.warm.Load(),
		WarmedBytes: d.warmer.loadedBytes.Load(), SharedLog: d.writer.Stay().Shared(), SharedSegments: d.writer.Usage().SharedSegments,
		Lead: d.writer.Lead(), DatedAhead: d.writer.Usage().DatedAhead, SharedBytes: d.writer.Usage().SharedBytes, QuickLog: d.writer.Quick(),
		PrivateLog: d.mover.private.Load(),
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

package db

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base"
	clusterversion "github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/checkpoint"
	"github.com/varvedb/varve/internal/engine/ledger"
	"github.com/varvedb/varve/internal/engine/manifest"
)

// checkpointer writes the memtables into the tree, one checkpoint at a time, while commits go on.
// Garbage collection and jobs change the tree only by giving it work for its next checkpoint.
type checkpointer struct {
	*tenure
	source   checkpointSource
	archiver *archiver
	room     *room
	stuck    stuckState

	dirty       signal // there is something to checkpoint in due course
	urgent      signal // memory is short
	requests    chan chan struct{}
	maintenance chan *maintenanceRequest
	ingests     chan *ingestRequest
	ingesting   atomic.Pointer[ingestRequest] // that of the checkpoint under way
}

// checkpointSource is what a checkpointer needs of the database's state in memory.
type checkpointSource interface {
	// freeze starts a new memtable and returns the old one. It returns nil if there is nothing to checkpoint, unless it is forced.
	freeze(force bool) (*layer, checkpoint.Input)
	// thaw replaces the frozen memtable by the tree that now holds it.
	thaw(ledger.Checkpoint)
	// readers returns the parts of history that open snapshots, restores and jobs need.
	readers() []manifest.Hold
	// explain adds to a corrupt page's error which table or index it belongs to.
	explain(corruption error) error
}

func newCheckpointer(t *tenure, source checkpointSource, a *archiver, r *room) *checkpointer {
	return &checkpointer{
		tenure: t, source: source, archiver: a, room: r, dirty: newSignal(), urgent: newSignal(),
		requests: make(chan chan struct{}), maintenance: make(chan *maintenanceRequest, 1), ingests: make(chan *ingestRequest),
	}
}

// Checkpoint returns once every commit appended so far is in a checkpoint.
func (d *DB) Checkpoint(ctx context.Context) error {
	done := make(chan struct{})
	stuck := d.checkpointer.stuck.context()
	for requests := d.checkpointer.requests; ; requests = nil {
		select {
		case <-stuck.Done():
			return context.Cause(stuck)
		case requests <- done:
		case <-done:
			return nil
		case <-d.ctx.Done():
			return context.Cause(d.ctx)
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// run starts a checkpoint when one is due or asked for. While the database is idle it has no timer running.
func (c *checkpointer) run() {
	due := c.nextRelease(0) // the last owner may have left some
	for {
		var done chan struct{}
		var ingest *ingestRequest
		select {
		case <-c.dirty:
			if due == nil {
				due = time.After(c.opts.CheckpointEvery)
			}
			continue
		case <-due:
		case <-c.urgent:
		case done = <-c.requests:
		case ingest = <-c.ingests:
		case <-c.ctx.Done():
			return
		}
		began := time.Now()
		if !c.checkpoint(ingest) {
			return
		}
		due = c.nextRelease(time.Since(began))
		if done != nil {
			close(done)
		}
	}
}

// releasing reports whether cleared spans remain to be accounted for.
func (c *checkpointer) releasing() bool { return c.chain.Current().Checkpoint.Ledger.Detached > 0 }

// nextRelease returns the timer of the next checkpoint while it is releasing, and otherwise nil. Each releases
// a bounded part, so they follow each other closely, but take at most a third of the time: see journal/upkeep.md.
func (c *checkpointer) nextRelease(took time.Duration) <-chan time.Time {
	if !c.releasing() {
		return nil
	}
	return time.After(min(max(2*took, time.Second), c.opts.CheckpointEvery))
}

// checkpoint moves the active memtable into the tree, while commits go on into a
// new one. It returns false if the database stopped first. ingest may be nil.
func (c *checkpointer) checkpoint(ingest *ingestRequest) bool {
	request := c.takeMaintenance()
	frozen, in := c.source.freeze(request != nil || ingest != nil)
	if ingest != nil {
		c.ingesting.Store(ingest)
		close(ingest.frozen)
	}
	if frozen == nil {
		return true
	}
	// History has no holes: the log is archived before a checkpoint passes it. If the
	// database stops first, the pages that were written meanwhile are orphans.
	var log checkpoint.Log
	var logErr error
	archived := make(chan struct{})
	go func(seq base.Seq) {
		defer close(archived)
		log, logErr = c.archiveThrough(seq)
	}(in.Commit.Seq)
	defer func() { <-archived }()
	awaitLog := func(ctx context.Context) (checkpoint.Log, error) {
		select {
		case <-archived:
			return log, logErr
		case <-ctx.Done():
			return checkpoint.Log{}, context.Cause(ctx)
		}
	}
	changes, blobs := frozen.Changes()
	in.Changes, in.Blobs = changes, slices.Concat(in.Blobs, blobs)
	m := c.chain.Current()

	var maintenance Maintenance
	if request != nil {
		maintenance = request.Maintenance
	}
	in.Prune, in.Evacuate, in.Flush, in.FlushPass = maintenance.Prune, maintenance.Evacuate, maintenance.Flush, maintenance.FlushPass
	c.addRepairs(&in)

	var state ledger.Checkpoint
	var published *manifest.Manifest // not the chain's current one, which others may advance at any moment
	ok := c.retry("checkpoint", func() (err error) {
		in.Ingest = ingest.pages()
		state, err = c.writeCheckpoint(m.Checkpoint, &in, checkpointMemory(frozen.Bytes()), awaitLog)
		if err != nil {
			ingest.answer(err) // commits must not wait on a job, so the next attempt goes without it
			return err
		}
		return c.update(func(m *manifest.Manifest) {
			m.Checkpoint, m.Archives = state, m.Archives[len(log.Archives):]
			maintenance.edit(m)
			published = m
		})
	})
	if ok {
		c.source.thaw(state)
		c.pages.EvictRetired()
		ingest.answer(nil)
		c.ingesting.Store(nil)
	}
	if ok && request != nil {
		request.published = published
		close(request.done)
	}
	return ok
}

// writeCheckpoint makes one attempt. If that fails, it takes out of the input what can wait.
func (c *checkpointer) writeCheckpoint(prev ledger.Checkpoint, in *checkpoint.Input, bytes int64, awaitLog logWaiter) (ledger.Checkpoint, error) {
	in.Sizes.BuffersBlobs = c.mayWrite(clusterversion.BufferedBlobs)
	in.MayQuarantine = c.mayWrite(clusterversion.Quarantine)
	in.Mirroring = c.env.mirroring(c.log.Lineage.DB)
	state, err := c.writeWithinBudget(prev, *in, bytes, awaitLog)
	if err == nil {
		c.pages.Repaired(in.Evacuate)
		c.becomeUnstuck()
		return state, nil
	}
	if base.IsCorruption(err) && len(in.Evacuate)+len(in.Flush)+len(in.Ingest.Grafts) == 0 && c.checkNotReplaced(c.ctx, err) == nil {
		c.becomeStuck(err)
	}
	in.Evacuate, in.Flush, in.FlushPass = nil, nil, nil
	return state, err
}

// logWaiter returns a checkpoint's log once that is archived.
type logWaiter func(context.Context) (checkpoint.Log, error)

// writeWithinBudget writes a checkpoint when the node has the memory for it, and starts again if it is preempted.
func (c *checkpointer) writeWithinBudget(prev ledger.Checkpoint, in checkpoint.Input, bytes int64, awaitLog logWaiter) (state ledger.Checkpoint, err error) {
	for writing := (task{budget: c.env.checkpointRoom}); ; {
		err = writing.try(c.ctx, bytes, func(ctx context.Context) (err error) {
			in.Log = func() (checkpoint.Log, error) { return awaitLog(ctx) }
			state, err = checkpoint.Write(ctx, c.pages, c.newID, prev, in)
			return err
		})
		if err != errPreempted {
			return state, err
		}
		c.logger.Warn("a checkpoint will be started again", "err", err)
		// If the archive is what it lacks, another attempt would only write more orphans.
		if _, err := awaitLog(c.ctx); err != nil {
			return state, err
		}
	}
}

// archiveThrough returns the log since the last checkpoint, once all up to seq is archived.
func (c *checkpointer) archiveThrough(seq base.Seq) (log checkpoint.Log, _ error) {
	if c.writer.WaitVisible(c.ctx, seq) != nil || !c.archiver.mergeUntilDone() {
		return log, cmp.Or(c.writer.Err(), base.ErrClosed)
	}
	for _, a := range c.chain.Current().Archives {
		if a.Last.Seq <= seq {
			log.Archives = append(log.Archives, a)
		}
	}
	log.Spills = c.archiver.takeSpills(seq)
	return log, nil
}

// addRepairs has a checkpoint empty the packs that have been read from their mirrors, as far as it has room.
func (c *checkpointer) addRepairs(in *checkpoint.Input) {
	packs := c.pages.Degraded()
	packs = packs[:min(len(packs), max(0, checkpoint.MaxEvacuations-len(in.Evacuate)))]
	for _, id := range packs {
		c.logger.Warn("a pack is damaged; its pages are being copied from its mirror", "object", c.log.Lineage.Pack(id))
		if !slices.Contains(in.Evacuate, id) {
			in.Evacuate = append(slices.Clip(in.Evacuate), id)
		}
	}
}

// takeMaintenance is called before a checkpoint freezes the memtable. A snapshot that
// it misses is either of a later checkpoint, or is closed, and then any blob that
// its transaction copied to another key is already in that memtable.
func (c *checkpointer) takeMaintenance() *maintenanceRequest {
	select {
	case request := <-c.maintenance:
		request.readers = c.source.readers()
		return request
	default:
		return nil
	}
}

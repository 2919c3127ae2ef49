package db

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/base"
	clusterversion "github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/checkpoint"
	"github.com/varvedb/varve/internal/engine/ledger"
	"github.com/varvedb/varve/internal/engine/manifest"
)

// checkpointer is how the goroutine that checkpoints is told to.
type checkpointer struct {
	dirty    bell // there is something to checkpoint in due course
	urgent   bell // memory is short
	requests chan chan struct{}
	chores   chan *chore
	ingests  chan *ingestRequest
}

// Checkpoint returns once every commit appended so far is in a checkpoint.
func (d *DB) Checkpoint(ctx context.Context) error {
	done := make(chan struct{})
	stuck := d.stuck.context()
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

func (d *DB) checkpointLoop() {
	var due <-chan time.Time
	for {
		var done chan struct{}
		var ingest *ingestRequest
		select {
		case <-d.checkpointer.dirty:
			if due == nil {
				due = time.After(d.opts.CheckpointEvery)
			}
			continue
		case <-due:
		case <-d.checkpointer.urgent:
		case done = <-d.checkpointer.requests:
		case ingest = <-d.checkpointer.ingests:
		case <-d.ctx.Done():
			return
		}
		due = nil
		if !d.checkpoint(ingest) {
			return
		}
		if done != nil {
			close(done)
		}
	}
}

// checkpoint moves the active memtable into the tree, while commits go on into a
// new one. It returns false if the database stopped first. ingest may be nil.
func (d *DB) checkpoint(ingest *ingestRequest) bool {
	chore := d.takeChore()
	frozen, in := d.freeze(chore != nil || ingest != nil)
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
		log, logErr = d.archiveThrough(seq)
	}(in.Commit.Seq)
	defer func() { <-archived }()
	in.Log = func() (checkpoint.Log, error) {
		<-archived
		return log, logErr
	}
	changes, blobs := frozen.Changes()
	in.Changes, in.Blobs = changes, slices.Concat(in.Blobs, blobs)
	m := d.chain.Current()

	var chores Chores
	if chore != nil {
		chores = chore.Chores
	}
	in.Prune, in.Evacuate, in.Drain, in.Drained = chores.Prune, chores.Evacuate, chores.Drain, chores.Drained
	d.addRepairs(&in)

	var state ledger.Checkpoint
	ok := d.persist("checkpoint", func() (err error) {
		done, err := d.env.admitCheckpoint(d.ctx, frozen.Bytes())
		if err != nil {
			return err
		}
		defer done()
		in.Ingest = ingest.pages()
		state, err = d.writeCheckpoint(m.Checkpoint, &in)
		if err != nil {
			ingest.answer(err) // commits must not wait on a job, so the next attempt goes without it
			return err
		}
		return d.update(func(m *manifest.Manifest) {
			m.Checkpoint, m.Archives = state, m.Archives[len(log.Archives):]
			chores.edit(m)
		})
	})
	if ok {
		d.thaw(state)
		ingest.answer(nil)
	}
	if ok && chore != nil {
		chore.published = d.chain.Current()
		close(chore.done)
	}
	return ok
}

// writeCheckpoint makes one attempt. If that fails, it takes out of the input what can wait.
func (d *DB) writeCheckpoint(prev ledger.Checkpoint, in *checkpoint.Input) (ledger.Checkpoint, error) {
	in.Sizes.BuffersBlobs = d.Active(clusterversion.BufferedBlobs)
	in.MayQuarantine = d.Active(clusterversion.Quarantine)
	in.Mirroring = d.env.mirroring(d.ID())
	state, err := checkpoint.Write(d.ctx, d.pages, d.newID, prev, *in)
	if err == nil {
		d.pages.Repaired(in.Evacuate)
		d.becomeUnstuck()
		return state, nil
	}
	if base.IsCorruption(err) && len(in.Evacuate)+len(in.Drain)+len(in.Ingest.Grafts) == 0 {
		d.becomeStuck(err)
	}
	in.Evacuate, in.Drain, in.Drained = nil, nil, nil
	return state, err
}

// archiveThrough returns the log since the last checkpoint, once all up to seq is archived.
func (d *DB) archiveThrough(seq base.Seq) (log checkpoint.Log, _ error) {
	if d.WaitDurable(d.ctx, seq) != nil || !d.mergeUntilDone() {
		return log, cmp.Or(d.Err(), base.ErrClosed)
	}
	for _, a := range d.chain.Current().Archives {
		if a.Last.Seq <= seq {
			log.Archives = append(log.Archives, a)
		}
	}
	log.Spills = d.archiver.takeSpills(seq)
	return log, nil
}

// freeze starts a new memtable and returns the old one, or nil if there is
// nothing to checkpoint.
func (d *DB) freeze(hasChores bool) (*layer, checkpoint.Input) {
	d.mu.Lock()
	select {
	case <-d.checkpointer.urgent: // it was about the memtable being frozen
	default:
	}
	v := d.current.Load()
	l, in := v.layers.Load(), checkpoint.Input{Commit: d.last, Blobs: d.abandoned, Sizes: d.opts.Sizes}
	if !hasChores && in.Commit.Seq == v.checkpoint.Commit.Seq && len(in.Blobs) == 0 && d.chain.Current().Checkpoint.Ledger.Detached == 0 {
		d.mu.Unlock()
		return nil, in
	}
	d.abandoned = nil
	d.installLocked(v.checkpoint, &layers{active: new(layer), frozen: l.active, tree: l.tree})
	d.mu.Unlock()

	d.retire(v)
	return l.active, in
}

// thaw replaces the frozen memtable by the tree that now holds it.
func (d *DB) thaw(state ledger.Checkpoint) {
	d.mu.Lock()
	v := d.current.Load()
	l := v.layers.Load()
	d.installLocked(state, &layers{active: l.active, tree: state.Keys(d.pages)})
	d.mu.Unlock()

	l.frozen.checkpointed.Store(true)
	d.room.charge(-l.frozen.charged)
	d.retire(v)
	d.pages.EvictRetired()
	if !state.Quarantine.IsZero() {
		d.corruptions.found.ring()
	}
	if state.Ledger.Detached > 0 {
		d.checkpointer.dirty.ring() // cleared spans are accounted for a part at a time
	}
}

func (d *DB) retire(v *version) {
	v.unref()
	d.env.supersede(v, d.Last().Seq)
}

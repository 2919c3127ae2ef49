package db

import (
	"context"
	"fmt"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/memtable"
	"github.com/varvedb/varve/internal/engine/wal"
)

// A commit has three steps, so that a caller who orders transactions under a
// mutex of its own never holds it while waiting:
//
//	Prepare      waits for room, in memory and in the log
//	Append       takes a place in the log, and is seen by Latest; never waits
//	WaitVisible  waits for the store, and for the commit's date

// Prepared is a batch that has room, and can be appended without waiting.
type Prepared struct {
	db    *DB
	batch kv.Batch
	cost  int64
	space memtable.Space
	entry *wal.Entry // nil once appended or discarded
}

func notCommitted(err error) error { return fmt.Errorf("%w: %w", base.ErrNotCommitted, err) }

// Prepare checks a batch and waits until there is room for it. The batch must not
// be modified afterwards. Every error is a base.ErrNotCommitted.
func (d *DB) Prepare(ctx context.Context, b kv.Batch) (*Prepared, error) {
	if err := b.Check(); err != nil {
		return nil, notCommitted(err)
	}
	if size := b.EncodedBytes(); size > kv.MaxBatchBytes {
		return nil, notCommitted(fmt.Errorf("transaction of %d bytes is %w: the limit is %d",
			size, base.ErrTooLarge, kv.MaxBatchBytes))
	}
	p := &Prepared{db: d, batch: b, cost: memtable.Cost(b)}
	if err := d.reserve(ctx, p.cost); err != nil {
		return nil, notCommitted(err)
	}
	entry, err := d.writer.Admit(ctx, b.Encode()) // only now, since no budget would cover the copy before
	if err != nil {
		p.giveBack(entry)
		return nil, notCommitted(err)
	}
	p.entry, p.space = entry, memtable.NewSpace(b)
	if err := d.env.syncClock(ctx); err != nil { // last, since the other waits may be long
		p.Discard()
		return nil, notCommitted(err)
	}
	if l := d.current.Load().layers.Load(); l != nil {
		l.active.Rehearse(b)
	}
	return p, nil
}

// Discard gives up a prepared batch. After Append it does nothing.
func (p *Prepared) Discard() {
	if p.entry != nil {
		p.db.writer.Discard(p.entry)
		p.giveBack(p.entry)
		p.entry = nil
	}
}

func (p *Prepared) giveBack(entry *wal.Entry) {
	p.db.room.charge(-p.cost)
	if spill := entry.Spill(); spill != nil {
		p.db.abandon(*spill)
	}
}

// Append gives a prepared batch its place in the log. From then on it commits
// unless the database stops first, and later commits may build on it. Every
// error is a base.ErrNotCommitted.
func (d *DB) Append(p *Prepared) (base.Commit, error) {
	defer p.Discard()
	if err := d.env.checkClockIsFresh(); err != nil {
		return base.Commit{}, notCommitted(err)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	uploads, err := d.uploadsInLocked(p.batch)
	if err != nil {
		return base.Commit{}, notCommitted(err)
	}
	commit, err := d.writer.Append(p.entry)
	if err != nil {
		return base.Commit{}, notCommitted(err)
	}
	p.entry = nil
	for _, u := range uploads {
		u.used = true
	}
	d.applyLocked(commit, p)
	return commit, nil
}

// applyLocked adds a commit, already charged to the room, to the active memtable.
func (d *DB) applyLocked(commit base.Commit, p *Prepared) {
	if commit.Seq != d.last.Seq+1 {
		panic(fmt.Sprintf("db: applying commit %d after %d", commit.Seq, d.last.Seq))
	}
	active := d.current.Load().layers.Load().active
	active.ApplyIn(p.space, commit.Seq, p.batch)
	d.last = commit
	d.applied.Store(uint64(commit.Seq))
	d.noteGrowthLocked(active, p.cost)
}

// noteGrowthLocked tells the checkpointer what the active memtable has come to.
func (d *DB) noteGrowthLocked(active *layer, cost int64) {
	if active.firstAt == 0 {
		active.firstAt = d.env.Clock.Now()
		d.checkpointer.dirty.notify()
	}
	active.charged += cost
	if active.charged >= d.opts.CheckpointBytes {
		d.checkpointer.urgent.notify()
	}
}

// WaitVisible waits until an appended commit is in the store, with any doubt about its time, and that time
// has come. It may then be acknowledged. An error is a base.ErrNotCommitted or a base.ErrUnknownOutcome.
//
// Even an error comes only after the commit's time, so a client that then looks for the commit cannot miss it and find it later.
func (d *DB) WaitVisible(ctx context.Context, seq base.Seq) error {
	d.writer.AwaitDate(seq)
	return d.waitVisible(ctx, seq)
}

// waitVisible gives up as soon as ctx ends.
func (d *DB) waitVisible(ctx context.Context, seq base.Seq) error {
	if err := d.writer.WaitVisible(ctx, seq); err != nil {
		return err
	}
	if err := d.awaitDoubts(ctx, seq); err != nil {
		return fmt.Errorf("%w: recording a doubt about its time: %w", base.ErrUnknownOutcome, err)
	}
	return nil
}

// BriefWait bounds WaitBriefly.
const BriefWait = wal.BriefWait

// WaitBriefly may precede WaitVisible, which then seldom has to wait, and so needs no timer.
func (d *DB) WaitBriefly(ctx context.Context, seq base.Seq) { d.writer.WaitBriefly(ctx, seq) }

// Visible returns the last commit that is durable, and whose date has come. No later one may be shown to a client.
func (d *DB) Visible() base.Seq { return d.writer.Visible() }

// Due returns the last commit, up to an appended one, that a snapshot which is taken now must hold. It may not be visible yet.
func (d *DB) Due(upTo base.Seq) base.Seq { return d.writer.Due(upTo) }

// Expose makes an appended commit Due, whatever its date.
func (d *DB) Expose(seq base.Seq) { d.writer.Expose(seq) }

// Hurry has an appended commit sent sooner, if that is worth while, because a transaction is waiting for it under a lock.
func (d *DB) Hurry(seq base.Seq) { d.writer.Hurry(seq) }

// DateAhead has commits dated ahead for a period from now, or no longer if that is zero: see wal/dates.go.
func (d *DB) DateAhead(period time.Duration) {
	before := d.writer.Lead()
	d.writer.DateAhead(period)
	if lead := d.writer.Lead(); before == 0 && lead > 0 {
		d.logger.Debug("dating commits ahead", "lead", lead)
	}
}

// Commit takes a batch through all three steps. If its outcome is unknown, the
// commit that it may have become is returned with the error.
func (d *DB) Commit(ctx context.Context, b kv.Batch) (base.Commit, error) {
	p, err := d.Prepare(ctx, b)
	if err != nil {
		return base.Commit{}, err
	}
	commit, err := d.Append(p)
	if err != nil {
		return base.Commit{}, err
	}
	return commit, d.WaitVisible(ctx, commit.Seq)
}

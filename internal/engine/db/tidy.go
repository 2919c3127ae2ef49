package db

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/history"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/ledger"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/engine/wal"
)

// This is all that the collector may ask of a database. It decides and deletes;
// the database only records.

// Chores are the changes that the collector wants in a checkpoint and its manifest.
type Chores struct {
	Prune    ledger.Prune
	Horizon  base.Timestamp
	Believed base.Timestamp
	Evacuate []base.ObjectID
	Drain    []kv.Span
	Drained  *ledger.Drain
	// Unpin are databases that are wholly gone, will never be finished, or share nothing any more.
	Unpin []base.DatabaseID
	// Narrow are those that share only blobs.
	Narrow []base.DatabaseID
}

// chore is Chores on their way through the checkpointer.
type chore struct {
	Chores
	readers   []manifest.Hold // of the snapshots that were open when the checkpoint began
	published *manifest.Manifest
	done      chan struct{}
}

func (c Chores) edit(m *manifest.Manifest) {
	m.Horizon, m.Believed = max(m.Horizon, c.Horizon), cmp.Or(c.Believed, m.Believed)
	m.Pins = slices.DeleteFunc(m.Pins, func(p manifest.Pin) bool { return slices.Contains(c.Unpin, p.For) })
	for i, p := range m.Pins {
		if slices.Contains(c.Narrow, p.For) {
			m.Pins[i].Hold = manifest.Hold{Checkpoint: p.Checkpoint, Through: p.Through, BlobsOnly: true}
		}
	}
}

// Manifest returns the last that this writer created. Do not modify it.
func (d *DB) Manifest() *manifest.Manifest { return d.chain.Current() }

// Timeline returns the history in that manifest.
func (d *DB) Timeline(ctx context.Context) (history.Timeline, error) {
	return history.Load(ctx, d.pages, d.chain.Current())
}

// Log returns where the database is stored.
func (d *DB) Log() wal.Log { return d.log }

// Tidy does chores in the next checkpoint, without hurrying it. It returns the
// history that is left, and what is needed of it by anyone, now or later: a row
// of that ledger that is not needed is garbage for good, even if this writer has
// been replaced meanwhile.
func (d *DB) Tidy(ctx context.Context, chores Chores) (t history.Timeline, needs history.Needs, err error) {
	c := &chore{Chores: chores, done: make(chan struct{})}
	stuck := d.stuck.context()
	for queue, published := d.checkpointer.chores, false; !published; queue = nil {
		select {
		case <-stuck.Done():
			return t, needs, context.Cause(stuck)
		case queue <- c:
			d.checkpointer.dirty.ring()
		case <-c.done:
			published = true
		case <-d.ctx.Done():
			return t, needs, context.Cause(d.ctx)
		case <-ctx.Done():
			return t, needs, context.Cause(ctx)
		}
	}
	// A visitor chooses from a manifest, takes a hold, pins, and only then lets go.
	// Looking in that order too, we either see it or it chooses from this history or a later one.
	m := c.published
	err = d.visitors.whileChoosing(ctx, func() error {
		c.readers = append(c.readers, d.visitors.held()...)
		return nil
	})
	if err != nil {
		return t, needs, err
	}
	for _, pin := range d.chain.Current().Pins {
		c.readers = append(c.readers, pin.Hold)
	}
	t, err = history.Load(ctx, d.pages, m)
	return t, t.Needs(c.readers...), err
}

// takeChore is called before a checkpoint freezes the memtable. A snapshot that
// it misses is either of a later checkpoint, or is closed, and then any blob that
// its transaction copied to another key is already in that memtable.
func (d *DB) takeChore() *chore {
	select {
	case c := <-d.checkpointer.chores:
		// A job copies references to blobs too. If its hold is released after this, those copies miss the checkpoint.
		c.readers = append(d.visitors.held(), d.chain.Current().JobHolds()...)
		d.env.mu.Lock()
		defer d.env.mu.Unlock()
		for _, v := range append(slices.Clip(d.env.superseded), d.current.Load()) {
			if v.db == d && v.refs.Load() > 0 {
				hold := manifest.Onward(v.checkpoint)
				hold.Last = v.last
				c.readers = append(c.readers, hold)
			}
		}
		return c
	default:
		return nil
	}
}

// ErrPinned means that other databases still share this one's objects.
var ErrPinned = errors.New("database is pinned")

// Purge closes the database for ever, with a manifest that declares all of it dead.
func (d *DB) Purge(ctx context.Context) error {
	err := d.closeWith(ctx, func(m *manifest.Manifest) { m.Epochs, m.Purged = nil, len(m.Pins) == 0 })
	if err == nil && !d.chain.Current().Purged {
		return ErrPinned
	}
	return err
}

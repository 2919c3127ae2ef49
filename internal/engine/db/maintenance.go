package db

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/history"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/ledger"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/engine/wal"
)

// This is all that the collector may ask of a database. It decides and deletes;
// the database only records.

// Maintenance is the set of changes that the collector wants in a checkpoint and its manifest.
type Maintenance struct {
	Prune     ledger.Prune
	Horizon   base.Timestamp
	Believed  base.Timestamp
	Evacuate  []base.ObjectID
	Flush     []kv.Span
	FlushPass *ledger.FlushPass
	// Unpin are databases that are wholly gone, will never be finished, or share nothing any more.
	Unpin []base.DatabaseID
	// Narrow are those that share only blobs.
	Narrow []base.DatabaseID
}

// maintenanceRequest is Maintenance on its way through the checkpointer.
type maintenanceRequest struct {
	Maintenance
	readers   []manifest.Hold // of the snapshots that were open when the checkpoint began
	published *manifest.Manifest
	done      chan struct{}
}

func (c Maintenance) edit(m *manifest.Manifest) {
	dismantling := c.Horizon != 0 && c.Believed == 0
	m.Backups = slices.DeleteFunc(m.Backups, func(p manifest.BackupPin) bool { return dismantling || p.Expires <= c.Believed })
	c.Horizon = m.HeldBack(c.Horizon, c.Believed) // a pin may be newer than the plan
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

// Inspect shows the latest state to look. Unlike a snapshot, that does not count as use, and so causes no heat map.
func (d *DB) Inspect(ctx context.Context, look func(context.Context, Reader)) {
	if s, err := d.currentSnapshot(math.MaxUint64); err == nil {
		defer s.Close()
		look(ctx, s)
	}
}

// Log returns where the database is stored.
func (d *DB) Log() wal.Log { return d.log }

// BeginMaintenance says that the collector is working on the database until end is first called.
func (d *DB) BeginMaintenance() (end func()) {
	d.maintainers.Add(1)
	return sync.OnceFunc(func() { d.maintainers.Add(-1) })
}

// InMaintenance reports whether closing the database now would waste the collector's work, or interrupt the release of a cleared span.
func (d *DB) InMaintenance() bool { return d.maintainers.Load() > 0 || d.checkpointer.releasing() }

// Maintain makes the changes in the next checkpoint, without starting that early. It returns the
// history that is left, and what is needed of it by anyone, now or later: a row
// of that ledger that is not needed is garbage for good, even if this writer has
// been replaced meanwhile.
func (d *DB) Maintain(ctx context.Context, maintenance Maintenance) (t history.Timeline, needs history.Needs, err error) {
	defer d.BeginMaintenance()()
	c := &maintenanceRequest{Maintenance: maintenance, done: make(chan struct{})}
	stuck := d.checkpointer.stuck.context()
	for queue, published := d.checkpointer.maintenance, false; !published; queue = nil {
		select {
		case <-stuck.Done():
			return t, needs, context.Cause(stuck)
		case queue <- c:
			d.checkpointer.dirty.notify()
		case <-c.done:
			published = true
		case <-d.ctx.Done():
			return t, needs, context.Cause(d.ctx)
		case <-ctx.Done():
			return t, needs, context.Cause(ctx)
		}
	}
	// A restore takes a hold before it writes its pin, and releases the hold only after. This reads holds
	// before pins, so it sees one of the two, or else the restore chooses from this manifest or a later one.
	m := c.published
	err = d.holds.whileChoosing(ctx, func() error {
		c.readers = append(c.readers, d.holds.all()...)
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

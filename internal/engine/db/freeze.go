package db

import (
	"slices"

	"github.com/varvedb/varve/internal/engine/checkpoint"
	"github.com/varvedb/varve/internal/engine/ledger"
	"github.com/varvedb/varve/internal/engine/manifest"
)

// This file makes a DB a checkpointSource.

func (d *DB) freeze(force bool) (*layer, checkpoint.Input) {
	d.mu.Lock()
	d.checkpointer.urgent.clear() // it was about the memtable being frozen
	v := d.current.Load()
	l, in := v.layers.Load(), checkpoint.Input{Commit: d.last, Blobs: d.abandoned, Sizes: d.opts.Sizes}
	if !force && in.Commit.Seq == v.checkpoint.Commit.Seq && len(in.Blobs) == 0 && !d.checkpointer.releasing() {
		d.mu.Unlock()
		return nil, in
	}
	if l.frozen != nil {
		panic("db: freezing a memtable while the last one is still on its way into the tree")
	}
	d.abandoned = nil
	d.installLocked(v.checkpoint, &layers{active: new(layer), frozen: l.active, tree: l.tree})
	d.mu.Unlock()

	d.retire(v)
	return l.active, in
}

func (d *DB) thaw(state ledger.Checkpoint) {
	d.mu.Lock()
	v := d.current.Load()
	l := v.layers.Load()
	d.installLocked(state, &layers{active: l.active, tree: state.Keys(d.pages)})
	d.mu.Unlock()

	l.frozen.checkpointed.Store(true)
	d.room.charge(-l.frozen.charged)
	d.retire(v)
	if !state.Quarantine.IsZero() {
		d.corruptions.found.notify()
	}
}

func (d *DB) retire(v *version) {
	v.unref()
	d.env.supersede(v, d.Last().Seq)
}

func (d *DB) readers() []manifest.Hold {
	// A job copies references to blobs too. If its hold is released after this, those copies miss the checkpoint.
	holds := append(d.holds.all(), d.chain.Current().JobHolds()...)
	d.env.mu.Lock()
	defer d.env.mu.Unlock()
	for _, v := range append(slices.Clip(d.env.superseded), d.current.Load()) {
		// A replica on this node has been promoted, and so has no stream through which to hold anything.
		if (v.db == d || v.replica != nil && v.replica.ID() == d.ID()) && v.refs.Load() > 0 {
			hold := manifest.Onward(v.checkpoint)
			hold.Last = v.last
			holds = append(holds, hold)
		}
	}
	return holds
}

func (d *DB) explain(corruption error) error {
	s, err := d.currentSnapshot(0)
	if err != nil {
		return corruption
	}
	defer s.Close()
	return s.explain(d.ctx, corruption)
}

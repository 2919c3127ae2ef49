package db

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/manifest"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/wal"
)

const (
	// mergeBytes is the size at which log is archived without waiting for MergeEvery.
	mergeBytes = 16 << 20
	// mergeSlots is how many slots of mere lease renewals are worth a manifest.
	mergeSlots = 1000
)

// merger is the state of merging the log into archives.
type merger struct {
	turn      chan struct{}               // held for the whole of a merge
	raised    bell                        // the floor has risen
	urgent    bell                        // a merge is wanted now
	releasing atomic.Bool                 // Close is about to write the last manifest
	last      atomic.Pointer[[]wal.Group] // what it archived for that

	mu sync.Mutex
	// spills are the archived groups whose bodies are blobs, until a checkpoint
	// passes them and enters those blobs in the ledger.
	spills []wal.Group
}

func (m *merger) noteSpills(groups []wal.Group) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, g := range groups {
		if g.Spilled() {
			m.spills = append(m.spills, g)
		}
	}
}

// takeSpills returns the blobs of the groups that end at or before seq.
func (m *merger) takeSpills(seq base.Seq) (refs []base.BlobRef) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for len(m.spills) > 0 && m.spills[0].Last().Seq <= seq {
		refs, m.spills = append(refs, m.spills[0].Spill), m.spills[1:]
	}
	return refs
}

// mergeLoop archives the log a while after it grows. While the database is idle
// it has no timer running.
func (d *DB) mergeLoop() {
	var due <-chan time.Time
	for {
		select {
		case <-d.writer.Grown():
			d.mover.news.ring()
			if due == nil {
				due = time.After(d.opts.MergeEvery)
			}
			if d.writer.Unmerged().Bytes() < mergeBytes {
				continue
			}
		case <-due:
		case <-d.merger.urgent:
		case <-d.ctx.Done():
			return
		}
		due = nil
		if !d.mergeUntilDone() {
			return
		}
	}
}

// mergeUntilDone returns false if the database stopped first.
func (d *DB) mergeUntilDone() bool {
	return d.persist("merging the log", func() error { return d.merge(nil) })
}

// merge archives what is durable, and creates a manifest that raises the floor
// above it. That also retires the earlier epochs, whose records came first, and
// their lease debt, which was waited out before this writer started. And it drops
// this epoch's stays in the logs that the writer has finished with.
//
// If edit is not nil there is a manifest in any case, and edit has its say in it.
func (d *DB) merge(edit func(*manifest.Manifest)) error {
	select {
	case d.merger.turn <- struct{}{}:
		defer func() { <-d.merger.turn }()
	case <-d.ctx.Done():
		return context.Cause(d.ctx)
	}
	m := d.chain.Current()
	if m.Released() {
		return base.ErrClosed
	}
	u := d.writer.Unmerged()
	groups := u.Groups
	if edit == nil && !worthMerging(m, u) {
		return nil
	}

	archives, archived := []base.ArchiveRef(nil), m.Archived
	if len(groups) > 0 {
		ref, err := d.log.WriteArchive(objstore.WithPriority(d.ctx, objstore.PriorityCheckpoint), d.newID(), archived, groups)
		if err != nil {
			return err
		}
		archives, archived = append(archives, ref), ref.Last
	}
	err := d.update(func(m *manifest.Manifest) {
		m.Archives, m.Archived = slices.Concat(m.Archives, archives), archived
		retireLogs(m, u)
		if edit != nil {
			edit(m)
		}
	})
	if err != nil {
		return err
	}
	if d.merger.releasing.Load() && len(groups) > 0 {
		d.merger.last.Store(&groups)
	}
	d.writer.Merged(u, archived.Seq)
	d.merger.noteSpills(groups)
	d.merger.raised.ring()
	d.mover.news.ring()
	return nil
}

func worthMerging(m *manifest.Manifest, u wal.Unmerged) bool {
	own := m.Find(m.Epoch, wal.Stay{})
	inherited := m.Epochs[0].Number != m.Epoch || m.LeaseDebt != 0
	return len(u.Groups) > 0 || len(u.Finished) > 0 || inherited || own != nil && u.Floor >= own.Floor+mergeSlots
}

// retireLogs takes out of a manifest the slots whose records are archived once u is.
func retireLogs(m *manifest.Manifest, u wal.Unmerged) {
	m.LeaseDebt, m.Unfinished = 0, 0
	m.Epochs = slices.DeleteFunc(m.Epochs, func(e wal.Epoch) bool { return e.Number != m.Epoch || slices.Contains(u.Finished, e.Stay) })
	if own := m.Find(m.Epoch, wal.Stay{}); own != nil {
		own.Floor = max(own.Floor, u.Floor) // the stay may have begun since u was taken
	}
}

// trimLoop deletes slots that manifests have left behind: first those of earlier
// epochs, and then our own. Slots that it misses do no harm, and are left to the
// next owner.
func (d *DB) trimLoop() {
	ctx := objstore.WithPriority(d.ctx, objstore.PriorityBackground)
	report := func(err error) { d.warn("could not delete archived log", err) }
	// Deletion stays one floor behind, so that readers who follow the manifests
	// seldom find that a slot has gone.
	var trimmed, floor base.Slot
	for swept := false; ; swept = true {
		select {
		case <-d.merger.raised:
		case <-d.ctx.Done():
			return
		}
		// In this order: if the manifest lists no stay in our own log, it has dropped the one that ended there.
		own := d.writer.OwnEpoch()
		m := d.chain.Current()
		if m.Released() {
			return
		}
		if listed := m.Find(d.epoch, wal.Stay{}); listed != nil {
			own = *listed
		}
		if !swept {
			report(d.log.Sweep(ctx, d.epoch))
		}
		report(d.log.Trim(ctx, d.epoch, trimmed, floor))
		trimmed, floor = floor, own.Floor
	}
}

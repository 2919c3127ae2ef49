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

func ownEpoch(m *manifest.Manifest) *wal.Epoch { return &m.Epochs[len(m.Epochs)-1] }

// mergeLoop archives the log a while after it grows. While the database is idle
// it has no timer running.
func (d *DB) mergeLoop() {
	var due <-chan time.Time
	for {
		select {
		case <-d.writer.Grown():
			if due == nil {
				due = time.After(d.opts.MergeEvery)
			}
			if d.writer.UnmergedBytes() < mergeBytes {
				continue
			}
		case <-due:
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
// their lease debt, which was waited out before this writer started.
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
	groups, floor := d.writer.Unmerged()
	if edit == nil && len(groups) == 0 && len(m.Epochs) == 1 && m.LeaseDebt == 0 && floor < ownEpoch(m).Floor+mergeSlots {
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
		m.Epochs, m.LeaseDebt, m.Unfinished = []wal.Epoch{*ownEpoch(m)}, 0, 0
		ownEpoch(m).Floor = floor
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
	d.writer.Merged(len(groups))
	d.merger.noteSpills(groups)
	d.merger.raised.ring()
	return nil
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
		m := d.chain.Current()
		if m.Released() {
			return
		}
		if !swept {
			report(d.log.Sweep(ctx, d.epoch))
		}
		report(d.log.Trim(ctx, d.epoch, trimmed, floor))
		trimmed, floor = floor, ownEpoch(m).Floor
	}
}

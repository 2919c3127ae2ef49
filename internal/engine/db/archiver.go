package db

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/objstore"
)

const (
	// mergeBytes is the size at which log is archived without waiting for MergeEvery.
	mergeBytes = 16 << 20
	// mergeSlots is how many slots of mere lease renewals are worth a manifest.
	mergeSlots = 1000
	// catchUpEvery spaces out the merges that late segments bring forward, since the store may be throttling.
	catchUpEvery = time.Minute
)

// archiver merges a database's durable log into archives, and deletes the slots that this leaves behind.
type archiver struct {
	*tenure
	// progress is notified when the log has grown, and when it has been merged.
	progress signal

	turn      chan struct{}               // held for the whole of a merge
	raised    signal                      // the floor has risen
	urgent    signal                      // a merge is wanted now
	releasing atomic.Bool                 // Close is about to write the last manifest
	last      atomic.Pointer[[]wal.Group] // what it archived for that
	caughtUp  time.Time                   // when late segments last brought a merge forward; only run uses it

	mu sync.Mutex
	// spills are the archived groups whose bodies are blobs, until a checkpoint
	// passes them and enters those blobs in the ledger.
	spills []wal.Group
}

func newArchiver(t *tenure, progress signal) *archiver {
	return &archiver{tenure: t, progress: progress, turn: make(chan struct{}, 1), raised: newSignal(), urgent: newSignal()}
}

// run merges until the database stops. The first merge, if there was a takeover, records that it has completed.
func (a *archiver) run() {
	for a.mergeUntilDone() && a.awaitWork() {
	}
}

// mergeUntilDone returns false if the database stopped first.
func (a *archiver) mergeUntilDone() bool {
	return a.retry("merging the log", func() error { return a.merge(nil) })
}

func (a *archiver) noteSpills(groups []wal.Group) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, g := range groups {
		if g.Spilled() {
			a.spills = append(a.spills, g)
		}
	}
}

// takeSpills returns the blobs of the groups that end at or before seq.
func (a *archiver) takeSpills(seq base.Seq) (refs []base.BlobRef) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for len(a.spills) > 0 && a.spills[0].Last().Seq <= seq {
		refs, a.spills = append(refs, a.spills[0].Spill), a.spills[1:]
	}
	return refs
}

// awaitWork returns when it is time to merge, which is a while after the log has grown, or else
// false when the database has stopped. While the database is idle it has no timer running.
func (a *archiver) awaitWork() bool {
	var due, quiet <-chan time.Time
	for {
		select {
		case <-a.writer.Grown():
			a.progress.notify()
			a.doubtNews.notify()
			if due == nil {
				due = time.After(a.opts.MergeEvery)
			}
			if u := a.writer.Unmerged(); u.Bytes() >= mergeBytes || u.FreesLogStores {
				return true
			} else if u.CaughtUp && time.Since(a.caughtUp) >= catchUpEvery { // a successor would doubt their dates
				a.caughtUp = time.Now()
				return true
			} else if u.Unclosed && quiet == nil {
				quiet = time.After(wal.CloseAfter)
			}
		case <-quiet:
			quiet = nil
			if a.writer.Unmerged().Unclosed {
				return true
			}
		case <-due:
			return true
		case <-a.urgent:
			return true
		case <-a.ctx.Done():
			return false
		}
	}
}

// merge archives what is durable, and creates a manifest that raises the floor
// above it. That also retires the earlier epochs, whose records came first, and
// their lease debt, which was waited out before this writer started. And it drops
// this epoch's stays in the logs that the writer has finished with.
//
// If edit is not nil there is a manifest in any case, and edit has its say in it.
func (a *archiver) merge(edit func(*manifest.Manifest)) error {
	select {
	case a.turn <- struct{}{}:
		defer func() { <-a.turn }()
	case <-a.ctx.Done():
		return context.Cause(a.ctx)
	}
	m := a.chain.Current()
	if m.Released() {
		return base.ErrClosed
	}
	u := a.writer.Unmerged()
	groups := u.Groups
	if edit == nil && !worthMerging(m, u) && slices.Equal(m.Lost, a.lostToRecord(m)) {
		return nil
	}

	archives, archived := []base.ArchiveRef(nil), m.Archived
	if len(groups) > 0 {
		ref, err := a.log.WriteArchive(objstore.WithPriority(a.ctx, objstore.PriorityCheckpoint), a.newID(), archived, groups)
		if err != nil {
			return err
		}
		archives, archived = append(archives, ref), ref.Last
	}
	// Checkpoints, branches, restores and handovers all start from what a manifest has archived. So this one
	// wait keeps each of them from showing a commit before its date. Writing the archive has taken most of it.
	if err := a.writer.WaitVisible(a.ctx, archived.Seq); err != nil {
		return context.Cause(a.ctx)
	}
	err := a.update(func(m *manifest.Manifest) {
		m.Archives, m.Archived = slices.Concat(m.Archives, archives), archived
		retireLogs(m, u)
		if edit != nil {
			edit(m)
		}
	})
	if err != nil {
		return err
	}
	if a.releasing.Load() && len(groups) > 0 {
		a.last.Store(&groups)
	}
	a.writer.Merged(u, archived.Seq)
	a.noteSpills(groups)
	a.raised.notify()
	a.progress.notify()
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
func (a *archiver) trimLoop() {
	ctx := objstore.WithPriority(a.ctx, objstore.PriorityBackground)
	report := func(err error) { a.warn("could not delete archived log", err) }
	epoch := a.chain.Current().Epoch
	// Deletion stays one floor behind, so that readers who follow the manifests
	// seldom find that a slot has gone.
	var trimmed, floor base.Slot
	for swept := false; ; swept = true {
		select {
		case <-a.raised:
		case <-a.ctx.Done():
			return
		}
		// In this order: if the manifest lists no stay in our own log, it has dropped the one that ended there.
		own := a.writer.OwnEpoch()
		m := a.chain.Current()
		if m.Released() {
			return
		}
		if listed := m.Find(epoch, wal.Stay{}); listed != nil {
			own = *listed
		}
		if !swept {
			report(a.log.Sweep(ctx, epoch))
		}
		report(a.log.Trim(ctx, epoch, trimmed, floor))
		trimmed, floor = floor, own.Floor
	}
}

package sharedlog

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/objstore"
	"github.com/varvedb/varve/internal/objstore/logstore"
)

const (
	// renewalSlots is how many slots of mere lease renewals are worth a manifest.
	renewalSlots = 1000
	// maxDeparted bounds how many former members a log's manifests list.
	maxDeparted = 256
	// trimTimeout keeps failing deletes from holding up the floor. The collector finds what they leave.
	trimTimeout = 30 * time.Second
)

// keeper is the goroutine that writes the manifests of one of this node's logs, and deletes its archived slots.
type keeper struct {
	log
	pool     *Pool
	segments wal.Log
	shared   *wal.Shared
	stores   logstore.Set
	logger   *slog.Logger
	retired  chan struct{}

	// These belong to run.
	manifest  *Manifest
	trimmed   base.Slot
	isRetired bool
}

func newKeeper(p *Pool, first *Manifest, pace wal.Pace) *keeper {
	k := &keeper{
		log: p.log(first.Log), pool: p, stores: first.Stores,
		logger: p.logger.With("log", first.Log), retired: make(chan struct{}), manifest: first,
	}
	k.segments, _ = k.slots(first) // which fails only if the stores have not come from the pool
	k.shared = k.segments.NewShared(wal.SharedConfig{
		Epoch: first.epoch(), Pace: pace, Clock: p.clock, Logger: k.logger, Stalled: func() { p.noteStall(k.stores) },
	})
	return k
}

// reserve is called with Pool.mu held, so that the log is not found to be empty meanwhile.
func (k *keeper) reserve(db base.DatabaseID) *Membership {
	return &Membership{Seat: k.shared.Reserve(db), Lost: k.shared.Lost(), Retired: k.retired, Stores: k.stores}
}

// run lasts as long as the log is written. While the log is idle it has no timer running.
func (k *keeper) run() {
	ctx := k.pool.ctx
	defer k.shared.Stop()
	defer context.AfterFunc(ctx, func() { k.shared.Stop() })()
	var due <-chan time.Time
	for {
		again := true
		select {
		case <-k.shared.Changed():
		case <-due:
			due, again = nil, k.maintain(ctx)
		case <-k.shared.Lost():
			if ctx.Err() == nil {
				k.logger.Warn("the shared log was closed from elsewhere, and its members will move")
			}
			k.shared.Fence(ctx)
			return
		case <-k.pool.closing:
			k.finishIfEmpty(ctx)
			return
		}
		if k.finishIfEmpty(ctx) {
			return
		}
		if again && due == nil {
			due = time.After(k.pool.RecordEvery)
		}
	}
}

// maintain raises the floor, and reports whether there will be more to do even if nothing more is written.
func (k *keeper) maintain(ctx context.Context) (again bool) {
	progress := k.shared.Advance()
	switch {
	case progress.LongestWait > k.pool.StuckAfter:
		k.retire(slog.LevelWarn, "a database is not archiving its part of it")
	case len(progress.Departed) > maxDeparted:
		k.retire(slog.LevelInfo, "its manifests have grown large")
	}
	// Deletion stays one floor behind, so that readers who follow the manifests seldom find that a slot has gone.
	m := k.manifest
	if progress.Parts > m.Parts || progress.Last >= m.Last+renewalSlots || !slices.Equal(progress.Members, m.Members) {
		k.record(ctx, Open, progress)
	}
	k.trim(ctx, m.Floor)
	return progress.Unarchived || k.trimmed < k.manifest.Floor
}

// retire asks the members to move to a new log.
func (k *keeper) retire(level slog.Level, why string) {
	if k.isRetired {
		return
	}
	k.isRetired = true
	k.logger.Log(k.pool.ctx, level, "replacing the shared log, because "+why)
	k.pool.retire(k)
	close(k.retired)
}

// record creates the next manifest. If it does not know that it has, the log must stop.
func (k *keeper) record(ctx context.Context, state State, progress wal.Progress) (won bool) {
	next := k.manifest.next(state)
	next.Floor, next.Parts, next.Last = progress.Floor, progress.Parts, progress.Last
	next.Members, next.Departed = progress.Members, progress.Departed
	next.Digest = nil
	if state == Open && k.pool.digests.Load() && !next.quick() { // a quick log has its tail instead
		next.Digest = planDigest(progress.Bytes, k.pool.DigestMembers)
	}
	winner, err := k.propose(ctx, k.manifest, next)
	if err != nil || winner != next {
		k.shared.Fence(ctx)
		return false
	}
	k.manifest = next
	return true
}

// trim deletes the slots up to a floor that this writer has recorded. That came before
// the log was closed, and seals go only above the floor, so none is here.
func (k *keeper) trim(ctx context.Context, floor base.Slot) {
	deleting, cancel := context.WithTimeout(objstore.WithPriority(ctx, objstore.PriorityBackground), trimTimeout)
	defer cancel()
	err := k.segments.Trim(deleting, layout.SharedEpoch, k.trimmed, floor)
	if err != nil && ctx.Err() == nil {
		k.logger.Warn("could not delete archived log", "err", err)
	}
	k.trimmed = floor
}

// finishIfEmpty reports whether the log is over, because its members have all left.
// If one of them stopped without archiving its parts, the slots are left for its successor.
func (k *keeper) finishIfEmpty(ctx context.Context) bool {
	if !k.pool.withdrawIfEmpty(k) {
		return false
	}
	progress := k.shared.Advance()
	if progress.Unarchived {
		return progress.LongestWait > k.pool.StuckAfter
	}
	lastSent := k.shared.Stop()
	progress = k.shared.Advance()
	progress.Floor, progress.Last = lastSent, lastSent
	if ctx.Err() == nil && k.record(ctx, Collected, progress) {
		k.trim(ctx, lastSent)
	}
	return true
}

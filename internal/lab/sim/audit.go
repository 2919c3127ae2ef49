package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/blob"
	"github.com/varvedb/varve/internal/engine/cache"
	"github.com/varvedb/varve/internal/engine/checkpoint"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/ledger"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/engine/pack"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/objstore"
)

// auditor reads one tenant straight from the bucket, after every process has gone.
type auditor struct {
	*world
	ctx   context.Context
	cache *cache.Cache
	last  *manifest.Manifest
	pages *pack.Store
	log   wal.Log
}

// audit judges a tenant's history, and checks that its checkpoints are the
// states of the model.
func (w *world) audit(t *tenant) {
	m := w.objects.newest[t.id]
	if !m.Released() && len(w.report.Failures) > 0 {
		return // it could not be wound up, and so part of its log is in no archive
	}
	c, err := cache.New(cache.Config{MemoryBytes: 16 << 20})
	if err != nil {
		panic(err)
	}
	defer c.Close()
	a := (&auditor{world: w, ctx: context.Background(), cache: c}).reading(m)
	if err := a.run(t); err != nil {
		w.fail("bad store: %s: %v", t.name, err)
	}
}

// reading returns an auditor of the database that m belongs to.
func (a auditor) reading(m *manifest.Manifest) *auditor {
	store := objstore.NewClient(a.objects, objstore.Config{})
	a.last, a.pages = m, pack.NewStore(store, a.cache, m.Lineage)
	a.log = wal.Log{Store: store, Blobs: blob.NewStore(store, a.cache, m.Lineage), Lineage: m.Lineage}
	return &a
}

func (a *auditor) run(t *tenant) error {
	log, err := a.readLog()
	if err != nil {
		return err
	}
	states := judge(t.history.ops, log, a.plan, a.fail)
	if len(states) <= len(log) {
		return nil // the oracle has said why
	}
	for _, record := range log {
		if t.history.ops[record.op].outcome == unknown {
			a.count("ops: unknown, and applied", 1)
		}
	}

	for _, c := range t.copies {
		if err := a.checkCopy(c, states, log); err != nil {
			a.fail("wrong restore: %s as of %v: %v", t.name, c.at, err)
		}
	}

	for _, p := range t.peeks {
		if err := a.checkPeek(p, states, log); err != nil {
			a.fail("impossible read: a peek at %s: %v", t.name, err)
		}
	}
	if err := a.checkDeletedPacks(); err != nil {
		return err
	}

	var earlier []ledger.Checkpoint
	err = ledger.Open(a.pages, a.last.Checkpoint).Checkpoints(a.ctx, func(c ledger.Checkpoint) error {
		earlier = append(earlier, c)
		return nil
	})
	if err != nil {
		return err
	}
	a.count("checkpoints", len(earlier)+1)
	sample := []ledger.Checkpoint{a.last.Checkpoint}
	if len(earlier) > 0 {
		sample = append(sample, oneOf(a.dice("audit"), earlier...))
	}
	for _, c := range sample {
		if err := a.checkCheckpoint(c, states[c.Commit.Seq], log[:c.Commit.Seq]); err != nil {
			return fmt.Errorf("checkpoint %d: %w", c.Number, err)
		}
	}
	return nil
}

// checkDeletedPacks allows only a long reader's scratch packs to have been deleted. No collector
// of packs runs here, so the last ledger has a record of every pack that a checkpoint has had.
func (a *auditor) checkDeletedPacks() error {
	var deleted []base.ObjectID
	for name := range a.objects.deleted {
		if id, ok := layout.ParseShared(a.last.DB, name); ok {
			deleted = append(deleted, id)
		}
	}
	if len(deleted) == 0 {
		return nil
	}
	slices.SortFunc(deleted, base.ObjectID.Compare)
	deleted = slices.Compact(deleted) // a pack and its mirror
	known, err := ledger.Open(a.pages, a.last.Checkpoint).Known(a.ctx)
	if err != nil {
		return err
	}
	scratch, err := known.Unrecorded(a.ctx, deleted)
	if err == nil && len(scratch) < len(deleted) {
		a.fail("wrongly deleted: of the packs %v, only %v are in no checkpoint", deleted, scratch)
	}
	return err
}

// readLog returns the whole log, from the archives.
func (a *auditor) readLog() (log []logged, _ error) {
	var refs []base.ArchiveRef
	err := ledger.Open(a.pages, a.last.Checkpoint).Archives(a.ctx, func(ref base.ArchiveRef) error {
		refs = append(refs, ref)
		return nil
	})
	if err != nil {
		return nil, err
	}
	var groups []wal.Group
	for _, ref := range append(refs, a.last.Archives...) {
		more, err := a.log.ReadArchive(a.ctx, ref)
		if err != nil {
			return nil, err
		}
		groups = append(groups, more...)
	}
	for _, g := range groups {
		if g.Spilled() {
			a.count("log: spills", 1)
		}
	}
	end, err := a.log.Replay(a.ctx, groups, base.Commit{}, func(r wal.Record) error {
		batch, err := kv.DecodeBatch(r.Payload)
		if err != nil {
			return err
		}
		// Marks sort last.
		if n := len(batch.Writes); n > 0 && numberIn(batch.Writes[n-1].Key, markPrefix) >= 0 {
			log = append(log, logged{numberIn(batch.Writes[n-1].Key, markPrefix), r.Commit})
			return nil
		}
		return fmt.Errorf("commit %d is no client's", r.Seq)
	})
	if err == nil && end != a.last.Archived {
		err = fmt.Errorf("the archives end at %v, but the manifest says %v", end, a.last.Archived)
	}
	return log, err
}

func (a *auditor) checkCheckpoint(c ledger.Checkpoint, want state, log []logged) error {
	if _, err := checkpoint.Check(a.ctx, a.pages, c); err != nil {
		return err
	}
	data := c.Keys(a.pages)
	all, err := source{data.Get, data.Scan, a.log.Blobs.Read}.answer(a.ctx, everything(len(want)))
	if err != nil {
		return err
	}
	if _, wrong := want.run([]step{all}); wrong != nil {
		return wrong
	}

	var marks, committed []int
	it := data.Scan(a.ctx, kv.Prefix([]byte(markPrefix)), kv.Ascending)
	defer it.Close()
	for it.Next() {
		marks = append(marks, numberIn(it.Key(), markPrefix))
	}
	for _, record := range log {
		committed = append(committed, record.op)
	}
	slices.Sort(committed)
	if !slices.Equal(marks, committed) {
		return errors.Join(it.Err(), fmt.Errorf("has the marks of ops %v, not %v", marks, committed))
	}
	return it.Err()
}

package db

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/varvedb/varve/internal/base"
	clusterversion "github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/btree"
	"github.com/varvedb/varve/internal/engine/checkpoint"
	"github.com/varvedb/varve/internal/engine/kv"
	"github.com/varvedb/varve/internal/engine/pack"
	"github.com/varvedb/varve/internal/objstore"
)

// maxSortingJobs is how many jobs may sort at once on a node. Others wait their turn.
const maxSortingJobs = 2

// AdmitJob waits until the node has room for another job that sorts, and returns how much memory it may use.
func (d *DB) AdmitJob(ctx context.Context) (memoryBytes int64, release func(), _ error) {
	if err := d.env.jobRoom.Acquire(ctx, 1); err != nil {
		return 0, nil, err
	}
	return d.env.MemtableBytes / 2 / maxSortingJobs, func() { d.env.jobRoom.Release(1) }, nil
}

// Ingestion writes keys straight into pages, which enter the tree by one checkpoint and are never
// in the log. So they bypass transactions: no reader may depend on them before some ordinary
// commit, made after Finish has returned, says that it can.
type Ingestion struct {
	db     *DB
	writer *pack.Writer

	mu      sync.Mutex
	grafts  []btree.Graft
	orphans []string // its packs, until a checkpoint may have entered them
}

// Ingest begins an Ingestion, which the caller must Close.
func (d *DB) Ingest(ctx context.Context) (*Ingestion, error) {
	if err := d.ClusterVersion().Require(clusterversion.LongJobs, "Writing pages directly"); err != nil {
		return nil, err
	}
	in := &Ingestion{db: d}
	in.writer = d.pages.NewWriter(ctx, func() base.ObjectID {
		id := d.newID()
		in.orphans = append(in.orphans, d.log.Lineage.Pack(id))
		return id
	}, cmp.Or(d.opts.Sizes.PackBytes, pack.DefaultBytes))
	return in, nil
}

// Write adds some entries, which are in key order. Nothing may ever have written a key between the
// first and the last. Calls may be concurrent, and in any order.
func (in *Ingestion) Write(entries []kv.Write) error {
	g, err := btree.WriteGraft(in.db.pages, in.writer, in.db.opts.Sizes.Shape, entries)
	if err != nil {
		return err
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	in.grafts = append(in.grafts, g)
	return nil
}

// Finish returns nil once a manifest has all the entries in its checkpoint, and new snapshots see them.
// After an error it has all or none. Once a checkpoint has begun to take them, ctx cannot end the
// wait: the caller might go on to clear their range, and they would arrive afterwards.
func (in *Ingestion) Finish(ctx context.Context) error {
	d := in.db
	packs := in.writer.Flush()
	if err := in.writer.Wait(); err != nil || len(in.grafts) == 0 {
		return err
	}
	slices.SortFunc(in.grafts, func(a, b btree.Graft) int { return bytes.Compare(a.Span().Start, b.Span().Start) })
	request := &ingestRequest{Ingest: checkpoint.Ingest{Grafts: in.grafts, Packs: packs}, result: make(chan error, 1)}
	stuck := d.checkpointer.stuck.context()
	select {
	case d.checkpointer.ingests <- request:
	case <-stuck.Done():
		return context.Cause(stuck)
	case <-d.ctx.Done():
		return context.Cause(d.ctx)
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	in.orphans = nil
	select {
	case err := <-request.result:
		return err
	case <-d.ctx.Done():
		return context.Cause(d.ctx)
	}
}

// Close deletes the packs that no checkpoint has been offered. If that fails, the sweep of
// orphans finds them when the epoch has ended.
func (in *Ingestion) Close() {
	in.writer.Close()
	if d := in.db; len(in.orphans) > 0 {
		go d.log.Store.Delete(objstore.WithPriority(d.ctx, objstore.PriorityBackground), in.orphans)
	}
}

// ingestRequest is an Ingestion on its way through the checkpointer. A nil one is none.
type ingestRequest struct {
	checkpoint.Ingest
	result   chan error
	answered bool
}

// pages returns what is still to be ingested.
func (r *ingestRequest) pages() checkpoint.Ingest {
	if r == nil || r.answered {
		return checkpoint.Ingest{}
	}
	return r.Ingest
}

func (r *ingestRequest) answer(err error) {
	if r != nil && !r.answered {
		r.answered = true
		r.result <- err
	}
}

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
	return d.newIngestion(ctx), nil
}

func (d *DB) newIngestion(ctx context.Context) *Ingestion {
	in := &Ingestion{db: d}
	in.writer = d.pages.NewWriter(ctx, func() base.ObjectID {
		id := d.newID()
		in.orphans = append(in.orphans, d.log.Lineage.Pack(id))
		return id
	}, cmp.Or(d.opts.Sizes.PackBytes, pack.DefaultBytes))
	return in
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
// After an error it has all or none. If ctx has ended the wait, a checkpoint may still be taking them: see AwaitIngestion.
// That checkpoint has frozen its memtable by then, so a commit that goes on to clear their range comes after it.
func (in *Ingestion) Finish(ctx context.Context) error {
	d := in.db
	packs := in.writer.Flush()
	if err := in.writer.Wait(); err != nil || len(in.grafts) == 0 {
		return err
	}
	slices.SortFunc(in.grafts, func(a, b btree.Graft) int { return bytes.Compare(a.Span().Start, b.Span().Start) })
	request := &ingestRequest{Ingest: checkpoint.Ingest{Grafts: in.grafts, Packs: packs}, frozen: make(chan struct{}), answered: make(chan struct{})}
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
	<-request.frozen
	if err := d.awaitAnswer(ctx, request); err != nil {
		return err
	}
	return request.err
}

// AwaitIngestion waits until every Ingestion whose Finish has returned is either in the tree, or never will be.
func (d *DB) AwaitIngestion(ctx context.Context) error {
	if request := d.checkpointer.ingesting.Load(); request != nil {
		return d.awaitAnswer(ctx, request)
	}
	return nil
}

func (d *DB) awaitAnswer(ctx context.Context, request *ingestRequest) error {
	select {
	case <-request.answered:
		return nil
	case <-d.ctx.Done():
		return context.Cause(d.ctx)
	case <-ctx.Done():
		return context.Cause(ctx)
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
	frozen   chan struct{} // closed once later commits cannot be in its checkpoint
	answered chan struct{}
	err      error // set before answered is closed
}

func (r *ingestRequest) isOpen() bool {
	if r == nil {
		return false
	}
	select {
	case <-r.answered:
		return false
	default:
		return true
	}
}

// pages returns what is still to be ingested.
func (r *ingestRequest) pages() checkpoint.Ingest {
	if !r.isOpen() {
		return checkpoint.Ingest{}
	}
	return r.Ingest
}

func (r *ingestRequest) answer(err error) {
	if r.isOpen() {
		r.err = err
		close(r.answered)
	}
}

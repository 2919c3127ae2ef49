package db

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	clusterversion "github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/engine/pack"
	"github.com/varvedb/varve/internal/engine/wal"
	"github.com/varvedb/varve/internal/objstore"
)

// tenure is this process's time as the one writer of a database: its epoch, and its handles on
// the log, the pages and the manifests. The DB and each of its background workers share it.
type tenure struct {
	env    *Env
	opts   Options
	logger *slog.Logger
	epoch  base.Epoch
	chain  *manifest.Chain
	log    wal.Log
	pages  *pack.Store
	writer *wal.Writer

	began           base.Timestamp // when the takeover ended, by this node's clock
	beganAt         clock.Instant  // likewise
	inheritedTime   base.Timestamp // of the last commit before that
	inheritedBelief base.Timestamp // the manifest's Believed then
	inheritedDoubts []manifest.Doubt
	notes           atomic.Pointer[notes]
	doubtNews       signal        // for doubtLoop
	cleared         atomic.Uint64 // a base.Seq: the commits up to it need not wait for a doubt to be stored

	objects atomic.Uint64 // the last object number used in this epoch

	ctx    context.Context // ends when the database stops
	cancel context.CancelCauseFunc
}

// startTenure starts the log's writer, once a takeover has recovered the replayer and the tail.
func startTenure(r *replayer, chain *manifest.Chain, tail []wal.Group, opts Options) *tenure {
	m := chain.Current()
	t := &tenure{
		env: r.env, opts: opts, logger: r.env.Logger.With("db", m.DB, "epoch", m.Epoch),
		epoch: m.Epoch, chain: chain, log: r.log, pages: r.pages,
		began: base.TimestampOf(r.env.Clock.Wall()), beganAt: r.env.Clock.Now(), inheritedTime: r.last.Time, inheritedBelief: m.Believed,
		inheritedDoubts: r.env.inheritedDoubts(m, tail, r.last.Time), doubtNews: newSignal(),
	}
	t.notes.Store(new(notes))
	t.env.noteLandmark(m)
	t.pages.AddLost(m.Lost...)
	t.ctx, t.cancel = context.WithCancelCause(context.Background())
	shortestLease := opts.Lease
	if t.env.pool != nil {
		shortestLease = min(shortestLease, t.env.pool.Lease)
	}
	t.writer = t.log.NewWriter(wal.WriterConfig{
		Epoch: *m.Find(t.epoch, wal.Stay{}), Last: r.last, Tail: tail,
		Pace: opts.Pace, Clock: t.env.Clock, NewID: t.newID, Logger: t.logger, ShortestLease: shortestLease,
	})
	return t
}

func (t *tenure) newID() base.ObjectID {
	return base.ObjectID{Epoch: t.epoch, Number: t.objects.Add(1)}
}

// mayWrite reports whether the formats of cluster version c may be written in the database.
func (t *tenure) mayWrite(c clusterversion.Cluster) bool {
	return t.env.ClusterVersion(t.log.Lineage.DB) >= c
}

// update creates the next manifest, and stops serving if a successor got there first.
func (t *tenure) update(edit func(*manifest.Manifest)) error {
	err := t.chain.Update(t.ctx, func(m *manifest.Manifest) {
		edit(m)
		m.Doubts, m.Lost = t.doubtsToRecord(m), t.lostToRecord(m)
		if visible := t.writer.Visible(); m.Archived.Seq > visible {
			panic(fmt.Sprintf("db: archiving commit %d, though only %d is visible", m.Archived.Seq, visible))
		}
	})
	if errors.Is(err, base.ErrFenced) {
		t.writer.Fence()
	}
	t.env.noteLandmark(t.chain.Current())
	t.doubtNews.notify() // it may have recorded one that is about to be withdrawn
	return err
}

// retry repeats a piece of background work until it succeeds, and returns
// false if the database stopped first.
func (t *tenure) retry(what string, work func() error) bool {
	for pause := time.Second; ; pause = min(2*pause, time.Minute) {
		err := work()
		if err == nil || t.writer.Err() != nil {
			return err == nil
		}
		if t.checkNotReplaced(t.ctx, err) != nil {
			return false
		}
		t.logger.Error(what+" failed, and will be tried again", "err", err, "after", pause)
		if clock.Sleep(t.ctx, pause) != nil {
			return false
		}
	}
}

// checkNotReplaced confirms the lease if failure is about a missing object. A writer that
// has been replaced without knowing finds objects missing, since its successor collects them.
func (t *tenure) checkNotReplaced(ctx context.Context, failure error) error {
	if !errors.Is(failure, objstore.ErrNotFound) {
		return nil
	}
	defer base.Stall(ctx)()
	return t.writer.ConfirmLease(ctx)
}

// unlessReplaced returns the error of checkNotReplaced if there is one, and otherwise failure.
func (t *tenure) unlessReplaced(ctx context.Context, failure error) error {
	return cmp.Or(t.checkNotReplaced(ctx, failure), failure)
}

// warn logs the failure, if any, of work that can be left undone. Work that was
// cut short by the database's end has not failed.
func (t *tenure) warn(what string, err error) {
	if err != nil && t.writer.Err() == nil {
		t.logger.Warn(what, "err", err)
	}
}

// signal wakes one goroutine. Notifications that it has not yet received count as one.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// clear discards a notification that has not been received.
func (s signal) clear() {
	select {
	case <-s:
	default:
	}
}

// detach does work that only the database's end may interrupt, such as creating
// a manifest, but waits for it no longer than ctx lasts.
func (t *tenure) detach(ctx context.Context, work func() error) error {
	done := make(chan error, 1)
	go func() { done <- work() }()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

package db

import (
	"context"
	"errors"
	"time"

	"github.com/varvedb/varve/internal/engine/replay"
	"github.com/varvedb/varve/internal/engine/wal"
)

// foldSlice is how long a replay keeps its memory while others wait. It then goes to the back of the queue.
const foldSlice = 5 * time.Second

// errEnough is for an emit function that has accepted its run and wants no more.
var errEnough = errors.New("enough of the log has been replayed")

// foldBytes is the budget for the replays of archived log that restores, views, long readers and jobs make.
func (e *Env) foldBytes() int64 { return max(e.MemtableBytes*3/2, 64<<20) }

type runEmitter func(_ context.Context, c replay.Changes, last bool) error

// fold is Env.fold for the database's own log.
func (d *DB) fold(ctx context.Context, log replay.Stretch, runBytes int64, emit runEmitter) error {
	return d.unlessReplaced(ctx, d.env.fold(ctx, d.log, log, runBytes, emit))
}

// fold is replay.Fold within the node's budget. It can give its memory back at any moment, and later resume after
// the last run that emit accepted. So emit must change nothing when it fails, and must use the context that it is given.
//
// The decoded size of the log is not known until it is read. So a fold starts with memory for ordinary
// commits, and resumes with more if it meets a larger one.
func (e *Env) fold(ctx context.Context, stored wal.Log, log replay.Stretch, runBytes int64, emit runEmitter) error {
	limits, folding := replay.LimitsFor(runBytes), task{budget: e.foldRoom}
	errYield := errors.New("others are waiting")
	for finished := false; len(log.Archives) > 0; {
		err := folding.try(ctx, limits.Memory(log), func(ctx context.Context) error {
			began := e.Clock.Now()
			return replay.Fold(ctx, stored, log, limits, func(c replay.Changes, last bool) error {
				err := emit(ctx, c, last)
				// Fold returns only its first error, and another stage may fail meanwhile.
				finished = err == errEnough || err == nil && last
				if err != nil {
					return err
				}
				e.noteViewProgress()
				log, folding.preemptions = log.From(c.Last), 0
				if e.Clock.Now().Sub(began) >= foldSlice && folding.budget.contended() {
					return errYield
				}
				return nil
			})
		})
		large, isLarge := errors.AsType[*wal.LargeGroupError](err)
		switch {
		case err == nil || finished:
			return nil
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case isLarge:
			limits.DecodedBytes = max(large.Bytes*9/8, limits.DecodedBytes*3/2) // so that there are few such restarts
		case err != errYield && err != errPreempted:
			return err
		}
	}
	return nil
}

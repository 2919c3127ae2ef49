package db

import (
	"context"
	"time"

	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/engine/manifest"
)

// One database's checkpoint or recovery takes bounded memory. But a node may
// have hundreds that checkpoint at once, or inherit hundreds from one that died.

const (
	// A checkpoint holds the pages that it changes, and its packs until they land.
	leastCheckpointBytes = 1 << 20
	mostCheckpointBytes  = 96 << 20
	checkpointGrowth     = 8 // from its memtable

	// replayGrowth is from a compressed log to its memtable.
	replayGrowth = 4
	// freeReplayBytes lets a database with a short log open at once.
	freeReplayBytes = 1 << 20
	// maxReplayWait bounds each database's wait. The memory may be with standbys,
	// or with databases that are cut off, and neither will give it up.
	maxReplayWait = 2 * time.Second
)

// checkpointBytes is the budget for checkpoints under way. It always fits two, so
// that one large database cannot hold up all others.
func (e *Env) checkpointBytes() int64 { return max(e.MemtableBytes/2, 2*mostCheckpointBytes) }

// admitCheckpoint waits until the node has room to write out a memtable of this size.
func (e *Env) admitCheckpoint(ctx context.Context, memtableBytes int64) (done func(), _ error) {
	bytes := min(leastCheckpointBytes+checkpointGrowth*memtableBytes, mostCheckpointBytes)
	if err := e.checkpointRoom.Acquire(ctx, bytes); err != nil {
		return nil, err
	}
	return func() { e.checkpointRoom.Release(bytes) }, nil
}

// admit waits until the node's memtables have room for m's log, and charges for it until done.
func (r *replica) admit(ctx context.Context, m *manifest.Manifest) (done func(), _ error) {
	var bytes int64
	for _, archive := range m.Archives {
		if archive.Last.Seq > m.Checkpoint.Commit.Seq {
			bytes += replayGrowth * archive.LogBytes()
		}
	}
	if bytes <= freeReplayBytes {
		return func() {}, nil
	}
	env := r.env
	select {
	case env.replayTurn <- struct{}{}:
		defer func() { <-env.replayTurn }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	for waited := time.Duration(0); env.used.Load() >= env.MemtableBytes && waited < maxReplayWait; waited += roomPoll {
		env.relieve()
		if err := clock.Sleep(ctx, roomPoll); err != nil {
			return nil, err
		}
	}
	r.room.charge(bytes)
	return func() { r.room.charge(-bytes) }, nil
}

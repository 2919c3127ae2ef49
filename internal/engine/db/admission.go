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
	// maxReplayWait bounds each database's wait. The memory may be with databases
	// that are cut off from the store, and they will not give it up.
	maxReplayWait = 2 * time.Second
)

// checkpointBytes is the budget for checkpoints under way. It always fits two, so
// that one large database cannot hold up all others.
func (e *Env) checkpointBytes() int64 { return max(e.MemtableBytes/2, 2*mostCheckpointBytes) }

// checkpointMemory estimates what it takes to write out a memtable of this size.
func checkpointMemory(memtableBytes int64) int64 {
	return min(leastCheckpointBytes+checkpointGrowth*memtableBytes, mostCheckpointBytes)
}

// missingLogBytes returns the compressed size of the archives of m that the replayer has yet to fetch.
func (r *replayer) missingLogBytes(m *manifest.Manifest) (bytes int64) {
	for _, archive := range m.Archives {
		if archive.Last.Seq > max(m.Checkpoint.Commit.Seq, r.held().Seq) {
			bytes += archive.LogBytes()
		}
	}
	return bytes
}

// admit waits until the node's memtables have room for m's log, and charges for it until done.
// That charge holds up other openings for a while, but no commit: the opening may never succeed.
func (r *replayer) admit(ctx context.Context, m *manifest.Manifest) (done func(), _ error) {
	bytes := replayGrowth * r.missingLogBytes(m)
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
	for waited := time.Duration(0); env.used.Load()+env.openingBytes.Load() >= env.MemtableBytes && waited < maxReplayWait; waited += roomPoll {
		env.relieve()
		if err := clock.Sleep(ctx, roomPoll); err != nil {
			return nil, err
		}
	}
	env.openingBytes.Add(bytes)
	return func() { env.openingBytes.Add(-bytes) }, nil
}

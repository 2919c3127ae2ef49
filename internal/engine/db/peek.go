package db

import (
	"context"
	"errors"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/engine/wal"
)

// Peek reads a database without claiming it, from a manifest and as much of the
// later log as a listing shows. That is a committed state, but maybe not the last,
// and it holds nothing: it can be read only until the collector has passed it.
func Peek(ctx context.Context, env *Env, m *manifest.Manifest) (*Snapshot, base.Commit, error) {
	r := newReplayer(env, m)
	defer r.room.close()
	if err := r.catchUp(ctx, m); err != nil {
		return nil, r.last, err
	}
	if err := peekSlots(ctx, r, m); err != nil {
		return nil, r.last, err
	}
	v := new(version)
	v.layers.Store(&layers{active: r.table, tree: m.Checkpoint.Keys(r.pages)})
	return &Snapshot{version: v, seq: r.last.Seq}, r.last, nil
}

// peekSlots extends a replayer by the slots of a manifest's epochs, in order.
func peekSlots(ctx context.Context, r *replayer, m *manifest.Manifest) error {
	complete := true // all that has been read so far was known to be whole
	for _, e := range m.Epochs {
		groups, err := peekStay(ctx, r, e)
		if errors.Is(err, wal.ErrGap) && !complete {
			return nil // this log builds on records that a listing of the last one did not show
		}
		if err == nil {
			err = r.extend(ctx, groups)
		}
		// An epoch of the database's own log that is not ended has no successor that has written.
		if err != nil || !e.Ended && !e.Left && !e.Stay.Shared() {
			return err
		}
		complete = complete && e.Ended
	}
	return nil
}

func peekStay(ctx context.Context, r *replayer, e wal.Epoch) ([]wal.Group, error) {
	if e.Stay.Shared() {
		tail, err := r.env.sharedLogs.Follow(ctx, r.log.Lineage.DB, e.Stay, 0)
		if err != nil {
			return nil, err
		}
		return tail.After(r.held())
	}
	groups, _, err := r.log.Follow(ctx, e, r.held())
	return groups, err
}

package db

import (
	"context"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/manifest"
)

// Peek reads a database without claiming it, from a manifest and as much of the
// later log as a listing shows. That is a committed state, but maybe not the last,
// and it holds nothing: it can be read only until the collector has passed it.
func Peek(ctx context.Context, env *Env, m *manifest.Manifest) (*Snapshot, base.Commit, error) {
	r := newReplica(env, m)
	defer r.room.close()
	if err := r.catchUp(ctx, m); err != nil {
		return nil, r.last, err
	}
	tail, err := r.log.Tail(ctx, m.Epochs, r.held())
	if err == nil {
		err = r.extend(ctx, tail)
	}
	// An epoch that is not ended has no successor that has written.
	for _, e := range m.Epochs {
		if err == nil && !e.Ended {
			if tail, _, err = r.log.Follow(ctx, e, r.held()); err == nil {
				err = r.extend(ctx, tail)
			}
			break
		}
	}
	if err != nil {
		return nil, r.last, err
	}
	v := new(version)
	v.layers.Store(&layers{active: r.table, tree: m.Checkpoint.Keys(r.pages)})
	return &Snapshot{version: v, seq: r.last.Seq}, r.last, nil
}

package gc

import (
	"context"
	"path"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/objstore"
)

// parallelLists is low, since each reply takes some 25 ms to parse, outside any turn. See journal/terabytes.md.
const parallelLists = 4

// listing goes through a database's objects of the epochs before one. Given the
// prefixes of shards, each of which is in order of ID, it merges them into that order.
type listing struct {
	store  *objstore.Client
	db     base.DatabaseID
	before base.Epoch
	lanes  []*lane
}

// lane is the listing of one prefix.
type lane struct {
	prefix, after string
	ended         bool
	waiting       []listed
}

type listed struct {
	id base.ObjectID
	objstore.Entry
}

// next returns some more objects, or none at the end.
func (l *listing) next(ctx context.Context) (found []listed, _ error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelLists)
	for _, lane := range l.lanes {
		group.Go(func() error { return l.fill(ctx, lane) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	l.lanes = slices.DeleteFunc(l.lanes, func(lane *lane) bool { return len(lane.waiting) == 0 })
	if len(l.lanes) == 0 {
		return nil, nil
	}
	// No lane has anything still to list that is before the end of the slowest.
	last := func(lane *lane) base.ObjectID { return lane.waiting[len(lane.waiting)-1].id }
	slowest := slices.MinFunc(l.lanes, func(a, b *lane) int { return last(a).Compare(last(b)) })
	end := last(slowest)
	for _, lane := range l.lanes {
		n := 0
		for n < len(lane.waiting) && (lane == slowest || lane.waiting[n].id.Compare(end) <= 0) {
			n++
		}
		found, lane.waiting = append(found, lane.waiting[:n]...), lane.waiting[n:]
	}
	return found, nil
}

// fill does not wait for a lane to be empty, so that several list at once.
func (l *listing) fill(ctx context.Context, lane *lane) error {
	for !lane.ended && len(lane.waiting) < objstore.MaxBatch/2 {
		page, err := l.store.List(ctx, lane.prefix, lane.after, objstore.MaxBatch)
		if err != nil {
			return err
		}
		lane.ended = len(page) == 0
		for _, entry := range page {
			lane.after = entry.Name
			if id, ok := layout.ParseShared(l.db, entry.Name); ok && id.Epoch < l.before {
				lane.waiting = append(lane.waiting, listed{id, entry})
			} else if ok {
				lane.after = path.Dir(entry.Name) + "/~" // the rest of this shard is newer still
			}
		}
	}
	return nil
}

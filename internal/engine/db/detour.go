package db

import (
	"context"
	"slices"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/engine/btree"
	"github.com/varvedb/varve/internal/engine/cache"
	"github.com/varvedb/varve/internal/engine/pack"
)

// detourCacheBytes is enough for a batch of pages.
const detourCacheBytes = 16 << 20

// detours returns the lists of packs that a restore should try to avoid, best first. The last list is empty.
//
// To avoid a pack is to start from an older checkpoint, some of whose pages the database has since replaced. No read
// would meet one of those if it were corrupt, and yet the copy could keep it. So they are read here, and avoided in turn.
func (d *DB) detours(ctx context.Context, at base.Timestamp, retention time.Duration) ([][]base.ObjectID, error) {
	detours := [][]base.ObjectID{nil}
	for more := d.packsToAvoid(ctx); len(more) > 0; {
		avoid := slices.Concat(detours[0], more)
		detours = slices.Insert(detours, 0, avoid)
		corrupt, err := d.corruptAtStart(ctx, at, retention, avoid)
		if err != nil && !base.IsCorruption(err) {
			return nil, err
		}
		more = slices.DeleteFunc(corrupt, func(id base.ObjectID) bool { return slices.Contains(avoid, id) })
	}
	return detours, nil
}

// corruptAtStart reads the replaced pages of a route's checkpoint, until one is corrupt, and returns the packs that it found so.
func (d *DB) corruptAtStart(ctx context.Context, at base.Timestamp, retention time.Duration, avoid []base.ObjectID) ([]base.ObjectID, error) {
	route, release, err := d.routeTo(ctx, at, retention, avoid)
	if err != nil {
		return nil, err
	}
	defer release()
	empty, err := cache.New(cache.Config{MemoryBytes: detourCacheBytes}) // the node's may have a page that the store has lost
	if err != nil {
		return nil, err
	}
	defer empty.Close()
	pages := pack.NewStore(d.log.Store, empty, d.log.Lineage)
	if err = btree.Open(pages, route.From.Data).ReadSuperseded(ctx, d.chain.Current().Checkpoint.Data); err == nil {
		return nil, nil
	}
	return pages.CorruptPacks(), err
}

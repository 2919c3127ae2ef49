package db

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base/codec"
	clusterversion "github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/btree"
	"github.com/varvedb/varve/internal/engine/cache"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/engine/pack"
	"github.com/varvedb/varve/internal/objstore"
)

const (
	// heatDuty keeps building heat maps to a small share of one core, unless that would
	// make the map older than maxHeatAge times the usual.
	heatDuty, maxHeatAge = 50, 60
	// A handover makes do with the last map, if making one takes longer than this.
	handoverMapLimit = 5 * time.Second
)

// warm loads the pages of t that m's heat map names, behind every other request.
func warm(ctx context.Context, store *objstore.Client, t btree.Tree, m *manifest.Manifest, loaded *atomic.Int64) error {
	if m.Heat == (manifest.HeatRef{}) {
		return nil
	}
	ctx = objstore.WithPriority(ctx, objstore.PriorityWarmUp)
	var heat btree.HeatMap
	_, err := store.Peek(ctx, layout.Heat(m.DB, m.Heat.ID), objstore.Range{}, func(data []byte) (err error) {
		if codec.Sum(data) != m.Heat.Sum {
			return codec.ErrChecksum
		}
		heat, err = btree.DecodeHeatMap(data)
		return err
	})
	if errors.Is(err, objstore.ErrNotFound) {
		return nil // replaced since; it is only advice
	} else if err != nil {
		return err
	}
	return t.Warm(ctx, heat, loaded)
}

// standbyWarmer keeps a standby's cache warm.
type standbyWarmer struct {
	env   *Env
	spare *cache.Standby
}

func newStandbyWarmer(env *Env, l layout.Lineage) *standbyWarmer {
	return &standbyWarmer{env: env, spare: env.Cache.Follow(l)}
}

func (w *standbyWarmer) close() { w.spare.Close() }

// warm keeps to the room that the node's owners leave, unless the database is about to move here.
func (w *standbyWarmer) warm(ctx context.Context, m *manifest.Manifest, moving bool) error {
	store := w.env.StoreFor(m.DB)
	load := func(ctx context.Context, c *cache.Cache) error {
		return warm(ctx, store, btree.Open(pack.NewStore(store, c, m.Lineage), m.Checkpoint.Data), m, new(atomic.Int64))
	}
	if !moving {
		return w.spare.Refresh(ctx, load)
	}
	defer w.env.Cache.Own(m.Lineage)()
	return load(ctx, w.env.Cache)
}

// warmer loads the last owner's working set into the cache, and records this one's as a heat map for the next.
type warmer struct {
	*tenure
	archiver *archiver

	inUse       signal          // there has been a reader since the last heat map
	handovers   chan chan error // requests for PrepareHandover
	warm        atomic.Bool     // what the heat map named has been loaded
	loadedBytes atomic.Int64    // of that, so far
}

func newWarmer(t *tenure, a *archiver) *warmer {
	return &warmer{tenure: t, archiver: a, inUse: newSignal(), handovers: make(chan chan error)}
}

// run warms the cache, and only then starts to record what is in it, so
// that a cold cache does not replace a good map with a poor one.
func (w *warmer) run() {
	defer w.env.Cache.Own(w.log.Lineage)()
	start := time.Now()
	if m := w.chain.Current(); m.Heat != (manifest.HeatRef{}) {
		err := warm(w.ctx, w.log.Store, btree.Open(w.pages, m.Checkpoint.Data), m, &w.loadedBytes)
		w.warn("could not warm the cache", err)
		if err == nil {
			w.logger.Info("cache is warm", "took", time.Since(start).Round(time.Millisecond), "bytes", w.loadedBytes.Load())
		}
	}
	w.warm.Store(true)

	var due <-chan time.Time
	var buildTook time.Duration
	for inUse, pause := w.inUse, w.opts.HeatEvery; ; {
		select {
		case <-inUse:
			inUse, due = nil, time.After(pause)
		case <-due:
			start = time.Now()
			w.warn("could not save the heat map", w.saveHeat())
			buildTook = time.Since(start)
			inUse, pause = w.inUse, max(w.opts.HeatEvery, min(heatDuty*buildTook, maxHeatAge*w.opts.HeatEvery))
		case done := <-w.handovers:
			var err error
			if buildTook < handoverMapLimit {
				err = w.saveHeat()
			}
			done <- errors.Join(err, w.archiver.merge(nil))
		case <-w.ctx.Done():
			return
		}
	}
}

// saveHeat stores a map of the keys whose pages are cached, if it has changed.
func (w *warmer) saveHeat() error {
	ctx := objstore.WithPriority(w.ctx, objstore.PriorityBackground)
	m := w.chain.Current()
	if m.Checkpoint.Data.Level == 0 {
		return nil // one read warms it
	}
	heat, err := btree.Open(w.pages, m.Checkpoint.Data).BuildHeatMap(ctx, !w.mayWrite(clusterversion.HeatMapRows))
	if err != nil {
		return err
	}
	data := heat.Encode()
	ref := manifest.HeatRef{ID: w.newID(), Sum: codec.Sum(data)}
	if ref.Sum == m.Heat.Sum {
		return nil
	}
	name := layout.Heat(m.DB, ref.ID)
	if err := w.log.Store.Create(ctx, name, data, nil); err != nil {
		return err
	}
	if err := w.update(func(m *manifest.Manifest) { m.Heat = ref }); err != nil {
		return err
	}

	// Names sort by age, and no manifest from now on can name an older map.
	listed, err := w.log.Store.List(ctx, layout.HeatPrefix(m.DB), "", objstore.MaxBatch)
	var older []string
	for _, entry := range listed {
		if entry.Name < name {
			older = append(older, entry.Name)
		}
	}
	return errors.Join(err, w.log.Store.Delete(ctx, older))
}

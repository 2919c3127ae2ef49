package db

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/codec"
	clusterversion "github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/btree"
	"github.com/varvedb/varve/internal/engine/bundle"
	"github.com/varvedb/varve/internal/engine/cache"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/engine/pack"
	"github.com/varvedb/varve/internal/objstore"
)

const (
	// heatDuty keeps building heat maps to a small share of one core, unless that would make
	// the map older than maxHeatAge times the usual. While bundles are behind, it is catchUpDuty.
	heatDuty, catchUpDuty, maxHeatAge = 50, 5, 60
	// A handover makes do with the last map, if making one takes longer than handoverMapLimit.
	// It begins no bundle after handoverBundleLimit.
	handoverMapLimit, handoverBundleLimit = 5 * time.Second, time.Second
)

// inheritance is what has been loaded of the last owner's.
type inheritance struct {
	loadedBytes atomic.Int64 // of its working set
	statistics  statistics
}

// warm loads what m's heat map names, behind every other request: first from
// those of its bundles that are newer than after, and then from the tree.
func warm(ctx context.Context, store *objstore.Client, c *cache.Cache, pages *pack.Store, m *manifest.Manifest, after base.ObjectID, loaded *inheritance) (*bundle.Set, error) {
	bundles := bundle.NewSet(m.DB, store, c, pages)
	if m.Heat == (manifest.HeatRef{}) {
		return bundles, nil
	}
	ctx = objstore.WithPriority(ctx, objstore.PriorityWarmUp)
	var heat btree.HeatMap
	var refs []bundle.Ref
	_, err := store.Peek(ctx, layout.Heat(m.DB, m.Heat.ID), objstore.Range{}, func(data []byte) error {
		if codec.Sum(data) != m.Heat.Sum {
			return codec.ErrChecksum
		}
		data, planners, err := bundle.CutStatistics(data)
		if err == nil {
			loaded.statistics.inherit(planners)
			heat, refs, err = bundle.DecodeMap(data)
		}
		return err
	})
	if errors.Is(err, objstore.ErrNotFound) {
		return bundles, nil // replaced since, or expired; it is only advice
	} else if err != nil {
		return bundles, err
	}
	refs = slices.DeleteFunc(refs, func(r bundle.Ref) bool { return r.ID.Compare(after) < 0 })
	return bundles, bundles.Warm(ctx, btree.Open(pages, m.Checkpoint.Data), heat, refs, &loaded.loadedBytes)
}

// standbyWarmer keeps a standby's cache warm.
type standbyWarmer struct {
	env     *Env
	spare   *cache.Standby
	lastMap base.ObjectID // it has had what it has room for of this map's bundles
}

func newStandbyWarmer(env *Env, l layout.Lineage) *standbyWarmer {
	return &standbyWarmer{env: env, spare: env.Cache.Follow(l)}
}

func (w *standbyWarmer) close() { w.spare.Close() }

// warm keeps to the room that the node's owners leave, unless the database is about to move here.
func (w *standbyWarmer) warm(ctx context.Context, m *manifest.Manifest, moving bool) error {
	store, after := w.env.StoreFor(m.DB), base.ObjectID{}
	load := func(ctx context.Context, c *cache.Cache) error {
		_, err := warm(ctx, store, c, pack.NewStore(store, c, m.Lineage), m, after, new(inheritance))
		return err
	}
	if !moving {
		after, w.lastMap = w.lastMap, m.Heat.ID
		return w.spare.Refresh(ctx, load)
	}
	defer w.env.Cache.Own(m.Lineage)()
	return load(ctx, w.env.Cache)
}

// warmer loads the last owner's working set into the cache, and records this one's for the next, as a heat map and bundles.
type warmer struct {
	*tenure
	archiver *archiver
	inheritance

	inUse     signal                 // there has been a reader since the last heat map
	handovers chan chan error        // requests for PrepareHandover. One that is waiting cuts bundling short.
	warm      atomic.Bool            // what the heat map named has been loaded
	expired   atomic.Pointer[string] // the last map or bundle that the collector has deleted

	// These belong to run.
	bundles    *bundle.Set
	surveyTook time.Duration
	behind     bool // the last survey left something to bundle
}

func newWarmer(t *tenure, a *archiver) *warmer {
	return &warmer{tenure: t, archiver: a, inUse: newSignal(), handovers: make(chan chan error, 1)}
}

// IsWarming reports whether the last owner's working set is still being loaded.
func (d *DB) IsWarming() bool {
	return !d.warmer.warm.Load() && d.chain.Current().Heat != manifest.HeatRef{}
}

// ForgetHeat says that the collector has deleted the heat maps and bundles up to a name.
func (d *DB) ForgetHeat(through string) { d.warmer.expired.Store(&through) }

// run warms the cache, and only then starts to record what is in it, so
// that a cold cache does not replace a good map with a poor one.
func (w *warmer) run() {
	defer w.env.Cache.Own(w.log.Lineage)()
	w.loadIfSmall()
	w.warmUp()
	var loading sync.WaitGroup
	defer loading.Wait()
	loading.Go(w.levelLoop)

	var due <-chan time.Time
	for inUse := w.inUse; ; {
		select {
		case <-inUse:
			inUse, due = nil, time.After(w.pause())
		case <-due:
			w.warn("could not save the heat map", w.saveHeat(w.opts.HeatEvery/2))
			inUse = w.inUse
		case done := <-w.handovers:
			var err error
			if w.surveyTook < handoverMapLimit {
				err = w.saveHeat(handoverBundleLimit)
			}
			done <- errors.Join(err, w.archiver.merge(nil))
		case <-w.ctx.Done():
			return
		}
	}
}

func (w *warmer) warmUp() {
	var err error
	start, m := time.Now(), w.chain.Current()
	w.bundles, err = warm(w.ctx, w.log.Store, w.env.Cache, w.pages, m, base.ObjectID{}, &w.inheritance)
	w.warn("could not warm the cache", err)
	if err == nil && m.Heat != (manifest.HeatRef{}) {
		w.logger.Info("cache is warm", "took", time.Since(start).Round(time.Millisecond), "bytes", w.loadedBytes.Load())
	}
	w.warm.Store(true)
}

// loadIfSmall fetches a small database whole. That takes a few requests, where its first statements would each wait for the store in turn.
func (w *warmer) loadIfSmall() {
	if m := w.chain.Current(); w.opts.fetchesWhole(m) {
		w.warn("could not load the database whole", btree.Open(w.pages, m.Checkpoint.Data).LoadWhole(w.ctx))
	}
}

// levelLoop loads the levels of the tree that lookups keep missing, each at most once.
func (w *warmer) levelLoop() {
	for loaded := math.MaxInt; loaded > 1; {
		select {
		case <-w.pages.Missed():
		case <-w.ctx.Done():
			return
		}
		t := btree.Open(w.pages, w.chain.Current().Checkpoint.Data)
		if level := t.DueLevel(loaded); level > 0 {
			loaded = level
			w.warn("could not load the upper levels", t.LoadLevel(objstore.WithPriority(w.ctx, objstore.PriorityWarmUp), level))
		}
	}
}

func (w *warmer) pause() time.Duration {
	duty := time.Duration(heatDuty)
	if w.behind {
		duty = catchUpDuty
	}
	return max(w.opts.HeatEvery, min(duty*w.surveyTook, maxHeatAge*w.opts.HeatEvery))
}

// survey maps the cache, and spends up to a limit on bundling what is new in it.
func (w *warmer) survey(ctx context.Context, t btree.Tree, limit time.Duration) (btree.HeatMap, error) {
	start, survey := time.Now(), w.bundles.Survey()
	heat, err := t.Survey(ctx, !w.mayWrite(clusterversion.HeatMapRows), survey.Add)
	w.surveyTook = time.Since(start)
	if err != nil || !w.mayWrite(clusterversion.Release030) {
		return heat, err
	}
	w.warn("could not bundle the working set", survey.Write(ctx, w.newID, func() bool {
		return time.Since(start) < w.surveyTook+limit && len(w.handovers) == 0
	}))
	if w.behind = survey.Unfinished; w.behind {
		w.inUse.notify()
	}
	return heat, nil
}

// saveHeat stores a map of the keys whose pages are cached, if it has changed.
func (w *warmer) saveHeat(bundleLimit time.Duration) error {
	ctx := objstore.WithPriority(w.ctx, objstore.PriorityBackground)
	m := w.chain.Current()
	if m.Checkpoint.Data.Level == 0 {
		return nil // one read warms it
	}
	expired := *cmp.Or(w.expired.Load(), new(string))
	w.bundles.Forget(expired)
	heat, err := w.survey(ctx, btree.Open(w.pages, m.Checkpoint.Data), bundleLimit)
	if err != nil {
		return err
	}
	data := w.bundles.EncodeMap(heat)
	if w.mayWrite(clusterversion.Release050) {
		data = w.statistics.clone().Wrap(data)
	}
	ref := manifest.HeatRef{ID: w.newID(), Sum: codec.Sum(data)}
	if ref.Sum == m.Heat.Sum && layout.Heat(m.DB, m.Heat.ID) > expired {
		return nil
	}
	name := layout.Heat(m.DB, ref.ID)
	if err := w.log.Store.Create(ctx, name, data, nil); err != nil {
		return err
	}
	if err := w.update(func(m *manifest.Manifest) { m.Heat = ref }); err != nil {
		return err
	}

	// Names sort by age. No manifest from now on can name an older map, nor any map an older bundle that this one leaves out.
	listed := w.bundles.Names()
	return w.log.Store.Walk(ctx, layout.HeatPrefix(m.DB), func(page []objstore.Entry) (string, error) {
		var older []string
		for _, entry := range page {
			if entry.Name < name && !listed[entry.Name] {
				older = append(older, entry.Name)
			}
		}
		return page[len(page)-1].Name, w.log.Store.Delete(ctx, older)
	})
}

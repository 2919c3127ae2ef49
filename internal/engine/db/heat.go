package db

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/varvedb/varve/internal/base/codec"
	clusterversion "github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/engine/btree"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/objstore"
)

const (
	// heatDuty keeps surveying the cache to a small share of one core, unless that would
	// make the map older than maxHeatAge times the usual.
	heatDuty, maxHeatAge = 50, 60
	// A handover makes do with the last map, if making one takes longer than this.
	handoverSurvey = 5 * time.Second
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

// heatLoop warms the cache, and only then starts to record what is in it, so
// that a cold cache does not replace a good map with a poor one.
func (d *DB) heatLoop() {
	start := time.Now()
	if m := d.chain.Current(); m.Heat != (manifest.HeatRef{}) {
		err := warm(d.ctx, d.log.Store, btree.Open(d.pages, m.Checkpoint.Data), m, &d.warmedBytes)
		d.warn("could not warm the cache", err)
		if err == nil {
			d.logger.Info("cache is warm", "took", time.Since(start).Round(time.Millisecond), "bytes", d.warmedBytes.Load())
		}
	}
	d.warm.Store(true)

	var due <-chan time.Time
	var surveyTook time.Duration
	for inUse, pause := d.inUse, d.opts.HeatEvery; ; {
		select {
		case <-inUse:
			inUse, due = nil, time.After(pause)
		case <-due:
			start = time.Now()
			d.warn("could not save the heat map", d.saveHeat())
			surveyTook = time.Since(start)
			inUse, pause = d.inUse, max(d.opts.HeatEvery, min(heatDuty*surveyTook, maxHeatAge*d.opts.HeatEvery))
		case done := <-d.handovers:
			var err error
			if surveyTook < handoverSurvey {
				err = d.saveHeat()
			}
			done <- errors.Join(err, d.archiver.merge(nil))
		case <-d.ctx.Done():
			return
		}
	}
}

// saveHeat stores a map of the keys whose pages are cached, if it has changed.
func (d *DB) saveHeat() error {
	ctx := objstore.WithPriority(d.ctx, objstore.PriorityBackground)
	m := d.chain.Current()
	if m.Checkpoint.Data.Level == 0 {
		return nil // one read warms it
	}
	heat, err := btree.Open(d.pages, m.Checkpoint.Data).Survey(ctx, !d.Active(clusterversion.HeatMapRows))
	if err != nil {
		return err
	}
	data := heat.Encode()
	ref := manifest.HeatRef{ID: d.newID(), Sum: codec.Sum(data)}
	if ref.Sum == m.Heat.Sum {
		return nil
	}
	name := layout.Heat(m.DB, ref.ID)
	if err := d.log.Store.Create(ctx, name, data, nil); err != nil {
		return err
	}
	if err := d.update(func(m *manifest.Manifest) { m.Heat = ref }); err != nil {
		return err
	}

	// Names sort by age, and no manifest from now on can name an older map.
	listed, err := d.log.Store.List(ctx, layout.HeatPrefix(m.DB), "", objstore.MaxBatch)
	var older []string
	for _, entry := range listed {
		if entry.Name < name {
			older = append(older, entry.Name)
		}
	}
	return errors.Join(err, d.log.Store.Delete(ctx, older))
}

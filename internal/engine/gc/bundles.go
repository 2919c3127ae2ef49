package gc

import (
	"context"
	"slices"
	"strings"

	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/objstore"
)

// expireBundles deletes the bundles that may hold copies of expired pages, whatever else they hold. An owner
// rewrites one only when half of it is dead, and only while the database is being read. See journal/bundles.md.
func expireBundles(ctx context.Context, d *db.DB, m *manifest.Manifest, p Policy, r *Report) error {
	// A bundle is made from the last checkpoint, so it may hold rows that were deleted a little earlier.
	before, heatMap, store := m.Horizon.Time().Add(p.Retention/LooksPerRetention), layout.Heat(m.DB, m.Heat.ID), d.Log().Store
	return store.Walk(ctx, layout.HeatPrefix(m.DB), func(page []objstore.Entry) (string, error) {
		last := page[len(page)-1].Name
		old := slices.DeleteFunc(page, func(e objstore.Entry) bool {
			return !strings.HasSuffix(e.Name, layout.BundleSuffix) || e.Name > heatMap || e.Modified.After(before)
		})
		if len(old) > 0 {
			d.ForgetBundles(old[len(old)-1].Name)
		}
		return last, r.delete(ctx, store, old)
	})
}

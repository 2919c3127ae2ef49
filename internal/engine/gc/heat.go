package gc

import (
	"context"
	"slices"

	"github.com/varvedb/varve/internal/engine/db"
	"github.com/varvedb/varve/internal/engine/layout"
	"github.com/varvedb/varve/internal/engine/manifest"
	"github.com/varvedb/varve/internal/objstore"
)

// expireHeat deletes the heat maps and bundles that may hold copies of expired keys or pages, whatever else they hold, and
// whether or not anything names them. An owner replaces them only while the database is being read. See journal/bundles.md.
func expireHeat(ctx context.Context, d *db.DB, m *manifest.Manifest, p Policy, r *Report) error {
	// Each is made from the last checkpoint, so it may hold rows that were deleted a little earlier.
	before, store := m.Horizon.Time().Add(p.Retention/LooksPerRetention), d.Log().Store
	return store.Walk(ctx, layout.HeatPrefix(m.DB), func(page []objstore.Entry) (string, error) {
		last := page[len(page)-1].Name
		old := slices.DeleteFunc(page, func(e objstore.Entry) bool { return e.Modified.After(before) })
		if len(old) > 0 {
			d.ForgetHeat(old[len(old)-1].Name)
		}
		return last, r.delete(ctx, store, old)
	})
}

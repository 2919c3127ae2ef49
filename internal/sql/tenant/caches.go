package tenant

import "github.com/varvedb/varve/internal/sql/storage"

// DropCaches is storage.Database.DropCaches for all that are open.
func (c *Catalog) DropCaches() {
	for _, d := range c.open.Range {
		d.(*storage.Database).DropCaches()
	}
}

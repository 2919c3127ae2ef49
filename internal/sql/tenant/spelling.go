package tenant

import (
	"context"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/spelling"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/tenant/system"
)

// Select checks the name of the database that a session is about to make its current one. After a wrong spelling the
// session has none: a dump whose errors are ignored would go on to drop the tables of the database that it loaded before.
func (c *Catalog) Select(ctx *sql.Context, name string) error {
	entry, err := c.Find(ctx, name)
	if err != nil {
		return err
	}
	if err = system.CheckSpelling(name, entry.Name); err != nil {
		ctx.Session.SetCurrentDatabase("")
	}
	return spelling.Remember(ctx, err)
}

// Spellings returns those of an account.Actor. reach returns a database or, if it is on another node, its stand-in.
func (c *Catalog) Spellings(ctx context.Context, reach func(context.Context, system.Database) (*storage.Database, error)) func(database, table string) ([]string, error) {
	return func(database, table string) ([]string, error) {
		named, err := c.Names(ctx, []string{database})
		if err != nil {
			return nil, err
		}
		entry, exists := named.Lookup(database)
		if !exists {
			return nil, nil
		}
		d, err := reach(ctx, entry)
		if err != nil {
			return nil, err
		}
		return d.Spellings(ctx, table)
	}
}

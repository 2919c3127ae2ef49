package ddl

import (
	"slices"

	"github.com/varvedb/varve/internal/sql/account"
	"github.com/varvedb/varve/internal/sql/spelling"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/tenant/system"
)

// A grant of release 0.2.0 covers every spelling until the upgrade pins it: see account.Held. So no table or view is given
// another spelling than a grant's. What replaces an object under its very name opens nothing new, so that is let through.

func grantedOtherwise(sources storage.Sources, d *storage.Database, named string) error {
	return account.CheckTableName(sources.State.Accounts, system.FinalName(d.Name()), named)
}

// checkGrants refuses to give a table or a view a name, if another spelling of that has been granted.
func (r *runner) checkGrants(d *storage.Database, named string) {
	sources := must(r.host.Sources(r.ctx))
	err := grantedOtherwise(sources, d, named)
	if err == nil || must(spelling.HasVacated(r.ctx, d.Name(), named)) {
		return
	}
	replaced, exists := sources.State.Lookup(system.FinalName(d.Name())) // by an import
	if !exists || replaced.Name == d.Name() || !slices.Contains(must(must(sources.Outline(r.ctx, replaced)).Spellings(named)), named) {
		fail(err)
	}
}

// vacate notes that the session takes a name from a table or a view, if checkGrants would keep it from giving that name again.
func (r *runner) vacate(d *storage.Database, named string) {
	if grantedOtherwise(must(r.host.Sources(r.ctx)), d, named) != nil {
		check(spelling.Vacate(r.ctx, d.Name(), named))
	}
}

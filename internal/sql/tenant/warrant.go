package tenant

import (
	"context"
	"errors"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/clock"
	"github.com/varvedb/varve/internal/tenant/system"
)

// Warrant names the copy of the names, accounts and read-only modes that some work has relied on, before
// any witness had said that the copy was still young. It implements wal.Condition. The zero Warrant names none.
type Warrant struct {
	catalog *Catalog
	read    clock.Instant // the copy was current at some moment after this
	version system.Version
	issued  clock.Instant

	// Witnessed says that a witness has vouched for the copy since the work began. Any change that the copy lacks is then concurrent with the work.
	Witnessed bool
}

// SyncWithWarrant is Sync for work that does not wait for a witness.
func (c *Catalog) SyncWithWarrant(ctx context.Context) (Warrant, error) {
	read := c.system.LastRead() // first, so that it is no later than the copy
	err := c.Sync(ctx)
	if renewed := c.system.LastRead(); renewed != read && err == nil {
		read, err = renewed, c.Sync(ctx)
	}
	return Warrant{catalog: c, read: read, version: c.Version(), issued: c.system.Clock().Now()}, err
}

// CanBeTimed reports whether a witness that is asked now will find the copy young, unless something goes wrong.
// If not, a warrant would last only until the next change of any account or name.
func (c *Catalog) CanBeTimed() bool {
	const age = system.MaxAge * 5 / 6 // which allows for the question's trip, and the witness's resolution
	return c.system.Witnesses().WasRead(c.system.Clock().Now().Add(-age), c.system.LastRead())
}

// Holds reports whether the copy was still good when a question was put, which has been answered.
// A witness may be unable to tell, as a new one is. It is then enough that nothing has changed.
func (w Warrant) Holds(ctx context.Context, q *clock.Question) (bool, error) {
	if q.ShowsThawSince(w.issued) { // the work may also have gone by a time of day that the freeze had left behind
		return false, nil
	} else if w.Witnessed || w.read >= q.Horizon(system.MaxAge) {
		return true, nil
	}
	err := w.catalog.Sync(ctx)
	if errors.Is(err, base.ErrClosed) { // it can never be found out
		return false, nil
	}
	return err == nil && w.catalog.Version() == w.version, err
}

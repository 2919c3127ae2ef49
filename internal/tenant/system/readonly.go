package system

import (
	"context"
	"fmt"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/contain"
	"github.com/varvedb/varve/internal/txn"
)

// A read-only mode is switched on in two steps. The change is made, and every node hears of
// it, so each later commit is refused. Then a barrier is put in the log of each database that it covers.
// A transaction that had passed the check is by then either durable, or sent back to be
// checked again. So once the second step is over, no further commit can appear.

// parallelBarriers bounds how many databases are being opened at once, to be given a barrier.
const parallelBarriers = 32

// AwaitCommits is that second step.
func (c *Cache) AwaitCommits(ctx context.Context, databases ...Database) error {
	ctx, cancel := base.Uninterrupted(ctx)
	defer cancel()
	group := contain.NewGroup()
	group.SetLimit(parallelBarriers)
	for _, d := range databases {
		group.Go(func() error {
			_, err := c.barrier(ctx, d.ID)
			if err != nil {
				return fmt.Errorf("%w: the change is made, but commits that were under way in database %s may yet land: %v", base.ErrUnknownOutcome, d.Name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// barrier is Store.Barrier within a store timeout that has been shortened, which the database's owner knows nothing of.
func (c *Cache) barrier(ctx context.Context, id base.DatabaseID) (txn.Barrier, error) {
	if limit := StoreTimeout(ctx); limit < timeout {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, limit)
		defer cancel()
	}
	return c.store.Barrier(ctx, id)
}

// A Guard may refuse a change, given the state that it would be made to.
type Guard func(*State, Change) error

type guardKey struct{}

// WithGuard returns a context in which Cache.Update makes only the changes that guard allows,
// and only if the settings that it saw still hold when the change commits.
func WithGuard(ctx context.Context, guard Guard) context.Context {
	return context.WithValue(ctx, guardKey{}, guard)
}

// applyGuard asks the context's Guard, if it has one, and adds its conditions to the change.
func applyGuard(ctx context.Context, state *State, change *Change) error {
	guard, guarded := ctx.Value(guardKey{}).(Guard)
	if !guarded {
		return nil
	}
	if change.Cluster == nil {
		change.Cluster = &ClusterChange{Old: state.Cluster, New: state.Cluster}
	}
	for _, d := range change.Unlink {
		if change.Expect == nil {
			change.Expect = map[base.DatabaseID]Settings{}
		}
		change.Expect[d.ID] = state.Settings(d.ID)
	}
	return guard(state, *change)
}

// Package readonly sets and enforces the read-only modes of the cluster and of each database, which are
// kept in the system database.
//
// Invariants:
//   - The modes are enforced where a change is made, whatever kind of statement made it: by CheckWritable
//     at commit, and by a guard on every change of names or accounts. An earlier check only refuses sooner.
//   - A statement that turns a mode on returns only once the commits that were under way have ended.
package readonly

import (
	"context"
	"log/slog"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/tenant/system"
)

// Guard applies the modes to one session.
type Guard struct {
	system  *system.Cache
	log     *slog.Logger
	isSuper func() bool
}

// NewGuard returns a guard. isSuper reports whether the session has SUPER, which read_only exempts.
func NewGuard(cache *system.Cache, log *slog.Logger, isSuper func() bool) *Guard {
	return &Guard{system: cache, log: log, isSuper: isSuper}
}

// CheckWritable refuses a write to d by this session.
func (g *Guard) CheckWritable(d *storage.Database) error {
	state := g.system.Last()
	if state.Settings(d.Manager().DB().ID()).ReadOnly {
		return errReadOnlyDatabase(d.Name())
	}
	return g.checkClusterWritable(state)
}

func errReadOnlyDatabase(name string) error {
	return sqlerr.ReadOnlyDatabase.New("Schema '%s' is in read only mode.", name)
}

func (g *Guard) checkClusterWritable(state *system.State) error {
	const refusal = "The server is running with the %s option so it cannot execute this statement"
	switch {
	case state.Cluster.SuperReadOnly:
		return sqlerr.ReadOnlyServer.New(refusal, "--super-read-only")
	case state.Cluster.ReadOnly && !g.isSuper():
		return sqlerr.ReadOnlyServer.New(refusal, "--read-only")
	}
	return nil
}

// GuardSystem returns the context for a statement that may change names or accounts.
func (g *Guard) GuardSystem(ctx context.Context, st *parse.Statement) (context.Context, error) {
	if st.Kind != parse.Define && st.Kind != parse.Account {
		return ctx, nil
	}
	return system.WithGuard(ctx, g.allowChange), g.checkClusterWritable(g.system.Last())
}

func (g *Guard) allowChange(state *system.State, change system.Change) error {
	for _, d := range change.Unlink {
		if state.Settings(d.ID).ReadOnly {
			return errReadOnlyDatabase(d.Name)
		}
	}
	return g.checkClusterWritable(state)
}

// AllowCommand lets an administrator restore and branch while the cluster is read-only, as
// that may be why it is. Only a command that would take a name from a database is refused.
func (g *Guard) AllowCommand(state *system.State, change system.Change) error {
	if len(change.Unlink) == 0 {
		return nil
	}
	return g.allowChange(state, change)
}

// SetCluster changes read_only and super_read_only. If it turns them on, it waits for the commits that are under way.
func (g *Guard) SetCluster(ctx *sql.Context, set *parse.SetReadOnly) error {
	var settings system.ClusterSettings
	err := g.system.Update(ctx, func(state *system.State) (system.Change, error) {
		settings = assignReadOnly(state.Cluster, set.Assignments)
		change := system.Change{Cluster: &system.ClusterChange{Old: state.Cluster, New: settings}, Await: true}
		return change, state.ClusterVersion().Require(change.Needs(), "read_only")
	})
	if err != nil {
		return err
	}
	g.log.Info("the cluster's read-only mode is set", "read_only", settings.ReadOnly, "super_read_only", settings.SuperReadOnly, "user", ctx.Client().User)
	if !settings.ReadOnly {
		return nil
	}
	return g.system.AwaitCommits(ctx, g.system.Last().Databases()...)
}

// assignReadOnly ties the two variables together as MySQL does: super_read_only implies read_only.
func assignReadOnly(settings system.ClusterSettings, assignments []parse.ReadOnlyAssignment) system.ClusterSettings {
	for _, a := range assignments {
		if a.Super {
			settings.SuperReadOnly, settings.ReadOnly = a.On, settings.ReadOnly || a.On
		} else {
			settings.ReadOnly, settings.SuperReadOnly = a.On, settings.SuperReadOnly && a.On
		}
	}
	return settings
}

// SetDatabase changes one database's mode. If it turns that on, it waits for the commits that are under way.
func (g *Guard) SetDatabase(ctx *sql.Context, name string, on bool) error {
	var entry system.Database
	err := g.system.Update(system.WithGuard(ctx, g.allowChange), func(state *system.State) (system.Change, error) {
		var exists bool
		if entry, exists = state.Lookup(name); !exists {
			return system.Change{}, sql.ErrDatabaseNotFound.New(name)
		} else if err := system.CheckSpelling(name, entry.Name); err != nil {
			return system.Change{}, err
		}
		return makeReadOnly(state, entry.ID, on), nil
	})
	if err != nil {
		return err
	}
	g.log.Info("a database's read-only mode is set", "db", entry.ID, "read_only", on, "user", ctx.Client().User)
	if !on {
		return nil
	}
	return g.system.AwaitCommits(ctx, entry)
}

func makeReadOnly(state *system.State, id base.DatabaseID, on bool) system.Change {
	settings := state.Settings(id)
	settings.ReadOnly = on
	return system.Change{
		Expect:    map[base.DatabaseID]system.Settings{id: state.Settings(id)},
		Configure: map[base.DatabaseID]system.Settings{id: settings},
		Await:     true,
	}
}

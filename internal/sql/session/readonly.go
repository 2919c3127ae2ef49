package session

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/base"
	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/tenant/system"
)

// The read-only modes of the cluster and of each database are kept in the system database.
// What enforces them is checkWritable at commit, whatever kind of statement made the writes,
// and guardSystem for names and accounts. checkStatement only refuses sooner, as MySQL does.

// checkWritable refuses a write to d by this session.
func (s *Session) checkWritable(d *storage.Database) error {
	state := s.engine.system.Last()
	if state.Settings[d.Manager().DB().ID()].ReadOnly {
		return errReadOnlyDatabase(d.Name())
	}
	return s.checkClusterWritable(state)
}

func errReadOnlyDatabase(name string) error {
	return sqlerr.ReadOnlyDatabase.New("Schema '%s' is in read only mode.", name)
}

func (s *Session) checkClusterWritable(state *system.State) error {
	const refusal = "The server is running with the %s option so it cannot execute this statement"
	switch {
	case state.Cluster.SuperReadOnly:
		return sqlerr.ReadOnlyServer.New(refusal, "--super-read-only")
	case state.Cluster.ReadOnly && !s.holds(s.template, sql.PrivilegeType_Super):
		return sqlerr.ReadOnlyServer.New(refusal, "--read-only")
	}
	return nil
}

// checkStatement refuses a running statement that is about to use d, if it can only be to write.
func (s *Session) checkStatement(d *storage.Database) error {
	run := &s.run
	if !run.executing || run.readsCatalog || d.Elsewhere() != nil || run.statement == nil {
		return nil
	}
	if kind := run.statement.Kind; kind != parse.Write && kind != parse.Define || !mustWrite(run.statement.AST) {
		return nil
	}
	return s.checkWritable(d)
}

// guardSystem returns the context for a statement that may change names or accounts.
func (s *Session) guardSystem(ctx context.Context, st *parse.Statement) (context.Context, error) {
	if st.Kind != parse.Define && st.Kind != parse.Account {
		return ctx, nil
	}
	return system.WithGuard(ctx, s.allowChange), s.checkClusterWritable(s.engine.system.Last())
}

func (s *Session) allowChange(state *system.State, change system.Change) error {
	for _, d := range change.Unlink {
		if state.Settings[d.ID].ReadOnly {
			return errReadOnlyDatabase(d.Name)
		}
	}
	return s.checkClusterWritable(state)
}

// allowCommand lets an administrator restore and branch while the cluster is read-only, as
// that may be why it is. Only a command that would take a name from a database is refused.
func (s *Session) allowCommand(state *system.State, change system.Change) error {
	if len(change.Unlink) == 0 {
		return nil
	}
	return s.allowChange(state, change)
}

// setReadOnly runs SET GLOBAL read_only or super_read_only.
func (s *Session) setReadOnly(ctx *sql.Context, set *parse.SetReadOnly) error {
	if !s.holds(ctx, sql.PrivilegeType_Super) {
		return sqlerr.NeedsPrivilege.New("Access denied; you need the SUPER privilege for this operation")
	} else if s.tx.main != nil || s.router.inRemoteTransaction() {
		return sqlerr.ActiveTransaction.New("Can't execute the given command because you have active locked tables or an active transaction")
	}
	var settings system.ClusterSettings
	err := s.engine.system.Update(ctx, func(state *system.State) (system.Change, error) {
		settings = assignReadOnly(state.Cluster, set.Assignments)
		change := system.Change{Cluster: &system.ClusterChange{Old: state.Cluster, New: settings}, Await: true}
		return change, state.ClusterVersion().Require(change.Needs(), "read_only")
	})
	if err != nil {
		return err
	}
	s.engine.log.Info("the cluster's read-only mode is set", "read_only", settings.ReadOnly, "super_read_only", settings.SuperReadOnly, "user", s.Client().User)
	if !settings.ReadOnly {
		return nil
	}
	return s.engine.system.AwaitCommits(ctx, slices.Collect(maps.Values(s.engine.system.Last().Databases))...)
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

// alterReadOnly runs ALTER DATABASE ... READ ONLY, which like other DDL first commits the open transaction.
func (s *Session) alterReadOnly(ctx *sql.Context, alter *parse.AlterReadOnly) error {
	name := cmp.Or(alter.Database, s.GetCurrentDatabase())
	if name == "" {
		return sql.ErrNoDatabaseSelected.New()
	}
	if err := s.require(ctx, name, sql.PrivilegeType_Alter); err != nil {
		return err
	}
	if err := s.commit(ctx); err != nil {
		return err
	}
	var entry system.Database
	err := s.engine.system.Update(system.WithGuard(ctx, s.allowChange), func(state *system.State) (system.Change, error) {
		var exists bool
		if entry, exists = state.Lookup(name); !exists {
			return system.Change{}, sql.ErrDatabaseNotFound.New(name)
		}
		return makeReadOnly(state, entry.ID, alter.On), state.ClusterVersion().Require(version.StoredSettings, "ALTER DATABASE ... READ ONLY")
	})
	if err != nil {
		return err
	}
	s.engine.log.Info("a database's read-only mode is set", "db", entry.ID, "read_only", alter.On, "user", s.Client().User)
	if !alter.On {
		return nil
	}
	return s.engine.system.AwaitCommits(ctx, entry)
}

func makeReadOnly(state *system.State, id base.DatabaseID, on bool) system.Change {
	settings := state.Settings[id]
	settings.ReadOnly = on
	return system.Change{
		Expect:    map[base.DatabaseID]system.Settings{id: state.Settings[id]},
		Configure: map[base.DatabaseID]system.Settings{id: settings},
		Await:     true,
	}
}

// shownSystem is where @@read_only and @@super_read_only are read from. go-mysql-server's
// global variables belong to the process, which outside tests has one Engine.
var shownSystem atomic.Pointer[system.Cache]

// defineReadOnlyVariables computes their values. go-mysql-server then refuses to assign to
// them, so a SET that does not come through setReadOnly, as in a procedure, is not ignored.
func defineReadOnlyVariables() {
	define := func(name string, isOn func(system.ClusterSettings) bool) {
		sql.SystemVariables.AddSystemVariables([]sql.SystemVariable{&sql.MysqlSystemVariable{
			Name: name, Scope: sql.GetMysqlScope(sql.SystemVariableScope_Global), Type: types.NewSystemBoolType(name), Default: int8(0),
			ValueFunction: func() (any, error) {
				if cache := shownSystem.Load(); cache != nil && isOn(cache.Last().Cluster) {
					return int8(1), nil
				}
				return int8(0), nil
			},
		}})
	}
	define(parse.ReadOnlyVariable, func(c system.ClusterSettings) bool { return c.ReadOnly })
	define(parse.SuperReadOnlyVariable, func(c system.ClusterSettings) bool { return c.SuperReadOnly })
	sql.SystemVariables = globalsWithReadOnly{sql.SystemVariables}
}

func isReadOnlyVariable(name string) bool {
	return strings.EqualFold(name, parse.ReadOnlyVariable) || strings.EqualFold(name, parse.SuperReadOnlyVariable)
}

// withReadOnly puts the current values in a list for SHOW VARIABLES, which go-mysql-server makes from stored ones.
func withReadOnly(values map[string]any) map[string]any {
	for _, name := range []string{parse.ReadOnlyVariable, parse.SuperReadOnlyVariable} {
		_, values[name], _ = sql.SystemVariables.GetGlobal(name)
	}
	return values
}

type globalsWithReadOnly struct{ sql.SystemVariableRegistry }

func (g globalsWithReadOnly) GetAllGlobalVariables() map[string]any {
	return withReadOnly(g.SystemVariableRegistry.GetAllGlobalVariables())
}

// GetAllSessionVariables implements sql.Session.
func (s *Session) GetAllSessionVariables() map[string]any {
	return withReadOnly(s.BaseSession.GetAllSessionVariables())
}

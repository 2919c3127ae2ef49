package run

import (
	"cmp"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/base/version"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/rerun"
	"github.com/varvedb/varve/internal/sql/sequence"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/variable"
	"github.com/varvedb/varve/internal/sql/zone"
)

// Zone returns the time zone of the running statement.
func (s *host) Zone() *zone.Zone {
	if s.run.zone == nil && s.vars.Location != nil && s.run.request != nil {
		s.run.zone = zone.New(s.vars.Location, s.run.request.time)
	}
	return s.run.zone
}

// AutoIncrement implements storage.Session.
func (s *host) AutoIncrement() sequence.Series { return s.vars.AutoIncrement }

// settingsChanged follows each change of a system variable.
func (s *Local) settingsChanged() {
	s.process.SetTimeouts(s.vars.Timeouts)
	s.Principal().ChooseRoles(s.vars.Roles)
	s.access.ConfineImport(s.vars.Staging.Database)
	s.run.zone = nil
	if s.tx == nil { // the session is being made
		return
	}
	s.bearer.SetBudget(s.vars.LockTimeout)
	for t := range s.tx.all {
		t.SetLockTimeout(s.vars.LockTimeout)
	}
}

// GetAllSessionVariables implements sql.Session.
func (s *host) GetAllSessionVariables() map[string]any { return s.vars.AllSystem() }

// GetCollation implements sql.Session.
func (s *host) GetCollation() sql.CollationID { return s.vars.Collation() }

// GetSessionVariable implements sql.Session.
func (s *host) GetSessionVariable(ctx *sql.Context, name string) (any, error) {
	if (name == "collation_database" || name == "character_set_database") && ctx != s.template && s.run.request != nil {
		collation, err := s.databases.currentCollation(ctx)
		if name == "collation_database" {
			return collation.Name(), err
		}
		return collation.CharacterSet().Name(), err
	} else if name == "timestamp" {
		return float64(ctx.QueryTime().UnixMicro()) / 1e6, nil
	} else if name == "last_insert_id" || name == "identity" {
		return uint64(s.state.GetLastQueryInfo().LastInsertId.Load()), s.CheckKept()
	} else if name == "warning_count" || name == "error_count" {
		return s.conditionCount(name)
	}
	return s.vars.GetSystem(ctx, name)
}

// conditionCount returns @@warning_count, which includes notes and errors, or @@error_count.
func (s *host) conditionCount(name string) (any, error) {
	counts := s.run.counts
	if s.run.depth == 0 && s.run.request != nil {
		counts = s.run.request.Counts
	}
	if name == "error_count" {
		return counts.Errors, nil
	}
	return counts.Conditions, nil
}

// FileCharset implements bind.FileReader. It is the current database's character set, unless the
// session has set @@character_set_database, as mysqlimport does to keep a file from being converted.
func (s *host) FileCharset(ctx *sql.Context) (string, error) {
	if s.vars.FileCharset != "" {
		return s.vars.FileCharset, nil
	}
	collation, err := s.databases.currentCollation(ctx)
	return collation.CharacterSet().Name(), err
}

// forgetFileCharset undoes a SET of @@character_set_database, as USE does in MySQL.
func (s *Local) forgetFileCharset() error {
	if s.vars.FileCharset == "" {
		return nil
	}
	s.tx.forgetLogIf(true)
	charset, collation := variable.System("character_set_database"), variable.System("collation_database")
	return cmp.Or(s.assign(charset, variable.Stock(charset)), s.assign(collation, variable.Stock(collation)))
}

// OutlastingReset returns a function that gives a new session this one's current database and roles, which a reset keeps in MySQL.
func (s *Local) OutlastingReset() (carryOver func(*Local) error) {
	database, roles := s.state.GetCurrentDatabase(), s.vars.Roles
	return func(next *Local) error {
		next.state.SetCurrentDatabase(database)
		if roles == next.vars.Roles {
			return nil
		}
		return next.assign(variable.System(parse.RolesVariable), variable.NewValue(roles, nil))
	}
}

// SetSessionVariable implements sql.Session.
func (s *host) SetSessionVariable(_ *sql.Context, name string, v any) error {
	if err := variable.CheckSystem(name, v); err != nil {
		return err
	}
	if strings.EqualFold(name, "last_insert_id") && s.state.GetLastQueryInfo().LastInsertId.Load() != 0 { // package setting lets 0 pass
		return sqlerr.Unsupported.New("Changing last_insert_id is not supported; use LAST_INSERT_ID(value)")
	}
	if strings.EqualFold(name, parse.RolesVariable) {
		choice, _ := v.(string)
		if err := cmp.Or(s.engine.system.Last().ClusterVersion().Require(version.Release030, "SET ROLE"), s.access.CheckRoles(choice)); err != nil {
			return err
		}
	}
	if err := s.checkStagingVariable(name); err != nil {
		return err
	}
	return s.assign(variable.System(name), variable.NewValue(v, nil))
}

// GetUserVariable implements sql.Session. Copies of a large one can fill memory
// within a single row, so this is a chance to stop.
func (s *host) GetUserVariable(ctx *sql.Context, name string) (sql.Type, any, error) {
	if ctx != s.template && ctx.Err() != nil {
		return nil, nil, ctx.Err()
	}
	return s.BaseSession.GetUserVariable(ctx, name)
}

// SetUserVariable implements sql.Session.
func (s *host) SetUserVariable(ctx *sql.Context, name string, v any, t sql.Type) error {
	if err := s.vars.Afford(ctx, variable.User(name), expr.BoxedBytes(v)); err != nil {
		return err
	}
	if s.run.writes() {
		if err := s.tx.replies.disclose(ctx); err != nil {
			return err
		}
	}
	return s.assign(variable.User(name), variable.NewValue(v, t))
}

// assign sets a variable in a way that a retry can undo.
func (s *Local) assign(x variable.Name, to variable.Value) error {
	old := s.vars.Unhinted(x)
	if err := s.vars.Put(x, to); err != nil {
		return err
	} else if s.vars.OfRoutine(x) { // it lasts until the routine that set it returns
		return nil
	}
	s.run.Add(rerun.Changed)
	s.tx.undo.note(x, old)
	return nil
}

// CheckKept implements expr.Keeper. No handler can catch its error.
func (s *host) CheckKept() error {
	if req := s.run.request; req == nil || !req.Suspect {
		return nil
	}
	return s.run.fail(sqlerr.NotCommitted.New("A trigger or a view reads a variable, or LAST_INSERT_ID(), that a command which failed may have been meant to set"))
}

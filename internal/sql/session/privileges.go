package session

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// A trigger or a procedure is written by a tenant, and may be set off by anybody, root
// included. So while one runs the session is confined to its database: it can open no other,
// and has no global privilege. Within that database a procedure has the privileges of its
// caller, and a trigger has all, since those of its maker were checked when it was made.

// confine refuses a database that the running routine may not reach.
func (s *Session) confine(database string) error {
	if own := s.run.confinedTo; own != "" && !strings.EqualFold(own, database) && !isInformationSchema(database) {
		return sqlerr.DatabaseDenied.New("A trigger or procedure of '%s' cannot use database '%s'; name its own tables without a database", own, database)
	}
	return nil
}

func isInformationSchema(database string) bool {
	return strings.EqualFold(database, sql.InformationSchemaDatabaseName)
}

// mayKnowOf refuses a table, or a database if that is empty, on which the account has no
// privilege at all. It is asked before the name is looked up, so its answer reveals nothing.
func (s *Session) mayKnowOf(ctx *sql.Context, database, table string) error {
	if err := s.confine(database); err != nil || s.run.procedures.inTrigger || isInformationSchema(database) {
		return err
	}
	all := s.engine.Grants().UserActivePrivilegeSet(ctx)
	switch own := all.Database(database); {
	case all.Count() > 0 || own.Count() > 0:
		return nil
	case !own.HasPrivileges():
		return sql.ErrDatabaseAccessDeniedForUser.New("'"+s.Client().User+"'", database)
	case table != "" && !own.Table(table).HasPrivileges():
		return sqlerr.TableDenied.New("Access denied for user '%s' to table '%s'", s.Client().User, table)
	}
	return nil
}

// authorize checks the privileges that a plan needs.
func (s *Session) authorize(ctx *sql.Context, needed []plan.Privilege) error {
	for _, p := range needed {
		switch {
		case p.Database == "":
			if !s.holds(ctx, p.Type) {
				return sqlerr.NeedsPrivilege.New("Access denied; you need the %s privilege for this operation", p.Type)
			}
		case s.run.procedures.inTrigger && s.confine(p.Database) == nil, s.has(ctx, p):
		case p.Type == sql.PrivilegeType_Select && isInformationSchema(p.Database): // it shows each account only what that may see
		default:
			if err := s.mayKnowOf(ctx, p.Database, p.Table); err != nil {
				return err
			}
			return sqlerr.TableDenied.New("%s command denied to user '%s' for table '%s'", p.Type, s.Client().User, p.Table)
		}
	}
	return nil
}

func (s *Session) has(ctx *sql.Context, p plan.Privilege) bool {
	all := s.engine.Grants().UserActivePrivilegeSet(ctx)
	if all.Has(p.Type) || all.Has(sql.PrivilegeType_Super) {
		return true
	}
	own := all.Database(p.Database)
	return own.Has(p.Type) || own.Table(p.Table).Has(p.Type)
}

// mayCall checks the privilege to call a procedure.
func (s *Session) mayCall(ctx *sql.Context, database, name string) error {
	if err := s.mayKnowOf(ctx, database, ""); err != nil || s.run.procedures.inTrigger {
		return err
	}
	subject := sql.PrivilegeCheckSubject{Database: database, Routine: name, IsProcedure: true}
	if !s.engine.Grants().UserHasPrivileges(ctx, sql.NewPrivilegedOperation(subject, sql.PrivilegeType_Execute)) {
		return sqlerr.TableDenied.New("EXECUTE command denied to user '%s' for routine '%s.%s'", s.Client().User, database, name)
	}
	return nil
}

package session

import (
	"cmp"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
)

// checkStatement refuses a running statement that is about to use d, if it can only be to write.
// The commit would be refused anyway, but MySQL refuses the statement.
func (s *Session) checkStatement(d *storage.Database) error {
	run := &s.run
	if !run.executing || run.readsCatalog || d.Elsewhere() != nil || run.statement == nil {
		return nil
	}
	if kind := run.statement.Kind; kind != parse.Write && kind != parse.Define || !mustWrite(run.statement.AST) {
		return nil
	}
	return s.readOnly.CheckWritable(d)
}

// setReadOnly runs SET GLOBAL read_only or super_read_only.
func (s *Session) setReadOnly(ctx *sql.Context, set *parse.SetReadOnly) error {
	if !s.access.HasGlobal(ctx, sql.PrivilegeType_Super) {
		return sqlerr.NeedsPrivilege.New("Access denied; you need the SUPER privilege for this operation")
	} else if s.tx.main != nil || s.router.inRemoteTransaction() {
		return sqlerr.ActiveTransaction.New("Can't execute the given command because you have active locked tables or an active transaction")
	}
	return s.readOnly.SetCluster(ctx, set)
}

// alterReadOnly runs ALTER DATABASE ... READ ONLY, which like other DDL first commits the open transaction.
func (s *Session) alterReadOnly(ctx *sql.Context, alter *parse.AlterReadOnly) error {
	name := cmp.Or(alter.Database, s.GetCurrentDatabase())
	if name == "" {
		return sql.ErrNoDatabaseSelected.New()
	}
	if err := s.access.AuthorizeDatabase(ctx, name, sql.PrivilegeType_Alter); err != nil {
		return err
	}
	if err := s.commit(ctx); err != nil {
		return err
	}
	return s.readOnly.SetDatabase(ctx, name, alter.On)
}

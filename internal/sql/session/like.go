package session

import (
	"cmp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/statement"
)

// refuseLossyCopy refuses a CREATE TABLE ... LIKE that would leave something out. The planner
// wraps a table with a virtual column, and finds no checks, indexes or key order on the wrapper.
func (s *Session) refuseLossyCopy(ctx *sql.Context, ast sqlparser.Statement) error {
	ddl, ok := ast.(*sqlparser.DDL)
	if !ok || ddl.OptLike == nil {
		return nil
	}
	for _, name := range ddl.OptLike.LikeTables {
		database := cmp.Or(name.DbQualifier.String(), ctx.GetCurrentDatabase())
		table, _, err := s.engine.analyzer.Catalog.Table(ctx, database, name.Name.String())
		if err != nil {
			return err
		}
		if !table.Schema(ctx).HasVirtualColumns() {
			continue
		}
		if lossy, err := hasMoreThanColumns(ctx, table); lossy || err != nil {
			return cmp.Or(err, error(sqlerr.Unsupported.New("CREATE TABLE ... LIKE is not supported for a table with "+
				"virtual columns and keys or checks: use the text of SHOW CREATE TABLE")))
		}
	}
	return nil
}

func hasMoreThanColumns(ctx *sql.Context, table sql.Table) (bool, error) {
	if t, ok := table.(sql.PrimaryKeyTable); ok && !slices.IsSorted(t.PrimaryKeySchema(ctx).PkOrdinals) {
		return true, nil
	}
	if t, ok := table.(sql.CheckTable); ok {
		if checks, err := t.GetChecks(ctx); len(checks) > 0 || err != nil {
			return true, err
		}
	}
	t, ok := table.(sql.IndexAddressable)
	if !ok {
		return false, nil
	}
	indexes, err := t.GetIndexes(ctx)
	return slices.ContainsFunc(indexes, func(index sql.Index) bool { return index.ID() != "PRIMARY" }), err
}

// refuseInvisible only warns a dump, which turns strict mode off.
func (s *Session) refuseInvisible(ctx *sql.Context, st *statement.Statement) error {
	if st.Kind != statement.Define || !st.HidesColumn() {
		return nil
	} else if sql.LoadSqlMode(ctx).Strict() {
		return sqlerr.Unsupported.New("INVISIBLE columns are not supported")
	}
	ctx.Warn(sqlerr.Unsupported.Number, "INVISIBLE columns are not supported, so the column is visible")
	return nil
}

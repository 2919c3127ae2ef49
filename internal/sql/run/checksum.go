package run

import (
	"cmp"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/binlog"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/output"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/planner"
	"github.com/varvedb/varve/internal/sql/sqlerr"
)

var (
	checksumColumns = sql.Schema{{Name: "Table", Type: types.Text}, {Name: "Checksum", Type: types.Int64, Nullable: true}}
	errNotBaseTable = sqlerr.Code{Number: 1347, State: "HY000"}
	errNoSuchTable  = sqlerr.Code{Number: 1146, State: "42S02"}
)

// checksumTables runs CHECKSUM TABLE, which reads each table as a SELECT would.
func (r *queryRunner) checksumTables(ctx *sql.Context, req *Request, ast *parse.Maintain, out *output.Buffer) error {
	var rows []sql.Row
	for i := 0; i < len(ast.Tables) && !req.Describe; i++ {
		database, name := cmp.Or(ast.Tables[i].Database, r.state.GetCurrentDatabase()), ast.Tables[i].Name
		if database == "" {
			return sql.ErrNoDatabaseSelected.New()
		}
		sum, err := r.checksum(ctx, database, name, ast.Quick)
		if errNoSuchTable.Is(err) || sql.ErrDatabaseNotFound.Is(err) || errNotBaseTable.Is(err) {
			told := sqlerr.Translate(err)
			ctx.Session.Warn(&sql.Warning{Level: "Error", Code: told.Num, Message: told.Message})
		} else if err != nil {
			return err
		}
		rows = append(rows, sql.Row{database + "." + name, sum})
	}
	return out.AddAll(ctx, checksumColumns, rows)
}

// checksum returns NULL for QUICK, as InnoDB does.
func (r *queryRunner) checksum(ctx *sql.Context, database, name string, quick bool) (any, error) {
	q, _, err := r.planScan(ctx, database, name, "1") // which checks the privileges
	if err != nil {
		r.access.NeedsNone() // its row will say only that it has no checksum
		return nil, err
	}
	table := r.vars.Temporary.Find(database, name)
	if table == nil && len(q.RowSources) > 0 {
		table, err = q.RowSources[0].Table(ctx, name)
	}
	if table == nil {
		return nil, cmp.Or(err, error(errNotBaseTable.New("'%s.%s' is not BASE TABLE", database, name)))
	}
	sum, err := binlog.NewTableChecksum(table.Table)
	if err != nil || quick {
		return nil, err
	}
	q, env, err := r.planScan(ctx, database, name, sum.Selected...)
	if err != nil {
		return nil, err
	} else if err := sum.Expect(q.Schema); err != nil {
		return nil, err
	}
	err = r.execute(q, env, func() error {
		r, err := output.RowOf(env, q.Results)
		if err != nil {
			return err
		}
		return sum.Add(env.Ctx, r)
	})
	return int64(sum.Sum), err
}

func (r *queryRunner) planScan(ctx *sql.Context, database, name string, selected ...string) (*planner.Query, *expr.Env, error) {
	quote := sql.DefaultMySQLSchemaFormatter.QuoteIdentifier
	st, err := parse.ParseOne("SELECT "+strings.Join(selected, ", ")+" FROM "+quote(database)+"."+quote(name), sqlparser.ParserOptions{})
	if err != nil {
		return nil, nil, err
	}
	return r.planner.Plan(ctx, &planner.Input{Statement: st}, st.AST, -1)
}

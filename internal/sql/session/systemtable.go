package session

import (
	"io"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/bind"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/statement"
)

// systemTable is a table of information_schema or mysql, whose rows come from go-mysql-server.
type systemTable struct {
	schema plan.Schema
	within string // see bind.Name
}

func (s *Session) systemTable(ctx *sql.Context, name bind.Name) (plan.Table, error) {
	if name.AsOf != nil {
		return nil, sqlerr.Unsupported.New("AS OF is not supported for %s", name.Database)
	}
	table, _, err := s.engine.analyzer.Catalog.Table(ctx, name.Database, name.Table)
	if err != nil {
		return nil, err
	}
	t := &systemTable{schema: plan.Schema{Database: name.Database, Name: table.Name(), Indexes: []*plan.Index{{Name: "PRIMARY"}}}, within: name.Within}
	for _, c := range table.Schema(ctx) {
		t.schema.Columns = append(t.schema.Columns, plan.TableColumn{Name: c.Name, Type: c.Type, Nullable: true})
	}
	return t, nil
}

func (t *systemTable) Schema() *plan.Schema                             { return &t.schema }
func (t *systemTable) Prefetcher(*expr.Env, *plan.Scan) plan.Prefetcher { return nil }
func (t *systemTable) Statistics() plan.Statistics                      { return guesses{} }

func (t *systemTable) Read(env *expr.Env, scan *plan.Scan, yield func() error) error {
	rows, err := t.rows(env.Ctx)
	for i := 0; i < len(rows) && err == nil; i++ {
		for _, c := range scan.Columns {
			env.Columns[c.ID] = rows[i][c.Ordinal]
			if converted, _, err := t.schema.Columns[c.Ordinal].Type.Convert(env.Ctx, env.Columns[c.ID]); err == nil {
				env.Columns[c.ID] = converted
			}
		}
		err = yield()
	}
	return err
}

func (t *systemTable) rows(ctx *sql.Context) (all []sql.Row, _ error) {
	s := sessionOf(ctx)
	if t.within != "" {
		defer func(was string) { s.run.confinedTo = was }(s.run.confinedTo)
		s.run.confinedTo = t.within
	}
	name := sqlparser.TableName{DbQualifier: sqlparser.NewTableIdent(t.schema.Database), Name: sqlparser.NewTableIdent(t.schema.Name)}
	st, err := statement.ParseOne("select * from "+sqlparser.String(name), sqlparser.ParserOptions{})
	if err != nil {
		return nil, err
	}
	node, flags, err := s.analyze(ctx, st, nil)
	if err != nil {
		return nil, err
	}
	_, rows, err := s.build(ctx, node, flags)
	if err != nil {
		return nil, err
	}
	defer rows.Close(ctx)
	for {
		row, err := rows.Next(ctx)
		if err == io.EOF {
			return all, nil
		} else if err != nil {
			return nil, err
		}
		all = append(all, row)
	}
}

type guesses struct{}

func (guesses) Rows(*expr.Env) float64                              { return 1000 }
func (guesses) RowsIn(*expr.Env, *plan.Index, []plan.Range) float64 { return 100 }
func (guesses) RowsPerKey(*expr.Env, *plan.Index, int) float64      { return 10 }
func (guesses) RowsPerPage(*expr.Env, *plan.Index) float64          { return 1000 }

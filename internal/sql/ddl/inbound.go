package ddl

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/bind"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/inbound"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/storage"
)

// applyImport makes a step of an import from another server: see package inbound.
func (r *runner) applyImport(ast *parse.ApplyImport) {
	check(r.host.Authorize(r.ctx, catalog.Account{}, plan.Privilege{Type: sql.PrivilegeType_Super}))
	d := must(r.host.Open(r.ctx, ast.Database))
	step, err := inbound.Decode(ast.Step)
	if err != nil {
		fail(sqlerr.WrongArguments.New("This is no step of an import: %v", err))
	}
	check(d.ImportStep(r.ctx, step, func(ctx *sql.Context) error { return runImported(ctx, confinedHost{r.host, d}, step.Definition) }))
}

// confinedHost keeps a source's DDL, which runs with an administrator's privileges, to the database that is moving in.
type confinedHost struct {
	Host
	to *storage.Database
}

func (h confinedHost) Open(ctx *sql.Context, name string) (*storage.Database, error) {
	if name != h.to.Name() {
		return nil, h.refusal()
	}
	return h.Host.Open(ctx, name)
}

func (h confinedHost) Look(ctx *sql.Context, name string) (*storage.Database, error) {
	return h.Open(ctx, name)
}

func (h confinedHost) refusal() error {
	return sqlerr.DatabaseDenied.New("An import can change nothing outside its own database")
}

func runImported(ctx *sql.Context, host confinedHost, def *inbound.Definition) (err error) {
	defer sqlerr.Catch(&err)
	options := sql.LoadSqlMode(ctx).ParserOptions()
	st := must(parse.ParseOne(must(bind.Unqualified(ctx, must(parse.ParseOne(def.Text, options)), def.Original)), options))
	if create, ok := st.AST.(*parse.CreateTable); ok && create.Query != nil {
		refuse("CREATE TABLE ... SELECT was logged as a statement; the source needs binlog_format = ROW in every session")
	} else if _, isStep := st.AST.(*parse.ApplyImport); isStep || st.Kind != parse.Define || st.Is(parse.Administers) {
		return host.refusal()
	}
	if !def.Time.IsZero() {
		ctx.SetQueryTime(def.Time)
	}
	if ddl, ok := st.AST.(*sqlparser.DDL); ok && ddl.Action == sqlparser.TruncateStr {
		r := &runner{ctx: ctx, host: host, st: st}
		n := r.qualify(name{Database: ddl.Table.DbQualifier.String(), Name: ddl.Table.Name.String()})
		return must(r.table(r.open(n), n.Name).Writer(&expr.Env{Ctx: ctx})).Truncate()
	}
	_, err = Run(ctx, host, st)
	return err
}

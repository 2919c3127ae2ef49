// Package describe tells clients about their schema: information_schema, SHOW, and the
// metadata of a result's columns.
//
// The tables of information_schema are virtual tables, whose rows are made from the catalog as
// they are read. Each has an index on its schema and table names. The index holds nothing: it is
// how the optimiser pushes those predicates down, so that only the databases asked about are
// opened. Other conditions on the schema's name are tried on each name first (screen.go). As in MySQL 8.0, a SHOW is a query, mostly of a projection of one of those tables.
//
// Invariants:
//   - A table holds nothing of a session, so plans that read one are shared. Privileges are
//     looked up by each read (reader.go).
//   - An account is shown only what MySQL would show it. A view, a trigger or a procedure is shown
//     only its own database, and nothing of accounts or sessions, whoever runs it.
//   - A read that fails fails the statement. Nothing is left out because it could not be read, except in activity.go.
//   - What SHOW CREATE prints makes the same object again.
package describe

import (
	"slices"
	"strings"

	stored "github.com/varvedb/varve/internal/sql/row"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/sql/account"
	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/storage"
	"github.com/varvedb/varve/internal/tenant/activity"
	"github.com/varvedb/varve/internal/tenant/system"
)

// Session is a sql.Context's session, if that can be shown a schema.
type Session interface{ DescriptionHost() Host }

func hostOf(ctx *sql.Context) Host { return ctx.Session.(Session).DescriptionHost() }

// Host is what this package needs of a session.
type Host interface {
	// Grants returns all accounts.
	Grants() *account.Tables
	// Actor returns the account whose privileges count, and those privileges.
	Actor(ctx *sql.Context) (catalog.Account, account.Held)
	// Confinement returns the database of the trigger or procedure that is running, if one is.
	// A trigger has every privilege there.
	Confinement() (database string, inTrigger bool)
	// DatabaseNames lists all databases, or at least the wanted ones if that is not nil, whoever may see them. It opens none.
	DatabaseNames(ctx *sql.Context, wanted []string) ([]string, error)
	// NoteUnopened has a later DatabaseNames of the same statement fail if one of these has been dropped or renamed.
	NoteUnopened(names []string)
	DumpTool() DumpTool
	// TemporaryTable returns the session's of a name, or nil. No listing has those.
	TemporaryTable(database, name string) *storage.Table
	// LookInto returns databases or their stand-ins, which it opens side by side. One that does not exist is nil.
	LookInto(ctx *sql.Context, names []string) ([]*storage.Database, error)
	// OpenToShow returns a database for SHOW. If that is on another node, the statement may go there.
	OpenToShow(ctx *sql.Context, name string) (*storage.Database, error)
	// OpenPast returns a database as it was, if the session may read that table then, or the whole database if the table is empty.
	OpenPast(ctx *sql.Context, d *storage.Database, asOf any, table string) (*storage.Database, error)
	// Databases returns every database, by folded name and with their IDs. The caller must not change it.
	Databases() []system.Database
	// Activity asks every node what it is doing. Within one statement, a topic always gets the same answer.
	Activity(ctx *sql.Context, request activity.Request) (activity.Report, error)
	// Status returns the status variables that the node keeps, or those of the session.
	Status(global bool) map[string]string
	// ParseStored parses the statement that made a view, a trigger or a procedure.
	ParseStored(text, sqlMode string) (*parse.Statement, error)
	// ReleaseStored says that the trees which ParseStored has returned are no longer needed, so that the next can have their room.
	ReleaseStored()
}

// row has a string, an int, an int64, a uint64, a float64, a time.Time or nil for each column.
type row = []any

// listing defines a table. Its rows come from one of three functions, by what they describe.
type listing struct {
	columns []plan.TableColumn

	ofServer   func(*reader) ([]row, error)
	ofDatabase func(*database) ([]row, error)
	ofObject   func(*object) ([]row, error) // a table or a view

	// closed lists the columns that can be had without opening a database, if its rows can be.
	closed []string
}

var columnTypes = map[string]sql.Type{
	"":       types.MustCreateString(sqltypes.VarChar, 256, sql.Collation_utf8mb3_tolower_ci), // it tells names apart as fold does
	"text":   types.CreateLongText(sql.Collation_utf8mb4_general_ci),
	"int":    types.Int64,
	"uint":   types.Uint64,
	"real":   types.Float64,
	"time":   types.MustCreateDatetimeType(sqltypes.Datetime, 0),
	"time.2": types.MustCreateDatetimeType(sqltypes.Datetime, 2),
	"json":   types.JSON,
}

// columns reads a list of NAME or NAME:type. A + in a name stands for a space.
func columns(list string) (all []plan.TableColumn) {
	for column := range strings.FieldsSeq(list) {
		name, kind, _ := strings.Cut(column, ":")
		all = append(all, plan.TableColumn{Name: strings.ReplaceAll(name, "+", " "), Type: columnTypes[kind], Nullable: true})
	}
	return all
}

func (l *listing) ordinal(name string) int {
	return slices.IndexFunc(l.columns, func(c plan.TableColumn) bool { return strings.EqualFold(c.Name, name) })
}

// namesDatabase reports whether a column is either NULL or the name of the database that the
// row comes from. No constraint, view, trigger or routine reaches another database.
func (l *listing) namesDatabase(ordinal int) bool {
	name := l.columns[ordinal].Name
	return l.ofServer == nil && (strings.HasSuffix(name, "_SCHEMA") || name == "SCHEMA_NAME")
}

// table is a listing as a plan reads it.
type table struct {
	*listing
	schema plan.Schema
	within string // see bind.Name
}

func newTable(database, name string, l *listing, within string) *table {
	t := &table{listing: l, within: within}
	t.schema = plan.Schema{Database: database, Name: name, Columns: l.columns, Indexes: []*plan.Index{{Name: "PRIMARY"}}}
	for i, c := range l.columns {
		if !l.namesDatabase(i) {
			continue
		}
		parts := []int{i}
		if l.ofObject != nil && l.ordinal("TABLE_NAME") >= 0 {
			parts = append(parts, l.ordinal("TABLE_NAME"))
		}
		t.schema.Indexes = append(t.schema.Indexes, &plan.Index{Name: c.Name, Parts: parts, Declared: len(parts)})
	}
	return t
}

// Table returns a table of information_schema or mysql. If within is not empty, it shows only that database.
func Table(ctx *sql.Context, database, name, within string) (plan.Table, error) {
	database = strings.ToLower(database)
	for known, l := range systemTables(ctx, database) {
		if strings.EqualFold(known, name) {
			return newTable(database, known, l, within), nil
		}
	}
	return nil, sql.ErrTableNotFound.New(name)
}

func (t *table) Schema() *plan.Schema                             { return &t.schema }
func (t *table) Prefetcher(*expr.Env, *plan.Scan) plan.Prefetcher { return nil }
func (t *table) Statistics() plan.Statistics                      { return t }

// Read implements plan.Table.
func (t *table) Read(env *expr.Env, scan *plan.Scan, yield func() error) error {
	return t.read(env, scan, nil, yield)
}

func (t *table) read(env *expr.Env, scan *plan.Scan, screens []screen, yield func() error) error {
	r := newReader(env.Ctx, t.within)
	r.wants = func(name string) bool {
		return slices.ContainsFunc(scan.Columns, func(c plan.ScanColumn) bool { return t.columns[c.Ordinal].Name == name })
	}
	asked, err := selectionOf(env, scan)
	if err != nil {
		return err
	}
	asked.rulesOut = func(database string) bool {
		return slices.ContainsFunc(screens, func(s screen) bool { return s.rulesOut(env, database) })
	}
	return r.each(t.listing, asked, func(values row) error {
		for _, c := range scan.Columns {
			v := values[c.Ordinal]
			if n, ok := v.(int); ok {
				v = int64(n)
			}
			env.Columns[c.ID] = stored.Unbox(v)
		}
		return yield()
	})
}

// selection has the folded names of the databases and tables that a read is asked about. Nil means all.
type selection struct {
	databases, tables []string
	// rulesOut, unless it is nil, reports whether a database can be left out all the same.
	rulesOut func(database string) bool
}

// fold returns a name as the catalog looks it up. A comparison ignores its trailing spaces.
func fold(name string) string { return strings.ToLower(strings.TrimRight(name, " ")) }

// selectionOf reads a scan's ranges. The plan goes on to filter the rows, so too many do no harm.
func selectionOf(env *expr.Env, scan *plan.Scan) (selection, error) {
	names, open := [2][]string{{}, {}}, [2]bool{len(scan.Paths) == 0, len(scan.Paths) == 0}
	for _, path := range scan.Paths {
		for _, r := range path.Ranges {
			for part := range names {
				if part >= len(r.Equal) {
					open[part] = true
					continue
				}
				for _, point := range r.Equal[part] {
					v, err := expr.EvalBoxed(env, point.Value)
					if err != nil {
						return selection{}, err
					}
					name, isText := v.(string)
					open[part] = open[part] || !isText && (v != nil || point.MatchesNull)
					names[part] = append(names[part], fold(name))
				}
			}
		}
	}
	for part := range names {
		slices.Sort(names[part])
		names[part] = slices.Compact(names[part])
		if open[part] {
			names[part] = nil
		}
	}
	return selection{databases: names[0], tables: names[1]}, nil
}

// These are the estimates for a whole cluster, a database and a table. The first stands for the cost of opening
// every database, so that a join rather looks one up for each of its outer rows.
var rowsByPartsGiven = [...]float64{1e9, 1e3, 10}

func (t *table) Rows(*expr.Env) float64 {
	if t.ofServer != nil {
		return 100
	}
	return rowsByPartsGiven[0]
}

func (t *table) RowsIn(_ *expr.Env, _ *plan.Index, ranges []plan.Range) (rows float64) {
	for _, r := range ranges {
		rows += rowsByPartsGiven[len(r.Equal)]
	}
	return rows
}

func (t *table) RowsPerKey(_ *expr.Env, _ *plan.Index, parts int) float64 {
	return rowsByPartsGiven[parts]
}

func (t *table) RowsPerPage(*expr.Env, *plan.Index) float64 { return 1e3 }

// These make the values of rows.

func orNull[T comparable](v T) any {
	if v == *new(T) {
		return nil
	}
	return v
}

func when(condition bool, v any) any {
	if condition {
		return v
	}
	return nil
}

func choose(condition bool, yes, no string) string {
	if condition {
		return yes
	}
	return no
}

func yesOrNo(condition bool) string { return choose(condition, "YES", "NO") }

// DumpTool is the program that a client is, if it makes dumps.
type DumpTool uint8

// The tools differ in what --all-databases needs of the database mysql.
const (
	NoDumpTool DumpTool = iota
	// MySQLDump dumps nothing, and exits with 0, unless that is listed.
	MySQLDump
	// MariaDBDump fails if it is, for want of its log tables.
	MariaDBDump
)

package describe

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/information_schema"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/plan"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/tenant/system"
)

// This file lists the system's tables, and has those that describe the server and not a schema.

// systemTables returns those of information_schema or mysql, by name.
func systemTables(ctx *sql.Context, database string) map[string]*listing {
	if database == system.Name {
		return accountTables(ctx)
	}
	registered.Do(func() { registered.tables = informationSchemaTables(ctx) })
	return registered.tables
}

var registered struct {
	sync.Once
	tables map[string]*listing
}

func informationSchemaTables(ctx *sql.Context) map[string]*listing {
	const attributes = "ENGINE_ATTRIBUTE:json SECONDARY_ENGINE_ATTRIBUTE:json"
	all := map[string]*listing{
		"SCHEMATA": schemata, "TABLES": tables, "COLUMNS": tableColumns, "STATISTICS": statistics, "PARTITIONS": partitions,
		"TABLE_CONSTRAINTS": tableConstraints, "KEY_COLUMN_USAGE": keyColumnUsage, "REFERENTIAL_CONSTRAINTS": referentialConstraints,
		"CHECK_CONSTRAINTS": checkConstraints, "ST_GEOMETRY_COLUMNS": geometryColumns,
		"VIEWS": views, "TRIGGERS": triggers, "ROUTINES": procedures, "PARAMETERS": parameters,
		"USER_PRIVILEGES": userPrivileges, "SCHEMA_PRIVILEGES": schemaPrivileges, "TABLE_PRIVILEGES": privilegesOnTables, "USER_ATTRIBUTES": userAttributes,
		"PROCESSLIST": processes, "ENGINES": engines, "CHARACTER_SETS": characterSets, "COLLATIONS": collations,

		"VIEW_TABLE_USAGE":             {columns: columns(viewTableUsageColumns), ofDatabase: viewTableUsage},
		"SCHEMATA_EXTENSIONS":          extension(schemata, "CATALOG_NAME SCHEMA_NAME", "OPTIONS"),
		"TABLES_EXTENSIONS":            extension(tables, "TABLE_CATALOG TABLE_SCHEMA TABLE_NAME", attributes),
		"COLUMNS_EXTENSIONS":           extension(tableColumns, "TABLE_CATALOG TABLE_SCHEMA TABLE_NAME COLUMN_NAME", attributes),
		"TABLE_CONSTRAINTS_EXTENSIONS": extension(tableConstraints, "CONSTRAINT_CATALOG CONSTRAINT_SCHEMA CONSTRAINT_NAME TABLE_NAME", attributes),
	}
	maps.Copy(all, activityTables)
	// The library has the columns of the rest. Only these have rows, which are constant.
	constant := []string{"KEYWORDS", "COLLATION_CHARACTER_SET_APPLICABILITY", "ST_SPATIAL_REFERENCE_SYSTEMS", "ST_UNITS_OF_MEASURE"}
	for name, table := range information_schema.GetInformationSchemaTables() {
		if name = strings.ToUpper(name); all[name] == nil {
			all[name] = libraryListing(table.Schema(ctx), func(ctx *sql.Context) (sql.RowIter, error) {
				if !slices.Contains(constant, name) {
					return sql.RowsToRowIter(), nil
				}
				return table.(*information_schema.InformationSchemaTable).Reader(ctx, nil)
			})
		}
	}
	return all
}

// libraryListing takes its columns and rows from one of go-mysql-server's tables.
func libraryListing(schema sql.Schema, read func(*sql.Context) (sql.RowIter, error)) *listing {
	l := &listing{}
	for _, c := range schema {
		l.columns = append(l.columns, plan.TableColumn{Name: c.Name, Type: c.Type, Nullable: true})
	}
	l.ofServer = func(r *reader) (rows []row, _ error) {
		iterator, err := read(r.ctx)
		if err != nil {
			return nil, err
		}
		all, err := sql.RowIterToRows(r.ctx, iterator)
		for _, values := range all {
			converted := make(row, len(schema))
			for i := 0; i < len(schema) && err == nil; i++ {
				converted[i], _, err = schema[i].Type.Convert(r.ctx, values[i])
			}
			rows = append(rows, converted)
		}
		return rows, err
	}
	return l
}

func constantListing(list string, rows ...row) *listing {
	return &listing{columns: columns(list), ofServer: func(*reader) ([]row, error) { return rows, nil }}
}

// engines claims InnoDB, since tools take any other for one that has no transactions.
var engines = constantListing("ENGINE SUPPORT COMMENT TRANSACTIONS XA SAVEPOINTS",
	row{"InnoDB", "DEFAULT", "Varve: serializable transactions and foreign keys, on an object store", "YES", "NO", "YES"})

var characterSets = &listing{
	columns: columns("CHARACTER_SET_NAME DEFAULT_COLLATE_NAME DESCRIPTION MAXLEN:int"),
	ofServer: func(*reader) (rows []row, _ error) {
		all := sql.NewCharacterSetsIterator()
		for c, ok := all.Next(); ok; c, ok = all.Next() {
			if c.Encoder != nil {
				rows = append(rows, row{c.Name, c.DefaultCollation.Name(), c.Description, int(c.MaxLength)})
			}
		}
		return sortedByName(rows), nil
	},
}

var collations = &listing{
	columns: columns("COLLATION_NAME CHARACTER_SET_NAME ID:int IS_DEFAULT IS_COMPILED SORTLEN:int PAD_ATTRIBUTE"),
	ofServer: func(*reader) (rows []row, _ error) {
		all := sql.NewCollationsIterator()
		for c, ok := all.Next(); ok; c, ok = all.Next() {
			if c.Sorter != nil && c.CharacterSet.Encoder() != nil {
				rows = append(rows, row{c.Name, c.CharacterSet.Name(), int(c.ID), c.ID.IsDefault(), "Yes", int(c.ID.SortLength()), c.ID.PadAttribute()})
			}
		}
		return sortedByName(rows), nil
	},
}

func sortedByName(rows []row) []row {
	slices.SortFunc(rows, func(a, b row) int {
		return strings.Compare(strings.ToLower(a[0].(string)), strings.ToLower(b[0].(string)))
	})
	return rows
}

// processes lists the sessions of this node. The session's process list leaves out those that it may not see.
var processes = &listing{
	columns: columns("ID:int USER HOST DB COMMAND TIME:int STATE INFO:text"),
	ofServer: func(r *reader) (rows []row, _ error) {
		if r.within != "" {
			return nil, nil
		}
		for _, p := range r.ctx.ProcessList.Processes() {
			running := p.Command == sql.ProcessCommandQuery
			rows = append(rows, row{int(p.Connection), p.User, p.Host, orNull(p.Database), string(p.Command),
				int(time.Since(p.StartedAt).Seconds()), choose(running, "executing", ""), when(running, p.Query)})
		}
		return rows, nil
	},
}

const nameAndValue = "Variable_name Value:text"

func variables(ctx *sql.Context, global bool) (rows []row, _ error) {
	all := sql.SystemVariables.GetAllGlobalVariables()
	if !global {
		maps.Copy(all, ctx.GetAllSessionVariables())
	}
	for name := range all {
		definition, _, _ := sql.SystemVariables.GetGlobal(name)
		if global && expr.IsSessionOnly(definition) {
			continue
		}
		v, err := expr.SystemValue(ctx, name, global || definition.IsGlobalOnly())
		if sqlerr.Unsupported.Is(err) || sqlerr.NoBinaryLog.Is(err) || sql.ErrDatabaseNotFound.Is(err) { // it awaits an upgrade, or a feed
			continue
		} else if err != nil {
			return nil, err
		}
		if set, ok := definition.GetType().(sql.SetType); ok && global {
			if bits, ok := v.(uint64); ok {
				v, _ = set.BitsToString(bits)
			}
		}
		if on, isSwitch := v.(int8); isSwitch {
			v = choose(on != 0, "ON", "OFF")
		}
		rows = append(rows, row{name, fmt.Sprint(cmp.Or(v, ""))})
	}
	return sortedByName(rows), nil
}

func status(ctx *sql.Context, global bool) (rows []row) {
	all := map[string]string{}
	for name, v := range sql.StatusVariables.NewGlobalMap() { // tools expect all of MySQL's, even those that mean nothing here
		if !strings.Contains(name, ".") { // that of a component, which mysqld_exporter would confuse with a plugin's
			all[name] = fmt.Sprint(cmp.Or(v.Value(), ""))
		}
	}
	maps.Copy(all, hostOf(ctx).Status(global))
	for name, v := range all {
		rows = append(rows, row{name, v})
	}
	return sortedByName(rows)
}

// warnings returns those that have been kept, and how many there were.
func warnings(ctx *sql.Context, onlyErrors bool) (rows []row, count int) {
	for _, w := range slices.Backward(ctx.Warnings()) {
		if onlyErrors && w.Level != "Error" {
			continue
		}
		count += expr.CountWarnings(w)
		if w.Level != expr.TallyLevel {
			rows = append(rows, row{w.Level, w.Code, strings.ToValidUTF8(w.Message, "?")}) // it may quote bytes
		}
	}
	most, _ := ctx.GetSessionVariable(ctx, "max_error_count")
	return rows[:min(int64(len(rows)), most.(int64))], count
}

package session

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// go-mysql-server accepts every setting that MySQL has, and acts on few. Those that
// would change an answer are honoured here, or refused.

var refusedModes = []string{
	sql.NoBackslashEscapes, sql.HighNotPrecedence, sql.NoUnsignedSubtraction, sql.PadCharToFullLength, sql.TimeTruncateFractional,
}

// fixedVariables may be given only their default, or one of the values that mean the same.
var fixedVariables = map[string][]string{
	"block_encryption_mode":           nil,
	"completion_type":                 nil,
	"default_collation_for_utf8mb4":   {"utf8mb4_0900_ai_ci"},
	"default_week_format":             nil,
	"div_precision_increment":         nil,
	"explicit_defaults_for_timestamp": nil,
	"insert_id":                       nil,
	"last_insert_id":                  nil,
	"lc_time_names":                   {"en_us", "0"},
	"rand_seed1":                      nil,
	"resultset_metadata":              nil,
	"sql_auto_is_null":                nil,
	"sql_require_primary_key":         nil,
	"timestamp":                       nil,
}

// guardVariables covers SET GLOBAL too.
func guardVariables() {
	guard := func(name string, check func(v *sql.MysqlSystemVariable, value any) error) {
		found, _, _ := sql.SystemVariables.GetGlobal(name)
		v := found.(*sql.MysqlSystemVariable)
		v.NotifyChanged = func(_ *sql.Context, _ sql.SystemVariableScope, to sql.SystemVarValue) error { return check(v, to.Val) }
	}
	guard("sql_mode", checkModes)
	for name := range fixedVariables {
		guard(name, checkFixed)
	}
}

func checkModes(v *sql.MysqlSystemVariable, value any) error {
	modes, err := v.Type.(sql.SetType).BitsToString(value.(uint64))
	for mode := range strings.SplitSeq(modes, ",") {
		if slices.Contains(refusedModes, mode) {
			return sqlerr.Unsupported.New("sql_mode %s is not supported", mode)
		}
	}
	return err
}

func checkFixed(v *sql.MysqlSystemVariable, value any) error {
	text := fmt.Sprint(value)
	if strings.EqualFold(text, fmt.Sprint(v.Default)) || slices.Contains(fixedVariables[v.Name], strings.ToLower(text)) {
		return nil
	}
	return sqlerr.Unsupported.New("Changing %s is not supported", v.Name)
}

// honourRealAsFloat rewrites the columns that a statement declares.
func honourRealAsFloat(ctx *sql.Context, ast sqlparser.Statement) {
	switch ast := ast.(type) {
	case *sqlparser.AlterTable:
		for _, clause := range ast.Statements {
			honourRealAsFloat(ctx, clause)
		}
	case *sqlparser.DDL:
		if mode := sql.LoadSqlMode(ctx); ast.TableSpec == nil || !mode.ModeEnabled(sql.RealAsFloat) && !mode.ModeEnabled(sql.ANSI) {
			return
		}
		for _, column := range ast.TableSpec.Columns {
			if strings.EqualFold(column.Type.Type, "real") {
				column.Type.Type = "float"
			}
		}
	}
}

// refuseUnsafeUpdate is @@sql_safe_updates: an UPDATE or a DELETE needs a LIMIT, or a WHERE that an index serves.
func refuseUnsafeUpdate(ast sqlparser.Statement, n sql.Node) error {
	var where *sqlparser.Where
	var limit *sqlparser.Limit
	switch ast := ast.(type) {
	case *sqlparser.Update:
		where, limit = ast.Where, ast.Limit
	case *sqlparser.Delete:
		where, limit = ast.Where, ast.Limit
	default:
		return nil
	}
	if limit != nil || where != nil && !startsWithScan(n) {
		return nil
	}
	return sqlerr.UnsafeUpdate.New("You are using safe update mode and you tried to update a table without a WHERE that uses a KEY column")
}

func startsWithScan(n sql.Node) bool {
	for len(n.Children()) > 0 {
		n = n.Children()[0]
	}
	_, scans := n.(*plan.ResolvedTable)
	return scans
}

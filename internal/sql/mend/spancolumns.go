package mend

import (
	"reflect"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/information_schema"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/timespan"
)

func mendColumns(ddl *sqlparser.DDL) {
	if ddl.TableSpec != nil {
		for _, column := range ddl.TableSpec.Columns {
			hideDigits(&column.Type)
			spellOut(&column.Type)
			spellDefault(&column.Type)
		}
		if ddl.ColumnAction == sqlparser.ChangeStr && len(ddl.TableSpec.Constraints) > 0 { // or its CHECK would be left out
			ddl.ConstraintAction = sqlparser.AddStr
		}
	}
	if ddl.ProcedureSpec != nil {
		for i := range ddl.ProcedureSpec.Params {
			hideDigits(&ddl.ProcedureSpec.Params[i].Type)
		}
		walkFields(reflect.ValueOf(ddl.ProcedureSpec.Body), func(node sqlparser.SQLNode) {
			if declare, ok := node.(*sqlparser.Declare); ok && declare.Variables != nil {
				hideDigits(&declare.Variables.VarType)
			}
		})
	}
}

// spellOut says what ZEROFILL and BINARY imply.
func spellOut(t *sqlparser.ColumnType) {
	t.Unsigned = t.Unsigned || t.Zerofill
	if t.BinaryCollate && t.Charset == "" && t.Collate == "" {
		t.BinaryCollate, t.Collate = false, sql.Collation_utf8mb4_bin.Name()
	}
}

// hideDigits moves the digits of a TIME(n), which the planner would refuse, to where it does not look.
func hideDigits(t *sqlparser.ColumnType) {
	if strings.EqualFold(t.Type, "time") && t.Length != nil && len(t.Length.Val) == 1 && t.Length.Val[0] <= '6' {
		t.Length, t.Scale = nil, t.Length
	}
}

func declaredSpan(t sqlparser.ColumnType) timespan.Type {
	if t.Scale == nil {
		return timespan.Of(0)
	}
	return timespan.Of(int(t.Scale.Val[0] - '0'))
}

// Columns gives the TIME columns that a statement declares their digits, and notes the bounds of numbers in their Extra.
// Its plan has yet to be analysed.
func Columns(ctx *sql.Context, ast sqlparser.Statement, n sql.Node) {
	var clauses []*sqlparser.DDL
	switch ast := ast.(type) {
	case *sqlparser.DDL:
		clauses = append(clauses, ast)
	case *sqlparser.AlterTable:
		clauses = ast.Statements
	}
	for _, ddl := range clauses {
		if ddl.TableSpec == nil {
			continue
		}
		for _, declared := range ddl.TableSpec.Columns {
			setDigits(ctx, n, declared)
		}
	}
}

// boundsOf returns what a declaration says of a number and its type does not, such as "(5,2) unsigned".
func boundsOf(t sql.Type, declared sqlparser.ColumnType) (bounds string) {
	if types.IsFloat(t) && declared.Length != nil && declared.Scale != nil {
		bounds = "(" + string(declared.Length.Val) + "," + string(declared.Scale.Val) + ")"
	}
	if (types.IsFloat(t) || types.IsDecimal(t)) && bool(declared.Unsigned) {
		bounds += " unsigned"
	}
	return bounds
}

func setDigits(ctx *sql.Context, n sql.Node, declared *sqlparser.ColumnDefinition) {
	transform.InspectWithOpaque(ctx, n, func(_ *sql.Context, n sql.Node) bool {
		var columns sql.Schema
		switch n := n.(type) {
		case *plan.CreateTable:
			columns = n.PkSchema().Schema
		case *plan.TableCopier:
			setDigits(ctx, n.Destination, declared)
		case *plan.AddColumn:
			columns = sql.Schema{n.Column()}
		case *plan.ModifyColumn:
			columns = sql.Schema{n.NewColumn()}
		}
		for _, c := range columns {
			if !declared.Name.EqualString(c.Name) {
				continue
			} else if timespan.Is(c.Type) && strings.EqualFold(declared.Type.Type, "time") {
				c.Type = declaredSpan(declared.Type)
			} else if bounds := boundsOf(c.Type, declared.Type); bounds != "" && !strings.HasSuffix(c.Extra, "]") {
				c.Extra += "[" + bounds + "]"
			}
		}
		return true
	})
}

// ListDigits gives TIME columns their DATETIME_PRECISION in information_schema.
func ListDigits(t *information_schema.ColumnsTable) {
	list, typeAt, digitsAt := t.RowIter, t.TableSchema.IndexOfColName("column_type"), t.TableSchema.IndexOfColName("datetime_precision")
	t.RowIter = func(ctx *sql.Context, catalog sql.Catalog, defaults sql.Schema) (sql.RowIter, error) {
		listed, err := list(ctx, catalog, defaults)
		if err != nil {
			return nil, err
		}
		rows, err := sql.RowIterToRows(ctx, listed)
		for digits := range timespan.MaxDigits + 1 {
			name := timespan.Of(digits).String()
			for _, r := range rows {
				if r[typeAt] == name {
					r[digitsAt] = uint32(digits)
				}
			}
		}
		return sql.RowsToRowIter(rows...), err
	}
}

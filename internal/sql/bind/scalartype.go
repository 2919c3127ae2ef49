package bind

import (
	"cmp"
	"math"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/parse"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/timespan"
)

func (t translator) using(e expr.Expr, charset string) (expr.Expr, error) {
	collation, err := collationOfCharset(charset)
	if err != nil {
		return nil, err
	}
	return t.build.ConvertString(e, collation, -1)
}

// lengthOf reads the 10 of CHAR(10).
func lengthOf(v *sqlparser.SQLVal, otherwise int) int {
	if v == nil {
		return otherwise
	}
	n, _ := strconv.ParseInt(string(v.Val), 10, 32) // the largest, if it is too large
	return int(n)
}

func (t translator) cast(e sqlparser.Expr, to *sqlparser.ConvertType) (_ expr.Expr, err error) {
	name := strings.ToLower(to.Type)
	if charset, isString := map[string]string{"binary": "binary", "nchar": "utf8mb3", "char": to.Charset}[name]; isString {
		collation := sql.Collation_Unspecified
		if charset = cmp.Or(map[string]string{"ascii": "latin1"}[strings.ToLower(charset)+to.Operator], charset); charset != "" {
			if collation, err = collationOfCharset(charset); err != nil {
				return nil, err
			}
		}
		return t.build.ConvertString(t.operandAs(e, t.build.TextType(), expr.AsSent), collation, lengthOf(to.Length, -1))
	}
	declared := sqlparser.ColumnType{Type: name, Length: to.Length, Scale: to.Scale}
	if name == "signed" || name == "unsigned" {
		declared.Type, declared.Unsigned = "bigint", name == "unsigned"
	} else if name == "real" && sql.LoadSqlMode(t.build.Ctx).ModeEnabled(sql.RealAsFloat) {
		declared.Type = "float"
	}
	target, err := DeclaredType(declared, sql.Collation_Default)
	if err != nil {
		return nil, err
	}
	return t.build.Convert(t.operandAs(e, target, expr.InCast), target), nil
}

// jsonValue binds the arguments of a parse.JSONValue.
func (t translator) jsonValue(args []sqlparser.Expr) (expr.Expr, error) {
	var cast *sqlparser.ConvertExpr
	if len(args) == 7 {
		cast, _ = args[2].(*sqlparser.ConvertExpr)
	}
	if cast == nil { // the name came in backquotes
		return nil, errNoFunction.New("FUNCTION %s does not exist", parse.JSONValue)
	}
	typed, err := t.cast(cast.Expr, cast.Type)
	if err != nil {
		return nil, err
	}
	to := typed.Type()
	if text, isString := to.(sql.StringType); isString {
		collation := text.Collation()
		if strings.EqualFold(cast.Type.Type, "char") && cast.Type.Charset == "" {
			collation = sql.Collation_utf8mb4_0900_bin
		}
		if to, err = expr.StringOf(collation, lengthOf(cast.Type.Length, -1)); err != nil {
			return nil, err
		}
	}
	operands := []expr.Expr{t.operandAs(args[0], t.build.TextType(), expr.AsSent), t.operandAs(args[1], t.build.TextType(), expr.AsSent)}
	return t.build.JSONValue(to, append(operands, t.operands(args[3:]...)...))
}

// DeclaredType returns the type that a column or a variable is declared with. Text
// that names neither a character set nor a collation has the given one.
func DeclaredType(declared sqlparser.ColumnType, collation sql.CollationID) (sql.Type, error) {
	length, scale := lengthOf(declared.Length, 0), lengthOf(declared.Scale, 0)
	switch name := strings.ToLower(declared.Type); name {
	case "time", "datetime", "timestamp":
		if digits := max(length, scale); digits > timespan.MaxDigits {
			return nil, expr.ErrTooPrecise.New("Too-big precision %d specified for %s. Maximum is 6.", digits, name)
		} else if name == "time" {
			return timespan.Of(digits), nil
		}
	case "decimal", "numeric", "dec", "fixed":
		switch {
		case scale > types.DecimalTypeMaxScale:
			return nil, sqlerr.Code{Number: 1425, State: "42000"}.New("Too big scale %d specified. Maximum is 30.", scale)
		case length > types.DecimalTypeMaxPrecision:
			return nil, expr.ErrTooPrecise.New("Too-big precision %d specified for decimal. Maximum is 65.", length)
		case scale > length:
			return nil, sqlerr.Code{Number: 1427, State: "42000"}.New("For decimal(M,D), M must be >= D")
		}
	case "nchar", "national char", "national character": // for which the library would ignore a collation
		declared = national(declared, "char")
	case "nvarchar", "nchar varchar", "nchar varying", "national varchar", "national char varying", "national character varying":
		declared = national(declared, "varchar")
	case "char", "character", "varchar", "char varying", "character varying", "tinytext", "text", "mediumtext", "longtext", "long", "long varchar", "enum", "set":
		collation = cmp.Or(collation, sql.Collation_Default)
		if declared.Charset == "" && declared.Collate == "" {
			declared.Collate = collation.Name()
			if declared.BinaryCollate {
				declared.Collate, declared.BinaryCollate = collation.CharacterSet().BinaryCollation().Name(), false
			}
		}
	}
	declared.Unsigned = declared.Unsigned || declared.Zerofill
	t, err := types.ColumnTypeToType(&declared)
	if err != nil {
		if member, repeats := strings.CutPrefix(err.Error(), "duplicate entry: "); repeats { // the library has no kind of error for an ENUM's
			return nil, sqlerr.Code{Number: 1291, State: "HY000"}.New("Duplicated value '%s' in %s", member, strings.ToUpper(declared.Type))
		}
	}
	return t, err
}

// national spells a national type as a plain one. MySQL refuses a collation that is not of utf8mb3, but earlier builds have stored
// routines with any. So one of Unicode chooses the character set, and any other is ignored, as it might not hold the routine's text.
func national(declared sqlparser.ColumnType, plain string) sqlparser.ColumnType {
	declared.Type, declared.Charset = plain, ""
	c, err := sql.ParseCollation("", declared.Collate, false)
	if declared.Collate == "" || err != nil || c.Sorter() == nil || !strings.HasPrefix(c.Name(), "utf") {
		declared.Charset, declared.Collate = "utf8mb3", ""
	}
	return declared
}

// DisplayWidths are those of the integer types when they are unsigned, as ZEROFILL makes them.
var DisplayWidths = map[string]int{"tinyint": 3, "smallint": 5, "mediumint": 8, "int": 10, "bigint": 20}

// DeclaredNumber returns what the declaration of a variable says, and its type t cannot.
func DeclaredNumber(declared sqlparser.ColumnType, t sql.Type) (padding expr.Padding, bounds expr.Bounds) {
	if !types.IsNumber(t) || types.IsYear(t) {
		return padding, bounds
	}
	width := DisplayWidths[strings.ToLower(declared.Type)]
	if declared.Length != nil && (types.IsInteger(t) || declared.Scale != nil) {
		width, _ = strconv.Atoi(string(declared.Length.Val))
	}
	if types.IsFloat(t) && declared.Scale != nil {
		bounds.Digits = width
		bounds.Places, _ = strconv.Atoi(string(declared.Scale.Val))
	}
	bounds.Unsigned = bool(declared.Unsigned || declared.Zerofill)
	return expr.DeclaredPadding(t, bounds, bool(declared.Zerofill), min(width, math.MaxUint8)), bounds
}

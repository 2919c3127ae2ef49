package ddl

import (
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/varvedb/varve/internal/sql/catalog"
	"github.com/varvedb/varve/internal/sql/expr"
	"github.com/varvedb/varve/internal/sql/parse"
)

// maxElementLength is MySQL's.
const maxElementLength = 512

// cutArrayCast takes CAST(... AS type ARRAY) from around a part's expression, and returns that type. It is nil for any other part.
func (e *edit) cutArrayCast(ix *catalog.Index, part *parse.KeyPart) *catalog.Type {
	for inner, ok := part.Expr.(*sqlparser.ParenExpr); ok; inner, ok = part.Expr.(*sqlparser.ParenExpr) {
		part.Expr = inner.Expr
	}
	cast, ok := part.Expr.(*sqlparser.ConvertExpr)
	switch {
	case !ok || cast.Name != parse.CastArray:
		return nil
	case ix.ArrayPart() >= 0:
		refuse("More than one multi-valued part in an index is not supported")
	case cast.Type.Charset != "":
		refuse("A character set for the elements of a multi-valued index is not supported")
	case part.Descending:
		fail(errWrongUsage.New("Incorrect usage of multi-valued index and explicit index order"))
	}
	part.Expr = cast.Expr
	return new(e.typeOfElements(cast.Type))
}

func (e *edit) typeOfElements(to *sqlparser.ConvertType) catalog.Type {
	var length int64
	if to.Length != nil {
		length, _ = strconv.ParseInt(string(to.Length.Val), 10, 64)
	}
	switch name, isShort := strings.ToLower(to.Type), 0 < length && length <= maxElementLength; {
	case name == "char" && isShort:
		return catalog.Type{Name: "VARCHAR", Size: length, Collation: "utf8mb4_0900_bin"}
	case name == "binary" && isShort:
		return catalog.Type{Name: "VARBINARY", Size: length, Collation: "binary"}
	case !strings.Contains(" signed unsigned decimal date time datetime ", " "+name+" "):
		refuse("A multi-valued index of %s is not supported; use CHAR(n) or BINARY(n) up to %d, SIGNED, UNSIGNED, DECIMAL, DATE, TIME or DATETIME",
			sqlparser.String(to), maxElementLength)
	}
	typed := e.bind(&sqlparser.ConvertExpr{Name: "cast", Expr: sqlparser.NewStrVal(nil), Type: to})
	return must(catalog.TypeOf(typed.Type(), catalog.DefaultCollation))
}

// typeOfArray is typeOfKey for the expression inside such a cast.
func (e *edit) typeOfArray(index string, bound expr.Expr) catalog.Type {
	if t := bound.Type(); !types.IsJSON(t) && !types.IsTextOnly(t) {
		refuse("Multi-valued index '%s' is not supported, as its expression is neither JSON nor text", index)
	}
	return e.typeOfValue(types.JSON)
}

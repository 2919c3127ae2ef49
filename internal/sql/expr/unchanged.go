package expr

import (
	"slices"
	"strings"
)

// unchangedFunctions are those that applications commonly index, and that answer as in the previous release.
// One whose answer is corrected must be taken out until the release after.
var unchangedFunctions = strings.Fields(`cast cast_decimal cast_unsigned lower upper concat concat_ws left right substring substring_index
	trim ltrim rtrim replace reverse length char_length md5 sha1 sha2 crc32 unhex json_extract json_unquote json_value json_length date year month abs`)

// IsUnchanged reports whether one of a table's expressions is known to give every row the value that the previous release gave it.
// What it leaves out may be unchanged too. It overlooks a few numbers in documents: see docs/known-issues.md.
func IsUnchanged(e Expr) bool {
	isBytes := func(e Expr) bool { return kindOf(e.Type()) == kindBytes }
	return !Contains(e, func(e Expr) bool {
		if kindOf(e.Type()) == kindFloat || slices.ContainsFunc(e.Children(), isBytes) {
			return true
		}
		switch e := e.(type) {
		case *Column, *Literal, *placeholder:
			return false
		case *Comparison:
			return kindOf(e.Left.Type()) == kindJSON // which may stand for a document as a condition
		case *call:
			return !slices.Contains(unchangedFunctions, e.name()) && !strings.HasPrefix(e.name(), "cast_string")
		}
		return !isOperator(e)
	})
}

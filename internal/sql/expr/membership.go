package expr

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/document"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/value"
)

var memberOf = &Function{Name: "member_of", Operands: "xj", Result: toInt64, Traits: truthValued, Eval: func(a *Arguments) value.Value {
	return value.Bool(document.Overlaps([]any{a.member(0)}, a.document(1)))
}}

// MemberOf returns value MEMBER OF (array). A value that is a string is not parsed.
func (b *Builder) MemberOf(member, array Expr) (Expr, error) {
	return b.build(memberOf, ConditionAsBoolean(member), array)
}

var toArrayOfOne = &Function{Name: "json_array", Eval: func(a *Arguments) value.Value { return row.Document([]any{a.member(0)}) }}

// Membership is what a condition says of an array that has only scalars. A scalar counts as an array of one.
type Membership struct {
	Array Expr
	// Elements is a document. Unless All is set, the condition holds just when the array has one of its elements.
	Elements Expr
	// All says that the condition does not hold unless the array has each of them.
	All bool
}

// Memberships returns those of MEMBER OF, JSON_OVERLAPS and JSON_CONTAINS, and nil for any other condition.
func Memberships(condition Expr) []Membership {
	c, ok := condition.(*call)
	if !ok || len(c.args) != 2 {
		return nil
	}
	parsed := func(e Expr) Expr { return apply(toParsed, types.JSON, e).printedAs("%s") }
	switch first, second := c.args[0], c.args[1]; c.name() {
	case memberOf.Name:
		return []Membership{{Array: second, Elements: apply(toArrayOfOne, types.JSON, first)}}
	case "json_overlaps":
		return []Membership{{Array: first, Elements: parsed(second)}, {Array: second, Elements: parsed(first)}}
	case "json_contains":
		return []Membership{{Array: first, Elements: parsed(second), All: true}}
	}
	return nil
}

var toParsed = &Function{Name: "cast_as_json", Eval: func(a *Arguments) value.Value { return row.Document(a.document(0)) }}

// Elements returns those of a value of type JSON, which is not NULL. Anything but an array is its own only element.
func Elements(env *Env, v value.Value) ([]any, error) {
	v, err := fetchDocument(env, v)
	doc, _ := row.DocumentOf(v)
	if array, ok := doc.([]any); ok {
		return array, err
	}
	return []any{doc}, err
}

// CastElement returns the number or the text that an element is in a type, or nil if it is no scalar.
// Stored keys are made of the result. It is the nearest value that fits, which does not depend on the sql_mode.
func CastElement(env *Env, element any, to sql.Type) any {
	switch element.(type) {
	case nil, []any, map[string]any:
		return nil
	}
	v, _ := StoreScalar(env, document.Scalar(element), to)
	if v.IsNull() {
		return nil
	} else if kindOf(to).isNumber() {
		return datum{v, to}.member()
	}
	return datum{v, to}.text()
}

package mend

import (
	"cmp"
	"reflect"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// Functions returns go-mysql-server's functions, mended. The rules would come too late
// to change the type of a result: by then its readers have taken note of it.
func Functions() (all []sql.Function) {
	for _, f := range function.BuiltIns {
		all = append(all, mendedFunction{f})
	}
	for _, f := range spanFunctions {
		all = append(all, f.function())
	}
	return all
}

type mendedFunction struct{ sql.Function }

func (f mendedFunction) NewInstance(ctx *sql.Context, args []sql.Expression) (sql.Expression, error) {
	e, err := f.Function.NewInstance(ctx, beforeConstructing(ctx, f.FunctionName(), args))
	if err != nil {
		return e, err
	}
	if shielded := shieldOf(e); shielded != nil {
		return shielded, nil
	} else if mended, err := mendEarly(ctx, e); mended != nil || err != nil {
		return mended, err
	}
	if mended, err := mendFunction(ctx, e); mended != nil || err != nil {
		return mended, err
	}
	return e, nil
}

// beforeConstructing converts the arguments that a function would drop, or panic at, as soon as it saw them.
func beforeConstructing(ctx *sql.Context, name string, args []sql.Expression) []sql.Expression {
	switch {
	case (name == "week" || name == "yearweek") && len(args) == 2 && !types.IsInteger(args[1].Type(ctx)):
		return []sql.Expression{args[0], reading(args[1], types.Int64, func(a *arguments) any { return int64(a.bits(0)) })}
	case name == "unix_timestamp" && len(args) == 1 && types.IsBinaryType(args[0].Type(ctx)):
		return []sql.Expression{reading(args[0], types.LongText, func(a *arguments) any { return a.text(0) })}
	}
	return args
}

// mendFunction is a mender.
func mendFunction(ctx *sql.Context, e sql.Expression) (sql.Expression, error) {
	switch e := e.(type) {
	case *aggregation.JsonArray:
		mended := &aggregate{e, e.Type(ctx), newArrayBuffer}
		converted, err := mapChildren(ctx, mended, 0, asTextOrNumber)
		return cmp.Or(converted, sql.Expression(mended)), err
	case sql.Aggregation:
		return mendAggregate(ctx, e), nil
	case *expression.Like:
		return mendLike(ctx, e), nil
	case *expression.Case:
		if c := padCase(ctx, e); c != e {
			return cmp.Or(mendCase(ctx, c), sql.Expression(c)), nil
		}
		return mendCase(ctx, e), nil
	case *expression.Convert:
		return mendCast(ctx, e)
	case *expression.ConvertUsing:
		return mendUsing(ctx, e)
	case *function.Quote: // which does not tell its name
		return mendByName(ctx, "quote", e)
	case sql.FunctionExpression:
		return mendByName(ctx, strings.ToLower(e.FunctionName()), e)
	}
	return nil, nil
}

func mendByName(ctx *sql.Context, name string, e sql.Expression) (sql.Expression, error) {
	if slices.Contains([]string{"abs", "round", "floor", "ceil", "truncate", "sign"}, name) {
		operands := slices.Clone(e.Children())
		if operands[0] = asNumeric(ctx, operands[0]); !operands[0].Type(ctx).Equals(e.Children()[0].Type(ctx)) {
			numeric, err := e.WithChildren(ctx, operands...)
			if err != nil {
				return nil, err
			}
			return cmp.Or(recompute(ctx, name, numeric), numeric), nil
		}
	}
	if mended := recompute(ctx, name, e); mended != nil {
		return mended, nil
	}
	switch name {
	case "coalesce", "ifnull":
		return mendChoice(ctx, e, 0)
	case "if":
		return mendIf(ctx, e)
	case "greatest":
		return mendExtreme(ctx, e, 1), nil
	case "least":
		return mendExtreme(ctx, e, -1), nil
	case "strcmp":
		return mendStrcmp(ctx, e)
	case "field":
		return mendField(ctx, e)
	case "json_pretty":
		return keepIntegers(ctx, e)
	case "nullif":
		return nullIf{e}, nil
	case "concat", "concat_ws":
		return mendJoining(ctx, e, 0)
	case "length", "char_length", "character_length", "bit_length", "upper", "lower", "ltrim", "rtrim":
		return mapChildren(ctx, e, 0, asText)
	case "hex":
		return mapChildren(ctx, e, 0, asTextOrNumber)
	case "json_object":
		return mendPairs(ctx, e)
	case "json_array", "json_set", "json_insert", "json_replace", "json_array_append", "json_array_insert":
		return mapChildren(ctx, e, 0, asMember)
	}
	return nil, nil
}

// mendPairs is for a function that takes keys and values in turn.
func mendPairs(ctx *sql.Context, e sql.Expression) (sql.Expression, error) {
	isKey := false
	return mapChildren(ctx, e, 0, func(ctx *sql.Context, e sql.Expression) sql.Expression {
		if isKey = !isKey; isKey {
			return asText(ctx, e)
		}
		return asMember(ctx, e)
	})
}

// recompute leaves alone a function that someone has wrapped, or it would go around
// the wrapper, such as the one that keeps REPEAT from taking all memory.
func recompute(ctx *sql.Context, name string, e sql.Expression) sql.Expression {
	if !strings.Contains(reflect.Indirect(reflect.ValueOf(e)).Type().PkgPath(), "go-mysql-server") {
		return nil
	}
	return cmp.Or(mendStringFunction(ctx, name, e), mendNumberFunction(ctx, name, e), mendDateFunction(ctx, name, e), mendClockFunction(ctx, name, e), mendJSONFunction(ctx, name, e))
}

// mapChildren converts e's children, from the given one on. It returns nil if none changes.
func mapChildren(ctx *sql.Context, e sql.Expression, first int, convert func(*sql.Context, sql.Expression) sql.Expression) (sql.Expression, error) {
	children, changed := slices.Clone(e.Children()), false
	for i := first; i < len(children); i++ {
		before := children[i].Type(ctx)
		children[i] = convert(ctx, children[i])
		changed = changed || !before.Equals(children[i].Type(ctx))
	}
	if !changed {
		return nil, nil
	}
	return e.WithChildren(ctx, children...)
}

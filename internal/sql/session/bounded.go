package session

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/sqlerr"
)

// estimate returns about the most bytes that a call with these arguments can return.
type estimate func(ctx context.Context, args []any) float64

// amplifiers are the functions whose result can be much larger than their largest
// argument. Unchecked, one call could ask for more memory than the machine has,
// which ends the process.
var amplifiers = map[string]estimate{
	"repeat": func(ctx context.Context, a []any) float64 { return textBytes(a[0]) * number(ctx, a[1]) },
	"space":  func(ctx context.Context, a []any) float64 { return number(ctx, a[0]) },
	"lpad":   padded,
	"rpad":   padded,
	"concat_ws": func(ctx context.Context, a []any) float64 {
		return times(1)(ctx, a) + textBytes(a[0])*float64(len(a)-3)
	},
	"replace": func(ctx context.Context, a []any) float64 {
		text, growth := textBytes(a[0]), textBytes(a[2])-textBytes(a[1])
		if growth <= 0 || text*growth < 1<<20 || textBytes(a[1]) == 0 {
			return text
		}
		return text + growth*float64(strings.Count(asText(ctx, a[0]), asText(ctx, a[1])))
	},
	"regexp_replace": func(_ context.Context, a []any) float64 { return (textBytes(a[0]) + 1) * max(1, textBytes(a[2])) },

	"concat": times(1), "make_set": times(1), "insert": times(1), "export_set": times(64),
	"hex": times(2), "quote": times(1), "to_base64": times(1.4), "json_quote": times(1),
	"json_array": times(1), "json_object": times(1), "json_set": times(1), "json_insert": times(1), "json_replace": times(1), "json_remove": times(1),
	"json_array_append": times(1), "json_array_insert": times(1),
	"json_merge": times(1), "json_merge_preserve": times(1), "json_merge_patch": times(1),
}

func padded(ctx context.Context, args []any) float64 { return number(ctx, args[1]) }

func times(factor float64) estimate {
	return func(_ context.Context, args []any) (bytes float64) {
		for _, arg := range args {
			bytes += factor * textBytes(arg)
		}
		return bytes
	}
}

func textBytes(v any) float64 {
	switch v.(type) {
	case string, []byte:
		return float64(valueBytes(v) - cellBytes)
	}
	return float64(valueBytes(v)) // more than any number or date takes
}

func number(ctx context.Context, v any) float64 {
	switch value := v.(type) {
	case time.Time, types.Timespan: // it is read as its digits
		return 1e14
	case []byte: // and this as text, unless it is a hexadecimal literal
		if n := number(ctx, string(value)); n > 0 && len(value) > 3 {
			return n
		}
	}
	converted, _, _ := types.Float64.Convert(ctx, v)
	n, _ := converted.(float64)
	return max(0, n)
}

func asText(ctx context.Context, v any) string {
	converted, _, _ := types.LongBlob.Convert(ctx, v)
	text, _ := converted.([]byte)
	return string(text)
}

// boundedFunction is an amplifier that is checked before each call.
type boundedFunction struct {
	sql.Function
	size estimate
}

func (f boundedFunction) check(ctx *sql.Context, args []any) error {
	name, bytes := f.FunctionName(), f.size(ctx, args)
	if bytes > MaxPacketBytes {
		return sqlerr.ResultTooLarge.New("Result of %s() could be larger than max_allowed_packet", name)
	}
	if s, ok := ctx.Session.(*Session); ok { // a stored expression may be evaluated in the background
		return s.memory.Pass(ctx, int64(bytes))
	}
	return nil
}

func (f boundedFunction) NewInstance(ctx *sql.Context, args []sql.Expression) (sql.Expression, error) {
	call, err := f.Function.NewInstance(ctx, args)
	if err != nil {
		return nil, err
	}
	return &boundedCall{call, f}, nil
}

type boundedCall struct {
	sql.Expression
	function boundedFunction
}

func (c *boundedCall) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	call, err := c.Expression.WithChildren(ctx, children...)
	return &boundedCall{call, c.function}, err
}

func (c *boundedCall) FunctionName() string { return c.function.FunctionName() }
func (c *boundedCall) Description() string  { return c.function.FunctionName() }

func (c *boundedCall) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	return sql.GetCoercibility(ctx, c.Expression)
}

func (c *boundedCall) Eval(ctx *sql.Context, row sql.Row) (_ any, err error) {
	args := slices.Clone(c.Children())
	values := make([]any, len(args))
	var live int64 // all of them exist at once
	for i, arg := range args {
		if values[i], err = arg.Eval(ctx, row); err == nil {
			values[i], err = sql.UnwrapAny(ctx, values[i])
		}
		if err != nil {
			return nil, err
		}
		if live += valueBytes(values[i]); live > 2*MaxPacketBytes {
			return nil, sqlerr.ResultTooLarge.New("The arguments of %s() are larger than max_allowed_packet", c.function.FunctionName())
		}
		args[i] = evaluated{arg, values[i]}
	}
	if err := c.function.check(ctx, values); err != nil {
		return nil, err
	}
	call, err := c.Expression.WithChildren(ctx, args...)
	if err != nil {
		return nil, err
	}
	return call.Eval(ctx, row)
}

// evaluated is an argument whose value is known, so that it is not evaluated twice.
type evaluated struct {
	sql.Expression
	value any
}

func (e evaluated) Eval(*sql.Context, sql.Row) (any, error) { return e.value, nil }

func (e evaluated) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	return sql.GetCoercibility(ctx, e.Expression)
}

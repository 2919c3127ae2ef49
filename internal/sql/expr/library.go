package expr

import (
	"strings"
	"sync"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/document"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/value"
)

// This file is the one adapter to go-mysql-server's functions. They inspect the Go types of their
// arguments and keep results, so each call gets a fresh instance, whose arguments are literals.

var builtIns = sync.OnceValue(func() map[string]sql.Function {
	byName := map[string]sql.Function{}
	for _, f := range function.BuiltIns {
		byName[f.FunctionName()] = f
	}
	return byName
})

// instantiate turns a panic into an error, as some of the functions index their arguments unchecked.
func instantiate(ctx *sql.Context, name string, args []sql.Expression, use func(sql.Expression) error) (err error) {
	defer func() {
		if recover() != nil {
			err = sqlerr.WrongArguments.New("Incorrect arguments to %s", name)
		}
	}()
	instance, err := builtIns()[name].NewInstance(ctx, args)
	if err != nil {
		return err
	}
	return use(instance)
}

// library returns what one of go-mysql-server's functions makes of some values.
func (a *Arguments) library(name string, args ...datum) value.Value {
	literals := make([]sql.Expression, len(args))
	for i, x := range args {
		boxed, err := row.Box(a.Env.Ctx, x.t, x.v)
		if err != nil {
			return a.Fail(err)
		}
		literals[i] = expression.NewLiteral(boxed, x.t)
	}
	var result any
	a.Fail(instantiate(a.Env.Ctx, name, literals, func(instance sql.Expression) (err error) {
		result, err = instance.Eval(a.Env.Ctx, nil)
		if sqlerr.Failed.Is(err) { // it has read nothing but its arguments, so they are to blame
			return sqlerr.WrongArguments.New("Incorrect arguments to %s: %.200s", name, err)
		}
		return err
	}))
	return row.Unbox(result)
}

// fromLibrary is a function that go-mysql-server computes. Its arguments are coerced as their letters say.
func fromLibrary(names, operands string, result Result, traits Traits) *Function {
	const expansion = 16 // a guess, for functions that parse what they are given
	name := strings.Fields(names)[0]
	if result.settle == nil {
		result = Result{"its own", func(d *draft) sql.Type { return libraryResultType(d, name) }}
	}
	return &Function{names, operands, result, traits | MayBeNull, times(expansion), func(a *Arguments) value.Value {
		args := make([]datum, len(a.values))
		for i := range args {
			args[i] = a.at(i)
			if a.values[i].IsNull() {
				continue
			}
			if doc, ok := row.DocumentOf(a.values[i]); ok {
				args[i].v = row.Document(document.MapScalars(doc, document.Scalar))
			}
			switch a.call.letters[i] {
			case 's':
				args[i] = datum{value.Text(a.Text(i)), types.LongText}
			case 'i':
				args[i] = datum{value.Int(int64(a.bits(i))), types.Int64}
			}
		}
		v := a.library(name, args...)
		if v.IsNull() {
			return value.Null
		}
		return datum{v, types.Null}.convert(a.Env, a.call.t)
	}}
}

func libraryResultType(d *draft, name string) (t sql.Type) {
	args := make([]sql.Expression, len(d.args))
	for i, e := range d.args {
		args[i] = expression.NewLiteral(nil, e.Type())
	}
	d.err = instantiate(d.b.Ctx, name, args, func(instance sql.Expression) error {
		t = instance.Type(d.b.Ctx)
		return nil
	})
	return t
}

// gtidSubtract limits its sets, as the library compares each interval with every other, and cannot be interrupted.
func gtidSubtract() *Function {
	const maxSetBytes = 16 << 10
	f := fromLibrary("gtid_subtract", "ss", ReturnsText(unbounded), 0)
	eval := f.Eval
	f.Eval = func(a *Arguments) value.Value {
		if max(a.size(0), a.size(1)) > maxSetBytes {
			return a.Fail(sqlerr.WrongArguments.New("Incorrect arguments to gtid_subtract: a set may have at most %d bytes", maxSetBytes))
		}
		difference := eval(a)
		if sqlerr.WrongArguments.Is(a.err) {
			a.err = sqlerr.Code{Number: 1772, State: "HY000"}.New("Malformed GTID set specification '%.200s' or '%.200s'.", a.Text(0), a.Text(1))
		}
		return difference
	}
	return f
}

var libraryFunctions = []*Function{
	fromLibrary("get_format", "ss", ReturnsText(32), 0),
	fromLibrary("uuid_to_bin", "s[i", returnsBytes(16), TakesNull),
	fromLibrary("bin_to_uuid", "x[i", ReturnsText(36), TakesNull),
	gtidSubtract(),
	fromLibrary("is_binary", "x", toInt64, truthValued|TakesNull),
	fromLibrary("vec_distance vec_distance_l2_squared", "xx", toFloat64, 0),
	fromLibrary("vec_distance_euclidean", "xx", toFloat64, 0),
	fromLibrary("vec_distance_cosine", "xx", toFloat64, 0),
	fromLibrary("distance", "xxs", toFloat64, 0),
	fromLibrary("string_to_vector to_vector vec_fromtext", "s", Result{}, 0),
	fromLibrary("vector_to_string from_vector vec_totext", "x", ReturnsText(unbounded), 0),
}

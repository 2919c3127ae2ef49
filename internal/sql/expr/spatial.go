package expr

import (
	"slices"
	"sync"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/document"
	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/spatial"
	"github.com/varvedb/varve/internal/sql/sqlerr"
	"github.com/varvedb/varve/internal/sql/value"
)

// SpatialGuard is a session that may refuse spatial functions. They cannot be interrupted,
// so only an account that is trusted anyway may make any but the quick calls.
type SpatialGuard interface{ PermitSpatial(*sql.Context) error }

const spatialTitle = "Spatial functions"

var spatialResults = [...]Result{
	spatial.Geometry: Returns(types.GeometryType{}),
	spatial.Bytes:    returnsBytes(unbounded),
	spatial.Text:     ReturnsText(unbounded),
	spatial.JSON:     Returns(types.JSON),
	spatial.Double:   toFloat64,
	spatial.Integer:  toInt64,
}

var spatialFunctions = sync.OnceValue(func() (all []*Function) {
	for _, f := range spatial.Functions() {
		const expansion = 16 // a guess, as they parse what they are given
		next := &Function{f.Names, f.Operands, spatialResults[f.Result], ActsAsSession | MayBeNull, times(expansion), func(a *Arguments) value.Value { return a.spatial(f) }}
		if i := slices.IndexFunc(all, func(other *Function) bool { return other.Name == f.Names }); i >= 0 {
			all[i] = getterOrSetter(all[i], next)
		} else {
			all = append(all, next)
		}
	}
	return all
})

// getterOrSetter is such as ST_X, which returns a number, or with a second argument a changed geometry.
func getterOrSetter(get, set *Function) *Function {
	both := *set
	both.Operands = set.Operands[:1] + "[" + set.Operands[1:]
	both.Result = Result{get.Result.description + ", or with two arguments GEOMETRY", func(d *draft) sql.Type {
		return []*Function{get, set}[len(d.args)-1].Result.settle(d)
	}}
	both.Eval = func(a *Arguments) value.Value { return []*Function{get, set}[a.Len()-1].Eval(a) }
	return &both
}

func (a *Arguments) spatial(f spatial.Function) value.Value {
	if guard, ok := a.Env.Ctx.Session.(SpatialGuard); ok && !f.IsQuick(spatialArguments{a}) {
		if err := guard.PermitSpatial(a.Env.Ctx); err != nil {
			return a.Fail(err)
		}
	}
	v, err := f.Eval(spatialArguments{a})
	if err != nil || v == nil {
		return a.Fail(err)
	}
	switch f.Result {
	case spatial.Geometry:
		v, _, err = types.GeometryType{}.Convert(a.Env.Ctx, v)
		a.Fail(err)
	case spatial.JSON:
		return a.made(document.MapScalars(v, func(scalar any) any {
			if coordinate, ok := scalar.(float64); ok {
				return datum{value.Float(coordinate), types.Float64}.member()
			}
			return scalar
		}))
	}
	return row.Unbox(v)
}

type spatialArguments struct{ *Arguments }

func (a spatialArguments) Bytes(i int) []byte { return asBytes(a.raw(i)) }
func (a spatialArguments) Int(i int) int      { return a.count(i, 0) }

func (a spatialArguments) Afford(bytes int64) error {
	if bytes > MaxValueBytes {
		return sqlerr.OutOfMemory.New("%s() would need over %d MiB for geometries so large or intricate", a.call.name(), MaxValueBytes>>20)
	}
	return a.Env.afford(bytes)
}

package expr

import (
	"bytes"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/row"
	"github.com/varvedb/varve/internal/sql/sortkey"
	"github.com/varvedb/varve/internal/sql/timespan"
	"github.com/varvedb/varve/internal/sql/value"
)

func TestKeysSortAsValuesCompare(t *testing.T) {
	ctx, _ := newContext()
	env := &Env{Ctx: ctx}
	for _, column := range columnTypes {
		order, values := OrderOf(column), valuesOf(env, column)
		for _, a := range values {
			for _, b := range values {
				x, y := must(order.AppendKey(env, nil, a)), must(order.AppendKey(env, nil, b))
				if got := must(order.Compare(env, a, b)); got != bytes.Compare(x, y) || got != 0 && bytes.HasPrefix(x, y) {
					t.Fatalf("%s: %q and %q compare as %d, but have the keys %x and %x", column, a, b, got, x, y)
				}
			}
		}
	}
}

// TestBareColumnsCanBeSearched checks the promise on which every index range rests.
func TestBareColumnsCanBeSearched(t *testing.T) {
	ctx, _ := newContext()
	for _, column := range columnTypes {
		codec, _ := sortkey.For(column)
		values := valuesOf(&Env{Ctx: ctx}, column)
		for _, constant := range someConstants() {
			for _, op := range []Op{Equal, NotEqual, Less, GreaterOrEqual, Greater} {
				env := &Env{Ctx: ctx, Columns: make([]value.Value, 2)}
				p := param(env, constant)
				c := must((&Builder{Ctx: ctx}).Compare(op, &Column{ID: 1, T: column}, p)).(*Comparison)
				if p.Pinned {
					t.Errorf("%s: %s pins its parameter", column, c)
				}
				bound, err := EvalBoxed(env, c.Right)
				if _, bare := c.Left.(*Column); !bare || err != nil {
					continue
				}
				below, above, _ := codec.Locate(ctx, bound, 0)
				for _, env.Columns[1] = range values {
					key, place := must(codec.Append(ctx, nil, must(row.Box(ctx, column, env.Columns[1])), 0)), 0
					if bytes.Compare(key, below) < 0 {
						place = -1
					} else if bytes.Compare(key, above) >= 0 {
						place = 1
					}
					if holds := must(Holds(env, c)); holds != op.Holds(place) {
						t.Errorf("%s: %v %s %s is %v, but not in an index", column, env.Columns[1], op, constant, holds)
						break
					}
				}
			}
		}
	}
}

func TestUsualComparisonsKeepTheirColumns(t *testing.T) {
	ctx, _ := newContext()
	for _, c := range []struct {
		column   sql.Type
		constant *Literal
	}{
		{types.Int64, text("123")}, {types.Int64, number("2e0")}, {types.Uint32, number("-1")}, {decimalType(8, 2, false), number("1.5e0")},
		{types.Date, text("2024-02-29")}, {momentType(0), number("20240229")}, {timespan.Of(0), text("10:00")}, {types.Year, number("99")},
		{general, text("a")}, {general, Hexadecimal([]byte("a"))}, {types.Blob, text("a")}, {columnTypes[13], text("a")},
	} {
		column := &Column{ID: 1, T: c.column}
		if e := must((&Builder{Ctx: ctx}).Compare(Equal, column, param(&Env{}, c.constant))); e.(*Comparison).Left != column {
			t.Errorf("a column of %s is compared with %s as %s", c.column, c.constant, e)
		}
	}
}

func TestLikeBoundsHoldEveryMatch(t *testing.T) {
	ctx, _ := newContext()
	for _, column := range columnTypes {
		if k := kindOf(column); k != kindText && k != kindBytes {
			continue
		}
		order, values := OrderOf(column), valuesOf(&Env{Ctx: ctx}, column)
		for _, stem := range someStrings {
			for _, end := range []string{"", "%", "_", `\%%`} {
				env := &Env{Ctx: ctx, Columns: make([]value.Value, 2)}
				like := must((&Builder{Ctx: ctx}).Like(&Column{ID: 1, T: column}, param(env, text(stem+end)), nil)).(*Like)
				low, high, _ := like.Bounds()
				for _, v := range values {
					env.Columns[1] = v
					if must(Holds(env, like)) && (must(order.Compare(env, v, must(low.Eval(env)))) < 0 || must(order.Compare(env, v, must(high.Eval(env)))) > 0) {
						t.Errorf("%s: %q is like %q, but is not between %q and %q", column, v, stem+end, must(low.Eval(env)), must(high.Eval(env)))
					}
				}
			}
		}
	}
}

func TestSamePinsOnlyWhatMatches(t *testing.T) {
	b, column := &Builder{}, &Column{ID: 1, T: types.Int64}
	params := []*Param{{Index: 0, Sample: value.Int(1)}, {Index: 1, Sample: value.Int(1)}, {Index: 2, Sample: value.Int(2)}}
	var sums []Expr
	for _, p := range params {
		p.T = types.Int64
		sums = append(sums, b.Arithmetic(Plus, column, p))
	}
	if Same(sums[0], sums[2]) || params[0].Pinned || params[2].Pinned {
		t.Error("different sums are the same, or are pinned")
	}
	if !Same(sums[0], sums[1]) || !params[0].Pinned || !params[1].Pinned {
		t.Error("equal sums are different, or are not pinned")
	}
}

package expr

import (
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/value"
	"github.com/varvedb/varve/internal/sql/value/wide"
)

func TestTheZeroOfADocumentKeepsItsSign(t *testing.T) {
	ctx, _ := newContext()
	b := &Builder{Ctx: ctx}
	angle := must(b.Call("atan2", number("0"), b.Convert(text("-0.0"), types.JSON)))
	if got := must(angle.Eval(&Env{Ctx: ctx})).Float(); got != math.Pi {
		t.Errorf("%s is %v", angle, got)
	}
}

func TestScaledIntegersGiveTheAnswersOfWideDecimals(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	draw := func() string {
		digits := strings.Repeat("0", random.IntN(3)) + strconv.FormatUint(random.Uint64()>>random.IntN(65), 10)
		point := random.IntN(len(digits) + 1)
		return []string{"", "-", "+"}[random.IntN(3)] + digits[:point] + "." + digits[point:]
	}
	for range 20_000 {
		spelled, other := draw(), decimalOfText(draw())
		v, d := decimalOfText(spelled), parseDecimal(spelled)
		d.Negative = d.Negative && !d.IsZero()
		if got, want := string(appendDecimal(nil, v)), d.Text('f'); got != want {
			t.Fatalf("%s is read and spelled as %s, want %s", spelled, got, want)
		}
		if got, want := floatOfDecimal(v), must(d.Float64()); got != want {
			t.Fatalf("%s is the double %v, want %v", spelled, got, want)
		}
		places := random.IntN(28)
		if signOf(other) != 0 {
			if got, want := value.DivideDecimal(v, other, places), wide.Divide(d, other.Wide(), places); got.String() != want.Text('f') {
				t.Fatalf("%s / %s to %d places is %s, want %s", spelled, other, places, got, want)
			}
		}
	}
}

func TestTheUsualSpellingOfADate(t *testing.T) {
	for _, spelled := range strings.Split("2024-02-29,0000-01-01,9999-12-31 23:59:59.999999,2024-02-29 10:11:12,2024-02-29 10:11:12.05", ",") {
		want := must(time.Parse(time.DateTime[:min(len(spelled), len(time.DateTime))], spelled))
		if got, ok := parseUsualMoment(spelled); !ok || !got.Equal(want) || got.timed != strings.Contains(spelled, ":") {
			t.Errorf("%s is read as %+v, %v", spelled, got, ok)
		}
	}
	for _, spelled := range strings.Split("2023-02-29,2024-00-01,2024-13-01,2024/02/29,2024-02-2x,2024-02-29 24:00:00,2024-02-29 10:11:60,2024-02-29 10:11:12.,2024-02-29 10:11:12.5Z", ",") {
		if got, ok := parseUsualMoment(spelled); ok {
			t.Errorf("%s is read as %+v", spelled, got)
		}
	}
}

// A sort or an aggregate is charged for the bytes of a document, so that must not keep alive the pages that its strings came from.
func TestWhatIsKeptBorrowsNoBytesOfARow(t *testing.T) {
	ctx, _ := newContext()
	b, column := &Builder{Ctx: ctx}, &Column{ID: 1, T: types.LongText}
	for _, c := range []struct {
		aggregate *Aggregate
		want      string
	}{
		{must(b.Aggregate("max", []Expr{column})), "$.a"},
		{must(b.Aggregate("json_objectagg", []Expr{column, column})), `{"$.a": "$.a"}`},
		{must(b.Aggregate("max", []Expr{must(b.Call("json_object", column, column))})), `{"$.a": "$.a"}`},
		{must(b.Aggregate("max", []Expr{must(b.Call("json_set", text("{}"), column, column))})), `{"a": "$.a"}`},
	} {
		page := []byte("$.a")
		env, kept := &Env{Ctx: ctx, Columns: []value.Value{value.Null, value.Bytes(page)}}, c.aggregate.NewAccumulator()
		var args []value.Value
		for _, e := range c.aggregate.Args {
			args = append(args, must(e.Eval(env)))
		}
		err := kept.Add(env, args)
		clear(page)
		if got := must(Text(env, must(kept.Result(env)), c.aggregate.T)); err != nil || got != c.want {
			t.Errorf("%s of %s is %q, %v once the row has gone", c.aggregate.Name, c.aggregate.Args, got, err)
		}
	}
}

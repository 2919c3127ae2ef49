package expr

import (
	"testing"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/varvedb/varve/internal/sql/value"
)

func BenchmarkEval(b *testing.B) {
	ctx, _ := newContext()
	build := &Builder{Ctx: ctx}
	id, price := &Column{ID: 1, Name: "id", T: types.Int64}, &Column{ID: 2, Name: "price", T: decimalType(10, 2, false)}
	name, made := &Column{ID: 3, Name: "name", T: stringType(sql.Collation_utf8mb4_general_ci, 40)}, &Column{ID: 4, Name: "made", T: momentType(0)}
	usual := &Column{ID: 3, Name: "usual", T: stringType(sql.Collation_utf8mb4_0900_ai_ci, 40)}
	row := []value.Value{value.Null, value.Int(1234), number("1234.56").Value, value.Text("special requests of the customer"), value.Time(time.Date(2024, 2, 29, 1, 2, 3, 0, time.UTC))}
	for _, e := range []Expr{
		must(build.Compare(Equal, id, number("7"))),
		must(build.Compare(Less, price, number("24"))),
		must(build.Compare(Equal, name, text("Special offer"))),
		must(build.Compare(Less, made, text("2024-03-01"))),
		must(build.Like(name, text("%customer%"), nil)),
		build.Arithmetic(Plus, id, number("1")),
		build.Arithmetic(Times, price, build.Arithmetic(Minus, number("1"), price)),
		build.Cast(text("2024-03-01 10:00:00"), made.T, "c"),
		build.Cast(name, name.T, "c"),
		build.Cast(number("1.5"), price.T, "c"),
		must(build.Call("concat", name, id)),
		must(build.Call("year", made)),
		must(build.Call("date_format", made, text("%Y-%m"))),
		must(build.Call("left", name, number("12"))),
		must(build.Call("regexp_like", name, text("custard [a-m]+"))),
		must(build.Compare(Equal, usual, text("Special offer"))),
		must(build.In(usual, []Expr{text("MAIL"), text("SHIP")})),
		must(build.Between(price, number("5"), number("7000"))),
		build.Arithmetic(Divide, price, id),
		must(build.Case(nil, []Expr{must(build.Compare(Less, id, number("7")))}, []Expr{price, number("0")})),
	} {
		b.Run(e.String(), func(b *testing.B) {
			env := &Env{Ctx: ctx, Columns: row}
			b.ReportAllocs()
			for b.Loop() {
				e.Eval(env)
			}
		})
	}
}

func BenchmarkWire(b *testing.B) {
	ctx, _ := newContext()
	env := &Env{Ctx: ctx}
	for _, sent := range []sqltypes.Value{sqltypes.NewInt64(123456), sqltypes.NewVarChar("a title"), sqltypes.MakeTrusted(sqltypes.Decimal, []byte("12.50"))} {
		b.Run(sent.ToString(), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				v, t, _ := (&Builder{Ctx: ctx}).Argument(sent)
				Encode(env, v, t)
			}
		})
	}
}

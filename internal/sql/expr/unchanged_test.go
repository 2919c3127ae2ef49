package expr_test

import (
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/expr"
)

func TestAChoiceOfADateHasChangedOnlyWhereItIsReadAsANumber(t *testing.T) {
	b := &expr.Builder{Ctx: sql.NewEmptyContext()}
	n, day := &expr.Column{ID: 1, T: types.Int64}, &expr.Column{ID: 2, T: types.Date}
	chosen, err := b.Case(nil, []expr.Expr{n}, []expr.Expr{day, n})
	if err != nil || !expr.IsUnchanged(chosen, chosen.Type()) {
		t.Fatalf("an old index on %v is not trusted: %v", chosen, err)
	}
	compared, err := b.Compare(expr.Equal, chosen, n)
	if err != nil || expr.IsUnchanged(compared, compared.Type()) {
		t.Fatalf("an old index on %v is trusted: %v", compared, err)
	}
}

func TestCorrectedAnswersAreNotTakenForUnchanged(t *testing.T) {
	b := &expr.Builder{Ctx: sql.NewEmptyContext(), Rules: expr.OldTableRules}
	built := func(e expr.Expr, err error) expr.Expr {
		if err != nil {
			t.Fatal(err)
		}
		return e
	}
	column := func(t sql.Type) expr.Expr { return &expr.Column{ID: 1, Name: t.String(), T: t} }
	text, turkish := types.CreateText(sql.Collation_utf8mb4_0900_ai_ci), types.CreateText(sql.Collation_utf8mb4_turkish_ci)
	lower := built(b.Call("lower", column(text)))
	for e, to := range map[expr.Expr]sql.Type{
		built(b.Call("lower", column(turkish))):                                 turkish,
		built(b.Call("md5", lower)):                                             text,
		built(b.Like(column(text), b.String("%👎%"), nil)):                       types.Int64,
		built(b.Call("replace", b.String("a"), b.String("b"), column(turkish))): text,
		b.Arithmetic(expr.Plus, column(types.InternalDecimalType), expr.True):   text,
		column(types.DatetimeMaxPrecision):                                      types.Date,
		column(types.MustCreateBitType(1)):                                      text,
	} {
		if expr.IsUnchanged(e, to) {
			t.Errorf("an old index on %v as a %v is trusted", e, to)
		}
	}
	if differs := expr.Respelled(lower, text); !expr.IsUnchanged(lower, text) || differs == nil || differs("ann@example.com") || !differs("თბილისი") {
		t.Errorf("an old index on %v must serve just the lookups of ASCII", lower)
	}
}

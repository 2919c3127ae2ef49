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
	if err != nil || !expr.IsUnchanged(chosen) {
		t.Fatalf("an old index on %v is not trusted: %v", chosen, err)
	}
	compared, err := b.Compare(expr.Equal, chosen, n)
	if err != nil || expr.IsUnchanged(compared) {
		t.Fatalf("an old index on %v is trusted: %v", compared, err)
	}
}

package mend

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// seeded is RAND(N), with MySQL's sequence. go-mysql-server's gives every row the same number.
type seeded struct{ lenientCall }

func mendRand(ctx *sql.Context, e sql.Expression) sql.Expression {
	const modulus = 1<<30 - 1
	var x, y uint64
	varies := transform.InspectExpr(ctx, e, func(_ *sql.Context, e sql.Expression) bool { return isColumn(e) })
	begun := false
	return seeded{lenientCall{&call{e, types.Float64, func(a *arguments) any {
		if varies || !begun {
			seed := uint32(a.bits(0))
			x, y, begun = uint64(seed*0x10001+55555555)%modulus, uint64(seed*0x10000001)%modulus, true
		}
		x = (3*x + y) % modulus
		y = (x + y + 33) % modulus
		return float64(x) / modulus
	}}}}
}

func (seeded) IsNonDeterministic() bool { return true }

func (s seeded) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	e, err := s.lenientCall.WithChildren(ctx, children...)
	return seeded{e.(lenientCall)}, err
}

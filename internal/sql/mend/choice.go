package mend

import (
	"cmp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/varvedb/varve/internal/sql/timespan"
)

// blend returns the type of a result that may be any of the candidates, or nil if it cannot tell.
func blend(ctx *sql.Context, candidates []sql.Expression) sql.Type {
	var all []sql.Type
	var known []sql.Expression
	scale := 0
	for _, e := range candidates {
		if t := e.Type(ctx); t != types.Null {
			all, known, scale = append(all, t), append(known, e), max(scale, placesOf(ctx, e))
		}
	}
	every := func(is func(sql.Type) bool) bool {
		return !slices.ContainsFunc(all, func(t sql.Type) bool { return !is(t) })
	}
	switch {
	case len(all) == 0:
		return nil
	case every(all[0].Equals) && !hasMembers(all[0]) && !types.IsDecimal(all[0]): // whose precision may be a guess
		return all[0]
	case every(types.IsInteger) && !slices.Contains(all, sql.Type(types.Uint64)):
		return types.Int64
	case every(isExact):
		return decimalType(scale)
	case every(isNumeric):
		return types.Float64
	case every(timespan.Is):
		return spanType(ctx, known...)
	case every(types.IsTime):
		return slices.MaxFunc(all, func(a, b sql.Type) int { return precisionOf(a) - precisionOf(b) })
	case slices.ContainsFunc(all, func(t sql.Type) bool {
		return types.IsTextOnly(t) || hasMembers(t) || types.IsTime(t) || timespan.Is(t)
	}) && !slices.ContainsFunc(all, types.IsBinaryType):
		if text := commonText(ctx, known); text != nil {
			return text
		}
		return types.LongText
	}
	return nil
}

func precisionOf(t sql.Type) int {
	if types.IsDateType(t) {
		return -1
	}
	return t.(sql.DatetimeType).Precision()
}

// mendChoice converts the candidates of COALESCE, IFNULL or IF, which begin at first.
// Otherwise COALESCE(price, 0.5) might have the type of 0.5, and overflow it.
func mendChoice(ctx *sql.Context, e sql.Expression, first int) (sql.Expression, error) {
	switch t := blend(ctx, e.Children()[first:]); {
	case t == nil:
	case types.IsTextOnly(t):
		return mendJoining(ctx, e, first)
	case types.IsDecimal(t), types.IsFloat(t), types.IsTime(t), timespan.Is(t):
		return mapChildren(ctx, e, first, func(ctx *sql.Context, e sql.Expression) sql.Expression { return widen(ctx, e, t) })
	}
	return nil, nil
}

// mendIf also takes a document for the number that it holds.
func mendIf(ctx *sql.Context, e sql.Expression) (_ sql.Expression, err error) {
	operands := slices.Clone(e.Children())
	if t := operands[0].Type(ctx); !types.IsJSON(t) && !types.IsText(t) {
		return mendChoice(ctx, e, 1)
	}
	operands[0] = asFloat(ctx, operands[0])
	if e, err = e.WithChildren(ctx, operands...); err != nil {
		return nil, err
	}
	mended, err := mendChoice(ctx, e, 1)
	return cmp.Or(mended, e), err
}

// collate gives a string the collation of those that it is made from, in place of the default.
func collate(ctx *sql.Context, e sql.Expression, sources []sql.Expression) sql.Expression {
	sources = slices.DeleteFunc(slices.Clone(sources), func(e sql.Expression) bool { return !types.IsText(e.Type(ctx)) })
	if len(sources) == 0 || !types.IsTextOnly(e.Type(ctx)) {
		return e
	}
	collation, coercibility := commonCollation(ctx, sources)
	own, ownCoercibility := sql.GetCoercibility(ctx, e)
	if collation == sql.Collation_binary || collation == sql.Collation_Unspecified ||
		collation == own && coercibility == ownCoercibility && collation == e.Type(ctx).(sql.StringType).Collation() {
		return e
	}
	return collated{e, types.CreateLongText(collation), coercibility}
}

type collated struct {
	sql.Expression
	as           sql.StringType
	coercibility byte
}

func (c collated) Type(*sql.Context) sql.Type { return c.as }

// FunctionName has storage take it for a function, and so fetch large arguments.
func (collated) FunctionName() string { return "collate" }
func (collated) Description() string  { return "collate" }

func (c collated) WithChildren(ctx *sql.Context, children ...sql.Expression) (_ sql.Expression, err error) {
	c.Expression, err = c.Expression.WithChildren(ctx, children...)
	return c, err
}

func (c collated) CollationCoercibility(*sql.Context) (sql.CollationID, byte) {
	return c.as.Collation(), c.coercibility
}

// mendJoining is for a function whose result is one of its arguments from first on, or all of them.
func mendJoining(ctx *sql.Context, e sql.Expression, first int) (sql.Expression, error) {
	mended, err := mapChildren(ctx, e, first, asText)
	e = cmp.Or(mended, e)
	return collate(ctx, e, e.Children()[first:]), err
}

// widen gives e's values a type that blend returned.
func widen(ctx *sql.Context, e sql.Expression, t sql.Type) sql.Expression {
	if e.Type(ctx).Equals(t) {
		return e
	}
	return &call{&converted{e, t}, t, func(a *arguments) any { return a.widened(0) }}
}

func (a *arguments) widened(i int) any {
	switch scale := scaleOf(a.result); {
	case types.IsText(a.result):
		return a.text(i)
	case types.IsDecimal(a.result) && scale < types.DecimalTypeMaxScale: // which stands for an unknown one
		return decimalOf(ratOf(a.decimal(i)), scale)
	}
	return a.convert(a.values[i])
}

// mendCase gives the results of a CASE their text, if any of them is text, and decimals their scale.
func mendCase(ctx *sql.Context, c *expression.Case) sql.Expression {
	if c.Expr == nil && slices.ContainsFunc(c.Branches, func(b expression.CaseBranch) bool { return types.IsTextOnly(b.Cond.Type(ctx)) }) {
		branches := slices.Clone(c.Branches)
		for i, b := range branches {
			branches[i].Cond = asCondition(ctx, b.Cond)
		}
		c = expression.NewCase(nil, branches, c.Else)
		return cmp.Or(mendCase(ctx, c), sql.Expression(c))
	} else if c.Expr != nil && types.IsJSON(c.Expr.Type(ctx)) {
		c = withDocumentKeys(ctx, c)
		return cmp.Or(mendCase(ctx, c), sql.Expression(c))
	}
	if t := blend(ctx, carriers(ctx, c)); t != nil && types.IsDecimal(t) && scaleOf(t) < types.DecimalTypeMaxScale {
		return &roundedLast{c, t}
	} else if t := c.Type(ctx); !types.IsTextOnly(t) && !types.IsTime(t) {
		return nil
	} else if mended := mendTimeCase(ctx, c); mended != nil || types.IsTime(t) {
		return mended
	}
	branches, otherwise := slices.Clone(c.Branches), c.Else
	var results []sql.Expression
	for i, b := range branches {
		branches[i].Value = asText(ctx, b.Value)
		results = append(results, branches[i].Value)
	}
	if otherwise != nil {
		otherwise = asText(ctx, otherwise)
		results = append(results, otherwise)
	}
	return collate(ctx, expression.NewCase(c.Expr, branches, otherwise), results)
}

// mendExtreme is GREATEST or LEAST. go-mysql-server's compare numbers in floating
// point, strings in no collation, and a date with a string not at all.
func mendExtreme(ctx *sql.Context, e sql.Expression, direction int) sql.Expression {
	t := blend(ctx, e.Children())
	if t == nil {
		return nil
	}
	return &call{e, t, func(a *arguments) (best any) {
		for i := range a.values {
			v := a.widened(i)
			order, err := Padded(t).Compare(a.ctx, v, best)
			if a.check(err); best == nil || order*direction > 0 {
				best = v
			}
		}
		return best
	}}
}

// nullIf compares as = does, and not in the type of its first argument.
type nullIf struct{ sql.Expression }

func (n nullIf) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	e, err := n.Expression.WithChildren(ctx, children...)
	return nullIf{e}, err
}

func (n nullIf) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	return sql.GetCoercibility(ctx, n.Expression)
}

func (n nullIf) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	operands := n.Children()
	if unified := unify(ctx, operands, false); unified != nil {
		operands = unified
	}
	if padded := padOperands(ctx, operands); padded != nil {
		operands = padded
	}
	if equal, err := expression.NewEquals(operands[0], operands[1]).Eval(ctx, row); err != nil || equal == true {
		return nil, err
	}
	return n.Children()[0].Eval(ctx, row)
}

// mendStrcmp compares as < does.
func mendStrcmp(ctx *sql.Context, e sql.Expression) (sql.Expression, error) {
	mended, err := mapChildren(ctx, e, 0, asText)
	e = cmp.Or(mended, e)
	common, ok := Padded(textAmong(ctx, e.Children())).(padded)
	if !ok || err != nil {
		return mended, err
	}
	return &call{e, e.Type(ctx), func(a *arguments) any { return a.convert(common.keys.ComparePadded(a.text(0), a.text(1))) }}, nil
}

// mendField looks for a string in its collation. go-mysql-server ignores case, and nothing else.
func mendField(ctx *sql.Context, e sql.Expression) (sql.Expression, error) {
	arguments := slices.Clone(e.Children())
	if _, done := arguments[0].(*identity); done {
		return nil, nil
	}
	for i, argument := range arguments {
		arguments[i] = asTextOrNumber(ctx, argument)
	}
	if common := commonOfTexts(ctx, arguments); common != nil {
		for i, argument := range arguments {
			arguments[i] = &identity{&converted{argument, common}}
		}
	}
	return e.WithChildren(ctx, arguments...)
}
